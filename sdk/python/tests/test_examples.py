"""The examples, run as their readers would run them."""

import asyncio
import json
import os
import signal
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
from program import PROGRAM, running_nodes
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


def test_a_day_of_keyless_riders_balances_though_a_validator_is_killed(tmp_path: Path) -> None:
    with running_nodes(tmp_path / "network", "--accounts", "10", "--burn-us", "0") as nodes:
        words = command("keyless_day.py", tmp_path / "network")
        environment = os.environ | {"TOLLWAY_PROGRAM": PROGRAM}
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, env=environment) as day:
            assert day.stdout and day.stdout.readline() == "issued 200000 to 200 cards\n"
            os.kill(nodes[0]["pid"], signal.SIGKILL)
            assert day.stdout.read() == (
                "fares 97500, capped 100, left on cards 102500\n"
                "the report balances: 97500 from 200 cards\n"
            )


async def test_a_gate_opens_refuses_and_falls_back_to_the_offline_tap(tmp_path: Path) -> None:
    funding = f"first_account,count,balance\n0,30,{BALANCE}\n{PAUPER},1,0\n"
    (tmp_path / "funding.csv").write_text(funding)
    network, options = tmp_path / "network", ["--funding", str(tmp_path / "funding.csv")]
    words = command("gate.py", "--dir", network, "--account", 1, "--database", tmp_path / "taps")

    def gate(taps: str, *options: str) -> list[str]:
        said = subprocess.check_output([*words, *options], input=taps, text=True, timeout=300)
        return said.splitlines()

    with running_nodes(network, *options, "--burn-us", "0") as nodes:
        assert gate(f"2 1\n2 1\n{PAUPER} 1\n", "--deadline", "60") == [
            "open",
            "refuse: the tap was used before",
            "refuse: declined",
        ]
        assert (tmp_path / "taps").stat().st_mode & 0o077 == 0, "other users can read journeys"
        # A paused node finds the requests when it wakes, so it may order even the refused tap.
        try:
            for node in nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            offline = gate("2 2\n2 3\n3 1\n")
            pipes: Any = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            waiting = subprocess.Popen([*words, "--deadline", "60"], **pipes)
            print("4 1", file=waiting.stdin, flush=True)
            with closing(sqlite3.connect(tmp_path / "taps")) as taps:
                while not taps.execute("SELECT 1 FROM taps WHERE card = 4").fetchall():
                    await asyncio.sleep(0.01)
            # It holds still, so that the timer meets a tap that is in flight.
            waiting.send_signal(signal.SIGSTOP)
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
        assert offline == ["open: offline", "refuse: cannot be charged now", "open: offline"]
        try:
            assert gate("", "--settle") == ["0 left open"]
        finally:
            waiting.send_signal(signal.SIGCONT)
        assert waiting.communicate()[0] == "open\n"
        assert gate("", "--settle") == ["0 left open"]
        balances = [await final_balance(Folder(network), card) for card in (2, 3, 4, PAUPER)]
    assert balances == [BALANCE - 500, BALANCE - 250, BALANCE - 250, 0]


async def test_a_gate_that_reaches_one_node_refuses_an_empty_card(tmp_path: Path) -> None:
    funding = f"first_account,count,balance\n0,30,{BALANCE}\n{PAUPER},1,0\n"
    (tmp_path / "funding.csv").write_text(funding)
    network, options = tmp_path / "network", ["--funding", str(tmp_path / "funding.csv")]
    words = command("gate.py", "--dir", network, "--account", 1, "--database", tmp_path / "taps")
    with running_nodes(network, *options, "--burn-us", "0"):
        cluster = json.loads((network / "cluster.json").read_text())
        (network / "cluster.json").write_text(json.dumps(cluster | {"nodes": cluster["nodes"][:1]}))
        # On a busy machine the refusal may miss a short deadline.
        said = (
            subprocess.check_output(
                [*words, "--deadline", str(2**n)], input=f"{PAUPER} {n + 1}\n", text=True
            )
            for n in range(7)
        )
        assert "refuse: declined\n" in said


async def test_each_fare_is_charged_once_across_crashes(folder: Folder, tmp_path: Path) -> None:
    taps, path, collector = tmp_path / "taps.csv", tmp_path / "fares.sqlite", 22
    rows = (f"gate-7/{tap},{4200 + tap % 100},25\n" for tap in range(1200))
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
        "INSERT INTO fares (tap, rider, amount, signed) VALUES ('old', 4299, 25, ?) RETURNING tap",
        saved,
    )

    assert run("fares.py", *arguments) == "paid: 1201\n"
    assert await final_balance(folder, collector) == BALANCE + 1201 * 25
    for (certificate,) in query("SELECT DISTINCT certificate FROM fares"):
        assert len(Certificate.decode(certificate).verify(folder.spec)) == 1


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


def charge(
    folder: Path, tmp_path: Path, taps: str | None, *more: object, form: str | None = ".*"
) -> tuple[int, list[str]]:
    """The exit code of `fares.py`, and the lines that it prints."""
    options = ["--database", tmp_path / "fares.sqlite", *(["--tap-form", form] if form else [])]
    if taps:
        (tmp_path / "taps.csv").write_text(taps)
        options += ["--taps", tmp_path / "taps.csv"]
    words = command("fares.py", "--dir", folder, *options, "--collector", 23, *more)
    done = subprocess.run(words, capture_output=True, text=True, timeout=100)
    assert "Traceback" not in done.stderr, done.stderr
    return done.returncode, done.stdout.splitlines()


