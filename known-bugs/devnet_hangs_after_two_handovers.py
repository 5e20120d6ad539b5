"""O1, O13: `tollway devnet` on the same folder continues the same chain, and says that it runs.

A validator is replaced, and the limits are changed. `devnet` is then started. `control` leaves the second change out.
"""

import subprocess
from pathlib import Path

from harness.net import main
from harness.scenario import until


def scenario(net, control):
    nodes = range(5)
    net.init(4, 1)
    net.start(*nodes)
    net.ready(*nodes)
    net.change("--remove", 1, "--add-node", 4, "--notice", "1s")
    if not control:
        net.change("--block-transfers-max", 300000)
    net.stop(*nodes)
    with open(path := f"{net.root}/devnet.out", "w") as out:
        devnet = subprocess.Popen([net.tollway, "devnet", "--dir", net.dir], stdout=out, stderr=subprocess.DEVNULL, env=net.env)
    try:
        net.ready(0, 2, 3, 4)
        says_so = until(Path(path).read_text, 30)
        return (not says_so, f"devnet {'says' if says_so else 'has not said after 30 s'} that the network runs ({net.brief(0, 1)})")
    finally:
        devnet.terminate()
        devnet.wait()


main(scenario)
