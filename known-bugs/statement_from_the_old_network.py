"""A15, O7: `tollway statement` takes its lines from a follower of another network, and closes with false balances.

After the last resort one old node is kept running for payments in doubt. Here that is the follower, and it is still
in an auditor's list of nodes. `control` stops it. A true statement is right, and so is one with no closing row.
"""

from harness.net import main
from harness.operators import last_resort
from harness.scenario import require, until


def scenario(net, control):
    net.launch(4, 1, "--balance", 10000, accounts=10)
    owner = net.json("new-key", "--out", "rider.key")["public_key"]
    rider = net.json("open", "--dir", net.dir, "--from", 1, "--owner", owner, "--amount", 1000)["opened"]
    net.must("pay", "--dir", net.dir, "--from", 3, "--to", 2, "--amount", 777)
    until(lambda: net.height(4) > 300, 90, "300 blocks")
    nodes = last_resort(net, [5, 6, 7, 8])
    if not control:
        net.start(4)
        until(lambda: net.status(4), 30, "the old follower")
    net.must("pay", *nodes, "--from", rider, "--key", "rider.key", "--to", 2, "--amount", 30)
    done = net.run("statement", 2, *nodes, "--node", net.url(4), "--timeout", "5s")
    require(net.height(5) < 290, "the new chain outgrew the old one")
    rows = [(cells[0], cells[7], cells[9]) for line in done.stdout.splitlines()[1:] for cells in [line.split(",")]]
    true = [("opening", "", "10777"), ("credit", "30", "10807"), ("closing", "", "10807")]
    if rows == true or not any(kind == "closing" for kind, *_ in rows):
        return False, f"exit code {done.returncode}: {done.text}"
    return True, f"exit code {done.returncode} with (kind, received, balance) {rows}. The ledger has {true}"


main(scenario)
