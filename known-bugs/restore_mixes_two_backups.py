"""D10, O6: `restore` checks what it fetches, so a restore that exits with 0 gives the node that backup and no other.

There are backups of two chains of one genesis, as after a choice. Here a test network is simply begun twice. A
restore of the wrong one is interrupted, and the right one is then restored into the same folder. `control` leaves out
the first restore. A refusal is right too.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from harness import transfers
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.init(1, 0, "--lifetime-ms", 8000, "--snapshot-interval", "200ms")
    paid = {}
    for name in "wrong", "right":
        net.start(0)
        net.ready(0)
        paid[name] = transfers.pay(net, 7000)
        time.sleep(1.5 * (name == "wrong"))
        net.stop(0)
        net.start(0)
        net.ready(0)
        transfers.pay(net, 7000)
        net.stop(0)
        net.must("backup", name, "--dir", net.folder(0))
        net.wipe(0, "data", "shares", "progress")
    files = json.loads((net.root / "wrong/tollway-backup.json").read_text())["sections"]["blocks"]
    if not control:
        [part] = Path(net.root, "wrong").rglob(files[sorted(files)[1]]["parts"][0])
        part.unlink()
        os.mkfifo(part)
        restore = subprocess.Popen([net.tollway, "restore", "wrong", "--dir", net.folder(0)], cwd=net.root)
        until(lambda: list(Path(net.folder(0)).rglob(min(files))), 20)
        restore.kill()
        restore.wait()
    run = net.run("restore", "right", "--dir", net.folder(0))
    if run.returncode:
        return False, f"restore refuses: {run.text}"
    is_mixed = Path(net.folder(0), "data/blocks", min(files)).exists()
    net.start(0)
    until(lambda: net.procs[0].poll() is not None or net.status(0), 20, "the node")
    time.sleep(4)
    answers = {name: transfers.post(net, 0, "/v1/certificates", transfer, 500) for name, (transfer, *_) in paid.items()}
    return (
        is_mixed,
        f"restore exited with 0, and installed {int(is_mixed)} file of the other backup's blocks. The node's exit code is {net.procs[0].poll()}, its answers are {answers}, and its log ends: {net.log(0).splitlines()[-1][:220]}",
    )


main(scenario)
