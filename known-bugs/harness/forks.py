"""What the scripts about two chains share."""

import shutil

from .transfers import sign, try_to_pay


def spend(net, node, to, amount=999_000):
    """Account 1, which began with 1,000,000, pays. Returns the height, if it was ordered."""
    return try_to_pay(net, node, sign(net, 1, to, amount), 10_000)


def take_copy(net):
    net.stop(*net.nodes)
    copy = shutil.copytree(net.dir, net.root / "copy")
    net.start(*net.nodes)
    net.ready(*net.nodes)
    return copy


def put_back(net, copy, *folders, nodes=(0, 1, 2)):
    for i in nodes:
        net.wipe(i, *folders)
        for name in folders:
            shutil.copytree(copy / f"node-{i}" / name, net.folder(i) / name)
