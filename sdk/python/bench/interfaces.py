"""Times paying, opening and reading through one interface, on a new network of four validators.

It needs `cargo build --release --bins --examples`, this package, and `npm install` in
sdk/typescript. A few riders pay far more of the fares than the rest.
"""

import argparse
import asyncio
import json
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from tollway import Declined, Folder, NewAccount, Order, Paid, Position, SecretKey, Transfer

ROOT = Path(__file__).parents[3]
PROGRAM = ROOT / "target/release/tollway"
SPONSOR, OPENING_BALANCE = 1, 7
RIDERS = range(100, 100_000)
TIMEOUT = 120


@dataclass
class Trial:
    folder: Folder
    collector: int
    riders: list[int]
    owners: list[bytes]
    placed_at: int = field(default_factory=lambda: round(time.time() * 1000))
    seconds: dict[str, float] = field(default_factory=dict)

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        began_at = time.perf_counter()
        yield
        self.seconds[name] = time.perf_counter() - began_at

    def run(self, *command: str | Path) -> None:
        work = self.folder.path / "work.json"
        work.write_text(json.dumps([self.collector, self.riders, [it.hex() for it in self.owners]]))
        said = subprocess.check_output([*command, self.folder.path, work], text=True)
        self.seconds = {name: float(took) for name, took in map(str.split, said.splitlines())}


async def rust(trial: Trial) -> None:
    trial.run(ROOT / "target/release/examples/bench")


async def typescript(trial: Trial) -> None:
    trial.run("node", ROOT / "sdk/typescript/dist/bench/calls.js")


async def python(trial: Trial) -> None:
    folder, count = trial.folder, len(trial.riders)
    client, keys = folder.client(), list(map(folder.test_key, trial.riders))
    with trial.timing("pay"):
        numbered = enumerate(trial.riders)
        orders = (Order(str(n), trial.placed_at, it, trial.collector, 1) for n, it in numbered)
        updates = client.pay_each(zip(orders, keys, strict=True), TIMEOUT)
        paid = [update async for _, update in updates if isinstance(update, Paid)]
        assert len(paid) == count
    with trial.timing("open"):
        accounts = ((owner, OPENING_BALANCE) for owner in trial.owners)
        key = folder.test_key(SPONSOR)
        opened = await client.open_accounts("riders", trial.placed_at, SPONSOR, accounts, key)
    with trial.timing("balances"):
        balances = await client.balances(it.account for it in opened if it.account)
        assert [it and it.balance for it in balances] == [OPENING_BALANCE] * count
    with trial.timing("receipts"):
        receipts = await client.receipts(it.signed for it in paid)
        assert [it and it.position for it in receipts] == [it.position for it in paid]
    first = min(it.position for it in paid)
    with trial.timing("statement"):
        start: Position | None = first
        lines = 0
        while start:
            statement = await client.statement(trial.collector, start)
            start, lines = statement.next, lines + len(statement.lines)
        assert lines == count
    with trial.timing("feed"):
        cursor, left = first, count
        while left:
            page = await client.entries(cursor, limit=left)
            cursor, left = page.next, left - len(page.entries)
    with trial.timing("decline"):
        dear = Order("dear", trial.placed_at, SPONSOR, trial.collector, 2**60)
        assert isinstance((await anext(client.pay_each([(dear, key)])))[1], Declined)


async def command(trial: Trial) -> None:
    def run(*words: object) -> Any:
        line = map(str, [PROGRAM, *words, "--json", "--dir", trial.folder.path])
        return json.loads(subprocess.check_output(list(line)))

    def pay(name: str, terms: list[str]) -> Any:
        rows = "".join(f"{name}-{n},{trial.placed_at},{it}\n" for n, it in enumerate(terms))
        file = trial.folder.path / "orders.csv"
        file.write_text(f"order,placed_at,from,to,amount\n{rows}")
        with trial.timing(name):
            return run("pay", "--batch", file)["orders"]

    pay("pay", [f"{rider},{trial.collector},1" for rider in trial.riders])
    opened = pay("open", [f"{SPONSOR},{owner.hex()},{OPENING_BALANCE}" for owner in trial.owners])
    with trial.timing("balances"):
        found = run("balance", "--min-height", 0, *(order["opened"] for order in opened))
        balances = [int(it["balance"]) for it in (found if len(opened) > 1 else [found])]
        assert balances == [OPENING_BALANCE] * len(opened)


