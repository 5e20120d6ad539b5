"""A fare back end that charges each tap exactly once, wherever it is killed.

It reads taps (`tap,rider,amount`) from a CSV file, and can be run on the same file any number of
times, with the same database. Four rules do it all:

1. A tap is an order, and the time at which it is placed is on disk before it is paid.
2. After a crash or a timeout, `Client.pay` is called again with that order. It cannot pay twice.
3. A tap is placed anew only once its order has expired unpaid.
4. A rider is declined on a proved balance, and never on one node's word.

It exits with 1 if a line is faulty or a fare is still open. Run it again for those. A rider who
cannot pay is declined only once the order has expired, by default after 10 minutes.
"""

import argparse
import asyncio
import csv
import re
import sqlite3
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from decimal import ROUND_DOWN, ROUND_HALF_UP, Context, Decimal
from pathlib import Path

from tollway import (
    Cancelled,
    Certified,
    Client,
    Code,
    Conflict,
    Expired,
    Folder,
    MalformedError,
    Order,
    OrderOutcome,
    Outcome,
    Paid,
    Refused,
    RefusedError,
    SignedTransfer,
    Unknown,
    fee_limit,
)

SCHEMA = """
CREATE TABLE IF NOT EXISTS fares (
    tap TEXT PRIMARY KEY NOT NULL,
    rider INTEGER NOT NULL,
    amount INTEGER NOT NULL,
    signed BLOB,  -- a transfer that version 0.1.0 saved, in place of an order
    verdict TEXT,  -- 'paid' or why not, and null while the fare is open
    certificate BLOB
)
"""

#: The check stops version 0.1.0, which knows no orders, from signing a fare that has one.
ORDER_COLUMNS = "placed_at INTEGER CHECK (placed_at IS NULL OR signed IS NULL)", "network BLOB"

BATCH_FARES = 200

#: Seconds after which the next batch begins, though this one still has a fare in doubt.
PATIENCE = 5

#: How often one run places an order for a fare.
TRIES = 3

COLUMNS = ("tap", "rider", "amount")

#: The header must be among so many first lines.
HEAD_LINES = 100

#: What a spreadsheet calls a row of sums, alone or beside the name of what it sums.
TOTAL = re.compile(r"(.*\s)?((sub-?)?totals?|sum):?(\s.*)?", re.IGNORECASE)

ADDS_UP = "it adds up the rows above it. If it is a fare, move it"

#: A word of a label, in any script. A tap's id seldom has one.
WORD = re.compile(r"\b(?:[^\W\d_]{3,}|[^\W\x00-\x7f]+)\b")

#: An amount with decimals or thousands, and perhaps its currency.
WITH_COMMA = re.compile(r" *[0-9]+,([0-9]{1,2}|[0-9]{3}(\.[0-9]+)?) *([A-Z]{3}|[$€£¥])? *")

#: How a spreadsheet shortens a long number. Without a point or a plus it may be hexadecimal.
EXPONENT = re.compile(r"[0-9]+([.,][0-9]*e[+-]?|e\+)[0-9]+", re.IGNORECASE)

#: What it saves in place of a value whose formula has failed.
SHEET_ERRORS = ("#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!")

#: A spreadsheet keeps so many digits of a number, and writes zeros for the rest.
SHEET_DIGITS = 15

#: What it takes for a number.
NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]{1,2})?", re.IGNORECASE)

#: A fare's tap, rider and amount.
Row = tuple[str, int, int]


@dataclass(frozen=True)
class Header:
    #: Its place among the lines, from 0.
    index: int
    separator: str
    columns: list[str]


def find_header(lines: list[bytes]) -> Header | None:
    """The first line that names each column once, in any case. A title may come before it."""
    for index, line in enumerate(lines[:HEAD_LINES]):
        text = line.decode("utf-8-sig", errors="replace")
        for separator in ",;\t|":
            try:
                names = next(csv.reader([text], delimiter=separator, skipinitialspace=True), [])
            except csv.Error:
                continue
            columns = [name.strip().lower() for name in names]
            if all(columns.count(name) == 1 for name in COLUMNS):
                return Header(index, separator, columns)
    return None


