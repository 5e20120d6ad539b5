"""D21, O16: `export-state` says which certified transfers it left out, and `join` refuses an export that leaves any out.

Validator 3 is down while a payment and a change of limits are made. It returns, saves the proof of the handover, and
is killed before it has the blocks. Its export must not say that it knows of no block above its own last one.
`control` lets it catch up first.
"""

import os
import time

from harness import transfers
from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    net.launch(4, 0, interval=20)
    net.change("--opening-fee", 99)
    net.stop(3)
    time.sleep(8)
    _, paid = transfers.pay(net, 20000)
    net.change("--block-transfers-max", 300000)
    last = net.get(0, "/v1/epochs")["epochs"][-1]["first_height"] - 1
    os.remove(f"{net.dir}/epochs.json")  # so that it learns only from its peers
    net.start(3)
    handover = f"{net.folder(3)}/data/epochs/02{last.to_bytes(8, 'little').hex()}"
    until(lambda: "has taken over" in net.log(3), 30, "the returning validator to hear of the handover", pause=0.001)
    if control:
        net.ready(3)
    net.kill(3)
    net.stop(0, 1, 2)
    require(os.path.exists(handover), "the handover was not saved")

    said = net.must("export-state", "--dir", net.folder(3), "--out", "settled").stdout.splitlines()[-1]
    found = net.json("export-state", "--dir", net.folder(3), "--out", "again")
    top = found["committed_height"]
    if top >= last or found["lacks_later_block"]:
        return False, f"the handover was at block {last}, and the export says: {said}"
    net.must("export-state", "--dir", net.folder(3), "--out", "last", "--through", top)
    net.must("keygen", "--dir", "new", "--address", f"127.0.0.1:{net.port + 20}")
    net.must("genesis", "--dir", "network", "--name", "next", "--accounts", "last/accounts.csv", "new/card.json")
    join = net.run(
        "join",
        "--dir",
        "new",
        "--network",
        "network",
        "--accounts",
        "last/accounts.csv",
        "--api",
        f"127.0.0.1:{net.port + 21}",
        "new/card.json",
    )
    return (
        True,
        f"data/epochs proves block {last}, and block {paid} has a certified payment. The export says {said!r}, and join exits with {join.returncode}",
    )


main(scenario)