async def http(trial: Trial) -> None:
    """In JSON, from 16 threads. Nothing is verified, and signing is not timed."""
    folder, count, opener = trial.folder, len(trial.riders), build_opener(ProxyHandler({}))

    def ask(path: str, body: object = None) -> Any:
        data = json.dumps(body).encode() if body else None
        url = f"{random.choice(folder.urls)}/v1/{path}"
        return json.load(opener.open(Request(url, data, {"content-type": "application/json"})))

    def submit(transfers: Sequence[object]) -> list[Any]:
        positions = []
        while transfers:
            answer = ask("transfers", {"network": folder.spec.id.hex(), "transfers": transfers})
            results = list(zip(transfers, answer["results"], strict=True))
            positions += [it["position"] for _, it in results if "position" in it]
            unpaid = [(row, it) for row, it in results if "position" not in it]
            assert all(it["status"] == "pending" or it["problem"]["retryable"] for _, it in unpaid)
            transfers = [row for row, _ in unpaid]
        return positions

    def pay(name: str, terms: list[tuple[int, int | NewAccount, int]]) -> Any:
        spec = folder.spec
        rows = [Transfer.new(spec, *it, 55).sign(spec, folder.test_key(it[0])) for it in terms]
        with trial.timing(name), ThreadPoolExecutor(16) as threads:
            parts = threads.map(submit, pieces([row.to_json() for row in rows], 4096))
            return min((it for part in parts for it in part), key=Position.from_json)

    def read_pages(path: str, items: str, cursor: Any) -> list[Any]:
        found: list[Any] = []
        while len(found) < count:
            place = f"height={cursor['height']}&index={cursor['index']}"
            page = ask(f"{path}?{place}&limit={count - len(found)}")
            cursor = page["next"]
            found += page[items]
        return found

    first = pay("pay", [(rider, trial.collector, 1) for rider in trial.riders])
    opening = pay("open", [(SPONSOR, NewAccount(it), OPENING_BALANCE) for it in trial.owners])
    with trial.timing("receipts"):
        numbers = [str(it["receipt"]["opened"]) for it in read_pages("entries", "entries", opening)]
    height = (await folder.client().latest_block()).height
    with trial.timing("balances"):
        path = f"accounts?min_height={height}&numbers="
        pages = [ask(path + ",".join(piece))["balances"] for piece in pieces(numbers, 500)]
        assert [int(it["balance"]) for page in pages for it in page] == [OPENING_BALANCE] * count
    with trial.timing("statement"):
        read_pages(f"accounts/{trial.collector}/statement", "lines", first)
    with trial.timing("feed"):
        read_pages("entries", "entries", first)


def pieces(items: Sequence[Any], size: int) -> list[Sequence[Any]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


INTERFACES = {each.__name__: each for each in (rust, python, typescript, command, http)}


def main(options: argparse.Namespace, path: Path) -> None:
    network = f"--balance {10**12} --burn-us 0 --base-port {options.base_port}".split()
    devnet: list[str | Path] = [PROGRAM, "devnet", "--json", "--dir", path, *network]
    with subprocess.Popen(devnet, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as nodes:
        try:
            assert nodes.stdout and nodes.stdout.readline()
            for collector, count in enumerate(options.counts, SPONSOR + 1):
                riders = random.choices(RIDERS, [1 / (1 + n) for n in range(len(RIDERS))], k=count)
                owners = [SecretKey.generate().public for _ in riders]
                trial = Trial(Folder(path), collector, riders, owners)
                asyncio.run(INTERFACES[options.interface](trial))
                times = ", ".join(f"{name} {took:.3f} s" for name, took in trial.seconds.items())
                print(f"{options.interface}, {count}: {times}", flush=True)
        finally:
            nodes.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", choices=INTERFACES)
    parser.add_argument("--counts", type=int, nargs="+", default=[1, 1000, 100_000])
    parser.add_argument("--base-port", type=int, default=9000)
    with tempfile.TemporaryDirectory() as root:
        main(parser.parse_args(), Path(root) / "network")
