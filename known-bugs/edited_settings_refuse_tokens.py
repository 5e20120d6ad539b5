"""S8, S9, O5: a good token serves at its origin until it expires. operating.md: "A change takes a restart, except to the
followers and some access settings".

An operator prepares a rolling restart that turns TLS on: `api.tls` is written to every node.toml, and no node is
restarted yet. Each still speaks plain HTTP at its old address, so tokens for that address must still serve. With the
argument `listen` the edit is a new port in `api.listen`. With `control` it is to `retention`, which also waits for a
restart.
"""

import struct

import wire
from nacl.bindings import crypto_sign

from harness import transfers
from harness.net import main
from harness.scenario import WORDS, now_ms, require, until


def read_as_owner(net):
    public, secret = transfers.keypair(net, 7)
    claim = public + wire.vec([bytes([it]) for it in net.url(0).encode()]) + struct.pack("<Q", now_ms() + 1_800_000) + b"\0"
    token = claim + crypto_sign(wire.frame(b"token" + transfers.network(net).id, claim), secret)[:64]
    return net.ask(0, "/v1/accounts/7", headers={"Authorization": f"Bearer {token.hex()}"})


def scenario(net, control):
    net.launch(1, 0, "--private")
    until(lambda: read_as_owner(net)[0] == 200, 60, "the owner's first read")
    if control:
        net.set(0, "retention", '"6 months"')
    elif "listen" in WORDS:
        net.configure(0, rf'^listen = "127.0.0.1:{net.port + 1}"', f'listen = "127.0.0.1:{net.port + 40}"')
    else:
        net.configure(0, r"^# tls = ", "tls = ")  # A running node does not open its files.
    until(lambda: read_as_owner(net)[0] == 401, 15)
    code, answer = read_as_owner(net)
    require(code in (200, 401), answer)
    return code == 401, f"with no restart, a good token for the address that the node serves gets {code}: {answer}"


main(scenario)