def parse(line: bytes, header: Header) -> tuple[str, int, int]:
    if not line.endswith(b"\n"):
        raise ValueError("it has no end yet. If it is whole, add a line break")
    cells = next(csv.reader([line.decode()], delimiter=header.separator, strict=True))
    if len(cells) != len(header.columns):
        raise ValueError(f"it has {len(cells)} values, and the header has {len(header.columns)}")
    tap, rider, amount = (cells[header.columns.index(name)] for name in COLUMNS)
    if TOTAL.fullmatch(tap.strip(" :")):
        raise ValueError("it is a row of totals")
    if not tap.strip():
        raise ValueError("`tap` is empty")
    if "\0" in tap or "\ufeff" in tap:
        raise ValueError(f"`tap` is {tap!r}, with an unseen character that makes it another")
    if EXPONENT.fullmatch(tap.strip()) or tap.strip() in SHEET_ERRORS:
        raise ValueError(f"`tap` is {tap!r}, which a spreadsheet has changed. Keep it as text")
    if tap.strip().startswith('="'):
        raise ValueError(f"`tap` is {tap!r}, a formula that a spreadsheet would save as another")
    check_comma(line, cells, header)
    return tap, number("rider", rider, range(2**32)), number("amount", amount, range(1, 2**63))


def check_comma(line: bytes, cells: list[str], header: Header) -> None:
    """A row that leaves out an unread last column has room for the rest of an amount."""
    place = header.columns.index("amount")
    if header.separator != "," or header.columns[-1] in COLUMNS or not cells[-1].strip():
        return
    rider = header.columns.index("rider")
    if rider > place and not cells[rider + 1].strip().isdigit():
        return
    start, whole = cells[place], ",".join(cells[place : place + 2])
    if WITH_COMMA.fullmatch(whole) and whole.encode() in line:
        raise ValueError(
            f"`amount` may be {start} or {whole}. Write it in minor units, without separators."
            f" If it is {start}, put quotes around it, or make `amount` the last column"
        )


def number(column: str, cell: str, allowed: range) -> int:
    """Nothing but digits will do: 1.000 may be one or a thousand."""
    if not re.fullmatch(r"[0-9]+", cell.strip()):
        raise ValueError(f"`{column}` is {cell!r}, and must be a whole number in digits alone")
    if int(cell) not in allowed:
        raise ValueError(f"`{column}` must be from {allowed[0]} to {allowed[-1]}")
    return int(cell)


def lines_so_far(file: Iterable[bytes]) -> Iterator[bytes]:
    """Stops at one with no end. If its rest came meanwhile, that could pass for another fare."""
    for line in file:
        yield line
        if not line.endswith(b"\n"):
            return


def row_length(lines: list[bytes], separator: str) -> int:
    """How many of these lines the first row takes. All of them, if that cannot be told."""
    rows = csv.reader((line.decode(errors="replace") for line in lines), delimiter=separator)
    try:
        next(rows)
    except csv.Error:
        return len(lines)
    return rows.line_num


def quoted_lines(lines: list[bytes], separator: str) -> range:
    """The indexes of those that may be in a quoted field of several lines, and pass for fares."""
    quoting = [index for index, line in enumerate(lines) if b'"' in line]
    opening = [index for index in quoting if row_length([lines[index], b""], separator) > 1]
    if not opening:
        return range(0)
    ends = [index + row_length(lines[index:], separator) for index in opening]
    odd = [index + 1 for index in quoting if lines[index].count(b'"') % 2]
    return range(opening[0], max(ends + odd))


