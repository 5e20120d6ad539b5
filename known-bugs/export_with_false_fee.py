"""O17: `verify` accepts an export's proof.json that has lost its `epochs`, and names a fee that is not the one in force.

`control` leaves the epochs in.
"""

import json
import shutil

from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    net.launch(1, accounts=10)
    shutil.copy(net.genesis, net.root)
    net.change("--fee", 3, "--notice", "500ms")
    height = net.height(0)
    until(lambda: net.status(0).get("settled_height", 0) > height + 10, 60, "the change to settle")
    net.stop(0)
    net.must("export-state", "--dir", net.folder(0), "--out", "last")
    verify = ["verify", "--genesis", "genesis.json", "last/proof.json"]
    net.must(*verify)
    proof = json.loads((net.root / "last/proof.json").read_text())
    require(proof["rules"]["fee"] == "3", "the fee had not risen")
    proof["rules"]["fee"] = "1"
    if not control:
        del proof["epochs"]
    (net.root / "last/proof.json").write_text(json.dumps(proof))
    done = net.run(*verify)
    return done.returncode == 0, f"the fee was 3, the proof says 1, and verify exits with {done.returncode}: {done.text}"


main(scenario)
