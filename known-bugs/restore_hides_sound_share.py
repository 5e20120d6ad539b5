"""D10, D7: `restore` only adds what a node lacks, and takes no history from it.

While a validator is down, the others keep their second shares. Validator 0 makes a damaged share again, which raises
its generation, and is backed up. Later its shares are wiped by `spare`, and rebuilt. The last resort then leaves it
alone, with validator 1's shares copied in as the guide says, and it proves an old payment. Then its own backup is
restored. `control` leaves that last step out.
"""

import os
import shutil
from pathlib import Path

from harness import transfers
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.init(4, 0, "--lifetime-ms", 4000, "--retention", "12s", "--snapshot-interval", "200ms", interval=100)
    transfer, height = transfers.pay_and_prune(net, 0, 1, 2)

    def shares(i, pattern):
        return sorted(Path(net.folder(i), "shares").glob(f"000000000001-*{pattern}"))

    def names():
        return [file.name.rsplit("-", 2)[1] + "-" + file.name.rsplit("-", 1)[1] for file in shares(0, ".share-*")]

    net.stop(0)
    os.truncate(shares(0, ".share-0")[0], 100)
    net.start(0)
    net.ready(0)
    until(
        lambda: (
            transfers.post(net, 0, "/v1/certificates", transfer, 1000)
            and shares(0, "-1.share-4")
            and not shares(0, "-0.share-*")
            and not shares(0, "unfinished")
        ),
        90,
        "the share to be made again",
    )
    net.must("backup", "saved", "--dir", net.folder(0))
    net.start(3)
    net.ready(3)

    def is_spare():
        return net.status(0).get("spare") == 1

    until(is_spare, 60, "spare 1")
    net.stop(0)
    net.wipe(0, "shares")
    net.start(0)
    until(lambda: is_spare() and shares(0, "-0.share-0") and not shares(0, ".share-4"), 90, "the rebuild")

    net.stop(0, 1, 2, 3)
    for file in Path(net.folder(1), "shares").glob("*.share-1"):
        shutil.copy(file, f"{net.folder(0)}/shares")

    def ask():
        return transfers.post(net, 0, "/v1/certificates", transfer, 1000)

    net.start(0)
    until(lambda: ask() == height, 20, "the lone validator to prove the payment")
    net.stop(0)
    before = names()
    if not control:
        print(net.must("restore", "saved", "--dir", net.folder(0)).text)
    net.start(0)
    is_proved = until(lambda: ask() == height, 20)
    return (not is_proved, f"with the shares {before} it proved the payment of block {height}. With {names()} it answers {ask()}")


main(scenario)
