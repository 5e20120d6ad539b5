"""D2, D7: a follower never says `pruned`, and no setting loses a block.

The validator is the rig's, which with a short `retention` deletes blocks by age and keeps no shares. The follower
prunes a payment's block while the validator still claims it, and then nobody has it. With `control` it has no `retention`.
"""

from harness import transfers
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    net.init(1, 1, "--lifetime-ms", 4000, "--retention", "12s", "--snapshot-interval", "200ms")
    net.set(1, "retention", '"forever"' if control else '"12s"')

    def start():
        for i, program in enumerate([net.tollway.with_name("tollway-rig"), net.tollway]):
            net.node_command = [program, "node"]
            net.start(i)
        net.ready(0, 1)

    start()
    _, height = transfers.pay(net, 3000)
    until(lambda: net.height(1) > height + 10, 30, "ten more blocks")
    net.stop(0, 1)  # A start begins a new file of blocks, so the first can soon be removed.
    start()

    def is_pruned(i):
        return net.ask(i, f"/v1/blocks/{height}")[0] == 410

    until(lambda: is_pruned(0), 90, "the validator to prune the block")
    is_lost = until(lambda: is_pruned(1), 30)
    return is_lost, f"the follower {'has pruned' if is_lost else 'has not pruned'} block {height}, which no validator has"


main(scenario)
