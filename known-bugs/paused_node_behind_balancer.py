"""P6, C22, O18: one paused validator of four behind an HTTP balancer must not stop a client.

HAProxy (mode http, round robin, checking /v1/ready) is the one address of four clients. Each pays 20 fares a second,
and after 4 s one validator gets SIGSTOP. With `control`, they list the four nodes themselves, with the same pause.
"""

import asyncio
import signal

import tollway

from harness.net import main
from harness.proxies import flow, haproxy, summary
from harness.scenario import require


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    url = haproxy(net, "http")
    clients = [tollway.Client(net.spec, net.urls(*net.nodes) if control else [url]) for _ in range(4)]
    witness = tollway.Client(net.spec, net.urls(0, 1, 2))
    asyncio.get_running_loop().call_later(4, net.procs[3].send_signal, signal.SIGSTOP)
    others, *flows = await asyncio.gather(flow(net, witness, 2, 45), *(flow(net, it, 20, 45) for it in clients))
    counts, gap, wait = max(map(summary, flows), key=lambda it: it[1])
    require(summary(others)[1] < 10, "the chain itself stalled")
    require(gap > 15 or set(counts) == {"Certified"}, f"with no long gap, the fares were {counts}")
    return (gap > 15, f"the worst client had no certificate for {gap:.0f} s, and waited up to {wait:.0f} s. Its funded fares: {counts}")


main(scenario)
