"""C12, P6: an order can be paid until ten longest lifetimes after its time.

The longest lifetime is six block intervals (3 s here), which `init` accepts and the guide allows for. The network is
idle. Forty funded orders are first offered just after their first attempts have expired. All must be paid. To refuse
such a network is right too. With `control`, the longest lifetime is twelve intervals.
"""

import asyncio
import collections

from harness.net import main
from harness.scenario import name, now_ms, require


async def scenario(net, control):
    lifetime_ms = 6000 if control else 3000
    made = net.run("init", "--dir", "trial", "--accounts", 10, "--burn-us", 0, "--lifetime-ms", lifetime_ms)
    if made.returncode and "lifetime" in made.stderr:
        return False, f"such a network is refused: {made.text}"
    net.launch(4, 0, "--lifetime-ms", lifetime_ms, interval=500, accounts=1000)
    async with net.client() as client:
        latest = now_ms() - lifetime_ms // 2
        orders = [client.pay("fare", latest - n * lifetime_ms // 80, 100 + n, 2, 5, net.key(100 + n), timeout=70) for n in range(40)]
        counts = dict(collections.Counter(map(name, await asyncio.gather(*orders))))
    require("Unknown" not in counts, f"some orders have no outcome: {counts}")
    return set(counts) != {"Paid"}, f"40 funded orders on an idle network ended as {counts}"


main(scenario)
