"""A gate that waits for its certificate, and falls back to the card's offline tap.

The card signs a tap in any case, and the gate collects it by order. So the fallback is the same
payment, finished later, and no rider pays twice. Each line of the input stands for a card at the
reader: its account and its counter. Run it with --settle from a timer.
"""

import argparse
import asyncio
import json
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

TABLE = """CREATE TABLE IF NOT EXISTS taps (
    card, counter, terms, placed_at, is_let_in DEFAULT 0, is_settled DEFAULT 0, refunded_at,
    PRIMARY KEY (card, counter)
)"""


def now() -> int:
    return round(time.time() * 1000)


@dataclass
class Gate:
    client: Client
    account: int
    key: Key
    database: sqlite3.Connection

    async def admit(self, signed: SignedTap, card_key: bytes, deadline: float) -> str:
        tap = signed.tap
        is_for_us = (tap.to, tap.amount) == (self.account, FARE) and tap.valid_until > now()
        if not (is_for_us and signed.is_signed_by(self.client.spec, card_key)):
            return "refuse: the tap is not valid"
        # It is saved before it is sent. After a crash it counts as refused, and is cancelled.
        name, terms, placed_at = (
            (tap.card, tap.counter),
            json.dumps(signed.present().to_json()),
            now(),
        )
        insert = "INSERT OR IGNORE INTO taps (card, counter, terms, placed_at) VALUES (?, ?, ?, ?)"
        if not self.database.execute(insert, (*name, terms, placed_at)).rowcount:
            return "refuse: the tap was used before"

        order = self.order(name, terms, placed_at)
        match await self.client.pay_within(order, self.key, deadline, or_cancel=True):
            case Paid():
                self.note(name, "is_let_in = 1, is_settled = 1")
                return "open"
            case Cancelled():
                self.note(name, "is_settled = 1")
                return "refuse: declined"
            case Declined():
                return "refuse: declined"
            # The operator bears the risk of one fare for each card.
            case Unknown() if not self.is_owed_by(tap.card):
                self.note(name, "is_let_in = 1")
                return "open: offline"
            case _:
                return "refuse: cannot be charged now"

    async def settle(self) -> int:
        """Finishes what the gate left open, and returns how many taps still are."""
        columns = "card, counter, terms, placed_at, is_let_in"
        rows = self.database.execute(f"SELECT {columns} FROM taps WHERE NOT is_settled").fetchall()
        work = [
            (self.collect if is_let_in else self.withdraw)((card, counter), terms, placed_at)
            for card, counter, terms, placed_at, is_let_in in rows
        ]
        return (await asyncio.gather(*work)).count(False)

    async def collect(self, name: tuple[int, int], terms: str, placed_at: int) -> bool:
        outcome = await self.pay(self.order(name, terms, placed_at))
        if isinstance(outcome, Expired | Cancelled):
            # That order is over, and the tap is good for days.
            self.note(name, "placed_at = ?", placed_at := now())
            outcome = await self.pay(self.order(name, terms, placed_at))
        return self.settle_if(name, isinstance(outcome, Paid))

    async def withdraw(self, name: tuple[int, int], terms: str, placed_at: int) -> bool:
        outcome = await self.client.cancel(self.order(name, terms, placed_at), self.key)
        if not isinstance(outcome, Paid):
            return self.settle_if(name, not isinstance(outcome, Unknown))
        # The payment came first, and the rider was not let in.
        [(refunded_at,)] = self.note(name, "refunded_at = coalesce(refunded_at, ?)", now())
        refund = Order(f"refund {name}", refunded_at, self.account, name[0], FARE)
        outcome = await self.pay(refund)
        if isinstance(outcome, Expired):
            self.note(name, "refunded_at = NULL")
        return self.settle_if(name, isinstance(outcome, Paid))

    def order(self, name: tuple[int, int], terms: str, placed_at: int) -> Order:
        return Order(f"tap {name}", placed_at, self.account, Terms.of(**json.loads(terms)), FARE)

    async def pay(self, order: Order) -> OrderOutcome:
        terms = order.sender, order.payee, order.amount
        return await self.client.pay(order.order_id, order.placed_at, *terms, self.key)

    def is_owed_by(self, card: int) -> bool:
        query = "SELECT 1 FROM taps WHERE card = ? AND is_let_in AND NOT is_settled"
        return bool(self.database.execute(query, (card,)).fetchall())

    def settle_if(self, name: tuple[int, int], is_settled: bool) -> bool:
        if is_settled:
            self.note(name, "is_settled = 1")
        return is_settled

    def note(self, name: tuple[int, int], change: str, *values: int) -> list[tuple[int]]:
        update = f"UPDATE taps SET {change} WHERE card = ? AND counter = ? RETURNING refunded_at"
        return self.database.execute(update, (*values, *name)).fetchall()


async def main(options: argparse.Namespace) -> None:
    folder, database = Folder(options.dir), sqlite3.connect(options.database, isolation_level=None)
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
