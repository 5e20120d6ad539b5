"""P6, C3, C22, O18: one validator that is cut off from its peers must not stop a client behind a balancer of
connections.

HAProxy (mode tcp, round robin, checking /v1/ready) is the client's one address. The validator that got its connection
is cut off from the others, and HAProxy marks it down. With `control`, another validator is cut off.
"""

import asyncio

import tollway

from harness.net import main
from harness.proxies import flow, haproxy, summary
from harness.scenario import require, until


async def scenario(net, control):
    net.init(interval=500, accounts=1000)
    net.relay()
    net.start(*net.nodes)
    net.ready(*net.nodes)
    url = haproxy(net, "tcp")
    async with tollway.Client(net.spec, [url]) as client, tollway.Client(net.spec, [url]) as fresh:
        before = summary(await flow(net, client, 2, 8))[0]  # Its one connection goes to node 0.
        require(set(before) == {"Certified"}, f"before the cut, the fares were {before}")
        cut = 3 if control else 0
        net.cut(cut, set(net.nodes) - {cut})
        await asyncio.to_thread(until, lambda: f"n{cut} is DOWN" in (net.root / "haproxy.log").read_text(), 30, "HAProxy to mark it down")
        fares, others = await asyncio.gather(flow(net, client, 2, 15, 40), flow(net, fresh, 2, 15, 40))
    require(set(summary(others)[0]) == {"Certified"}, "the chain itself stalled")
    counts = summary(fares)[0]
    return set(counts) != {"Certified"}, f"after HAProxy marked the node down, funded fares ended as {counts}. A new client's were all paid"


main(scenario)
