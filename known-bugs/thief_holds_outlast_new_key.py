"""F3: a thief cannot keep an account from its controller.

Whoever has a card's key opens 16 holds of 1 for 49 days, for a payee of its own. The controller freezes the card and
replaces its key. The owner then taps in, which is a hold. `control` has the thief open 15. Any way in which the
owner's hold succeeds is right.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import transfers
from harness.net import main
from harness.scenario import now_ms


def scenario(net, control):
    net.launch(4, 0, "--lifetime-ms", 10000)
    here = ["--dir", net.dir]
    transfers.pay(net, 9000)
    net.must("set-controller", *here, "--account", 5, "--controller", 1)

    def hold(n):
        return net.run("hold", *here, "--from", 5, "--to", 66, "--amount", 1, "--for", "49days", "--order", n, "--placed-at", now_ms())

    opened = [run.returncode for run in ThreadPoolExecutor(4).map(hold, range(15 if control else 16))].count(0)
    key = net.json("new-key", "--out", "new.key")["public_key"]
    net.must("freeze", *here, "--account", 5, "--by", 1)
    net.must("replace-key", *here, "--account", 5, "--by", 1, "--owner", key)
    time.sleep(2)
    net.must("pay", *here, "--from", 5, "--to", 2, "--amount", 1, "--key", "new.key")
    run = net.run("hold", *here, "--from", 5, "--to", 2, "--amount", 900, "--for", "2h", "--key", "new.key")
    return (
        run.returncode != 0,
        f"after {opened} holds of 1 by the old key and a replace-key, the new key's hold exits with {run.returncode}: {run.text[-260:]}",
    )


main(scenario)
