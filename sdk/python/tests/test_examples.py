"""The examples, run as their readers would run them."""

import asyncio
import runpy
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import BALANCE, PAUPER
from test_vectors import SPEC as OTHER_NETWORK

from tollway import Certificate, Certified, Folder, Order, SignedTransfer, Transfer

pytestmark = pytest.mark.anyio

EXAMPLES = Path(__file__).parents[1] / "examples"
PYTHON = [sys.executable]


def command(example: str, *arguments: object) -> list[str]:
    return [*PYTHON, str(EXAMPLES / example), *map(str, arguments)]


def run(example: str, *arguments: object) -> str:
    return subprocess.check_output(command(example, *arguments), text=True, timeout=300)


async def final_balance(folder: Folder, account: int) -> int:
    """After every block that is committed now."""
    async with folder.client() as client:
        marker = Transfer.new(folder.spec, 20, 21, 1).sign(folder.spec, folder.test_key(20))
        [outcome] = await client.deliver([marker])
        assert isinstance(outcome, Certified)
        return (await client.balance(account, outcome.position.height)).balance


def test_the_first_payment_arrives(folder: Folder) -> None:
    assert f"account 2 holds {BALANCE + 100}" in run("first_payment.py", folder.path)


async def test_each_fare_is_charged_once_across_crashes(folder: Folder, tmp_path: Path) -> None:
    taps, path, collector = tmp_path / "taps.csv", tmp_path / "fares.sqlite", 22
    rows = (f"tap-{tap},{4200 + tap % 100},25\n" for tap in range(1200))
    taps.write_text("tap,rider,amount\n" + "".join(rows))
    arguments = "--dir", folder.path, "--taps", taps, "--database", path, "--collector", collector

    def query(sql: str, *values: object) -> list[Any]:
        with closing(sqlite3.connect(path)) as database, database:
            return database.execute(sql, values).fetchall()

    async def open_fare() -> SignedTransfer:
        while True:
            with suppress(sqlite3.OperationalError):
                for tap, placed_at, rider in query(
                    "SELECT tap, placed_at, rider FROM fares WHERE placed_at AND verdict IS NULL"
                ):
                    order = Order(f"tap {tap}", placed_at, rider, collector, 25)
                    first = next(order.attempts(folder.spec))
                    return first.sign(folder.spec, folder.test_key(rider))
            await asyncio.sleep(0.001)

    # The first crash follows the saving of a batch. The others follow the ordering of one.
    async with folder.client() as client, asyncio.timeout(120):
        for crash in range(3):
            with subprocess.Popen(command("fares.py", *arguments)) as back_end:
                try:
                    fare = await open_fare()
                    if crash > 0:
                        await client.resolve([fare])
                finally:
                    back_end.kill()

    # As if it had stayed down for longer than a saved transfer lives.
    stale = Transfer.new(folder.spec, 4299, collector, 25, lifetime=-61)
    saved = stale.sign(folder.spec, folder.test_key(4299)).encode()
    assert query(
        "UPDATE fares SET signed = ? WHERE tap = 'tap-1199' AND placed_at IS NULL RETURNING tap",
        saved,
    )

    assert run("fares.py", *arguments) == "paid: 1200\n"
    assert await final_balance(folder, collector) == BALANCE + 1200 * 25
    for (certificate,) in query("SELECT DISTINCT certificate FROM fares"):
        assert Certificate.decode(certificate).verify(folder.spec)


async def test_top_ups_outspend_the_opening_balance_until_the_treasury_is_empty(
    folder: Folder, monkeypatch: pytest.MonkeyPatch
) -> None:
    # As if a liar gave every balance, and said that nothing can be spent.
    lie = "import runpy, sys, tollway as t; sys.argv = sys.argv[1:]; balance = t.Client.balance\n"
    lie += (
        "async def lied_to(*a): b = await balance(*a); return t.Account(b.balance, b.height, 0)\n"
    )
    lie += "t.Client.balance = lied_to; runpy.run_path(sys.argv[0], run_name='__main__')"
    monkeypatch.setattr(sys.modules[__name__], "PYTHON", [sys.executable, "-c", lie])
    summary = run("top_ups.py", "--dir", folder.path, "--blocks", 6).splitlines()[-1]
    assert summary.startswith("24000 certified, ") and " refills in " in summary
    for rider in (100, 4099):
        assert await final_balance(folder, rider) == BALANCE + 6 * 10

    # The two accounts opened with enough for ten blocks.
    *_, reason, summary = run("top_ups.py", "--dir", folder.path, "--blocks", 6).splitlines()
    assert reason == "the money ran out after 4 blocks" and summary.startswith("16000 certified")


