"""C8: a `pay` without --save that was interrupted, typed again, finishes that payment and makes no other.

The till's home folder cannot be written (here it is a link to a volume that is not mounted). `pay` is killed once it
has paid. The volume is then mounted, and the same command is typed in the same folder. With `elsewhere` the home
stays unusable, and it is typed in another folder. With `control`, the home is usable all along.
"""

import asyncio
import os
import signal
import subprocess

from harness.liar import Gateway
from harness.net import main
from harness.scenario import WORDS, require


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    net.lanes_open(*net.nodes)
    os.symlink(volume := f"{net.root}/volume", f"{net.root}/home")
    os.mkdir(here := f"{net.root}/a")
    os.mkdir(there := f"{net.root}/b")
    if control:
        os.mkdir(volume)
    net.key(1).save(f"{net.root}/1.key")

    def balance():
        return int(net.get(0, "/v1/accounts/2")["balance"])

    before, runs = balance(), []

    async def stop_first_run(request):
        if request.method == "POST" and len(runs) == 1:
            runs[0].send_signal(signal.SIGSTOP)

    async with Gateway(net.port + 50, net.url(0), before=stop_first_run) as gateway:

        async def run(folder):
            words = f"pay --genesis {net.dir}/genesis.json --node {gateway.url} --key {net.root}/1.key --from 1 --to 2 --amount 250"
            runs.append(
                await asyncio.create_subprocess_exec(
                    net.tollway, *words.split(), cwd=folder, env={"HOME": f"{net.root}/home"}, stdout=subprocess.DEVNULL
                )
            )
            return runs[-1]

        first = await run(here)
        await asyncio.sleep(4)
        first.kill()
        await first.wait()
        require(balance() == before + 250 and first.returncode == -9, "the first run was not killed after it had paid")
        is_elsewhere = "elsewhere" in WORDS
        if not is_elsewhere:
            os.makedirs(volume, exist_ok=True)
        code = await (await run(there if is_elsewhere else here)).wait()
    await asyncio.sleep(3)
    return (balance() - before != 250, f"the second run exited with {code}, and the payee got {balance() - before} for one payment of 250")


main(scenario)
