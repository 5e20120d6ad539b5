"""R9, R17: a node that meets another chain halts.

Validators 0 to 2 go back to copies of `data/` and `progress/`, and certify a second spend while 3 is away: the case
that halting is for. They then change the limits, and 3 returns with the first chain. `control` changes a fee instead.
With `again` the first chain had such a change too, as when the operators repeat one that has vanished.
"""

import time

from harness.forks import change, forget_checkpoint, launch_and_copy, put_back, spend
from harness.net import main
from harness.scenario import WORDS, CannotTell, until


def scenario(net, control):
    copy = launch_and_copy(net)
    first = spend(net, 3, 2)
    if "again" in WORDS:
        change(net, control)
    net.stop(0, 1, 2, 3)
    put_back(net, copy, "data", "progress")
    forget_checkpoint(net, copy)
    net.start(0, 1, 2)
    net.ready(0, 1, 2)
    if not (first and (second := spend(net, 0, 3))):
        raise CannotTell("no second spend")
    time.sleep(5)
    change(net, control)
    forget_checkpoint(net, copy)
    net.start(3)
    until(lambda: all(net.status(i).get("conflicting_chain") for i in range(4)), 30)
    later = spend(net, 0, 4, 5)
    return later, (
        f"999,000 of 1,000,000 was spent at {first} and at {second}. After the chains met, "
        f"{'the second still certifies payments' if later else 'nothing is certified'} ({net.brief()})"
    )


main(scenario)
