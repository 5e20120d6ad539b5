"""O6, R18, R17: the operators can choose the chain that more than two thirds have.

The first chain changes its limits. Validators 0 to 2 go back to earlier copies, and make a second chain. Validator 3
returns, they halt, and the operators choose their chain by the recipe. `control` has a change of fee on the first
chain.
"""

import time

from harness.forks import change, forget_checkpoint, launch_and_copy, put_back
from harness.net import main
from harness.operators import choose
from harness.scenario import WORDS, until


def scenario(net, control):
    copy = launch_and_copy(net)
    time.sleep(0 if "early" in WORDS else 15)
    change(net, control)
    net.stop(0, 1, 2, 3)
    put_back(net, copy, "data", "progress")
    forget_checkpoint(net, copy)
    net.start(0, 1, 2)
    net.ready(0, 1, 2)
    time.sleep(4)
    net.start(3)

    def ended():
        return {i: p.returncode for i, p in net.procs.items() if p.poll() is not None}

    until(lambda: all(i in ended() or net.status(i).get("conflicting_chain") for i in range(3)), 40, "the halt")
    time.sleep(1)
    print(net.brief(), ended())
    height = choose(net, (0, 1, 2))
    net.start(0, 1, 2, 3)
    until(lambda: len(ended()) > 1 or net.height(0) > height + 10, 40)
    if net.height(0) > height + 10:
        return False, f"the chain goes on from the chosen block {height}"
    why = {i: net.log(i).splitlines()[-1][:110] for i in ended()}
    return True, f"after a choice of their own last block, {height}, the chain does not go on: {why or net.brief()}"


main(scenario)
