"""R2, O9: the documented cure for a full disk, "lower `retention` and restart", fails for a validator that kept all
blocks.

Four validators have the default of a small network, `retention = "forever"`. The disk of validator 3's `data/` fills,
and it stops. Its oldest file of blocks is long sealed by all four. The operator lowers its retention, and starts it
three times.

With `control`, its retention was "1 hour" before. The disk is a tmpfs in a mount namespace of this script's own,
which needs `unshare -m`.
"""

import os
import shutil
import sys

from harness import transfers
from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    net.shorten_segments()
    net.init(4, 0, "--lifetime-ms", 4000, "--snapshot-interval", "200ms", accounts=1000)
    net.set(3, "retention", '"1 hour"' if control else '"forever"')
    data = net.folder(3) / "data"
    data.rename(net.root / "first")
    data.mkdir()
    net.must("-t", "tmpfs", "-o", "size=64m", "tmpfs", data, program="mount")
    try:
        shutil.copytree(net.root / "first", data, dirs_exist_ok=True)
        return fill_and_cure(net, data)
    finally:
        net.kill(3)
        net.run(data, program="umount")


def fill_and_cure(net, data):
    net.start(*net.nodes)
    net.ready(*net.nodes)
    for _ in range(20):
        rows = [transfers.sign(net, sender, lifetime_ms=3000) for sender in range(3, 900)]
        net.ask(0, "/v1/transfers?wait_ms=3000", transfers.submission(net, rows))
    net.stop(3)  # A start begins a new file of blocks, as 32 MB would.
    first, height = min((data / "blocks").iterdir()), net.height(0)
    net.start(3)
    until(lambda: net.height(3) > height + 400, 150, "400 more blocks")
    require(first.exists(), "the file was pruned too early")
    net.run("if=/dev/zero", f"of={data}/ballast", "bs=4k", "count=20000", program="dd")
    until(net.procs[3].poll, 20, "the full disk to stop the node")
    net.set(3, "retention", '"20s"')
    for _ in range(3):
        net.start(3)
        if not until(net.procs[3].poll, 10):
            return False, "with the lower retention the validator runs"
    why = [line for line in net.log(3).splitlines() if "No space left" in line]
    return True, f"with the lower retention the validator stops at every start: {why[-1:]}"


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


main(scenario)