@dataclass
class Sums:
    """Of some rows of fares, to know their total in any language."""

    count: int = 0
    riders: int = 0
    amounts: int = 0

    def add(self, rider: int | None, amount: int) -> None:
        if rider is not None:
            self.count += 1
            self.riders += rider
        self.amounts += amount

    def are(self, rider: int, amount: int) -> bool:
        return amount == self.amounts and rider in (self.riders, self.count)


class Tally:
    """The sums of all rows, and of those since the last subtotal."""

    def __init__(self) -> None:
        self.whole, self.group = Sums(), Sums()

    def add(self, rider: int | None, amount: int) -> None:
        self.whole.add(rider, amount)
        self.group.add(rider, amount)

    def has_amount(self, amount: int) -> bool:
        return amount in (self.whole.amounts, self.group.amounts)


class Totals:
    """Tells rows of totals from fares, by each set of rows that a sheet may have added up."""

    def __init__(self) -> None:
        self.fares = Tally()
        #: Without those that may have been a subtotal of one fare.
        self.sure_fares = Tally()
        #: With the rows that are not charged, such as a free ride.
        self.rows = Tally()
        self.last_tap = ""
        #: The lines that read both as a repeated fare and as its subtotal, since the last total.
        self.doubtful: list[int] = []
        #: Those of them that a later total has left out.
        self.left_out: set[int] = set()
        self.has_totals = False

    def take(self, index: int, tap: str, rider: int, amount: int) -> bool:
        """Whether it is a total. That of one fare may be known only from `late_subtotals`."""
        tallies = self.fares, self.sure_fares, self.rows
        is_label = reads_as_label(tap, self.last_tap)
        known = [sums for tally in tallies for sums in (tally.whole, tally.group)]
        if any(sums.are(rider, amount) and (sums.count > 1 or is_label) for sums in known):
            self.judge_doubtful(amount)
            for tally in tallies:
                tally.group = Sums()
            return True
        if self.sure_fares.group.are(rider, amount):
            self.sure_fares.group = Sums()
            self.doubtful.append(index)
        else:
            self.sure_fares.add(rider, amount)
        self.fares.add(rider, amount)
        self.rows.add(rider, amount)
        self.last_tap = tap
        return False

    def judge_doubtful(self, amount: int) -> None:
        """By a row that may be a total. One that counts them shows them to be fares."""
        is_with = self.fares.has_amount(amount) or self.rows.has_amount(amount)
        if is_with or self.sure_fares.has_amount(amount):
            if not is_with:
                self.left_out.update(self.doubtful)
            self.doubtful, self.has_totals = [], True

    def late_subtotals(self) -> set[int]:
        """Once all rows are taken. In a sheet with totals, the last rows have theirs too."""
        ends_with_one = self.has_totals and not self.sure_fares.group.count
        return self.left_out | set(self.doubtful if ends_with_one else [])

    def take_faulty(self, line: bytes, header: Header) -> None:
        cells: dict[str, str] = {}
        with suppress(csv.Error):
            row = next(csv.reader([line.decode(errors="replace")], delimiter=header.separator))
            cells = dict(zip(header.columns, map(str.strip, row), strict=False))
        rider = summand(cells["rider"]) if cells.get("rider") else None
        amount, tap = summand(cells.get("amount", "")), cells.get("tap", "")
        # The amount of a single fare is as likely to be the next fare's.
        is_label = not tap or reads_as_label(tap, self.last_tap)
        if amount and (is_label or self.sure_fares.whole.count > 1):
            self.judge_doubtful(amount)
        self.fares.group, self.sure_fares.group = Sums(), Sums()
        if any(
            amount == sums.amounts
            and rider in (None, sums.riders, sums.count)
            and (is_label or sums.count != 1)
            for sums in (self.rows.group, self.rows.whole)
        ):
            self.rows.group = Sums()
        else:
            self.rows.add(rider, amount)


