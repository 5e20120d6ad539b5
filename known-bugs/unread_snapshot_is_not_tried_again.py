"""R2: once the faults are over, payments go on with `tollway node` alone.

Four validators with a `retention` run until they have pruned their first blocks. In the first two seconds of their
next start, the reads of data/snapshots fail. No byte is damaged, so payments must go on afterwards. A node that exits
is started again, as its service would be. With `control`, no read fails.
"""

import time

from harness import transfers
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.init(4, 0, "--lifetime-ms", 3000, "--retention", "23s", "--snapshot-interval", "250ms", accounts=15)
    transfers.pay_and_prune(net, *net.nodes)
    net.stop(*net.nodes)
    with net.failing_reads([] if control else net.dir.glob("node-*/data/snapshots/*")) as env:
        net.start(*net.nodes, env=env)
        until(lambda: all(net.procs[i].poll() is not None or net.status(i) for i in net.nodes), 15)
        time.sleep(2)

    def restart_and_pay():
        net.start(*[i for i in net.nodes if net.procs[i].poll() is not None])
        return transfers.try_to_pay(net, 0, transfers.sign(net, lifetime_ms=2500))

    if until(restart_and_pay, 40):
        return False, "payments go on"
    return True, f"no payment in the 40 s after the last failed read ({net.brief()})"


main(scenario)
