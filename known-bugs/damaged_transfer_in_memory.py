"""R7, A7, A8, A15: a node that has diverged and repaired itself gives right answers.

One bit of a transfer's amount flips in one node's memory, after the node has checked its batch. The node is a
follower, or with `validator` a validator. `control` flips a bit of a balance instead. Needs `cc`.
"""

import struct
import time

from harness import transfers
from harness.net import main
from harness.scenario import WORDS, until

AMOUNT, FEE = 54_321, 7


def scenario(net, control):
    node = 2 if "validator" in WORDS else 4
    (net.root / "funds.csv").write_text("first_account,count,balance\n0,100,1000000\n2,1,777123\n")
    net.init(4, 1, "--funding", "funds.csv", interval=1000, accounts=None)
    net.start(node, env=net.preload("known-bugs/harness/flip.c") | {"FLIP": f"{net.root}/flip"})
    net.start(*set(net.nodes) - {node})
    net.ready(*net.nodes)
    net.lanes_open(0)
    transfer, height = transfers.sign(net, 1, 2, AMOUNT, FEE), net.height(0)
    until(lambda: net.height(0) > height, 5, "a block", pause=0.01)
    transfers.post(net, 0, "/v1/transfers", transfer, 0)
    time.sleep(0.3)
    (net.root / "draft").write_bytes(struct.pack("<QQ", *((777_123, 1_000_000) if control else (AMOUNT, FEE))))
    (net.root / "draft").rename(net.root / "flip")
    until(lambda: "diverged" in net.log(node), 15, "a divergence")
    height = net.height(0)

    def is_repaired():
        status = net.status(node)
        return net.is_ready(node) and status.get("settled_height", 0) > height + 5 and not status["gaps"]

    until(is_repaired, 120, "the repair")
    feed = until(lambda: net.ask(node, "/v1/entries?height=1")[1].get("entries"), 15, "the feed")
    served = int(feed[0]["transfer"]["amount"])
    return served != AMOUNT, f"{AMOUNT} was paid. Once it is repaired and ready, the node's feed says {served}"


main(scenario)
