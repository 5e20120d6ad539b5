"""F12: what grants something counts k blocks later, and clients wait that out by themselves.

With the certificate of an unfreeze, a new controller or an opening in hand, the client at once pays by that grant
with `or_cancel`. All nodes are honest. With `control`, it waits 3 s first.
"""

import asyncio

from tollway import SecretKey, Terms

from harness.net import main
from harness.scenario import name, now_ms, require


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    async with net.client() as client:

        def pay(sender, to, amount, **more):
            return client.pay("x", now_ms(), sender, to, amount, net.key(sender), 20, **more)

        async def after(grants, *order, or_cancel):
            for sender, terms in grants:
                require(name(await pay(sender, terms, 0)) == "Paid", "a grant was not made")
            await asyncio.sleep(3 * control)
            return name(await pay(*order, or_cancel=or_cancel))

        seen = {
            "fare of an unfrozen card": await after([(20, Terms.freeze(20)), (0, Terms.unfreeze(20))], 20, 2, 250, or_cancel=net.key(2)),
            "freeze by a new controller": await after([(21, Terms.set_controller(21, 22))], 22, Terms.freeze(21), 0, or_cancel=True),
            "top-up of a new account": await after([(23, Terms.open(SecretKey.generate().public, 23))], 23, 1000, 250, or_cancel=True),
        }
    require("Unknown" not in seen.values(), str(seen))
    return set(seen.values()) != {"Paid"}, str(seen)


main(scenario)
