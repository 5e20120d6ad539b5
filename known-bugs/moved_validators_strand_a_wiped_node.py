"""R2, E13, O13: `tollway node` alone brings back a node with an empty disk. epochs.json "tells a wiped node where the
new validators are", and a recorded address is called "whatever their node.toml says".

A real network moves its four validators in turn, by the recipe, and hands out epochs.json. Then the follower's data/
is emptied. `control` also makes one change of limits, after which the same epochs.json is no longer ignored.
"""

import shutil

from harness.net import main
from harness.operators import approved, connection, found, submit
from harness.scenario import until


def scenario(net, control):
    found(net, 4, 1)
    if control:
        first = submit(net, approved(net, "limits.json", [0, 1, 2], "--block-transfers-max", 300000))
        until(lambda: net.height(0) > first, 20, "the new limits")
    for i in range(4):
        address = f"127.0.0.1:{net.port + 40 + i}"
        submit(net, approved(net, f"move-{i}.json", [0, 1, 2], "--move", f"{i}={address}"))
        net.stop(i)
        net.configure(i, r"^listen = .*", f'listen = "{address}"', count=1)
        net.start(i)
        net.ready(0, 1, 2, 3, 4)
        print("moved validator", i)
    net.must("change", "list", *connection(net))
    for i in range(5):
        shutil.copy(f"{net.dir}/epochs.json", f"{net.root}/network-{i}")
    net.stop(4)
    net.wipe(4)
    net.start(4)
    is_back = until(lambda: net.is_ready(4), 30)
    return (
        not is_back,
        f"the wiped follower, with the latest epochs.json, is {'back' if is_back else 'not back after 30 s'} ({net.brief(0, 4)})",
    )


main(scenario)