def charge(folder: Path, tmp_path: Path, taps: str, *more: object) -> tuple[int, list[str]]:
    """The exit code of `fares.py`, and the lines that it prints."""
    (tmp_path / "taps.csv").write_text(taps)
    files = "--taps", tmp_path / "taps.csv", "--database", tmp_path / "fares.sqlite"
    words = command("fares.py", "--dir", folder, *files, "--collector", 23, *more)
    done = subprocess.run(words, capture_output=True, text=True, timeout=100)
    assert "Traceback" not in done.stderr, done.stderr
    return done.returncode, done.stdout.splitlines()


def save_fares(tmp_path: Path, fares: dict[str, SignedTransfer]) -> None:
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        database.executemany(
            "INSERT INTO fares (tap, rider, amount, signed) VALUES (?, ?, ?, ?)",
            [(tap, s.transfer.sender, s.transfer.amount, s.encode()) for tap, s in fares.items()],
        )


def test_the_rest_of_a_half_written_line_is_not_taken_for_a_fare(tmp_path: Path) -> None:
    example, taps = runpy.run_path(str(EXAMPLES / "fares.py")), tmp_path / "taps.csv"
    taps.write_text("tap,rider,amount\nstatio")
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(example["SCHEMA"])
        faults = example["store_taps"](database, taps)
        assert "no end yet" in next(faults)
        with taps.open("a") as writer:
            writer.write("n-12,30,250\n")
        assert not list(faults)
        assert not list(example["store_taps"](database, taps))
        assert database.execute("SELECT tap FROM fares").fetchall() == [("station-12",)]


@pytest.mark.parametrize("end", ['c",30,250', 'c",30,250"'])
def test_a_line_within_a_quoted_field_is_not_taken_for_a_fare(tmp_path: Path, end: str) -> None:
    example, taps = runpy.run_path(str(EXAMPLES / "fares.py")), tmp_path / "taps.csv"
    taps.write_text(f'tap,rider,amount\n5",2,5\n"a\nb,31,900\n{end}\n"d",32,250\n')
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(example["SCHEMA"])
        faults = list(example["store_taps"](database, taps))
        assert database.execute("SELECT tap FROM fares").fetchall() == [('5"',), ("d",)]
        assert len(faults) == 3


@pytest.mark.parametrize(
    "start", ['tap,rider,amount,"note', 'tap,rider,amount,note\na,1,2,x\r"a'], ids=["heading", "cr"]
)
def test_nor_is_one_whose_field_opens_in_an_odd_place(tmp_path: Path, start: str) -> None:
    example, taps = runpy.run_path(str(EXAMPLES / "fares.py")), tmp_path / "taps.csv"
    taps.write_bytes(f'{start}\nb,31,900,x\nend"\n'.encode())
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(example["SCHEMA"])
        assert list(example["store_taps"](database, taps))
        assert database.execute("SELECT tap FROM fares").fetchall() == []


def stored(tmp_path: Path, *files: bytes) -> tuple[list[tuple[str, int, int]], str]:
    """The fares that these files of taps leave in one database, and what is said of them."""
    example, taps, faults = runpy.run_path(str(EXAMPLES / "fares.py")), tmp_path / "taps.csv", []
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(example["SCHEMA"])
        for file in files:
            taps.write_bytes(file)
            faults += example["store_taps"](database, taps)
        fares = database.execute("SELECT tap, rider, amount FROM fares").fetchall()
    return fares, "\n".join(faults)


TWO_TAPS, TWO_FARES = b"tap,rider,amount\nx,40,5\ny,41,6\n", [("x", 40, 5), ("y", 41, 6)]


