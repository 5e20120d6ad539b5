"""C18, C17, F6, F9: an account whose key has been replaced can still do all that it could.

`or_cancel` (the default): a till whose key was replaced gives its key to cancel an empty rider's order as the payee.
The order must end as Cancelled. `open_accounts`: a sponsor whose key was replaced opens an account. It must be
opened. In the control the key is not replaced.
"""

import time

from tollway import Cancelled, Order, Paid, SecretKey, Terms, with_key

from harness.net import main
from harness.scenario import WORDS, CannotTell, now_ms

TILL, RIDER, FARE = 3, 500, 150


async def scenario(net, control):
    (net.root / "funds.csv").write_text("first_account,count,balance\n0,1000,1000000\n500,100,0\n")
    net.launch(4, 0, "--funding", "funds.csv", interval=500, accounts=None)
    net.lanes_open(*net.nodes)
    key = net.key(TILL)
    async with net.client() as client:
        if not control:
            old, key = key, SecretKey.generate()
            replaced = await client.pay("rotate", now_ms(), TILL, Terms.replace_key(TILL, key.public), 0, old)
            works = await client.pay("try", now_ms(), TILL, with_key(4, key.public), 1, key)
            if not (isinstance(replaced, Paid) and isinstance(works, Paid)):
                raise CannotTell(f"the new key did not come into force: {replaced}, {works}")
        if "open_accounts" in WORDS:
            [opening] = await client.open_accounts("cards", now_ms(), TILL, [(SecretKey.generate().public, 500)], key, timeout=20)
            return (
                opening.account is None,
                f"open_accounts gave {type(opening.outcome).__name__} {getattr(opening.outcome, 'last_refusal', '')}, account {opening.account}",
            )
        placed_at, began, riders = now_ms(), time.time(), net.key(RIDER)
        outcome = await client.pay("fare", placed_at, RIDER, TILL, FARE, riders, timeout=20, or_cancel=key)
        took = time.time() - began
        again = await client.cancel(Order("fare", placed_at, RIDER, TILL, FARE), riders, timeout=8, payee_key=key)

    def show(it):
        return "Cancelled" if isinstance(it, Cancelled) else repr(it)

    return (
        not isinstance(outcome, Cancelled),
        f"with or_cancel the declined order ended as {show(outcome)} after {took:.1f} s, and `cancel` as the payee then gave {show(again)}",
    )


main(scenario)