def test_no_other_user_can_read_a_new_record_of_fares(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    assert (tmp_path / "fares.sqlite").stat().st_mode & 0o077 == 0


def save_fares(tmp_path: Path, fares: dict[str, SignedTransfer]) -> None:
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        database.executemany(
            "INSERT INTO fares (tap, rider, amount, signed) VALUES (?, ?, ?, ?)",
            [(tap, s.transfer.sender, s.transfer.amount, s.encode()) for tap, s in fares.items()],
        )


async def test_fares_are_not_charged_again_from_another_folder(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, "tap,rider,amount\ngate-7/1,38,5\n") == (0, ["paid: 1"])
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
    assert charge(folder.path, tmp_path, faulty) == (1, [])
    whole = "rider,amount,tap\n30,250,a\n31,250,b\n32,250,c\n33,250,d7\n"
    assert charge(folder.path, tmp_path, whole) == (0, ["paid: 4"])
    for rider in range(30, 34):
        assert await final_balance(folder, rider) == BALANCE - 251


async def test_a_rider_is_declined_on_a_proved_balance_and_not_on_a_refusal(
    folder: Folder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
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
    verdicts = charge(folder.path, tmp_path, None)
    assert verdicts == (0, ["insufficient_reserve: 1", "paid: 1"])


def test_an_unknown_rider_is_declined_unless_another_network_may_have_charged_it(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    stale, key = Transfer.new(folder.spec, 1_000_000, 23, 5, -1), folder.test_key(1_000_000)
    other = replace(stale, id=bytes(16)).sign(OTHER_NETWORK, key)
    save_fares(tmp_path, {"ours": stale.sign(folder.spec, key), "another's": other})
    verdicts = charge(folder.path, tmp_path, None)
    assert verdicts == (1, ["open: 1", "unknown_account: 1"])


def test_a_fare_whose_saved_bytes_are_damaged_stays_open(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    signed = Transfer.new(folder.spec, 37, 23, 256).sign(folder.spec, folder.test_key(37))
    save_fares(tmp_path, {"a": replace(signed, transfer=replace(signed.transfer, amount=0))})
    assert charge(folder.path, tmp_path, None) == (1, ["open: 1"])


def test_a_saved_fare_that_does_not_decode_stops_no_other(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    signed = Transfer.new(folder.spec, 37, 23, 256).sign(folder.spec, folder.test_key(37))
    save_fares(tmp_path, {"cut": signed, "text": signed})
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        update = "UPDATE fares SET signed = ? WHERE tap = ?"
        database.executemany(update, [(signed.encode()[:-1], "cut"), ("damaged", "text")])
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\nlater-1,36,5\n")
    assert verdicts == (1, ["open: 2", "paid: 1"])


def test_fares_in_doubt_do_not_stop_the_others(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    # No node takes these or rules them out, since they expire tomorrow.
    far = (Transfer.new(folder.spec, 35, 23, 5, 86_400) for _ in range(200))
    key = folder.test_key(35)
    save_fares(tmp_path, {str(n): it.sign(folder.spec, key) for n, it in enumerate(far)})
    verdicts = charge(folder.path, tmp_path, "tap,rider,amount\nlater-1,36,5\n", "--timeout", 10)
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
    taps = "tap,rider,amount\n" + "".join(f"[{tap}],4710,5\n" for tap in [*fares, "unsigned"])
    with closing(sqlite3.connect(tmp_path / "fares.sqlite", isolation_level=None)) as database:
        database.execute(
            "CREATE TABLE fares (tap TEXT PRIMARY KEY NOT NULL, rider INTEGER NOT NULL,"
            " amount INTEGER NOT NULL, signed BLOB, verdict TEXT, certificate BLOB)"
        )
        save_fares(tmp_path, fares)
        database.execute("UPDATE fares SET verdict = 'paid' WHERE tap = 'recorded'")
        database.execute("INSERT INTO fares (tap, rider, amount) VALUES ('unsigned', 4710, 5)")
        for _ in range(2):
            assert charge(folder.path, tmp_path, taps, "--ids=bracketed") == (0, ["paid: 5"])
        # Nor can that version, if it is run again, sign a fare that has an order.
        with pytest.raises(sqlite3.IntegrityError):
            database.execute("UPDATE fares SET signed = ? WHERE tap = 'unsigned'", [sent.encode()])
    assert await final_balance(folder, 4710) == BALANCE - 5 * 6


async def test_an_expired_order_is_placed_anew_only_for_a_funded_rider_of_this_network(
    folder: Folder, tmp_path: Path
) -> None:
    assert charge(folder.path, tmp_path, None) == (0, [])
    ours, yesterday = folder.spec.id, round((time.time() - 86_400) * 1000)
    fares = [(4711, ours), (4711, OTHER_NETWORK.id), (PAUPER, ours), (1_000_000, ours)]
    with closing(sqlite3.connect(tmp_path / "fares.sqlite")) as database, database:
        database.executemany(
            "INSERT INTO fares (tap, amount, placed_at, rider, network) VALUES (?, 5, ?, ?, ?)",
            [(str(tap), yesterday, *fare) for tap, fare in enumerate(fares)],
        )
    verdicts = charge(folder.path, tmp_path, None)
    assert verdicts == (1, ["open: 1", "insufficient_reserve: 1", "paid: 1", "unknown_account: 1"])
    assert await final_balance(folder, 4711) == BALANCE - 6