@pytest.mark.parametrize(
    "file",
    [
        b"\xef\xbb\xbfTap;Rider;Amount\r\nx;40;5\r\n;;\r\ny;41;6\r\n",
        b"Monday,,\n\nrider, amount, tap\n40, 5, x\n41, 6, y\n,,\n",
        b'"tap"\t"rider"\t"amount"\n"x"\t40\t5\n"y"\t41\t6\n',
    ],
)
def test_taps_that_are_saved_another_way_are_the_same_taps(tmp_path: Path, file: bytes) -> None:
    assert stored(tmp_path, file) == stored(tmp_path, TWO_TAPS, file) == (TWO_FARES, "")


@pytest.mark.parametrize(
    "row", [b"Total,40,11", b"Grand total:,7,7", b"Total fares,7,7", b"Summe,81,11", b"n,2,11"]
)
def test_a_row_of_totals_is_not_a_fare(tmp_path: Path, row: bytes) -> None:
    fares, faults = stored(tmp_path, TWO_TAPS + row + b"\n")
    assert fares == TWO_FARES and faults.startswith("line 4 is not charged")


@pytest.mark.parametrize(
    ("file", "cause"),
    [
        (b"", "is empty"),
        (b"\r\n", "is empty"),
        (b"x,40,5\n", "has no header"),
        (b"x,40,5\ntap,rider,amount\n", "line 1 is not charged: it is above the header"),
        (b"tap,rider,amount\nx,40,1.000\n", "`amount` is '1.000'"),
    ],
)
def test_a_file_without_fares_is_refused_with_its_cause(
    tmp_path: Path, file: bytes, cause: str
) -> None:
    fares, faults = stored(tmp_path, file)
    assert not fares and cause in faults


