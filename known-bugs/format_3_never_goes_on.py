"""D11, O10, R2, R12: a format 3 chain of a few blocks makes no block after `migrate`, while every validator says
`voting`.

The program of commit c475940 wrote the stored network, and was stopped cleanly after its first payment. `control`
takes a longer chain of that format. A refusal by `migrate` is right too.
"""

from harness.net import main
from harness.scenario import until
from harness.stored import migrate, unpack


def scenario(net, control):
    unpack(net, "crates/cli/tests/released/format-3.tar.gz" if control else "known-bugs/stored/format-3-of-a-few-blocks.tar.gz")
    if refusal := migrate(net):
        return False, f"migrate refused: {refusal}"
    net.start(*net.nodes)
    height = until(lambda: net.height(0), 30, "node 0 to answer")
    goes_on = until(lambda: net.height(0) > height + 5, 45)
    return not goes_on, f"the migrated chain {'goes on' if goes_on else 'stands still for 45 s'} ({net.brief()})"


main(scenario)
