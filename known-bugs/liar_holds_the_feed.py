"""C22, A22: the clients go round a node that is slow or lying, and go on from the cursor at another.

The network carries 50 payments a second. A client lists four gateways and follows the feed. One gateway gives true
pages, but of one entry each, after 0.3 s. After 45 s the reader must be within 10 s of the chain. With `control`,
that gateway passes pages on unchanged.
"""

import asyncio
import re
import time

from tollway import Client, Order, Position

from harness.liar import Gateway
from harness.net import main
from harness.scenario import now_ms, require

SECONDS = 45


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    asked = []

    async def drip(request):
        if request.path == "/v1/entries":
            asked.append(time.time())
            if not control:
                await asyncio.sleep(0.3)
                return re.sub(r"&limit=\d+", "", request.path_qs) + "&limit=1"

    async def pay(client, second):
        return [it async for it in client.pay_each((Order(f"{second}", now_ms(), 100 + n, 2, 1), net.key(100 + n)) for n in range(25))]

    read = dict(entries=0, pages=0, time_ms=0)

    async def follow(client):
        async for page in client.follow(Position(0, 0)):
            read.update(entries=read["entries"] + len(page.entries), pages=read["pages"] + 1, time_ms=max(page.times_ms.values()))

    async with (
        Gateway(net.port + 50, net.url(0), drip) as liar,
        net.client() as payer,
        Client(net.spec, [liar.url, *net.urls(1, 2, 3)]) as reader,
    ):
        following, payments = asyncio.ensure_future(follow(reader)), []
        for half in range(2 * SECONDS):
            payments.append(asyncio.ensure_future(pay(payer, half)))
            await asyncio.sleep(0.5)
        paid = sum(map(len, await asyncio.gather(*payments)))
        require(not following.done(), f"the reader ended: {following}")
        following.cancel()
    require(asked, "that gateway was never asked")
    behind = (now_ms() - read["time_ms"]) / 1000
    return (
        behind > 10,
        f"the reader has {read['entries']} of {paid} payments and is {behind:.0f} s behind; {len(asked)} requests went to the one gateway, for {read['pages']} pages in all",
    )


main(scenario)
