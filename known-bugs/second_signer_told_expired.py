"""C7: of two signers of one id whose transfers expire within one longest lifetime, the second is never told to sign again.

Replica A signs a fare, saves it and crashes before it sends. Replica B signs the same fare with the same id 6 s later, and pays it.
The two expire 6 s apart, and the longest lifetime is 10 s. A comes back later and delivers its saved bytes. It must not hear `Expired`.
If it does, it signs anew as the guide says. With `control`, B pays before A's transfer has expired.
"""

import asyncio
import dataclasses

from tollway import Certified, Expired, Transfer

from harness.net import main
from harness.scenario import name, require


async def scenario(net, control):
    net.launch(4, 0, "--lifetime-ms", 10000, interval=500)
    net.lanes_open(*net.nodes)

    def sign():
        return dataclasses.replace(Transfer.new(net.spec, 1, 2, 250), id=b"fare-00000000001").sign(net.spec, net.key(1))

    async with net.client() as client:
        saved = sign()
        await asyncio.sleep(1 if control else 6)
        other = sign()
        require(isinstance((await client.deliver([other]))[0], Certified), "the other signer did not pay")
        await asyncio.sleep(11)
        [outcome] = await client.deliver([saved], 20)
        anew = await client.deliver([sign()], 20) if isinstance(outcome, Expired) else []
        gained = (await client.balance(2, (await client.latest_block()).height)).balance - 1_000_000
    apart = (other.transfer.expires_at - saved.transfer.expires_at) / 1000
    return (
        int(isinstance(outcome, Expired)),
        f"expiries {apart:.0f} s apart: the second to deliver got {name(outcome)}; signed anew: {list(map(name, anew))}; the payee got {gained} for a fare of 250",
    )


main(scenario)
