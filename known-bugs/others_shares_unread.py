"""D19, O7: a validator with the shares of f + 1 other seats reads nothing alone, unless it has its own share too.

Four validators have sealed and pruned a payment. Validator 0 loses `shares/`. The backups of validators 1, 2 and 3
are restored into it, and it is started alone and asked for the payment.

With `control`, it keeps its own shares.
"""

from harness import transfers
from harness.net import main
from harness.scenario import require, until


def scenario(net, control):
    net.init(4, 0, "--lifetime-ms", 4000, "--retention", "20s", "--snapshot-interval", "200ms", interval=100)
    transfer, height = transfers.pay_and_prune(net, *net.nodes)
    net.stop(*net.nodes)
    if not control:
        net.wipe(0, "shares")
    for i in 1, 2, 3:
        net.must("backup", f"backup-{i}", "--dir", net.folder(i))
        print(net.run("restore", f"backup-{i}", "--dir", net.folder(0)).text)
    held = sorted(it.suffix[1:] for it in net.folder(0).glob("shares/000000000001-*.share-*"))
    require(len(held) > 1, f"the validator was given only {held}")
    net.start(0)
    until(lambda: net.status(0), 30, "the validator to answer")

    def ask():
        return transfers.post(net, 0, "/v1/certificates", transfer, 1000)

    is_proved = until(lambda: ask() == height, 15)
    return not is_proved, f"with {held} on its disk, it says of the payment in block {height}: {ask()}"


main(scenario)
