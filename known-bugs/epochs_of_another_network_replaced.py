"""D5, C4, P8: no command overwrites what cannot be replaced.

A merchant keeps old.json, the genesis of a network that has ended, with that network's epochs.json and a certificate
from after a handover. It puts the next network's genesis in the same folder, and reads a balance there after a
handover. With `control`, that has a folder of its own.
"""

import contextlib
import shutil

from harness.net import Net, main


def hand_over(net, genesis):
    """Returns the options of a merchant who keeps this network's genesis at that path."""
    net.launch(1)
    shutil.copy(net.genesis, genesis)
    net.change("--block-transfers-max", 300_000)
    return ["--genesis", genesis, "--node", net.url(0)]


def scenario(old, control):
    till = old.root / "till"
    (till / "other").mkdir(parents=True)
    options = hand_over(old, till / "old.json")
    old.key(1).save(old.root / "1.key")
    old.must("pay", "--from", 1, "--to", 2, "--amount", 250, "--key", "1.key", "--save", "fare.json", *options)
    old.kill(0)
    verify = ["verify", "--genesis", till / "old.json", "fare.json"]
    old.must(*verify)
    with contextlib.closing(Net(old.tollway, old.port + 30)) as new:
        new.must("balance", 2, *hand_over(new, till / ("other/new.json" if control else "new.json")))
    verified = old.run(*verify)
    return (verified.returncode != 0, f"after `balance` on the new network, `verify` of the old payment exits with {verified.returncode}")


main(scenario)
