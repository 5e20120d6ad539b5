"""D21, O16, P8: export-state says which certified transfers it left out, and `join` refuses an export that leaves any
out.

Every validator's data/ is put back from an old copy. shares/ and progress/ are kept, as the guide says, and the
shares hold later blocks with a certified payment. `control` puts nothing back.
"""

import json
import time

from harness import transfers
from harness.forks import put_back, take_copy
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.shorten_segments(256)
    net.launch(accounts=10)
    transfers.pay(net, 20_000)
    time.sleep(1)
    copy = take_copy(net)
    _, paid = transfers.pay(net, 20_000)
    until(lambda: all(list((net.folder(i) / "shares").glob("*.share-*")) for i in net.nodes), 150, "a sealed segment")
    time.sleep(6)
    net.stop(*net.nodes)
    if not control:
        put_back(net, copy, "data", nodes=net.nodes)
    net.start(*net.nodes)
    time.sleep(12)
    net.stop(*net.nodes)
    top = max(net.json("export-state", "--dir", net.folder(i), "--out", f"export-{i}")["committed_height"] for i in net.nodes)
    flags = [json.loads((net.root / f"export-{i}/proof.json").read_text())["leaves_out_transfers"] for i in net.nodes]
    return (
        top < paid <= 256 and not any(flags),
        f"shares/ holds blocks 1 to 256, with a payment in {paid}; export-state knows of no block above {top}, and leaves_out_transfers is {flags}",
    )


main(scenario)
