"""P6, F11, F6: a funded card's taps, handed to the client in the order of their counters, must all be paid.

A collector hands one card's taps 1 to 1,000 to one call of `pay_each`, in order, on an idle network with no faults.
None may end unpaid as `tap_used`, after which it can never be collected. In the control it hands over 100 at a time,
and waits for each lot. The network has k = 1, unless an extra argument gives another.
"""

from tollway import Declined, Order, Paid, Tap

from harness.net import main
from harness.scenario import WORDS, CannotTell, now_ms

COLLECTOR, CARD, FARE, TAPS = 3, 100, 5, 1000


async def scenario(net, control):
    k = next((word for word in WORDS if word.isdigit()), 1)
    net.launch(4, 0, "--k", k, interval=500, accounts=1000)
    net.lanes_open(*net.nodes)
    paid, used = set(), set()
    spec, key = net.spec, net.key
    taps = [Tap(CARD, COLLECTOR, FARE, counter, now_ms() + 3_600_000).sign(spec, key(CARD)) for counter in range(1, TAPS + 1)]
    async with net.client() as client:
        lot = 100 if control else TAPS
        for first in range(0, TAPS, lot):
            orders = [
                (Order(f"tap-{it.tap.counter}", now_ms(), COLLECTOR, it.present(), FARE), key(COLLECTOR))
                for it in taps[first : first + lot]
            ]
            async for index, update in client.pay_each(orders, timeout=50):
                if isinstance(update, Paid):
                    paid.add(first + index + 1)
                elif isinstance(update, Declined) and update.code.value == "tap_used":
                    used.add(first + index + 1)
        card = await client.balance(CARD, (await client.latest_block()).height)
    lost = sorted(used - paid)
    if card.balance != 1_000_000 - FARE * len(paid):
        raise CannotTell(f"{len(paid)} taps were called paid, and the card holds {card.balance}")
    return (
        bool(lost),
        f"of {TAPS} taps {len(paid)} were paid. {len(lost)} that never were are now `tap_used` {lost[:8]}, and the card still holds {card.balance}",
    )


main(scenario)