async def test_fares_are_not_charged_again_from_another_folder(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\nx,38,5\n") == (0, ["paid: 1"])
    (tmp_path / "other").mkdir()
    words = command("fares.py", "--dir", folder.path, "--taps", tmp_path / "taps.csv")
    for more in ([], ["--database", "fares.sqlite"]):
        done = subprocess.run(words + more, cwd=tmp_path / "other", capture_output=True, text=True)
        assert done.returncode == 2 and "--database" in done.stderr
    assert subprocess.check_output(words + more, cwd=tmp_path, text=True) == "paid: 1\n"
    # From within the network's folder, too, the same words would name other files.
    done = subprocess.run(words + more, cwd=folder.path / "node-0", capture_output=True, text=True)
    assert done.returncode == 2 and "--database" in done.stderr
    assert await final_balance(folder, 38) == BALANCE - 6


async def test_a_faulty_line_is_charged_only_once_it_is_mended(
    folder: Folder, tmp_path: Path
) -> None:
    faulty = "rider,amount,tap\n30,250,a\n31,2.50,b\n32,250\n30,9,a\n33,250,d"
    assert charge(folder.path, tmp_path, faulty) == (1, ["paid: 1"])
    whole = "rider,amount,tap\n30,250,a\n31,250,b\n32,250,c\n33,250,d7\n"
    assert charge(folder.path, tmp_path, whole) == (0, ["paid: 4"])
    for rider in range(30, 34):
        assert await final_balance(folder, rider) == BALANCE - 251


async def test_a_rider_is_declined_on_a_proved_balance_and_not_on_a_refusal(
    folder: Folder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    stale = {
        tap: Transfer.new(folder.spec, rider, 23, 5, -61).sign(folder.spec, folder.test_key(rider))
        for tap, rider in [("funded", 34), ("unfunded", PAUPER)]
    }
    save_fares(tmp_path, stale)
    # As if a liar had been the last to refuse them.
    lie = "import runpy, sys, tollway as t; sys.argv = sys.argv[1:]; deliver = t.Client.deliver\n"
    lie += "async def lied_to(*a): return [t.Expired(t.Code.INSUFFICIENT_RESERVE)"
    lie += " if isinstance(o, t.Expired) else o for o in await deliver(*a)]\n"
    lie += "t.Client.deliver = lied_to; runpy.run_path(sys.argv[0], run_name='__main__')"
    monkeypatch.setattr(sys.modules[__name__], "PYTHON", [sys.executable, "-c", lie])
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\n")
    assert verdicts == (0, ["insufficient_reserve: 1", "paid: 1"])


def test_an_unknown_rider_is_declined_unless_another_network_may_have_charged_it(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    stale, key = Transfer.new(folder.spec, 1_000_000, 23, 5, -1), folder.test_key(1_000_000)
    other = replace(stale, id=bytes(16)).sign(OTHER_NETWORK, key)
    save_fares(tmp_path, {"ours": stale.sign(folder.spec, key), "another's": other})
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\n")
    assert verdicts == (1, ["open: 1", "unknown_account: 1"])


def test_a_fare_whose_saved_bytes_are_damaged_stays_open(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    signed = Transfer.new(folder.spec, 37, 23, 256).sign(folder.spec, folder.test_key(37))
    save_fares(tmp_path, {"a": replace(signed, transfer=replace(signed.transfer, amount=0))})
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (1, ["open: 1"])


def test_a_saved_fare_that_does_not_decode_stops_no_other(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    signed = Transfer.new(folder.spec, 37, 23, 256).sign(folder.spec, folder.test_key(37))
    save_fares(tmp_path, {"cut": signed, "text": signed})
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        update = "UPDATE fares SET signed = ? WHERE tap = ?"
        database.executemany(update, [(signed.encode()[:-1], "cut"), ("damaged", "text")])
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\nlater,36,5\n")
    assert verdicts == (1, ["open: 2", "paid: 1"])


def test_fares_in_doubt_do_not_stop_the_others(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    # No node takes these or rules them out, since they expire tomorrow.
    far = (Transfer.new(folder.spec, 35, 23, 5, 86_400) for _ in range(200))
    key = folder.test_key(35)
    save_fares(tmp_path, {str(n): it.sign(folder.spec, key) for n, it in enumerate(far)})
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\nlater,36,5\n", "--timeout", 10)
    assert verdicts == (1, ["open: 200", "paid: 1"])


async def test_a_database_of_version_0_1_0_leads_to_no_second_charge(
    folder: Folder, tmp_path: Path
) -> None:
    sent, recorded, unsent, expired = (
        Transfer.new(folder.spec, 4710, 23, 5, lifetime).sign(folder.spec, folder.test_key(4710))
        for lifetime in (30, 30, 30, -61)
    )
    async with folder.client() as client:
        assert all(isinstance(it, Certified) for it in await client.deliver([sent, recorded]))
    fares = {"sent": sent, "recorded": recorded, "unsent": unsent, "expired": expired}
    taps = "tap,rider,amount\n" + "".join(f"{tap},4710,5\n" for tap in [*fares, "unsigned"])
    with closing(sqlite3.connect(tmp_path / "fares.sqlite", isolation_level=None)) as database:
        database.execute(
            "CREATE TABLE fares (tap TEXT PRIMARY KEY NOT NULL, rider INTEGER NOT NULL,"
            " amount INTEGER NOT NULL, signed BLOB, verdict TEXT, certificate BLOB)"
        )
        save_fares(tmp_path, fares)
        database.execute("UPDATE fares SET verdict = 'paid' WHERE tap = 'recorded'")
        database.execute("INSERT INTO fares (tap, rider, amount) VALUES ('unsigned', 4710, 5)")
        for _ in range(2):
            assert charge(folder.path, tmp_path, taps) == (0, ["paid: 5"])
        # Nor can that version, if it is run again, sign a fare that has an order.
        with pytest.raises(sqlite3.IntegrityError):
            database.execute("UPDATE fares SET signed = ? WHERE tap = 'unsigned'", [sent.encode()])
    assert await final_balance(folder, 4710) == BALANCE - 5 * 6


async def test_an_expired_order_is_placed_anew_only_for_a_funded_rider_of_this_network(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\n") == (0, [])
    ours, yesterday = folder.spec.id, round((time.time() - 86_400) * 1000)
    fares = [(4711, ours), (4711, OTHER_NETWORK.id), (PAUPER, ours), (1_000_000, ours)]
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        database.executemany(
            "INSERT INTO fares (tap, amount, placed_at, rider, network) VALUES (?, 5, ?, ?, ?)",
            [(str(tap), yesterday, *fare) for tap, fare in enumerate(fares)],
        )
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\n")
    assert verdicts == (1, ["open: 1", "insufficient_reserve: 1", "paid: 1", "unknown_account: 1"])
    assert await final_balance(folder, 4711) == BALANCE - 6
