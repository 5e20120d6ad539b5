"""Transfers that are signed here and posted once, with no client to retry them or to choose a node."""

import functools
import json
import os

import wire

from .scenario import now_ms, until


@functools.cache
def network(net):
    return wire.Network(json.loads(net.genesis.read_text()))


@functools.cache
def keypair(net, account):
    seed = bytes.fromhex((net.dir / "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY").read_text().strip())
    return wire.test_keypair(seed, account)


def sign(net, sender=1, to=2, amount=100, fee=1, lifetime_ms=30_000, secret=None):
    secret = secret or keypair(net, sender)[1]
    return network(net).sign(secret, sender, to, amount, fee, os.urandom(16), now_ms() + lifetime_ms)


def submission(net, transfers):
    return {"network": network(net).id.hex(), "transfers": [wire.tx_json(it) for it in transfers]}


def post(net, i, path, transfer, wait_ms=3000):
    """The height at which the transfer is ordered, or else its status or its problem's code."""
    code, answer = net.ask(i, f"{path}?wait_ms={wait_ms}", submission(net, [transfer]), timeout=wait_ms / 1000 + 10)
    if code != 200:
        return answer.get("code", "no answer")
    [row] = answer["results"]
    if row["status"] == "ordered":
        return row["position"]["height"]
    return row["problem"]["code"] if row["status"] == "refused" else row["status"]


def try_to_pay(net, i, transfer, wait_ms=3000):
    """The transfer's height, or None."""
    outcome = post(net, i, "/v1/transfers", transfer, wait_ms)
    return outcome if isinstance(outcome, int) else None


def deliver(net, transfer):
    """Sends the transfer until it is ordered, and returns its height."""

    def attempt():
        post(net, 0, "/v1/transfers", transfer)
        outcome = post(net, 0, "/v1/certificates", transfer, 0)
        return isinstance(outcome, int) and outcome

    return until(attempt, 50, "a transfer to be ordered")


def pay(net, lifetime_ms):
    """Signs payments until one is ordered, and returns it with its height."""

    def attempt():
        transfer = sign(net, lifetime_ms=lifetime_ms)
        height = try_to_pay(net, 0, transfer, min(lifetime_ms, 10_000))
        return height and (transfer, height)

    return until(attempt, 60, "a payment")


def pay_and_prune(net, *nodes):
    """Starts the nodes, and returns what `pay` does once they have pruned that block."""
    net.shorten_segments()
    net.start(*nodes)
    net.ready(*nodes)
    transfer, height = pay(net, 2500)
    until(lambda: all(net.height(i) > height + 10 for i in nodes), 30, "ten more blocks")
    net.stop(*nodes)  # A start begins a new file of blocks, so the first can soon be removed.
    firsts = [min((net.folder(i) / "data/blocks").iterdir()) for i in nodes]
    net.start(*nodes)
    until(lambda: not any(it.exists() for it in firsts), 180, "the first file of blocks to be pruned")
    return transfer, height
