"""R2, R3, E5: a validator that starts late has lost nothing, so f others may fail without stopping the chain.

On a test network, node 4 replaces validator 1, as in docs/changes.md. It is down, with its disk, when the change
comes into force. Validator 3 then dies, and node 4 starts again, so only one of four is down. `control` stops node 4
just after the handover, and not just before it. With `real` it is a real network, whose follower once ran `tollway
restore`.
"""

import time

from harness.net import main
from harness.operators import approved, card, found, record, submit
from harness.scenario import WORDS, until


def on_a_test_network(net):
    net.launch(4, 1)
    net.change("--opening-fee", 99)
    return record(net, "--add-node", 4, "--remove", 1, "--notice", "3s")


def on_a_real_network(net):
    found(net, 4, 1)
    net.must("backup", "backup", "--dir", net.folder(4))
    net.stop(4)
    net.must("restore", "backup", "--dir", net.folder(4))
    net.start(4)
    net.ready(4)
    return submit(net, approved(net, "swap.json", [0, 1, 2], "--add", card(net, 4, is_joiner=True), "--remove", 1, "--notice", "3s"))


def scenario(net, control):
    first = on_a_real_network(net) if "real" in WORDS else on_a_test_network(net)
    if not control:
        net.stop(4)
    until(lambda: net.height(0) > first + 10, 30, "the new committee")
    net.stop(4)
    net.kill(3)
    time.sleep(1)
    stalled_at = max(net.height(0), net.height(2))
    net.start(4)
    goes_on = until(lambda: net.height(0) > stalled_at + 10, 40)
    return (
        not goes_on,
        f"with three of four validators up and no disk lost, the chain {'goes on' if goes_on else 'stands still for 40 s'} ({net.brief(0, 2, 4)})",
    )


main(scenario)
