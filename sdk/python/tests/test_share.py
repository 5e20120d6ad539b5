"""The client's share of a real network that a Rust back end overloads too."""

import asyncio
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import httpx
import pytest
from program import PROGRAM, running_nodes

from tollway import Folder, Transfer

SECONDS, RIDERS = 40, 1500
#: The network carries 2,048 fares a second. Each back end offers over half, to a payee of its own.
OPTIONS = "--burn-us", "0", "--block-transfers-max", "1024", "--block-transfers-floor", "1024"
OWN_RATE, OWN_PAYEE, OWN_FIRST_RIDER = 2000, 1, 100
RIVAL_RATE, RIVAL_PAYEE, RIVAL_FIRST_RIDER = 1500, 2, 2000
#: Short, so that the head of the backlog is near its expiry for most of the run.
LIFE = 10


class UnfairShareError(AssertionError):
    pass


async def overload(folder: Folder, start: int) -> None:
    keys = {n: folder.test_key(n) for n in range(OWN_FIRST_RIDER, OWN_FIRST_RIDER + RIDERS)}
    calls: list[asyncio.Task[object]] = []
    async with folder.client() as client:
        while time.time() < start + SECONDS:
            await asyncio.sleep(start + len(calls) / 4 - time.time())
            first, count = len(calls) * OWN_RATE // 4, OWN_RATE // 4
            riders = (OWN_FIRST_RIDER + n % RIDERS for n in range(first, first + count))
            fares = [
                Transfer.new(folder.spec, rider, OWN_PAYEE, 1, LIFE).sign(folder.spec, keys[rider])
                for rider in riders
            ]
            calls.append(asyncio.create_task(client.deliver(fares)))
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


async def takings(folder: Folder, at: float) -> list[int]:
    await asyncio.sleep(at - time.time())
    async with folder.client() as client:
        reads = (client.balance(payee, timeout=120) for payee in (OWN_PAYEE, RIVAL_PAYEE))
        return [account.balance for account in await asyncio.gather(*reads)]


# Not strict: the share is near its bound, and moves with the machine's load.
@pytest.mark.xfail(strict=False, raises=UnfairShareError)
@pytest.mark.skipif(sys.platform != "linux", reason="it needs a second loopback address")
@pytest.mark.anyio
async def test_known_bug_under_lasting_overload_the_client_gets_a_fair_share(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Gateways share their room among addresses.
    transport = partial(httpx.AsyncHTTPTransport, local_address="127.0.0.9")
    monkeypatch.setattr(httpx, "AsyncHTTPTransport", transport)
    network, funding, trace = (tmp_path / name for name in ("network", "funding.csv", "trace.csv"))
    funding.write_text("first_account,count,balance\n0,5000,1000000\n")
    fares = (
        f"{n * 10**6 // RIVAL_RATE},{RIVAL_FIRST_RIDER + n % RIDERS},{RIVAL_PAYEE},1,1,pay\n"
        for n in range(RIVAL_RATE * SECONDS)
    )
    trace.write_text("at_us,from,to,amount,fee_limit,kind\n" + "".join(fares))

    with running_nodes(network, "--funding", str(funding), *OPTIONS):
        folder, start = Folder(network), int(time.time()) + 3
        load = [f"{PROGRAM}-rig", "load", f"--dir={network}", f"--trace={trace}"]
        load += [f"--out={tmp_path / 'out'}", f"--start-at={start}"]
        with subprocess.Popen(load, stdout=subprocess.DEVNULL) as back_end:
            try:
                # What counts begins once the first fares have expired.
                before, _ = await asyncio.gather(
                    takings(folder, start + 1.5 * LIFE), overload(folder, start)
                )
            finally:
                back_end.kill()
        after = await takings(folder, 0)

    own, rival = after[0] - before[0], after[1] - before[1]
    print(f"{own} fares, to the other back end's {rival}")
    if not rival or own + rival < 1024 * (SECONDS - 1.5 * LIFE):
        pytest.skip("the machine was too slow to start or carry the load, so shares say nothing")
    if own < 0.8 * (own + rival) / 2:
        raise UnfairShareError(f"{2 * own / (own + rival):.0%} of an equal share")
