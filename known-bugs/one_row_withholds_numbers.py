"""C17: one row that its sponsor cannot afford keeps `open_accounts` from giving the numbers of the accounts it opened.

The documented remedy, the same call again, does not help. `control` has an amount that the sponsor can afford.
"""

import tollway

from harness.net import main
from harness.scenario import name, now_ms, require


async def scenario(net, control):
    net.launch(1)
    net.lanes_open(0)
    rows = [(tollway.SecretKey.generate().public, amount) for amount in (30, 40, 50 if control else 10**15)]
    placed_at, seen = now_ms(), []
    async with net.client() as client:
        for _ in range(3):
            openings = await client.open_accounts("cards", placed_at, 1, rows, net.key(1), timeout=8)
            seen.append([(name(it.outcome), it.account) for it in openings])
    require([outcome for outcome, _ in seen[-1][:2]] == ["Paid", "Paid"], f"the affordable rows were not paid: {seen}")
    return all(("Paid", None) in it for it in seen), f"three calls gave {seen}"


main(scenario)
