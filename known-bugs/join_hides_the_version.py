"""S14, S7, O2: `join` neither checks nor shows the protocol version, so the assembler can choose unsalted roots unseen.

The version is the end of the name in genesis.json. Here the assembler writes 2 in place of 3, and the operator
follows "Joining". `control` changes k instead, which `join` shows. It is right to refuse the genesis, or to show the
difference.
"""

import json
import re

from harness.net import main
from harness.scenario import CannotTell


def scenario(net, control):
    keys = [net.json("new-key", "--out", f"{i}.key")["public_key"] for i in range(3)]
    (net.root / "accounts.csv").write_text("key,balance\n" + "".join(f"{key},100\n" for key in keys))
    agreed = ["--accounts", "accounts.csv", *(f"node-{i}/card.json" for i in range(4))]
    for i in range(4):
        net.must("keygen", "--dir", f"node-{i}", "--address", f"127.0.0.1:{net.port + 2 * i}")
    net.must("genesis", "--dir", "network", "--name", "city-transit", *agreed)

    def join(i):
        return net.run("join", "--dir", f"node-{i}", "--network", "network", *agreed)

    honest = join(0)

    path = net.root / "network/genesis.json"
    genesis = json.loads(path.read_text())
    if honest.returncode or not genesis["name"].endswith("version=3"):
        raise CannotTell("the version is not where it was")
    if control:
        genesis["rules"]["k"] = 2
    else:
        genesis["name"] = genesis["name"][:-1] + "2"
    path.write_text(json.dumps(genesis))
    altered = join(1)

    # Every operator gets the same id from the assembler, so comparing it shows nothing.
    def shown(done):
        return re.sub("[0-9a-f]{64}", "ID", done.stdout + done.stderr)

    if altered.returncode or shown(altered) != shown(honest):
        return False, "join refused the genesis, or showed the difference"
    return True, "join accepted a genesis of protocol version 2, and printed just what it prints for version 3"


main(scenario)
