"""E4, E11, C22: `tollway pay` follows a rise of the fee by itself, with one gateway lying.

The fee has risen from 1 to 2. A till has genesis.json and lists four gateways. One repeats its list of epochs from
before, and is otherwise honest. 128 runs of `tollway pay --save` must all pay. With `control`, that gateway changes
nothing.
"""

import asyncio
import collections
import json
import os
import shutil

from harness.liar import Gateway
from harness.net import main
from harness.scenario import require


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    earlier = json.dumps(net.get(0, "/v1/epochs?from=1")).encode()

    def withhold(request, _):
        if request.path == "/v1/epochs" and not control:
            return earlier

    os.mkdir(till := f"{net.root}/till")
    shutil.copy(f"{net.dir}/genesis.json", till)
    net.key(1).save(f"{till}/1.key")
    net.change("--fee", 2)
    async with Gateway(net.port + 50, net.url(0), after=withhold) as liar:

        async def pay(n):
            await asyncio.sleep(n / 10)
            words = f"pay --genesis genesis.json --from 1 --to 2 --amount 5 --key 1.key --save {n}.json --node {','.join([liar.url, *net.urls(1, 2, 3)])}"
            run = await asyncio.create_subprocess_exec(
                net.tollway, *words.split(), cwd=till, env=net.env, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
            )
            said = (await run.communicate())[1].decode().strip()
            return run.returncode, said

        runs = await asyncio.gather(*map(pay, range(128)))
    codes = dict(collections.Counter(code for code, _ in runs))
    refusals = {said for code, said in runs if code != 0 and "fee_raised" in said}
    require(refusals or set(codes) == {0}, max(runs)[1])
    return refusals, f"exit codes of 128 funded payments: {codes} {refusals}"


main(scenario)
