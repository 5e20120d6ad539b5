"""R17, A19: a halted node "serves its own blocks", so that its payees can be settled with, or its chain be chosen.

Validators 0 to 2 go back to old disks, and change the limits on their second chain. Its epochs.json is handed out, as
changes.md asks. Validator 3 returns with the longer first chain. With `control` it keeps its old epochs.json.
"""

import shutil
import time

from harness import transfers
from harness.forks import put_back, take_copy
from harness.net import Net, main


def scenario(net: Net, control: bool) -> tuple[bool, str]:
    net.launch(4, 0, interval=200)
    net.change("--opening-fee", 99)
    copy = take_copy(net)
    paid, first = transfers.pay(net, 30_000)
    time.sleep(15)
    net.stop(*net.nodes)
    put_back(net, copy, "data", "progress")
    net.start(0, 1, 2)
    net.ready(0, 1, 2)
    net.change("--block-transfers-max", 300000)
    if control:
        shutil.copy(copy / "epochs.json", net.dir)

    def look() -> bool:
        net.start(3)
        time.sleep(10)
        block, certificate = net.ask(3, f"/v1/blocks/{first}"), transfers.post(net, 3, "/v1/certificates", paid)
        print(
            net.brief(),
            "| block:",
            block[0],
            block[1].get("detail"),
            "| certificate:",
            certificate,
            "| executed:",
            net.status(3).get("executed_height"),
        )
        net.stop(3)
        return block[0] == 200 and certificate == first

    served = [look(), look()]
    shutil.copy(copy / "epochs.json", net.dir)
    return not all(served), f"serves its block and certificate, then after a restart: {served}; with its own epochs.json again: {look()}"


main(scenario)