def reads_as_label(tap: str, tap_above: str) -> bool:
    """It has more words, or has words and lacks the number that the tap above has."""
    words, words_above = WORD.findall(tap), WORD.findall(tap_above)
    lacks_number = any(map(str.isdigit, tap_above)) and not any(map(str.isdigit, tap))
    return len(words) > len(words_above) or (bool(words) and lacks_number)


def summand(cell: str) -> int:
    """What a spreadsheet adds for it."""
    return int(cell) if re.fullmatch(r"-?[0-9]{1,30}", cell) else 0


def respellings(tap: str) -> set[str]:
    """What a spreadsheet may save in its place, if it takes it for a number."""
    if not NUMBER.fullmatch(tap):
        return set()
    precisions = len(tap), SHEET_DIGITS
    contexts = [Context(it, way) for it in precisions for way in (ROUND_DOWN, ROUND_HALF_UP)]
    return {f"{context.normalize(Decimal(tap)):f}" for context in contexts} - {tap}


def respelt_taps(database: sqlite3.Connection, fares: set[Row]) -> dict[Row, str]:
    """Those of these new fares that are stored with another spelling of their tap, and that."""
    query = "SELECT tap, rider, amount FROM fares WHERE tap NOT GLOB '*[^0-9.eE+-]*'"
    stored, respelt = set(database.execute(query)), {}
    # A file that has both spellings has two fares.
    new, absent = fares - stored, stored - fares
    for tap, rider, amount in absent:
        for spelling in respellings(tap):
            if (spelling, rider, amount) in new:
                respelt[spelling, rider, amount] = tap
    for tap, rider, amount in new:
        for spelling in respellings(tap):
            if (spelling, rider, amount) in absent:
                respelt[tap, rider, amount] = spelling
    return respelt


def store_taps(database: sqlite3.Connection, taps: Path) -> Iterator[str]:
    """Yields what is wrong with each line that is left out. A stored tap is charged for good."""
    try:
        with taps.open("rb") as file:
            lines = list(lines_so_far(file))
    except OSError as error:
        yield f"cannot read {taps}: {error.strerror}"
        return
    header = find_header(lines)
    if header is None:
        cause = "has no header" if any(line.strip() for line in lines) else "is empty"
        form = "CSV in UTF-8, with lines that end in LF or CRLF"
        yield f"{taps} {cause}: it must be {form}, and the columns {','.join(COLUMNS)}"
        return
    quoted, padding = quoted_lines(lines, header.separator), f'{header.separator}" \r\n'.encode()
    totals = Totals()
    fares: dict[int, Row] = {}
    faults: dict[int, str] = {}
    for index, line in enumerate(lines):
        if index == header.index or not line.strip(padding):
            continue
        try:
            if index in quoted:
                raise ValueError("it may be part of a quoted field")
            fare = parse(line, header)
        except (ValueError, csv.Error) as error:
            if index > header.index:
                faults[index] = str(error)
                totals.take_faulty(line, header)
            continue
        if index < header.index:
            faults[index] = "it is above the header"
        elif totals.take(index, *fare):
            faults[index] = ADDS_UP
        else:
            fares[index] = fare
    subtotals = totals.late_subtotals()
    respelt = respelt_taps(database, {(it[0].strip(), it[1], it[2]) for it in fares.values()})
    with database:
        for index, (tap, rider, amount) in fares.items():
            if index in subtotals:
                fault = ADDS_UP
            elif stored := respelt.get((tap.strip(), rider, amount)):
                fault = f"to a spreadsheet it is tap {stored}, which is stored. Keep `tap` as text"
            else:
                fault = store(database, tap, rider, amount)
            if fault:
                faults[index] = fault
    for index, fault in sorted(faults.items()):
        yield f"line {index + 1} is not charged: {fault}"
    if not totals.fares.whole.count:
        print(f"{taps} has no taps", file=sys.stderr)


