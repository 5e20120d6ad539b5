"""C22, F6, P6: the commands go round a lying gateway, also for an account whose key has been replaced.

Account 10 has a new key. One of four gateways leaves `profile` out of its accounts, and is otherwise honest.
Sixty-four runs of `tollway pay --key NEW --save` must all pay. With `control`, that gateway changes nothing.
"""

import asyncio
import collections
import json

from tollway import Paid, SecretKey, Terms, with_key

from harness.liar import Gateway
from harness.net import main
from harness.scenario import now_ms, require


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)

    def without_profile(request, body):
        if request.path == "/v1/accounts/10" and not control:
            return json.dumps({name: value for name, value in json.loads(body).items() if name != "profile"}).encode()

    (key := SecretKey.generate()).save(f"{net.root}/new.key")
    async with net.client() as client:
        replaced = await client.pay("new key", now_ms(), 10, Terms.replace_key(10, key.public), 0, net.key(10))
        works = await client.pay("it works", now_ms(), 10, with_key(2, key.public), 5, key)
        require(isinstance(replaced, Paid) and isinstance(works, Paid), "the new key did not come into force")
    async with Gateway(net.port + 50, net.url(0), after=without_profile) as liar:

        async def pay(n):
            await asyncio.sleep(n / 10)
            words = (
                f"pay --dir net --from 10 --to 2 --amount 5 --key new.key --save {n}.json --node {','.join([liar.url, *net.urls(1, 2, 3)])}"
            )
            run = await asyncio.create_subprocess_exec(
                net.tollway, *words.split(), env=net.env, cwd=net.root, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
            )
            said = (await run.communicate())[1].decode().strip()
            return run.returncode, said

        runs = await asyncio.gather(*map(pay, range(64)))
    codes = dict(collections.Counter(code for code, _ in runs))
    refusals = {said for code, said in runs if code != 0 and "bad_signature" in said}
    require(refusals or set(codes) == {0}, max(runs)[1])
    return refusals, f"exit codes of 64 funded payments: {codes} {refusals}"


main(scenario)
