"""What the scripts about two chains share."""

import shutil

from .transfers import sign, try_to_pay


def spend(net, node, to, amount=999_000):
    """Account 1, which began with 1,000,000, pays. Returns the height, if it was ordered."""
    return try_to_pay(net, node, sign(net, 1, to, amount), 15_000)


def change(net, control):
    """A change of limits takes a handover, and the control's change of a fee takes none."""
    net.change(*(["--opening-fee", 90] if control else ["--block-transfers-max", 300_000]))


def launch_and_copy(net):
    """Four validators run, and their folders were copied while they were stopped. Returns the copy."""
    net.launch(4, 0, interval=200)
    net.change("--opening-fee", 99)
    return take_copy(net)


def take_copy(net):
    net.stop(*net.nodes)
    copy = shutil.copytree(net.dir, net.root / "copy")
    net.start(*net.nodes)
    net.ready(*net.nodes)
    return copy


def forget_checkpoint(net, copy):
    """`change` saves epochs.json where every node of a test network reads it. Real nodes have a folder each."""
    shutil.copy(copy / "epochs.json", net.dir)


def put_back(net, copy, *folders, nodes=(0, 1, 2)):
    for i in nodes:
        net.wipe(i, *folders)
        for name in folders:
            shutil.copytree(copy / f"node-{i}" / name, net.folder(i) / name)
