"""R12 and O5: a validator says `voting` only while its votes count, so the chain can spare another once it does.

The link between validators 0 and 1 is down, and every other link is sound. If all four say `voting`, and validator 2
passes step 1 of the rolling restart, it gets SIGTERM. A payment must then still be ordered. With `control`, no link
is down.
"""

import time

from harness import transfers
from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    def pay():
        return transfers.try_to_pay(net, 3, transfers.sign(net, lifetime_ms=20_000), 5000)

    net.init(interval=500)
    net.relay()
    net.start(*net.nodes)
    net.ready(*net.nodes)
    net.lanes_open(*net.nodes)
    if not control:
        net.cut(0, [1])
    time.sleep(25)  # This is beyond every delay after which a validator stops saying `voting`.
    require(pay(), "no payment went through with all four running")
    said = {net.status(i).get("activity") for i in net.nodes}
    if said != {"voting"} or net.metric(2, "validators_voting") <= net.metric(2, "quorum"):
        return False, "the validators say that the chain cannot spare one"
    net.stop(2)
    time.sleep(15)  # A reboot takes as long.
    if until(pay, 45):
        return False, "payments went on without validator 2"
    return True, f"all four said `voting`, but without validator 2 nothing was paid in 45 s ({net.brief()})"


main(scenario)
