"""R1: while a validator can start no thread, one client's read of the feed ends it with a panic.

It goes on voting until then. An answer or a refusal is right. `control` sets no limit. The limit does not bind root,
so as root the validator takes an unused user id, and a copy of the program that this id can reach.
"""

import os
import shutil
import subprocess
import time

from harness import transfers
from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    user = 61235 if os.getuid() == 0 else None
    net.launch()
    for _ in range(3):
        transfers.pay(net, 20_000)
    net.kill(3)
    if user:
        net.node_command = [shutil.copy(net.tollway, net.root), "node"]
        net.must("-R", user, net.root, program="chown")
    net.start(3, user=user)
    net.ready(3)
    time.sleep(12)  # Its idle threads end.
    node = net.procs[3]
    if not control:
        subprocess.run(["prlimit", f"--pid={node.pid}", "--nproc=1:1"], user=user, check=True)
    time.sleep(2)
    require(net.status(3).get("voting"), "the validator did not vote until the read")
    net.ask(3, "/v1/entries?height=0")
    until(node.poll, 10)
    stops = [line for line in net.log(3).splitlines() if "the node stops" in line]
    return node.poll() is not None, f"after one read its exit code is {node.poll()}. {' '.join(stops)}"


main(scenario)
