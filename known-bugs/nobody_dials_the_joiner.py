"""R8, R9, P1: the network waits while any node remembers the chain.

Node 4 replaces validator 3, which is stopped. Validators 0 to 2 go back to copies of `data/` and `progress/` from
before that. Node 4 has the whole chain, runs throughout, and is listed with its address in every node.toml. No link
is cut. With `alone`, a network of one grows to four, and only that one goes back. With `wiped`, three of four are
replaced in turn, and the fourth's `data/` is emptied. With `away` it is only stopped meanwhile. With `stall` two are
replaced while it is stopped, and the remaining old one dies before it returns. The keys are such that no joiner is
the one to dial, as for one set in eight, or in four with `stall`. `control` has other keys.
"""

import json
import re
import shutil
import time

from harness.forks import forget_checkpoint, put_back, spend, take_copy
from harness.net import main
from harness.scenario import WORDS, CannotTell, until


def scenario(net, control):
    alone, stall = "alone" in WORDS, "stall" in WORDS
    away = stall or "away" in WORDS
    wiped = away or "wiped" in WORDS
    validators, old, joiners = (1, [0], [1, 2, 3]) if alone else (4, [0], [4, 5, 6][: 3 - stall]) if wiped else (4, [0, 1, 2], [4])

    def dials(a, b):
        return (a < b) == ((a[0] ^ b[0]) & 1 == 0)

    for seed in range(200):
        shutil.rmtree(net.dir, ignore_errors=True)
        net.init(validators, len(joiners), "--seed", seed, interval=200)
        keys = [v["identity"] for v in json.loads(net.genesis.read_text())["validators"]]
        keys = [
            bytes.fromhex(k)
            for k in keys + re.findall(r'^\[\[followers\]\]\nidentity = "(\w+)"', (net.folder(0) / "node.toml").read_text(), re.M)
        ]
        if any(dials(keys[j], keys[i]) for j in joiners for i in old) == control:
            break
    nodes = range(len(keys))
    net.start(*nodes)
    net.ready(*nodes)
    net.change("--opening-fee", 99)
    copy = take_copy(net)
    if away:
        net.stop(0)
    for leaver, joiner in zip((3, 2, 1), joiners, strict=False):
        words = ["--add-node", joiner, "--notice", "1s"] + ["--remove", leaver] * (not alone)
        until(lambda words=words: net.run("change", "--dir", net.dir, *words).returncode == 0, 40, "the change", pause=1)
        if not alone:
            net.stop(leaver)
    if stall:
        net.kill(1)
        time.sleep(1)
        forget_checkpoint(net, copy)
        net.start(0)
        height = net.height(4)
        goes_on = until(lambda: net.height(4) > height + 10, 45)
        return (
            not goes_on,
            f"with three of four up, no disk lost and no link cut, the chain {'goes on' if goes_on else 'stands still for 45 s'} ({net.brief()})",
        )
    if away:
        forget_checkpoint(net, copy)
        net.start(0)
        return not until(lambda: net.is_ready(0), 40), f"after one validator came back with its disk: {net.brief()}"
    net.ready(*old, *joiners)
    if not (first := spend(net, 0, 2)):
        raise CannotTell("no first payment")
    net.stop(*old)
    forget_checkpoint(net, copy)
    net.wipe(0) if wiped else put_back(net, copy, "data", "progress", nodes=old)
    net.start(*old)
    until(lambda: net.is_ready(0), 40 if wiped else 20)
    if wiped:
        return not net.is_ready(0), f"after one validator's `data/` was emptied: {net.brief()}"
    time.sleep(10)
    second = spend(net, 0, 3)
    return (second, f"999,000 of 1,000,000 was spent at {first}, and {f'again at {second}' if second else 'not again'} ({net.brief()})")


main(scenario)
