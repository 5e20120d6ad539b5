"""O6, O14: once two of four validators have been put back with `tollway restore`, the documented `choice` never ends.

Validators 2 and 3 lose `data/` and are restored from their backups, keeping `progress/`. They say "wiped or put
back". All four have an old `data/` or better, so the operators take step 2 of "When more than f validators lose their
data": they wait until all show one height, and choose that block.

With `control`, the two get an old `data/` that was copied by hand.
"""

import time

from harness import transfers
from harness.forks import put_back, take_copy
from harness.net import main
from harness.operators import choose
from harness.scenario import until


def scenario(net, control):
    net.launch(4, 0, "--lifetime-ms", 4000, "--snapshot-interval", "200ms")
    transfers.pay(net, 3000)
    copy = take_copy(net)
    transfers.pay(net, 3000)
    time.sleep(2)
    net.stop(*net.nodes)
    put_back(net, copy, "data", nodes=(2, 3))
    if not control:
        for i in 2, 3:
            net.must("backup", f"backup-{i}", "--dir", net.folder(i))
            net.wipe(i)
            net.must("restore", f"backup-{i}", "--dir", net.folder(i))
    net.start(*net.nodes)
    time.sleep(5)
    until(lambda: net.height(0) and len(set(map(net.height, net.nodes))) == 1, 30, "all to show one height")
    height = choose(net, net.nodes)
    net.start(*net.nodes)
    goes_on = until(lambda: net.height(0) > height + 10, 45)
    return (not goes_on, f"after a choice of block {height} the chain {'goes on' if goes_on else 'stands still for 45 s'} ({net.brief()})")


main(scenario)
