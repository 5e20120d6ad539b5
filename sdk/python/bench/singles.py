"""Times single payments of each kind through Python, TypeScript and the commands, in milliseconds.

Give it the folder of a test network that is running. A first payment includes making the client.
It needs what `interfaces.py` needs.
"""

import argparse
import asyncio
import itertools
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from tollway import (
    Cancelled,
    Certified,
    Declined,
    Folder,
    Mandate,
    Order,
    Paid,
    Tap,
    Terms,
    Transfer,
)

ROOT = Path(__file__).parents[3]
GATE, DRAWN, FARE, TOO_DEAR, DEADLINE = 1, 2, 250, 2**60, 10
RIDERS = itertools.count(random.randrange(10, 50_000))

Trial = Callable[[int], Awaitable[bool]]


def now() -> int:
    return round(time.time() * 1000)


def show(name: str, waits: list[float]) -> None:
    median, ninth = statistics.median(waits), statistics.quantiles(waits, n=10)[-1]
    print(f"{name:34} p50 {median:4.0f}  p90 {ninth:4.0f}  worst {max(waits):4.0f}", flush=True)


def library_trials(folder: Folder) -> dict[str, Trial]:
    client, spec, key = folder.client(), folder.spec, folder.test_key

    async def ends(kind: type, signer: int, to: int | Terms, amount: int = FARE) -> bool:
        order = Order(str(random.random()), now(), signer, to, amount)
        or_cancel = key(GATE) if kind is Cancelled else False
        return isinstance(await client.pay_within(order, key(signer), DEADLINE, or_cancel), kind)

    async def first(rider: int) -> bool:
        async with folder.client() as new:
            return isinstance(await new.pay("first", now(), rider, GATE, FARE, key(rider)), Paid)

    async def transfer(rider: int) -> bool:
        signed = Transfer.new(spec, rider, GATE, FARE).sign(spec, key(rider))
        return isinstance((await client.deliver([signed]))[0], Certified)

    def tap(rider: int) -> Terms:
        return Tap(rider, GATE, FARE, 1, now() + 60_000).sign(spec, key(rider)).present()

    async def patient_no(rider: int) -> bool:
        dear = "dear", now(), rider, GATE, TOO_DEAR, key(rider)
        return isinstance(await client.pay(*dear, or_cancel=key(GATE)), Cancelled)

    return {
        "first order": first,
        "transfer": transfer,
        "order": lambda rider: ends(Paid, rider, GATE),
        "hold": lambda rider: ends(Paid, rider, Terms.hold(GATE, 3600)),
        "tap": lambda rider: ends(Paid, GATE, tap(rider)),
        "draw": lambda _: ends(Paid, GATE, Terms.draw(DRAWN)),
        "decline": lambda rider: ends(Declined, rider, GATE, TOO_DEAR),
        "final no": lambda rider: ends(Cancelled, rider, GATE, TOO_DEAR),
        "final no, by pay": patient_no,
    }


def command_trials(folder: Folder, program: str, scratch: Path) -> dict[str, Trial]:
    def trial(words: str, code: int = 0) -> Trial:
        async def run(rider: int) -> bool:
            (key := scratch / f"{rider}.key").write_text(folder.test_key(rider)._seed)
            line = f"pay --from {rider} --to {GATE} --key {key} {words}".format(now=now()).split()
            ran = subprocess.run([program, *line, "--dir", folder.path], capture_output=True)
            return ran.returncode == code

        return run

    order = "--order fare --placed-at {now}"
    return {
        "order": trial(f"--amount {FARE} {order}"),
        "order with a deadline": trial(f"--amount {FARE} {order} --deadline 10s"),
        "decline": trial(f"--amount {TOO_DEAR} {order} --deadline 10s", 8),
        "final no": trial(f"--amount {TOO_DEAR} {order} --deadline 10s --or-cancel", 3),
    }


async def main(options: argparse.Namespace, scratch: Path) -> None:
    folder = Folder(options.dir)
    async with folder.client() as client:
        mandate = Terms.mandate(DRAWN, Mandate(GATE, TOO_DEAR, 3600))
        await client.pay("mandate", now(), DRAWN, mandate, 0, folder.test_key(DRAWN))
    library, commands = library_trials(folder), command_trials(folder, options.program, scratch)
    for interface, trials in ("python", library), ("command", commands):
        for name, trial in trials.items():
            waits = []
            for rider in itertools.islice(RIDERS, options.count):
                # Otherwise each would begin just after a commit.
                await asyncio.sleep(random.uniform(0, 0.1))
                began_at = time.perf_counter()
                assert await trial(rider), name
                waits.append(1000 * (time.perf_counter() - began_at))
            show(f"{interface}: {name}", waits)
    script = ROOT / "sdk/typescript/dist/bench/singles.js"
    said = subprocess.check_output(["node", script, folder.path, str(options.count)], text=True)
    for name, *times in map(str.split, said.splitlines()):
        show(f"typescript: {name}", list(map(float, times)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("--count", type=int, default=50)
    parser.add_argument("--program", default=str(ROOT / "target/release/tollway"))
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(main(parser.parse_args(), Path(root)))
