"""C17, C10: `open_accounts` opens and funds an account for each row, and gives the true numbers.

A merchant opens three accounts of 500 under one key, as the ledger and `tollway open` allow. With `control`, under
three keys.
"""

from tollway import SecretKey

from harness.net import main
from harness.scenario import name, now_ms, until


async def scenario(net, control):
    net.launch(1, accounts=1000)
    keys = [SecretKey.generate().public for _ in range(3)]
    async with net.client() as client:
        rows = await client.open_accounts("tills", now_ms(), 1, [(keys[n if control else 0], 500) for n in range(3)], net.key(1))
        top = net.height(0)
        until(lambda: net.status(0).get("settled_height", 0) > top, 60, "the openings to settle")
        made = [it.balance for it in await client.balances(range(1000, 1003)) if it]
    return made != [500] * 3, f"it answered {[(name(it.outcome), it.account) for it in rows]}, and the ledger's new accounts hold {made}"


main(scenario)
