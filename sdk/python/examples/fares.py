"""A fare back end that charges each tap exactly once, wherever it is killed.

It reads taps (`tap,rider,amount`) from a CSV file, and can be run on the same file any number of
times, with the same database. It exits with 1 if the file is refused or a fare is still open.

1. Every row is a tap whose id has the declared form. Otherwise nothing in the file is charged.
2. A tap is an order, and the time at which it is placed is on disk before it is paid.
3. After a crash or a timeout the same order is paid again, which cannot pay twice.
4. A tap is placed anew only once its order has expired unpaid, by default after 10 minutes.
5. Then a rider who cannot pay is declined, on a proved balance and never on one node's word.
"""

import argparse
import asyncio
import re
import sqlite3
import sys
import time
from contextlib import suppress
from pathlib import Path

import tollway
from tollway import Cancelled, Certified, Client, Code, Conflict, Folder, Order, Paid

#: `verdict` is 'paid' or why not, and null while the fare is open. `signed` is a transfer that
#: version 0.1.0 saved in place of an order. That version's tables lack the `ORDER_COLUMNS`.
SCHEMA = """CREATE TABLE IF NOT EXISTS fares (tap TEXT PRIMARY KEY NOT NULL, rider INTEGER NOT NULL,
    amount INTEGER NOT NULL, signed BLOB, verdict TEXT, certificate BLOB)"""
ORDER_COLUMNS = "placed_at INTEGER CHECK (placed_at IS NULL OR signed IS NULL)", "network BLOB"

#: How often one run places an order for a fare.
TRIES = 3
#: So many fares are paid at once. The next begin after so many seconds, even if one is in doubt.
BATCH_FARES, PATIENCE = 1000, 5


def open_database(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path)
    database.row_factory = sqlite3.Row
    database.execute("PRAGMA synchronous = EXTRA")
    with database:
        database.execute("BEGIN IMMEDIATE")
        database.execute(SCHEMA)
        if "placed_at" not in [it["name"] for it in database.execute("PRAGMA table_info(fares)")]:
            for column in ORDER_COLUMNS:
                database.execute(f"ALTER TABLE fares ADD COLUMN {column}")
    return database


def store_taps(database: sqlite3.Connection, options: argparse.Namespace) -> None:
    """Stores all of the file, or raises and stores nothing. A stored tap is charged for good."""
    rows = tollway.read_csv(
        options.taps, {"tap": "id", "rider": "number", "amount": "money"}, options.ids
    )
    insert = "INSERT OR IGNORE INTO fares (tap, rider, amount) VALUES (?, ?, ?)"
    find = "SELECT 1 FROM fares WHERE tap = ? AND rider = ? AND amount = ?"
    with database:
        for line, (tap, rider, amount) in rows.items():
            if not options.tap_form.fullmatch(tap):
                raise ValueError(
                    f"line {line}: {tap!r} lacks the form {options.tap_form.pattern}. If the row is"
                    " a total or a note, remove it. If it is a tap, give --tap-form"
                )
            if rider >= 2**32 or not 0 < amount < 2**63:
                raise ValueError(f"line {line}: no rider {rider} can be charged {amount}")
            database.execute(insert, [tap, rider, amount])
            if not database.execute(find, [tap, rider, amount]).fetchone():
                raise ValueError(f"line {line}: {tap!r} came earlier with another rider or amount")


