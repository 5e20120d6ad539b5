"""R1, R13: a bad sector under a label stops no node.

The label of a node's block log cannot be read, and its copy in data/blocks-label is missing. `control` keeps the copy.
"""

from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.launch(1)
    net.stop(0)
    if not control:
        net.wipe(0, "data/blocks-label")
    with net.failing_reads([net.folder(0) / "data/blocks" / b"label".hex()]) as env:
        net.start(0, env=env)
        until(lambda: net.procs[0].poll() is not None or net.status(0), 90, "the node to answer or to exit")
    code = net.procs[0].poll()
    return code is not None, f"the node's exit code is {code}: {net.log(0).splitlines()[-1]}"


main(scenario)
