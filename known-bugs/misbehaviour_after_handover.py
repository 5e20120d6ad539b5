"""S4, O17: a saved proof of misbehaviour verifies with genesis alone.

A validator that was added by a change forks its lane, and an honest node saves the proof. A copy is checked on another machine, which has
only genesis.json. In `control` the handover changes a limit, and the liar is a validator of genesis.
"""

import shutil
import time

from harness import transfers
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.launch(4, 0 if control else 1)
    net.change(*(["--block-transfers-max", 300_000] if control else ["--add-node", 4]))
    *honest, liar = net.nodes
    net.ready(*net.nodes)
    net.stop(liar)
    net.node_command = [net.tollway.with_name("tollway-rig"), "node", "--lie", "fork-lane", "--allies", str(liar)]
    net.start(liar)

    def saved():
        transfers.post(net, liar, "/v1/transfers", transfers.sign(net, lifetime_ms=20_000), 300)
        return [file for i in honest for file in net.folder(i).glob("data/misbehaviour/*")]

    until(saved, 70, "a proof of misbehaviour", pause=0.3)
    time.sleep(2)
    shutil.copy(saved()[0], net.root / "proof")
    net.must("change", "list", "--dir", net.dir)
    net.must("verify", "--genesis", net.genesis, "proof")
    alone = net.run("verify", "--genesis", shutil.copy(net.genesis, net.root), "proof")
    return alone.returncode != 0, f"with genesis alone, verify exits with {alone.returncode}: {alone.text}"


main(scenario)
