"""O6, R8: "If more than two thirds have at least an old `data/` ... choose that block".

Validators 0 to 2 have `data/` put back from before a change of limits, and keep `progress/`. They catch up from 3,
and wait. The operators choose the last block, by the recipe. `control` has a change of fee.
"""

import time

from harness.forks import change, launch_and_copy, put_back
from harness.net import main
from harness.operators import choose
from harness.scenario import until


def scenario(net, control):
    copy = launch_and_copy(net)
    change(net, control)
    time.sleep(3)
    net.stop(0, 1, 2, 3)
    put_back(net, copy, "data")
    net.start(0, 1, 2, 3)
    time.sleep(8)
    until(lambda: len({net.height(i) for i in range(4)}) == 1, 30, "all to show one height")
    print(net.brief())
    height = choose(net, range(4))
    net.start(0, 1, 2, 3)
    goes_on = until(lambda: net.height(3) > height + 10, 45)
    return (not goes_on, f"after a choice of block {height} the chain {'goes on' if goes_on else 'stands still for 45 s'} ({net.brief()})")


main(scenario)
