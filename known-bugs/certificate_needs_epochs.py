"""C4: a certificate proves its payment offline, with genesis alone.

A payment is saved after a handover. The network is stopped, and `verify` gets that file and a copy of genesis.json.
`control` makes no handover.
"""

import shutil

from harness.net import main


def scenario(net, control):
    net.launch(1)
    if not control:
        net.change("--block-transfers-max", 300_000)
    net.must("pay", "--dir", net.dir, "--from", 1, "--to", 2, "--amount", 5, "--save", "fare.json")
    net.kill(0)
    done = net.run("verify", "--genesis", shutil.copy(net.genesis, net.root), "fare.json")
    return done.returncode != 0, f"verify exits with {done.returncode}: {done.text}"


main(scenario)
