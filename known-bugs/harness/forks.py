"""Copies of the nodes' folders."""

import shutil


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
