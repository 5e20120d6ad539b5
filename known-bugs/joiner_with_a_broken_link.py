"""E9: `submit` refuses a change that would stop the chain. "Of two that do not reach each other, one counts."

Validator 3 is down, and node 4 is added. It cannot reach validator 2, as when that operator has not opened the firewall
for it. With `control` every link is sound.
"""

import time

from harness.forks import spend
from harness.net import Net, main
from harness.scenario import require, until


def scenario(net: Net, control: bool) -> tuple[bool, str]:
    net.init(4, 1, interval=200)
    net.relay()
    net.start(*net.nodes)
    net.ready(*net.nodes)
    net.change("--opening-fee", 99)
    if not control:
        net.cut(4, [2])
    net.kill(3)
    time.sleep(10)
    require(until(lambda: spend(net, 1, 2, 5), 20), "no payment before the change")
    print(net.brief())
    done = net.run("change", "--dir", net.dir, "--add-node", 4, "--notice", "2s", "--timeout", "25s")
    print(done.returncode, done.text)
    time.sleep(5)
    paid = until(lambda: spend(net, 1, 2, 5), 45, pause=1)
    return not paid, f"`change` exited with {done.returncode}; paid afterwards: {paid} ({net.brief()})"


main(scenario)
