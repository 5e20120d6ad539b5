"""A gate that waits for its certificate, and falls back to the card's offline tap.

The card signs a tap in any case, and the gate collects it by order. So the fallback is the same
payment, finished later, and no rider pays twice. Each line of the input stands for a card at the
reader: its account and its counter. Run it with --settle from a timer.
"""

import argparse
import asyncio
import json
import os
import sqlite3
import sys
import time
from dataclasses import dataclass

from tollway import (
    Cancelled,
    Client,
    Declined,
    Expired,
    Folder,
    Key,
    Order,
    OrderOutcome,
    Paid,
    SignedTap,
    Tap,
    Terms,
    Unknown,
)

FARE, TAP_LIFETIME_MS = 250, 6 * 24 * 3600 * 1000
SETTLING_SECONDS, CRASHED_AFTER_MS = 20, 60_000
BLOCKED = "insufficient_reserve", "frozen", "wrong_key", "bad_signature", "tap_used"

#: A tap is `waiting`, and then `let in` or `refused`. Whoever decides that first holds.
TABLE = """CREATE TABLE IF NOT EXISTS taps (
    card, counter, terms, placed_at, verdict DEFAULT 'waiting', is_settled DEFAULT 0, refunded_at,
    PRIMARY KEY (card, counter)
)"""

Name = tuple[int, int]


def now() -> int:
    return round(time.time() * 1000)


