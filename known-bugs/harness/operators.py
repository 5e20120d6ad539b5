"""What operators do, by docs/operating.md and docs/changes.md. A real network's metrics are on `port + 60 + i`."""

import json
import shutil
import subprocess

from .scenario import require, until


def found(net, validators=4, followers=0):
    """Founds and starts a real network, in which node I reads its own copy of the network's folder, network-I."""
    net.dir.mkdir()
    keys = [net.json("new-key", "--out", f"account-{account}.key")["public_key"] for account in range(3)]
    (net.root / "accounts.csv").write_text("key,balance\n" + "".join(f"{key},1000000\n" for key in keys))
    net.nodes = range(validators + followers)
    seats = net.nodes[:validators]
    make_keys(net, *net.nodes)
    agreed = ["--accounts", "accounts.csv", *(net.folder(i) / "card.json" for i in seats)]
    net.must("genesis", "--dir", "network", "--name", "city", "--block-interval-ms", 100, *agreed)
    shutil.copy(net.root / "network/genesis.json", net.dir)
    for i in net.nodes:
        shutil.copytree(net.root / "network", net.root / f"network-{i}")
        join(net, i, f"network-{i}", agreed, [it for it in net.nodes[validators:] if it != i])
    net.start(*net.nodes)
    begin(net, *seats)
    net.ready(*net.nodes)
    cards = [word for i in seats for word in ("--operator", card(net, i))]
    first = submit(net, approved(net, "first.json", seats, *cards, by_nodes=True))
    until(lambda: net.height(0) > first, 60, "the operators' appointment")


def make_keys(net, *nodes):
    for i in nodes:
        net.must("keygen", "--dir", net.folder(i), "--address", f"127.0.0.1:{net.port + 2 * i}")


def join(net, i, network, agreed, followers=()):
    net.must("join", "--dir", net.folder(i), "--network", network, "--api", net.url(i).removeprefix("http://"), *agreed)
    net.set(i, "listen", f'"127.0.0.1:{net.port + 2 * i}"')
    net.set(i, "metrics", f'"127.0.0.1:{net.port + 60 + i}"')
    for follower in followers:
        identity = json.loads((net.folder(follower) / "card.json").read_text())["keys"]["identity"]
        net.configure(i, r"\Z", f'\n[[followers]]\nidentity = "{identity}"\naddress = "127.0.0.1:{net.port + 2 * follower}"\n')


def begin(net, *validators):
    for i in validators:
        until(lambda i=i: net.run("begin", "--dir", net.folder(i)).returncode == 0, 60, "`tollway begin`")


def last_resort(net, validators, followers=()):
    """Stops the network, and starts a public one from its last state. Returns the options that reach the new one."""
    net.stop(*net.nodes)
    tops = [net.json("export-state", "--dir", net.folder(i), "--out", f"settled-{i}")["committed_height"] for i in net.nodes]
    net.must("export-state", "--dir", net.folder(tops.index(max(tops))), "--out", "last", "--through", max(tops))
    new = [*validators, *followers]
    make_keys(net, *new)
    agreed = ["--accounts", "last/accounts.csv", *(net.folder(i) / "card.json" for i in validators)]
    net.must("genesis", "--dir", "new", "--name", "second", *agreed)
    for i in new:
        join(net, i, "new", agreed, followers if i in validators else ())
        net.set(i, "private", "false")
    net.start(*new)
    begin(net, *validators)
    net.ready(*new)
    return ["--genesis", "new/genesis.json", "--node", ",".join(net.urls(*new))]


def card(net, i, is_joiner=False):
    address = ["--address", f"127.0.0.1:{net.port + 2 * i}"] if is_joiner else []
    net.must("change", "keygen", "--dir", net.folder(i), "--key", f"operator-{i}.key", "--card", f"card-{i}.json", *address)
    return f"card-{i}.json"


def connection(net, genesis=None):
    return ["--genesis", genesis or net.genesis, "--node", ",".join(net.urls(*sorted(net.procs)))]


def approved(net, file, approvers, *wanted, genesis=None, by_nodes=False):
    proposal = net.json("change", "propose", file, *wanted, *connection(net, genesis))["id"]
    for i in approvers:
        key = net.folder(i) / "node.key" if by_nodes else f"operator-{i}.key"
        net.must("change", "approve", file, "--id", proposal, "--key", key, "--genesis", genesis or net.genesis)
    return file


def submit(net, file):
    """Returns the first height of the change's epoch."""
    return net.json("change", "submit", file, *connection(net))["first_height"]


def record(net, *words):
    """Makes a change on a test network that has had one, and returns its first height as soon as it is recorded."""

    def epochs():
        return max((net.ask(i, "/v1/epochs")[1].get("epochs", []) for i in net.procs), key=len)

    known = len(epochs())
    command = net.spawn(net.tollway, "change", "--dir", net.dir, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    until(lambda: len(epochs()) > known or command.poll() is not None, 60, pause=0.02)
    command.kill()
    require(len(epochs()) > known, f"the change was not recorded: {command.communicate()[0]}")
    return epochs()[-1]["first_height"]
