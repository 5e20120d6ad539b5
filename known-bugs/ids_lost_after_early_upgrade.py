"""A15, O10: a follower that ran 0.2.0 once before the real upgrade never finds the payments in between by their id.

Release 0.1.0 wrote the stored network. Its follower ran 0.2.0 for 12 s, could not connect, and was put back on 0.1.0.
Account 1 then paid. After the upgrade the statement has that payment, so `prove --id` must find it. `control` takes a
network that only 0.1.0 has written.
"""

import time

from harness.net import main
from harness.scenario import until
from harness.stored import unpack


def scenario(net, control):
    unpack(net, "crates/cli/tests/released/0.1.0.tar.gz" if control else "known-bugs/stored/0.1.0-after-a-trial-of-0.2.0.tar.gz")
    net.start(*net.nodes)
    net.ready(*net.nodes)
    time.sleep(20)  # Until then the payment is among the recent blocks, which are searched without the index.
    lines = until(lambda: net.ask(4, "/v1/accounts/1/statement")[1].get("lines"), 30, "the payment's line")
    done = net.run("prove", 1, "--id", lines[0]["movement"]["id"], "--dir", net.dir, "--timeout", "10s")
    return done.returncode != 0, f"the statement has the line, and prove exits with {done.returncode}: {done.text}"


main(scenario)
