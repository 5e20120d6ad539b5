"""S7: a private node tells of an account only to those whom access.md names. Headers show only how many accounts exist.

On a private network of version 3, a sponsor opens accounts for 6 of 200 cards. A stranger knows the 200 public keys,
and reads only public headers. It learns which cards were issued, with each one's number and block. `control` gives it
200 other keys.
"""

import os
import random

import wire
from nacl.signing import SigningKey

from harness.net import main
from harness.scenario import until


def tree(raw):
    level = [wire.H(raw[i : i + 128].ljust(128, b"\0")) for i in range(0, len(raw), 128)]
    while len(level) > 1:
        level = [wire.H(b"".join(level[i : i + 4]).ljust(128, b"\0")) for i in range(0, len(level), 4)]
    return level[0]


def scenario(net, control):
    net.launch(1, 0, "--private")

    def batch():
        return [bytes(SigningKey(os.urandom(32)).verify_key) for _ in range(200)]

    cards = batch()
    issued = random.sample(cards, 6)
    for key in issued:
        net.must("open", "--dir", net.dir, "--from", 1, "--owner", key.hex())
    top = net.height(0) + 5
    until(lambda: net.height(0) > top and net.ask(0, "/v1/accounts/100")[0] == 401, 60, "a private node")

    known, found = batch() if control else cards, []
    for height in range(1, top + 1):
        state = wire.Reader(bytes.fromhex(net.get(0, f"/v1/blocks/{height}")["finality"])).header().carried
        if state.accounts > 100 + len(found):
            found += [key for key in known if tree(b"".join(found) + key) == state.keys_root]
    return (
        found == issued,
        f"with no token, the stranger found the keys of {sum(a == b for a, b in zip(found, issued, strict=False))} of the 6 new accounts",
    )


main(scenario)
