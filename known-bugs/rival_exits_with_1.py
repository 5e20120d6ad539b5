"""E8: `change submit` exits with 3 if a rival change came first.

Two operators, each on its own machine, propose a change of the same epoch. One is submitted, and then the other.
`control` has both on one machine, so that they share epochs.json.
"""

import shutil

from harness.net import main
from harness.operators import approved, connection, found, submit


def scenario(net, control):
    found(net, 4)
    other = net.genesis
    if not control:
        (net.root / "other").mkdir()
        other = shutil.copy(net.genesis, net.root / "other")
        shutil.copy(net.dir / "epochs.json", net.root / "other")
    approved(net, "one.json", [0, 1, 2], "--fee", 2, "--notice", "1s")
    approved(net, "rival.json", [1, 2, 3], "--fee", 3, "--notice", "1s", genesis=other)
    submit(net, "one.json")
    runs = [net.run("change", "submit", "rival.json", *connection(net, other)) for _ in range(2)]
    codes = [run.returncode for run in runs]
    return codes != [3, 3], f"two runs of the later submit exit with {codes}: {runs[-1].text}"


main(scenario)