async def settle(
    client: Client, fare: sqlite3.Row, options: argparse.Namespace
) -> dict[str, object]:
    """Pays the fare, and returns what to change in its row."""
    # A real rider's card or phone would hold the key.
    spec, key, timeout = client.spec, options.dir.test_key(fare["rider"]), options.timeout
    outcome: object = None
    if fare["placed_at"] and fare["network"] == spec.id:
        terms = fare["rider"], options.collector, fare["amount"]
        order = f"tap {fare['tap']}", fare["placed_at"], *terms
        outcome, expires_at = await client.pay(*order, key, timeout), Order(*order).expires_at(spec)
    elif isinstance(fare["signed"], bytes):
        with suppress(tollway.MalformedError):
            signed = tollway.SignedTransfer.decode(fare["signed"])
            if signed == signed.transfer.sign(spec, key):
                # `Expired` comes a longest lifetime after the expiry.
                if (expires_at := signed.transfer.expires_at) < (time.time() + timeout) * 1000:
                    timeout += spec.rules.lifetime_max_ms / 1000
                [outcome] = await client.deliver([signed], timeout)
    with suppress(tollway.RefusedError, TimeoutError):
        match outcome:
            case None:
                print(f"{fare['tap']} is damaged or of another network", file=sys.stderr)
            case Paid() | Certified() | Conflict() | Cancelled():
                words: dict[type, str] = {Conflict: "paid on other terms", Cancelled: "cancelled"}
                proof = outcome.certificate.only(outcome.position).encode()
                return {"verdict": words.get(type(outcome), "paid"), "certificate": proof}
            case tollway.Refused(code):
                return {"verdict": code}
            case tollway.Expired():
                account = await client.balance(fare["rider"], timeout=timeout)
                if account.balance < fare["amount"] + tollway.fee_limit(spec, options.collector):
                    return {"verdict": Code.INSUFFICIENT_RESERVE}
                return {"signed": None, "placed_at": None}
            case tollway.Unknown(Code.UNKNOWN_ACCOUNT):
                # Validators sign no absence for an unknown rider, but a later block proves as much.
                block = await client.latest_block(timeout)
                if block.time_ms > expires_at and block.carried.accounts <= fare["rider"]:
                    return {"verdict": Code.UNKNOWN_ACCOUNT}
    return {}


async def charge(
    database: sqlite3.Connection, client: Client, rows: list[int], options: argparse.Namespace
) -> None:
    is_open = f"rowid BETWEEN {rows[0]} AND {rows[-1]} AND verdict IS NULL"
    unplaced = f"{is_open} AND placed_at IS NULL AND signed IS NULL"
    # Another back end on this database may have settled a fare, or placed it anew.
    unchanged = "tap = ? AND verdict IS NULL AND signed IS ? AND placed_at IS ?"
    for _ in range(TRIES):
        with database:
            place = f"UPDATE fares SET placed_at = ?, network = ? WHERE {unplaced}"
            database.execute(place, [round(time.time() * 1000), client.spec.id])
            fares = database.execute(f"SELECT * FROM fares WHERE {is_open}").fetchall()
        results = await asyncio.gather(*(settle(client, fare, options) for fare in fares))
        with database:
            for fare, changes in zip(fares, results, strict=True):
                if columns := ", ".join(f"{column} = ?" for column in changes):
                    values = [*changes.values(), fare["tap"], fare["signed"], fare["placed_at"]]
                    database.execute(f"UPDATE fares SET {columns} WHERE {unchanged}", values)
        if not database.execute(f"SELECT 1 FROM fares WHERE {unplaced}").fetchone():
            break


async def charge_all(database: sqlite3.Connection, options: argparse.Namespace) -> None:
    query = "SELECT rowid FROM fares WHERE verdict IS NULL ORDER BY rowid"
    rows = [row for (row,) in database.execute(query)]
    async with options.dir.client() as client, asyncio.TaskGroup() as batches:
        for start in range(0, len(rows), BATCH_FARES):
            batch = charge(database, client, rows[start : start + BATCH_FARES], options)
            await asyncio.wait([batches.create_task(batch)], timeout=PATIENCE)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Folder, required=True, help="a test network's folder")
    parser.add_argument("--database", type=Path, required=True, help="the record of every fare")
    parser.add_argument("--taps", type=Path, help="without it, only open fares are finished")
    form = "a regular expression for every tap's id and no other text (default: like gate-7/1)"
    parser.add_argument("--tap-form", type=re.compile, default=r"[a-z]+-[0-9]+/[0-9]+", help=form)
    # A tap that is a bare integer could be a count or a sum.
    parser.add_argument("--ids", choices=["text", "bracketed"], default="text")
    parser.add_argument("--collector", type=int, default=1, help="the account that is paid")
    parser.add_argument("--timeout", type=float, default=60, help="seconds to wait for a fare")
    options = parser.parse_args()
    path = options.database
    if not (path.exists() or path.is_absolute() or path.is_relative_to(options.dir.path)):
        parser.error(f"a new {path} would charge every tap again. Give --database its full path")
    path.touch(mode=0o600)  # It will hold every rider's journeys.
    database = open_database(path)
    try:
        if options.taps:
            store_taps(database, options)
    except (OSError, ValueError, tollway.MalformedError) as error:
        sys.exit(f"nothing is charged. {options.taps}: {error}")
    asyncio.run(charge_all(database, options))
    counts = dict(database.execute("SELECT verdict, count(*) FROM fares GROUP BY verdict"))
    for verdict, count in counts.items():
        print(f"{verdict or 'open'}: {count}")
    sys.exit(None in counts)
