"""R13, R2: no node is kept from its peers by a failed name look-up.

Four validators know one another by name. Look-ups then fail on two machines only, and those two validators are
restarted with their disks. The other two can still look them up. `control` restarts the same two with look-ups
working. Needs `cc`.
"""

import os
import time

from harness.net import main
from harness.scenario import until


def scenario(net, control):
    resolver = net.preload("crates/cli/tests/operating/resolver.c")
    net.init(4, 0)
    (names := net.root / "names").mkdir()

    def start(*nodes):
        for i in nodes:
            net.start(i, env=resolver | {"NAMES": f"{names}-{i}"})

    for i in range(4):
        (names / f"v{i}.test").write_text("0 127.0.0.1")
        os.symlink(names, f"{names}-{i}")
        net.configure(i, r'^address = "127.0.0.1:(\d+)"', lambda m: f'address = "v{(int(m[1]) - net.port) // 2}.test:{m[1]}"')
    start(0, 1, 2, 3)
    net.ready(0, 1, 2, 3)
    saw = []
    for pair in (0, 1), (2, 3), (0, 2), (1, 3), (0, 3), (1, 2):  # Who dials whom depends on the keys.
        failing = () if control else pair
        for i in failing:
            os.remove(f"{names}-{i}")
        net.stop(*pair)
        start(*pair)

        def top():
            return max(map(net.height, range(4)))

        time.sleep(2)
        before = top()
        is_back = until(lambda: all(map(net.is_ready, range(4))), 15)
        print(pair, f"{top() - before} blocks;", net.brief())
        if not is_back:
            saw.append(f"after validators {pair} restarted, {top() - before} blocks came in 15 s: {net.brief()}")
            if top() == before:
                break
        for i in failing:
            os.symlink(names, f"{names}-{i}")
        net.ready(0, 1, 2, 3)
    return bool(saw), saw[-1] if saw else "all four voted again after each pair's restart"


main(scenario)
