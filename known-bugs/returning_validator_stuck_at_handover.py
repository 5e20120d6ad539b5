"""R2, E5, P7: once at most f validators are faulty, payments go on, and `tollway node` alone brings every node back.

Validators have a `retention`, as they do by default among 16 or more. Validator 3 is away for longer than that.
Validator 2 is replaced by node 4, without --force, and node 4 dies during the notice. Validator 3 then comes back
with its disk, so only one of four is down. `control` makes no handover, and has validator 2 die instead.
"""

import time

from harness.net import main
from harness.operators import record
from harness.scenario import until


def scenario(net, control):
    net.shorten_segments()
    net.launch(4, 1, "--retention", "25s", "--lifetime-ms", 5000, "--snapshot-interval", "1s")
    net.change("--opening-fee", 99)
    left_at = net.height(3)
    net.stop(3)
    until(lambda: net.height(0) > left_at + 60, 60, "60 more blocks")
    net.stop(0, 1, 2, 4)  # A start begins a new file of blocks, so the first can soon be removed.
    net.start(0, 1, 2, 4)
    net.ready(0, 1, 2, 4)

    def lowest():
        return min(net.metric(i, "history_lowest_block") for i in range(3))

    until(lambda: lowest() > left_at + 5, 150, "pruning", pause=1)
    print("validator 3 left at block", left_at, "and the others keep whole blocks from", lowest())
    if control:
        net.kill(2, 4)
    else:
        first = record(net, "--add-node", 4, "--remove", 2, "--notice", "3s")
        net.kill(4)
        until(lambda: net.height(0) >= first - 1, 60, "the old committee's last block")
    time.sleep(2)
    stalled_at = max(net.height(0), net.height(1))
    net.start(3)
    goes_on = until(lambda: net.height(0) > stalled_at + 10, 40)
    paid = net.run(
        "pay",
        "--dir",
        net.dir,
        "--from",
        1,
        "--to",
        2,
        "--amount",
        5,
        "--order",
        "a",
        "--placed-at",
        int(time.time() * 1000),
        "--timeout",
        "10s",
    )
    return (
        not goes_on,
        f"with three of four validators up, the chain {'goes on' if goes_on else 'stands still for 40 s'}, and pay exits with {paid.returncode} ({net.brief()})",
    )


main(scenario)
