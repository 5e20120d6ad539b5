"""A25: if a sender cannot pay all that was accepted, its earliest expiries are paid.

Each of 40 senders can afford two payments. One gateway accepts two in one request, of which the second expires first
(in the control, the first does). Another gateway accepts a third, which expires last. The first gateway's later
payment must never be paid in place of its earlier one.
"""

import time

from tollway import Transfer

from harness.net import main
from harness.scenario import CannotTell


def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    net.lanes_open(*net.nodes)
    network, cases = net.get(0, "/v1/status")["network"], []

    def post(node, path, rows):
        return [it["status"] for it in net.get(node, f"/v1/{path}?wait_ms=0", {"network": network, "transfers": rows}).get("results", [])]

    for sender in range(100, 140):
        early, late, last = [
            Transfer.new(net.spec, sender, 2, 499_999, life).sign(net.spec, net.key(sender)).to_json() for life in (10, 40, 50)
        ]
        accepted = post(sender % 4, "transfers", [early, late] if control else [late, early]) + post((sender + 2) % 4, "transfers", [last])
        if accepted == ["pending"] * 3:
            cases.append([early, late])
    time.sleep(12)
    fates = [post(0, "certificates", rows) for rows in cases]
    if len(cases) < 10:
        raise CannotTell(f"only {len(cases)} senders had all three accepted")
    wrong = fates.count(["expired", "ordered"])
    return (
        wrong > 0,
        f"for {wrong} of {len(cases)} senders the earliest expiry expired unpaid, while a later one from the same request was paid",
    )


main(scenario)
