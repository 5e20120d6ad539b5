"""Races splits, holds, freezes, cancels and taps beside a liar and kills, by docs/wire.md.

fares.py --bin BIN --out RUN --port PORT        writes RUN/verdicts.json, as check.py does
"""

import argparse
import http.client
import itertools
import json
import os
import random
import struct
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from nacl.bindings import crypto_sign

import wire
from check import Verdicts
from cluster import Cluster
from privacy import eventually
from terms import ACTIONS, OF_VERSION_5, OPENINGS, Terms, tap_message

NODES, LIAR = 7, 6
LIES = "equivocate,unpayable,repeated,false-certificates"
ACCOUNTS, BALANCE = 3000, 1_000_000
ISSUER, GATE, BUS = 1, 2, 3
RIDERS = 10
SECONDS, LIFE_MS = 60, 12_000
BINARY = "application/octet-stream"

Tx = Any


class Trial:
    def __init__(self, programs: Path, port: int) -> None:
        options = f"--validators {NODES} --accounts {ACCOUNTS} --burn-us 0 --base-port {port}"
        init = f"init --dir net --block-interval-ms 200 {options}"
        subprocess.check_output([programs / "tollway", *init.split()])
        self.net = wire.Network(json.loads(Path("net/genesis.json").read_text()))
        self.seed = bytes.fromhex(Path("net/TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY").read_text())
        self.cluster = Cluster(programs, ".", NODES, port, relayed=False, lies={LIAR: LIES})
        self.verdicts, self.cards = Verdicts(), itertools.count(100)
        self.certified: dict[bytes, tuple[int, int]] = {}
        self.block_times: dict[int, int] = {}
        # Each is judged at the end, when `self.ledger` has every transfer's position.
        self.claims: list[tuple[str, Callable[[], bool], list[Tx]]] = []
        self.ledger: dict[bytes, tuple[int, int]] = {}
        # What each transfer that was signed would add to balances.
        self.gains: dict[bytes, list[tuple[int, int]]] = {}

    def ask(self, node: int, path: str, body: bytes | None = None) -> bytes:
        headers = {"Content-Type": BINARY, "Accept": BINARY}
        request = urllib.request.Request(self.cluster.url(node) + path, body, headers)
        try:
            with urllib.request.urlopen(request, timeout=10) as answer:
                return bytes(answer.read())
        except (OSError, http.client.HTTPException):
            return b""

    def sign(
        self,
        signer: int,
        to: Any,
        amount: int,
        gains: dict[int, int],
        key_of: int = 0,
        like: Tx = None,
    ) -> Tx:
        """With the key of the test account `key_of`, if given, and the id of `like`."""
        public, secret = wire.test_keypair(self.seed, key_of or signer)
        to = to._replace(key=public) if key_of else to
        fresh = signer, os.urandom(16), int(time.time() * 1000) + LIFE_MS
        sender, id_, expiry = (like.sender, like.id, like.expires_at) if like else fresh
        transfer = self.net.sign(secret, sender, to, amount, 1, id_, expiry)
        self.gains[transfer.raw] = [*gains.items(), (signer, -1)]
        return transfer

    def deliver(self, transfer: Tx, seconds: float = LIFE_MS / 1000) -> bool:
        deadline, body = time.time() + seconds, self.net.submission([transfer])
        while transfer.raw not in self.certified and time.time() < deadline:
            for path in ("transfers?wait_ms=1000", "certificates?wait_ms=0"):
                frames = wire.Reader(self.ask(random.randrange(NODES), f"/v1/{path}", body))
                try:
                    while frames.i < len(frames.b):
                        event = self.net.event(frames.take(frames.u32()), [transfer])
                        if event[0] == "ordered":
                            self.block_times[event[2].height] = event[2].time
                            self.certified[transfer.raw] = event[2].height, event[3][0]
                except wire.Bad:
                    continue
            time.sleep(0.1)
        return transfer.raw in self.certified

    def race(self, transfers: list[Tx], spread: float = 0.3) -> None:
        def run(transfer: Tx) -> None:
            time.sleep(random.uniform(0, spread))
            self.deliver(transfer, 2)

        with ThreadPoolExecutor(len(transfers)) as pool:
            list(pool.map(run, transfers))

    def heights(self, transfers: list[Tx]) -> list[int]:
        return [self.ledger[it.raw][0] for it in transfers if it.raw in self.ledger]

    def race_for_one_place(self, claim: str, rivals: list[Tx], spread: float = 0.3) -> None:
        self.race(rivals, spread)
        self.claims.append((claim, lambda: len(self.heights(rivals)) <= 1, rivals))

    def split(self, card: int) -> None:
        third = BALANCE // 3
        terms = Terms("split", legs=((GATE, third), (BUS, third)))
        gains = {card: -2 * third, GATE: third, BUS: third}
        rivals = [self.sign(card, terms, 2 * third, gains) for _ in range(3)]
        self.race_for_one_place("F1 a split that cannot pay every leg pays none", rivals)

    def hold(self, card: int) -> None:
        held, lasts_ms = BALANCE - 10, 2000
        hold = self.sign(card, Terms("hold", to=GATE, lasts_ms=lasts_ms), held, {})
        if not self.deliver(hold):
            return
        height, index = self.certified[hold.raw]
        end = self.block_times[height] + lasts_ms
        terms = Terms("capture", payer=card, hold=(height, index))
        captures = [self.sign(GATE, terms, 50, {card: -50, GATE: 50}) for _ in range(3)]
        unfit = [self.sign(GATE, terms, held + 1, {}), self.sign(BUS, terms, 1, {})]
        spend = self.sign(card, BUS, held, {card: -held, BUS: held})
        time.sleep(max(0, end / 1000 - time.time() - random.uniform(0, 1)))
        rivals = [*captures, *unfit, spend]
        self.race_for_one_place("F2 held money is taken once", rivals, 1)

        def is_timely() -> bool:
            early = all(self.block_times[it] <= end for it in self.heights(captures))
            return early and all(self.block_times[it] > end for it in self.heights([spend]))

        self.claims.append(("F2 it is the payee's until the hold ends", is_timely, rivals))
        self.claims.append(
            ("F2 and no more, nor another's", lambda: not self.heights(unfit), unfit)
        )

    def lose(self, card: int) -> None:
        if not self.deliver(
            self.sign(card, Terms("set_controller", account=card, controller=ISSUER), 0, {})
        ):
            return
        time.sleep(1)
        thief, rider = ACCOUNTS + card, 2 * ACCOUNTS + card

        def replace_key(signer: int, key_of: int) -> Tx:
            owner = wire.test_keypair(self.seed, key_of)[0]
            return self.sign(signer, Terms("replace_key", account=card, owner=owner), 0, {})

        def pay(key_of: int) -> Tx:
            to = Terms("pay", to=BUS) if key_of else BUS
            return self.sign(card, to, 7, {card: -7, BUS: 7}, key_of)

        freeze = self.sign(ISSUER, Terms("freeze", account=card), 0, {})
        thefts = [pay(0), pay(0), pay(thief), self.collection(card), replace_key(card, thief)]
        self.race([freeze, *thefts], 0.6)
        is_restored = self.deliver(freeze) and self.deliver(replace_key(ISSUER, rider))
        is_restored = is_restored and self.deliver(pay(rider))
        self.verdicts("F3 a thief cannot keep the account", is_restored, card)
        self.race(thefts)

        def is_blocked() -> bool:
            return all(it <= end for it in self.heights(thefts) for end in self.heights([freeze]))

        self.claims.append(("F3 a stolen key signs nothing after the freeze", is_blocked, thefts))

    def cancel(self, card: int) -> None:
        fare = self.sign(card, GATE, 9, {card: -9, GATE: 9})
        quote = {"quoted_amount": fare.amount, "quoted_fee_limit": fare.fee_limit}
        terms = Terms("decline", by=GATE, lasts_ms=0, sender_signature=fare.raw[-64:], **quote)
        decline = self.sign(GATE, terms, 0, {}, like=fare)
        cancel = self.sign(card, Terms("cancel"), 0, {}, like=fare)
        rivals = random.sample([fare, decline, cancel], 2)
        self.race_for_one_place("F4 a cancel excludes its payment", rivals)

    def collection(self, card: int) -> Tx:
        """Always of tap number 1."""
        until = int(time.time() * 1000) + 86_400_000
        terms = Terms("tap", card=card, counter=1, valid_until=until)
        tap = tap_message(BUS, 15, terms)
        secret = wire.test_keypair(self.seed, card)[1]
        signature = crypto_sign(wire.frame(b"tap" + self.net.id, tap), secret)[:64]
        return self.sign(BUS, terms._replace(card_signature=signature), 15, {card: -15, BUS: 15})

    def tap(self, card: int) -> None:
        self.race_for_one_place(
            "F5 a tap is paid once", [self.collection(card) for _ in range(5)], 2
        )

    def run(self) -> int:
        """Returns how many validators were killed."""
        deadline, kills = time.time() + SECONDS, 0

        def ride() -> None:
            while time.time() < deadline:
                random.choice([self.split, self.hold, self.lose, self.cancel, self.tap])(
                    next(self.cards)
                )

        with ThreadPoolExecutor(RIDERS) as pool:
            riders = [pool.submit(ride) for _ in range(RIDERS)]
            while time.time() < deadline:
                victim, kills = random.randrange(LIAR), kills + 1
                self.cluster.kill(victim)
                time.sleep(3)
                self.cluster.start(victim)
                time.sleep(9)
            for rider in riders:
                rider.result()
        return kills

    def judge(self) -> Counter[str]:
        """Returns how many transfers of each kind the ledger has."""
        # No copy is then left that could still be ordered.
        time.sleep(LIFE_MS / 1000)
        state = self.ask(0, "/v1/balances")
        kinds, due = Counter[str](), [BALANCE] * ACCOUNTS
        for height in range(1, wire.Reader(state).u64() + 1):
            self.block_times[height] = json.loads(self.ask(0, f"/v1/blocks/{height}"))["time_ms"]
            block = wire.Reader(self.ask(0, f"/v1/blocks/{height}/transfers"))
            for index, it in enumerate(block.vec(block.tx)):
                self.verdicts("P1 no transfer is ordered twice", it.raw not in self.ledger, height)
                self.ledger[it.raw] = height, index
                kinds[getattr(it.to, "kind", "plain")] += 1
                of_a_liar = [(it.sender, -it.amount - 1), (it.to, it.amount)]
                for account, gain in [*self.gains.get(it.raw, of_a_liar), (0, 1)]:
                    due[account] += gain
        for account, (balance,) in enumerate(struct.iter_unpack("<Q", state[-8 * ACCOUNTS :])):
            self.verdicts("A2 each kind moves just its money", balance == due[account], account)
        for raw, position in self.certified.items():
            self.verdicts(
                "P1 terms keep their position", self.ledger.get(raw) == position, position
            )
        for claim, holds, transfers in self.claims:
            self.verdicts(claim, holds(), [self.ledger.get(it.raw) for it in transfers])
        untried = set(ACTIONS) - {*OPENINGS, "unfreeze", *OF_VERSION_5} - set(kinds)
        self.verdicts("rig: every kind that was sent was ordered", not untried, sorted(untried))
        return kinds


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in (("--bin", Path), ("--out", Path), ("--port", int)):
        parser.add_argument(name, required=True, type=kind)
    arguments = parser.parse_args()
    programs = arguments.bin.resolve()
    arguments.out.mkdir(parents=True)
    os.chdir(arguments.out)
    trial = Trial(programs, arguments.port)
    with trial.cluster:
        trial.cluster.start(*range(NODES))
        eventually(lambda: all(trial.ask(node, "/v1/ready") for node in range(LIAR)))
        kills = trial.run()
        kinds = trial.judge()
    print(dict(kinds))
    for name, count in sorted(trial.verdicts.count.items()):
        print(f"{count:9} {name}: {trial.verdicts.failed.get(name, 'ok')}")
    trial.verdicts.save("verdicts.json", {"faults": kills, "transfers": kinds.total()})
    return bool(trial.verdicts.failed)


if __name__ == "__main__":
    sys.exit(main())