def store(database: sqlite3.Connection, tap: str, rider: int, amount: int) -> str:
    """Says what is wrong, if anything. Spaces around a tap do not make it another."""
    query = "SELECT rider, amount FROM fares WHERE tap = ?"
    if database.execute(query, [tap]).fetchone() is None:
        tap = tap.strip()
    insert = "INSERT OR IGNORE INTO fares (tap, rider, amount) VALUES (?, ?, ?)"
    database.execute(insert, [tap, rider, amount])
    is_same = database.execute(query, [tap]).fetchone() == (rider, amount)
    return "" if is_same else "its tap is stored with other terms"


@dataclass(frozen=True)
class Fare:
    tap: str
    rider: int
    amount: int
    signed: bytes | None
    placed_at: int | None
    network: bytes | None


class BackEnd:
    def __init__(
        self,
        database: sqlite3.Connection,
        folder: Folder,
        client: Client,
        options: argparse.Namespace,
    ) -> None:
        self.database, self.folder, self.client = database, folder, client
        self.collector, self.timeout = options.collector, options.timeout

    async def charge_all(self) -> None:
        query = "SELECT tap FROM fares WHERE verdict IS NULL ORDER BY rowid"
        taps = [tap for (tap,) in self.database.execute(query)]
        async with asyncio.TaskGroup() as batches:
            for start in range(0, len(taps), BATCH_FARES):
                batch = batches.create_task(self.charge(taps[start : start + BATCH_FARES]))
                await asyncio.wait([batch], timeout=PATIENCE)

    async def charge(self, taps: list[str]) -> None:
        for _ in range(TRIES):
            fares, taps = self.place(taps), []
            results = await asyncio.gather(*map(self.settle, fares))
            with self.database:
                for fare, changes in zip(fares, results, strict=True):
                    if changes:
                        columns = ", ".join(f"{column} = ?" for column in changes)
                        # Another back end may have settled the fare, or placed it anew.
                        self.database.execute(
                            f"UPDATE fares SET {columns} WHERE tap = ? AND verdict IS NULL"
                            " AND CAST(signed AS BLOB) IS ? AND placed_at IS ?",
                            [*changes.values(), fare.tap, fare.signed, fare.placed_at],
                        )
                        taps.append(fare.tap)

    def place(self, taps: list[str]) -> list[Fare]:
        """Those that are still open. Of two back ends on one database, the first sets the time."""
        is_open, now = "tap = ? AND verdict IS NULL", round(time.time() * 1000)
        columns = "tap, rider, amount, CAST(signed AS BLOB), placed_at, network"
        query = f"SELECT {columns} FROM fares WHERE {is_open}"
        with self.database:
            self.database.executemany(
                f"UPDATE fares SET placed_at = ?, network = ? WHERE {is_open}"
                " AND placed_at IS NULL AND signed IS NULL",
                [(now, self.folder.spec.id, tap) for tap in taps],
            )
            return [Fare(*row) for tap in taps for row in self.database.execute(query, [tap])]

    async def settle(self, fare: Fare) -> dict[str, object]:
        """What to change in the fare's row."""
        match await self.pay(fare):
            case Paid(certificate=proof) | Certified(certificate=proof):
                return {"verdict": "paid", "certificate": proof.encode()}
            case Conflict(certificate=proof):
                return {"verdict": "paid on other terms", "certificate": proof.encode()}
            case Cancelled(certificate=proof):
                return {"verdict": "cancelled", "certificate": proof.encode()}
            case Refused(code):
                return {"verdict": code}
            case Expired() if await self.is_unfunded(fare):
                return {"verdict": Code.INSUFFICIENT_RESERVE}
            case Expired():
                return {"signed": None, "placed_at": None}
        return {}

    async def pay(self, fare: Fare) -> OrderOutcome | Outcome:
        # A real rider's card or phone would hold this.
        spec, key = self.folder.spec, self.folder.test_key(fare.rider)
        outcome: OrderOutcome | Outcome
        if fare.placed_at and fare.network == spec.id:
            order = f"tap {fare.tap}", fare.placed_at, fare.rider, self.collector, fare.amount
            outcome = await self.client.pay(*order, key, self.timeout)
            expires_at = Order(*order).expires_at(spec)
        elif signed := self.saved_transfer(fare):
            # `Expired` comes a longest lifetime after the expiry.
            timeout = self.timeout
            if signed.transfer.expires_at < (time.time() + timeout) * 1000:
                timeout += spec.rules.lifetime_max_ms / 1000
            [outcome] = await self.client.deliver([signed], timeout)
            expires_at = signed.transfer.expires_at
        else:
            doubt = "is damaged or of another network, and may have been paid"
            print(f"tap {fare.tap} {doubt}", file=sys.stderr)
            return Unknown(None)
        if outcome == Unknown(Code.UNKNOWN_ACCOUNT) and await self.lacks_rider(fare, expires_at):
            return Refused(Code.UNKNOWN_ACCOUNT)
        return outcome

    def saved_transfer(self, fare: Fare) -> SignedTransfer | None:
        """Only if it is surely what was signed for this network."""
        with suppress(MalformedError):
            signed = SignedTransfer.decode(fare.signed or b"")
            if signed == signed.transfer.sign(self.folder.spec, self.folder.test_key(fare.rider)):
                return signed
        return None

    async def lacks_rider(self, fare: Fare, expires_at: int) -> bool:
        """Validators sign no absence for an unknown sender, but a later block proves as much."""
        try:
            block = await self.client.latest_block(self.timeout)
        except TimeoutError:
            return False
        return block.time_ms > expires_at and block.carried.accounts <= fare.rider

    async def is_unfunded(self, fare: Fare) -> bool:
        try:
            account = await self.client.balance(fare.rider, timeout=self.timeout)
        except (RefusedError, TimeoutError):
            return False
        return account.balance < fare.amount + fee_limit(self.folder.spec, self.collector)


