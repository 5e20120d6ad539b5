"""Replicas that pay one order, and share nothing but its id and time."""

import asyncio
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from conftest import BALANCE, PAUPER
from program import PROGRAM, ROOT
from test_examples import final_balance
from test_liars import read_head

from tollway import (
    Certified,
    Client,
    Code,
    Conflict,
    Duplicate,
    Expired,
    Folder,
    Order,
    Paid,
    Refused,
    SignedTransfer,
)

pytestmark = pytest.mark.anyio

REPLICA = """
import asyncio, sys, tollway
path, placed_at, *urls = sys.argv[1:]
folder = tollway.Folder(path)
async def main():
    async with tollway.Client(folder.spec, urls) as client:
        paid = await client.pay("gate-7/1", int(placed_at), 4700, 4701, 250, folder.test_key(4700))
        assert isinstance(paid, tollway.Paid), paid
        print(paid.signed.encode().hex())
asyncio.run(main())
"""

#: How far each replica's clock is ahead, in seconds.
CLOCKS = 0, 25, 86_400, -86_400


def ago(seconds: int) -> int:
    return round((time.time() - seconds) * 1000)


async def until_past(client: Client, signed: SignedTransfer) -> None:
    while (await client.latest_block()).time_ms <= signed.transfer.expires_at:
        await asyncio.sleep(0.1)


@asynccontextmanager
async def hoarder(hoard: list[SignedTransfer]) -> AsyncIterator[str]:
    """A gateway that keeps whatever it is shown, look-ups too, and passes nothing on."""

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionResetError):
            if length := re.search(rb"(?i)length: (\d+)", await read_head(reader, writer)):
                # After the network's id and the count come rows of 113 bytes.
                rows = (await reader.readexactly(int(length[1])))[36:]
                hoard.extend(
                    SignedTransfer.decode(rows[at : at + 113]) for at in range(0, len(rows), 113)
                )
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def test_replicas_pay_once_despite_kills_wrong_clocks_and_a_hoarder(
    folder: Folder, tmp_path: Path
) -> None:
    source, library = ROOT / "crates/cli/tests/operating/wrong_clock.c", tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    # The first attempt has 10 s left.
    placed_at, hoard = ago(20), list[SignedTransfer]()

    async def start(ahead: int, *urls: str) -> asyncio.subprocess.Process:
        words = sys.executable, "-c", REPLICA, str(folder.path), str(placed_at), *urls
        env = os.environ | {"LD_PRELOAD": str(library), "WRONG_CLOCK": str(library)}
        env["WRONG_CLOCK_SECONDS"] = str(ahead)
        return await asyncio.create_subprocess_exec(*words, stdout=subprocess.PIPE, env=env)

    async def tell_a_liar_and_die(ahead: int) -> None:
        shown = list[SignedTransfer]()
        async with hoarder(shown) as liar:
            replica = await start(ahead, liar)
            while not shown and replica.returncode is None:
                await asyncio.sleep(0.01)
            replica.kill()
            await replica.wait()
        hoard.extend(shown)

    async def pay(ahead: int) -> SignedTransfer:
        async with hoarder(hoard) as liar:
            said, _ = await (await start(ahead, liar, *folder.urls)).communicate()
        return SignedTransfer.decode(bytes.fromhex(said.decode()))

    async with folder.client() as client:
        await asyncio.gather(*map(tell_a_liar_and_die, CLOCKS))
        [paid] = set(await asyncio.gather(*map(pay, CLOCKS)))
        await until_past(client, paid)
        await asyncio.gather(*map(tell_a_liar_and_die, CLOCKS))
        assert set(await asyncio.gather(*map(pay, CLOCKS))) == {paid}
        copies = list(set(hoard))
        for copy, outcome in zip(copies, await client.deliver(copies), strict=True):
            apart = abs(copy.transfer.expires_at - paid.transfer.expires_at)
            if copy != paid and apart <= folder.spec.rules.lifetime_max_ms:
                assert isinstance(outcome, Duplicate) and outcome.holder == paid
            else:
                assert isinstance(outcome, Certified if copy == paid else Expired)
    assert await final_balance(folder, 4701) == BALANCE + 250


async def test_a_later_attempt_is_found_by_the_program_and_by_other_terms(folder: Folder) -> None:
    placed_at, key = ago(95), folder.test_key(4702)
    async with folder.client() as client:
        paid = await client.pay("café", placed_at, 4702, 4703, 250, key)
        assert isinstance(paid, Paid)
        for payee, amount in [(4703, 251), (4704, 250)]:
            other = await client.pay("café", placed_at, 4702, payee, amount, key)
            assert isinstance(other, Conflict)
            assert (other.signed, other.position) == (paid.signed, paid.position)
    words = f"--from 4702 --to 4703 --amount 250 --order café --placed-at {placed_at}".split()
    said = subprocess.check_output([PROGRAM, "pay", "--json", "--dir", folder.path, *words])
    assert tuple(json.loads(said)["position"].values()) == paid.position
    assert await final_balance(folder, 4702) == BALANCE - 251


async def test_of_rival_terms_that_race_one_is_paid(folder: Folder) -> None:
    placed_at, key = ago(0), folder.test_key(4705)

    async def pay(amount: int) -> Any:
        async with folder.client() as client:
            return await client.pay("race", placed_at, 4705, 4706, amount, key)

    outcomes = await asyncio.gather(*map(pay, range(1, 7)))
    [paid] = [outcome for outcome in outcomes if not isinstance(outcome, Conflict)]
    assert {outcome.position for outcome in outcomes} == {paid.position}
    assert await final_balance(folder, 4706) == BALANCE + paid.signed.transfer.amount


async def test_an_order_that_cannot_be_paid_ends_in_a_certain_no(folder: Folder) -> None:
    key = folder.test_key(PAUPER)
    async with folder.client() as client:
        assert await client.pay("a", ago(0), PAUPER, 1, 0, key) == Refused(Code.ZERO_AMOUNT)
        assert isinstance(await client.pay("b", ago(597), PAUPER, 1, 5, key), Expired)


@pytest.mark.parametrize(
    ("order_id", "placed_at"),
    [("", 18 * 10**11), (7, 18 * 10**11), ("a", 18 * 10**8), ("a", 18 * 10**14), ("a", 1.8e12)],
)
def test_a_missing_id_or_a_time_in_other_units_is_an_error(order_id: Any, placed_at: Any) -> None:
    with pytest.raises(ValueError, match="must be"):
        Order(order_id, placed_at, 1, 2, 3)


@pytest.mark.parametrize("listed_elsewhere", [False, True])
async def test_an_order_that_is_signed_elsewhere_is_paid_after_it_has_missed_attempts(
    folder: Folder, listed_elsewhere: bool
) -> None:
    payer = 4770 + listed_elsewhere
    key, order = folder.test_key(payer), Order("late", ago(65), payer, 4772, 10)
    options = {"sole_signer": True} if listed_elsewhere else {}
    async with folder.client() as client:
        spec = Folder(folder.path).spec if listed_elsewhere else client.spec
        for attempt in order.attempts(spec):
            signed = SignedTransfer.decode(attempt.sign(spec, key).encode())
            [outcome] = await client.deliver([signed], timeout=20, **options)
            if not isinstance(outcome, Expired):
                break
        again = await client.pay("late", order.placed_at, payer, 4772, 10, key)
    assert isinstance(outcome, Certified) and isinstance(again, Paid)
    assert again.position == outcome.position
    assert await final_balance(folder, payer) == BALANCE - 11
