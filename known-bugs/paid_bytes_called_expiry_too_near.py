"""A17: signed bytes that are ordered "are refused as `duplicate`, then as `expired`".

A fare is paid on a private network, and the same bytes are sent again every 100 ms until they have expired. With
`control` the network is public.
"""

import collections
import time

from harness import transfers
from harness.net import main
from harness.scenario import now_ms, until


def scenario(net, control):
    net.launch(4, 0, *([] if control else ["--private"]), interval=500)
    net.lanes_open(*net.nodes)
    fare, height = transfers.pay(net, 7000)
    until(lambda: net.status(0).get("settled_height", 0) >= height, 30, "the fare to settle")
    seen = collections.Counter()
    while now_ms() < fare.expires_at + 2000:
        seen[transfers.post(net, 0, "/v1/transfers", fare, 0)] += 1
        time.sleep(0.1)
    return "expiry_too_near" in seen, f"the paid bytes got {dict(seen)}"


main(scenario)