def prepare(database: sqlite3.Connection) -> None:
    with database:
        database.execute("BEGIN IMMEDIATE")
        database.execute(SCHEMA)
        columns = [name for _, name, *_ in database.execute("PRAGMA table_info(fares)")]
        if "placed_at" not in columns:
            for column in ORDER_COLUMNS:
                database.execute(f"ALTER TABLE fares ADD COLUMN {column}")


def may_be_elsewhere(database: Path, network: Folder) -> bool:
    """Whether it is missing, and the same words would name another file from another folder."""
    is_fixed = database.is_absolute() or database.is_relative_to(network.path)
    return not is_fixed and not database.exists()


async def main(options: argparse.Namespace) -> bool:
    """Returns whether every line has its verdict."""
    database = sqlite3.connect(options.database)
    database.execute("PRAGMA synchronous = EXTRA")
    prepare(database)
    faults = list(store_taps(database, options.taps))
    for fault in faults:
        print(fault, file=sys.stderr)
    async with options.dir.client() as client:
        await BackEnd(database, options.dir, client, options).charge_all()
    counts = dict(database.execute("SELECT verdict, count(*) FROM fares GROUP BY verdict"))
    for verdict, count in counts.items():
        print(f"{verdict or 'open'}: {count}")
    return not faults and None not in counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Folder, required=True, help="a test network's folder")
    parser.add_argument("--taps", type=Path, required=True)
    parser.add_argument("--database", type=Path, required=True, help="the record of every fare")
    parser.add_argument("--collector", type=int, default=1, help="the account that is paid")
    parser.add_argument("--timeout", type=float, default=60, help="seconds to wait for a fare")
    options = parser.parse_args()
    if may_be_elsewhere(options.database, options.dir):
        parser.error(
            f"--database {options.database} is not in this folder, and a new one would charge"
            " every tap again. If there is none yet, give the full path at which to make it"
        )
    sys.exit(0 if asyncio.run(main(options)) else 1)
