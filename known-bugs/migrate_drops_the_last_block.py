"""D11, D3, P8: after a power cut, `migrate` from format 1 drops a certified payment that the same disks still prove.

The program of commit 4b02750 wrote the stored network. Its accounts began with 10,000. A tenth of a second after
account 1 had the certificate of a payment of 500 to account 2, every disk lost what it had not synced. The vote
journals hold that commit, and the old program finds it there. A refusal is right too. There is no control, since that
needs the old program.
"""

import csv

from harness.net import main
from harness.stored import migrate, unpack


def scenario(net, control):
    if control:
        return False, "it has no control"
    unpack(net, "known-bugs/stored/format-1-after-a-power-cut.tar.gz")
    if refusal := migrate(net):
        return False, f"migrate refused: {refusal}"
    with open(net.dir / "format-1/balances.csv") as file:
        balance = list(csv.DictReader(file))[2]["balance"]
    return balance != "10500", f"migrate exits with 0, and the payee has {balance} where it should have 10500"


main(scenario)
