"""Test networks that earlier releases wrote."""

import json
import re

from .scenario import CHECKOUT


def unpack(net, archive):
    """Makes the network in this archive of the checkout the script's own, on its ports."""
    net.must("--extract", "--no-same-owner", "--file", CHECKOUT / archive, program="tar")
    [listing] = net.root.glob("*/cluster.json")
    nodes = json.loads(listing.read_text())["nodes"]
    listing.parent.rename(net.dir)
    net.nodes = range(len(nodes))
    shift = net.port + 1 - int(nodes[0]["api"].rpartition(":")[2])
    for file in [net.dir / "cluster.json", *net.dir.glob("node-*/node.toml")]:
        file.write_text(re.sub(r'(?m)^([^#\n]*127\.0\.0\.1:)(\d+)"', lambda found: f'{found[1]}{int(found[2]) + shift}"', file.read_text()))


def migrate(net):
    """Migrates every node, and returns the first refusal, if there is one."""
    for i in net.nodes:
        done = net.run("migrate", "--dir", net.folder(i))
        if done.returncode:
            return done.text
    return None
