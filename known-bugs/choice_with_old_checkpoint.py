"""O6, R1: after a choice that undoes a change of validators, the chain goes on, and later every node exits at once.

All disks go back to before a handover, whose epochs.json lies beside genesis, as changes.md advises. The operators
follow "When more than f validators lose their data": start the nodes, choose their last block, and remove that
epochs.json, since the chosen chain has no changes. `control` removes it before the first start, which no document
asks for.
"""

import shutil
import time

from harness.net import main
from harness.scenario import until


def scenario(net, control):
    everyone, checkpoint = range(5), net.dir / "epochs.json"
    net.init(4, 1, interval=200, accounts=10)
    net.start(*everyone)
    net.ready(0, 1, 2, 3)
    time.sleep(2)
    net.stop(*net.nodes)
    for i in everyone:
        shutil.copytree(net.folder(i) / "data", net.root / f"copy-{i}")
    net.start(*everyone)
    net.ready(0, 1, 2, 3)
    time.sleep(12)
    net.must("change", "--dir", net.dir, "--remove", 1, "--add-node", 4)
    lost_top = net.height(0)
    net.stop(*net.nodes)
    for i in everyone:
        shutil.rmtree(net.folder(i) / "data")
        shutil.copytree(net.root / f"copy-{i}", net.folder(i) / "data")

    if control:
        checkpoint.unlink()
    net.start(*everyone)
    time.sleep(6)
    best = max(everyone, key=net.height)
    height = net.height(best)
    block = net.get(best, f"/v1/blocks/{height}")
    net.stop(*net.nodes)
    checkpoint.unlink(missing_ok=True)
    for i in everyone:
        net.set(i, "choice", f'{{ number = 1, height = {height}, hash = "{block["hash"]}" }}')
    net.start(*everyone)

    def ended():
        return [i for i in everyone if net.procs[i].poll() is not None]

    until(lambda: ended() or net.height(0) > height + 5, 60, "the chain")
    if ended():
        return False, "the nodes refused to start"
    until(lambda: ended() or net.height(0) > lost_top + 10, 60, "the chain")
    time.sleep(2)
    if not ended():
        return False, "the chain passed the height of the undone change"
    why = {line for i in ended() for line in net.log(i).splitlines() if line.startswith("error:")}
    return True, f"the chain went on from block {height}, and then nodes {ended()} exited: {why}"


main(scenario)