@dataclass
class Gate:
    client: Client
    account: int
    key: Key
    database: sqlite3.Connection

    async def admit(self, signed: SignedTap, card_key: bytes, deadline: float) -> str:
        tap, ends_at = signed.tap, time.monotonic() + deadline
        is_for_us = (tap.to, tap.amount) == (self.account, FARE) and tap.valid_until > now()
        if not (is_for_us and signed.is_signed_by(self.client.spec, card_key)):
            return "refuse: the tap is not valid"
        # It is saved before it is sent, so that no crash leaves a payment that nobody knows of.
        name, placed_at = (tap.card, tap.counter), now()
        terms = json.dumps(signed.present().to_json())
        insert = "INSERT OR IGNORE INTO taps (card, counter, terms, placed_at) VALUES (?, ?, ?, ?)"
        if not self.database.execute(insert, (*name, terms, placed_at)).rowcount:
            return "refuse: the tap was used before"

        order, left = self.order(name, terms, placed_at), ends_at - time.monotonic()
        answer = await self.client.pay_within(order, self.key, left, or_cancel=True)
        # Time ran out before a second node confirmed it. That is no outage.
        if isinstance(answer, Unknown) and answer.last_refusal in BLOCKED:
            answer = Declined(answer.last_refusal)
        # Offline, the operator bears the risk of one fare for each card.
        is_offline = isinstance(answer, Unknown) and not self.is_owed_by(tap.card)
        verdict = "let in" if is_offline or isinstance(answer, Paid) else "refused"
        decide = """UPDATE taps SET verdict = ?, is_settled = ?
            WHERE card = ? AND counter = ? AND verdict = 'waiting'"""
        is_final = isinstance(answer, Paid | Cancelled)
        is_decided = self.database.execute(decide, (verdict, is_final, *name)).rowcount
        if is_decided and verdict == "let in":
            return "open: offline" if is_offline else "open"
        if isinstance(answer, Declined | Cancelled):
            return "refuse: declined"
        return "refuse: cannot be charged now"

    async def settle(self) -> int:
        """Finishes what the gate left open, and returns how many taps still are."""
        give_up = "UPDATE taps SET verdict = 'refused' WHERE verdict = 'waiting' AND placed_at < ?"
        self.database.execute(give_up, (now() - CRASHED_AFTER_MS,))
        query = """SELECT card, counter, terms, placed_at, verdict FROM taps
            WHERE NOT is_settled AND verdict != 'waiting'"""
        finish = {"let in": self.collect, "refused": self.withdraw}
        work = [
            finish[verdict]((card, counter), terms, placed_at)
            for card, counter, terms, placed_at, verdict in self.database.execute(query).fetchall()
        ]
        return (await asyncio.gather(*work)).count(False)

    async def collect(self, name: Name, terms: str, placed_at: int) -> bool:
        outcome = await self.pay(self.order(name, terms, placed_at))
        if isinstance(outcome, Expired | Cancelled):
            # That order is over, and the tap is good for days.
            outcome = await self.pay(
                self.order(name, terms, self.redate(name, "placed_at", placed_at))
            )
        return self.settle_if(name, isinstance(outcome, Paid))

    async def withdraw(self, name: Name, terms: str, placed_at: int) -> bool:
        order = self.order(name, terms, placed_at)
        outcome = await self.client.cancel(order, self.key, SETTLING_SECONDS)
        if not isinstance(outcome, Paid):
            return self.settle_if(name, not isinstance(outcome, Unknown))
        # The payment came first, and the rider was not let in.
        refunded_at = self.redate(name, "refunded_at", None)
        outcome = await self.pay(Order(f"refund {name}", refunded_at, self.account, name[0], FARE))
        if isinstance(outcome, Expired):
            self.redate(name, "refunded_at", refunded_at)
        return self.settle_if(name, isinstance(outcome, Paid))

    def order(self, name: Name, terms: str, placed_at: int) -> Order:
        return Order(f"tap {name}", placed_at, self.account, Terms.of(**json.loads(terms)), FARE)

    async def pay(self, order: Order) -> OrderOutcome:
        fields = order.order_id, order.placed_at, order.sender, order.payee, order.amount
        return await self.client.pay(*fields, self.key, SETTLING_SECONDS)

    def is_owed_by(self, card: int) -> bool:
        query = "SELECT 1 FROM taps WHERE card = ? AND verdict = 'let in' AND NOT is_settled"
        return bool(self.database.execute(query, (card,)).fetchall())

    def redate(self, name: Name, column: str, old: int | None) -> int:
        """Replaces only that old time, so that two runs at once place one order between them."""
        update = f"""UPDATE taps SET {column} = iif({column} IS ?, ?, {column})
            WHERE card = ? AND counter = ? RETURNING {column}"""
        return int(self.database.execute(update, (old, now(), *name)).fetchall()[0][0])

    def settle_if(self, name: Name, is_settled: bool) -> bool:
        if is_settled:
            update = "UPDATE taps SET is_settled = 1 WHERE card = ? AND counter = ?"
            self.database.execute(update, name)
        return is_settled


async def main(options: argparse.Namespace) -> None:
    # It has the riders' journeys. SQLite gives its other files the mode of this one.
    os.close(os.open(options.database, os.O_CREAT, 0o600))
    os.chmod(options.database, 0o600)
    folder, database = Folder(options.dir), sqlite3.connect(options.database, isolation_level=None)
    database.execute("PRAGMA journal_mode = WAL")
    database.execute(TABLE)
    async with folder.client() as client:
        gate = Gate(client, options.account, folder.test_key(options.account), database)
        if options.settle:
            return print(f"{await gate.settle()} left open")
        while line := await asyncio.to_thread(sys.stdin.readline):
            card, counter = map(int, line.split())
            # A real card signs this itself, and shows its public key with its issuer's signature.
            tap, key = (
                Tap(card, gate.account, FARE, counter, now() + TAP_LIFETIME_MS),
                folder.test_key(card),
            )
            print(
                await gate.admit(tap.sign(folder.spec, key), key.public, options.deadline),
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", required=True, help="a test network's folder")
    parser.add_argument("--account", type=int, required=True, help="the gate's account")
    parser.add_argument("--database", required=True, help="always give the same file")
    parser.add_argument("--deadline", type=float, default=0.3, help="in seconds")
    parser.add_argument("--settle", action="store_true", help="finish what was left open")
    asyncio.run(main(parser.parse_args()))
