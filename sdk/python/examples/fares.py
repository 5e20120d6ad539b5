"""A fare back end that charges each tap exactly once, wherever it is killed.

It reads taps (`tap,rider,amount`) from a CSV file, and can be run on the same file any number of
times. Three rules do it all:

1. A signed transfer is on disk before it is sent.
2. After a crash or a timeout, the saved bytes are sent again. They cannot be ordered twice.
3. A tap is signed anew only once its transfer is certain never to be ordered.
"""

import argparse
import asyncio
import csv
import sqlite3
from pathlib import Path

from tollway import Certified, Client, Code, Expired, Folder, Refused, SignedTransfer, Transfer

SCHEMA = """
CREATE TABLE IF NOT EXISTS fares (
    tap TEXT PRIMARY KEY,
    rider INTEGER NOT NULL,
    amount INTEGER NOT NULL,
    signed BLOB,
    verdict TEXT,  -- 'paid' or why not, and null while the fare is open
    certificate BLOB
)
"""

BATCH_FARES = 200

#: Reasons for an expiry that another try would only meet again.
DECLINES = (Code.INSUFFICIENT_RESERVE, Code.UNKNOWN_ACCOUNT)


async def charge_batch(
    database: sqlite3.Connection, folder: Folder, client: Client, collector: int
) -> bool:
    """Takes some open fares a step further. Returns whether there were any."""
    query = "SELECT tap, rider, amount, signed FROM fares WHERE verdict IS NULL LIMIT ?"
    batch = {}
    with database:
        # Of two back ends on one database, only one may sign a tap.
        database.execute("BEGIN IMMEDIATE")
        for tap, rider, amount, saved in database.execute(query, [BATCH_FARES]).fetchall():
            if saved is None:
                # A real rider's card or phone would sign this.
                transfer = Transfer.new(folder.spec, rider, collector, amount)
                saved = transfer.sign(folder.spec, folder.test_key(rider)).encode()
                database.execute("UPDATE fares SET signed = ? WHERE tap = ?", [saved, tap])
            batch[saved] = SignedTransfer.decode(saved), tap

    outcomes = await client.deliver([signed for signed, _ in batch.values()])

    with database:
        for (saved, (_, tap)), outcome in zip(batch.items(), outcomes, strict=True):
            update: tuple[bytes | None, str | None, bytes | None]
            match outcome:
                case Certified(certificate=certificate):
                    update = saved, "paid", certificate.encode()
                case Refused(code):
                    update = saved, code, None
                case Expired(Code() as code) if code in DECLINES:
                    update = saved, code, None
                case Expired():
                    update = None, None, None
                case _:
                    continue
            database.execute(
                "UPDATE fares SET signed = ?, verdict = ?, certificate = ?"
                " WHERE tap = ? AND signed = ?",
                [*update, tap, saved],
            )
    return bool(batch)


async def main(folder: Folder, taps: Path, database_path: Path, collector: int) -> None:
    database = sqlite3.connect(database_path)
    database.execute("PRAGMA synchronous = EXTRA")
    with database, taps.open() as file:
        database.execute(SCHEMA)
        insert = "INSERT OR IGNORE INTO fares (tap, rider, amount) VALUES (:tap, :rider, :amount)"
        database.executemany(insert, csv.DictReader(file))
    async with folder.client() as client:
        while await charge_batch(database, folder, client, collector):
            pass
    for verdict, count in database.execute("SELECT verdict, count(*) FROM fares GROUP BY verdict"):
        print(f"{verdict}: {count}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Folder, required=True, help="a test network's folder")
    parser.add_argument("--taps", type=Path, required=True)
    parser.add_argument("--database", type=Path, default="fares.sqlite")
    parser.add_argument("--collector", type=int, default=1, help="the account that is paid")
    options = parser.parse_args()
    asyncio.run(main(options.dir, options.taps, options.database, options.collector))
