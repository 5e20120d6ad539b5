"""O10, O8, R2, P8: one start of 0.1.0 on an upgraded folder deletes the vote journal, and the chain does not go on.

Release 0.1.0 opens any folder whose label names its format, and removes a vote journal that it cannot read. This
script does not have that program, so it shows what lets it happen: a start rewrites the journal and leaves the label
as it was. `control` makes no start.
"""

from harness.net import main
from harness.stored import unpack


def scenario(net, control):
    unpack(net, "crates/cli/tests/released/0.1.0.tar.gz")
    data = net.folder(0) / "data"
    label = data / "blocks" / b"label".hex()
    old_label, old_journal = label.read_bytes(), set(data.glob("votes/*"))
    if not control:
        net.start(*net.nodes)
        net.ready(*net.nodes)
        net.stop(*net.nodes)
    # The files of 0.1.0 have names of 16 digits.
    foreign = sorted(path.name for path in set(data.glob("votes/*")) - old_journal if len(path.name) != 16)
    is_open = label.exists() and label.read_bytes() == old_label
    return (is_open and foreign, f"the label is {'still' if is_open else 'not'} that of 0.1.0, and data/votes has {foreign}")


main(scenario)
