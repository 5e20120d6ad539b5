"""C3, F10, A19: a ready node that has the block names the holder of a cancelled transfer's id, whatever else is in the
request.

A collector cancels three collections in one block: two of empty cards, and one of a card that does not exist (in the
control, of a third empty card). It then looks all three up in one request, at each node. The first two must come back
as `duplicate`, with the cancel's certificate.
"""

import asyncio
import collections

from tollway import Certified, Tap, Transfer

from harness.net import main
from harness.scenario import CannotTell, now_ms

COLLECTOR = 3


async def scenario(net, control):
    (net.root / "funds.csv").write_text("first_account,count,balance\n0,1000,1000000\n500,100,0\n")
    net.launch(4, 0, "--funding", "funds.csv", interval=500, accounts=None)
    net.lanes_open(*net.nodes)
    spec, key = net.spec, net.key
    taps = [Tap(card, COLLECTOR, 150, 1, now_ms() + 3_600_000).sign(spec, key(card)) for card in (500, 501, 502 if control else 5000)]
    rows = [Transfer.new(spec, COLLECTOR, tap.present(), 150) for tap in taps]
    async with net.client() as client:
        cancels = await client.deliver([row.cancel(spec).sign(spec, key(COLLECTOR)) for row in rows])
    if not all(isinstance(it, Certified) and it.position.height == cancels[0].position.height for it in cancels):
        raise CannotTell(repr(cancels))
    body = {"network": net.get(0, "/v1/status")["network"], "transfers": [row.sign(spec, key(COLLECTOR)).to_json() for row in rows]}
    answers = collections.Counter()
    for _ in range(3):
        await asyncio.sleep(3)
        for node in range(4):
            for result in net.get(node, "/v1/certificates?wait_ms=1000", body)["results"][:2]:
                answers[result.get("problem", {}).get("code", result["status"]) + " with a certificate" * ("certificate" in result)] += 1
    return set(answers) != {
        "duplicate with a certificate"
    }, f"the two sound rows, asked three times at four ready nodes, got {dict(answers)}"


main(scenario)
