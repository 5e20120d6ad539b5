"""A26: replayed and unfunded transfers stop at the gateway.

A collector presents ONE tap 8,000 times in one request, each under a new id. At most one can be paid, so the gateway
must not accept hundreds and spread them. In the control they are 8,000 plain payments, of which the sender can afford
one.
"""

import collections
import time

from tollway import Tap, Transfer

from harness.net import main
from harness.scenario import now_ms


def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    net.lanes_open(*net.nodes)
    spec, key = net.spec, net.key
    payee, amount = (2, 600_000) if control else (Tap(100, 3, 150, 1, now_ms() + 3_600_000).sign(spec, key(100)).present(), 150)
    body = {
        "network": net.get(0, "/v1/status")["network"],
        "transfers": [Transfer.new(spec, 3, payee, amount).sign(spec, key(3)).to_json() for _ in range(8000)],
    }

    def count(path):
        return collections.Counter(it["status"] for it in net.get(0, f"/v1/{path}?wait_ms=0", body)["results"])

    accepted = 8000 - count("transfers")["refused"]
    time.sleep(3)
    ordered = count("certificates")["ordered"]
    return accepted > 100, f"the gateway accepted {accepted} of 8,000, and {ordered} paid a fee"


main(scenario)
