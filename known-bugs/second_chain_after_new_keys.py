"""R9: a node that meets another chain halts.

Validators 0 to 2 go back to old disks and certify a second spend. Then each changes its key, by the recipe. Validator 3,
which still sits, returns with the first chain. With `control` only one changes its key.
"""

import shutil

from harness.forks import put_back, spend, take_copy
from harness.net import Net, main
from harness.scenario import until


def scenario(net: Net, control: bool) -> tuple[bool, str]:
    net.launch(4, 3, interval=200)
    net.change("--opening-fee", 99)
    copy, rest = take_copy(net), (0, 1, 2, 4, 5, 6)
    first = until(lambda: spend(net, 3, 2), 30, "a spend")
    net.stop(*net.nodes)
    put_back(net, copy, "data", nodes=rest)
    put_back(net, copy, "progress")
    net.start(*rest)
    net.ready(*rest)
    second = until(lambda: spend(net, 0, 3), 30, "a second spend")
    for i in range(1 if control else 3):
        change = ["change", "--dir", net.dir, "--remove", i, "--add-node", 4 + i, "--notice", "1s"]
        until(lambda change=change: net.run(*change).returncode == 0, 40, "a change", pause=2)
    shutil.copy(copy / "epochs.json", net.dir)  # The second chain's would be another trigger.
    net.start(3)
    until(lambda: all(net.status(i).get("conflicting_chain") for i in (2, 3, 4)), 30)
    later = spend(net, 4, 4, 5)
    return bool(later), f"spent at {first} and {second}; paid after the chains met: {later} ({net.brief(3, 4, 5, 6)})"


main(scenario)
