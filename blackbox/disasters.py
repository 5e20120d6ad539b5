"""Cuts a real, private network's power in mid-block, and follows docs/operate/disasters.md.

disasters.py --bin BIN --out RUN --port PORT [--seed N]      writes RUN/verdicts.json
"""

import argparse
import csv
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from typing import Any

import wire
from check import Verdicts
from cluster import Cluster
from orders import Order

VALIDATORS, FOLLOWER, NODES = range(4), 4, range(5)
ACCOUNTS, BALANCE, FARE, PAYEE = 20_000, 1000, 7, 1
TILLS, ROUNDS, PATIENCE_S = 12, 6, 60
SEED = bytes(32)


@dataclass
class Payment:
    """Each has a payer of its own, so a balance shows whether it was made."""

    order: Order
    transfer: Any
    gateway: int
    position: tuple[int, int] | None = None


class Trial:
    def __init__(self, programs: Path, port: int, seed: int) -> None:
        self.programs, self.port, self.draw = programs, port, random.Random(seed)
        self.verdicts, self.payers = Verdicts(), iter(range(2, ACCOUNTS))
        self.payments: list[Payment] = []
        self.cluster = Cluster(programs, ".", len(NODES), port, relayed=False, seed=seed)
        self.cluster.powered, self.exports, self.sliced = True, 0, threading.Event()

    def attempt(self, words: str) -> tuple[int, Any]:
        command = [str(self.programs / "tollway"), "--json", *words.split()]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)
        return done.returncode, json.loads(done.stdout) if done.stdout else done.stderr

    def tollway(self, words: str, promise: str = "O2") -> Any:
        code, said = self.attempt(words)
        self.verdicts(f"{promise} each step of the recipe succeeds", code == 0, words, said)
        return said

    def found(self, name: str, accounts: str, own_accounts: list[str], options: str = "") -> None:
        cards = " ".join(f"net/node-{node}/card.json" for node in VALIDATORS)
        self.tollway(f"genesis --dir network --name {name} --accounts {accounts} {options} {cards}")
        for node, own in zip(NODES, own_accounts, strict=True):
            self.tollway(
                f"join --dir net/node-{node} --network network --accounts {own} --first-time "
                f"--api 127.0.0.1:{self.port + 2 * node + 1} {cards}"
            )
        card = json.loads(Path(f"net/node-{FOLLOWER}/card.json").read_text())
        identity = card["keys"]["identity"]
        address = f"127.0.0.1:{self.port + 2 * FOLLOWER}"
        entry = f'\n[[followers]]\nidentity = "{identity}"\naddress = "{address}"\n'
        for node in VALIDATORS:
            self.cluster.configure(node, r"\Z", entry)
        self.net = wire.Network(json.loads(Path("network/genesis.json").read_text()))
        self.cluster.start(*NODES)
        self.wait_for(NODES, lambda status: "begin" in status.get("activity", ""), seconds=8)
        for node in VALIDATORS:
            self.tollway(f"begin --dir net/node-{node}")
        self.come_back("O2")

    def begin(self) -> None:
        rows = (f"{wire.test_keypair(SEED, it)[0].hex()},{BALANCE}\n" for it in range(ACCOUNTS))
        Path("accounts.csv").write_text("key,balance\n" + "".join(rows))
        for node in NODES:
            self.tollway(f"keygen --dir net/node-{node} --address 127.0.0.1:{self.port + 2 * node}")
        self.found("first", "accounts.csv", ["accounts.csv"] * len(NODES), "--lifetime-ms 10000")
        for node in NODES:
            scope = f"--name books --scope ledger --out books-{node}.json"
            holder = self.tollway(f"credential issue --dir net/node-{node} {scope}")["holder"]
            # A node that starts alone takes no other credential.
            config, allowed = Path(f"net/node-{node}/node.toml"), f'outage_holders = ["{holder}"]'
            config.write_text(config.read_text().replace("# outage_holders = []", allowed))

    def ask(self, node: int, path: str, body: Any = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(self.cluster.url(node) + path, data, headers)
        try:
            with urllib.request.urlopen(request, timeout=10) as answer:
                return json.load(answer)
        except (OSError, HTTPException, ValueError):
            return {}

    def wait_for(self, nodes: Any, test: Any, seconds: float = PATIENCE_S) -> bool:
        deadline = time.time() + seconds
        while not all(test(self.ask(node, "/v1/status")) for node in nodes):
            if time.time() > deadline:
                return False
            time.sleep(0.1)
        return True

    def come_back(self, promise: str) -> None:
        self.cluster.start(*NODES)
        is_back = self.wait_for(VALIDATORS, lambda status: status.get("voting"))
        states = [self.ask(node, "/v1/status").get("activity") for node in NODES]
        self.verdicts(f"{promise} every validator comes to vote", is_back, states)

    def post(self, node: int, route: str, payments: list[Payment]) -> list[Any]:
        """For each, its certificate's header and index, or `None`."""
        rows = [wire.tx_json(it.transfer) for it in payments]
        body = {"network": self.net.id.hex(), "transfers": rows}
        answer = self.ask(node, f"/v1/{route}?wait_ms=2000", body)
        places: dict[Any, tuple[Any, int]] = {}
        for certificate in answer.get("certificates", ()):
            transfers, header, indexes = self.net.certificate(bytes.fromhex(certificate))
            places |= {it: (header, index) for it, index in zip(transfers, indexes, strict=True)}
        return [places.get(it.transfer) for it in payments]

    def pay(self) -> None:
        payer, gateway = next(self.payers), self.draw.choice(NODES)
        order = Order(payer, "fare", int(time.time() * 1000))
        terms = payer, PAYEE, FARE, 1, order.transfer_id(), order.expiries(self.net)[0]
        payment = Payment(order, self.net.sign(wire.test_keypair(SEED, payer)[1], *terms), gateway)
        self.payments.append(payment)
        if place := self.post(gateway, "transfers", [payment])[0]:
            payment.position = place[0].height, place[1]
            if wire.slice_number(place[0]) and time.time() * 1000 < place[0].time:
                self.sliced.set()

    @contextmanager
    def tills(self) -> Iterator[None]:
        def till() -> None:
            while not closed.wait(self.draw.uniform(0, 0.1)):
                self.pay()

        closed, tills = threading.Event(), [threading.Thread(target=till) for _ in range(TILLS)]
        for it in tills:
            it.start()
        try:
            yield
        finally:
            closed.set()
            for it in tills:
                it.join()

    def cut_in_mid_block(self) -> None:
        with self.tills():
            time.sleep(self.draw.uniform(2, 4))
            self.sliced.clear()
            self.verdicts("rig: a slice was certified", self.sliced.wait(20))
            self.cluster.cut_power(*NODES)

    def certified(self, gateways: Any = NODES) -> list[Payment]:
        return [it for it in self.payments if it.position and it.gateway in gateways]

    def export(self, node: int, through: int | None = None) -> Any:
        self.exports += 1
        words = f"export-state --dir net/node-{node} --out export-{self.exports}"
        return self.tollway(words + (f" --through {through}" if through else ""), "O7")

    def export_all(self, node: int) -> Any:
        """Through the last block or slice that the node holds."""
        said = self.export(node)
        return self.export(node, max(it["height"] for it in [said, *said["left_out"]]))

    @staticmethod
    def payers_in(export: Any) -> set[int]:
        rows = list(csv.reader(Path(export["out"], "accounts.csv").read_text().splitlines()))[1:]
        return {int(row[2]) for row in rows if int(row[1]) == BALANCE - FARE - 1}

    @staticmethod
    def reach(export: Any) -> tuple[int, int]:
        return export["height"], export.get("open_slice", 256)

    def check_export(self, name: str, export: Any, owed: list[Payment]) -> None:
        paid = self.payers_in(export)
        for it in owed:
            self.verdicts(name, it.order.payer in paid, it.position, it.gateway, export)

    def check_each_disk(self) -> None:
        for node in NODES:
            export = self.export_all(node)
            self.check_export(
                "D3 a gateway's disk has what it certified", export, self.certified([node])
            )
        node = self.draw.choice(NODES)
        before, folder = self.export_all(node), self.cluster.folder(node)
        self.tollway(f"backup backup-{node} --dir {folder}", "D10")
        Path(folder, "data").rename(aside := Path(folder, "data.aside"))
        self.tollway(f"restore backup-{node} --dir {folder}", "D10")
        name = "D10 a stopped node's backup has what it certified"
        self.check_export(name, self.export_all(node), self.certified([node]))
        shutil.rmtree(Path(folder, "data"))
        aside.rename(Path(folder, "data"))
        self.verdicts(
            "D21 an export changes nothing", self.reach(self.export_all(node)) == self.reach(before)
        )

    def last_resort(self, survivors: list[int]) -> tuple[int, Any]:
        """Steps 1 to 4. Returns the node that has most, and its export."""
        self.cluster.start(*survivors)
        time.sleep(8)
        self.cluster.kill(*survivors)
        exports = {node: self.export_all(node) for node in survivors}
        best = max(exports, key=lambda node: self.reach(exports[node]))
        name = "O7 the highest export has every certified transfer"
        self.check_export(name, exports[best], self.certified(survivors))
        for node, export in exports.items():
            is_told = export["lacks_later_block"] or export["committed_height"] > export["height"]
            is_level = self.reach(export) == self.reach(exports[best])
            self.verdicts(
                "note: nodes that ran together export alike", is_level, node, is_told, exports
            )
        return best, exports[best]

    def ask_in_doubt(self, node: int, export: Any) -> None:
        paid = self.payers_in(export)
        self.cluster.start(node)
        self.wait_for([node], bool)
        doubtful = [it for it in self.payments if not it.position][-400::20]
        for it in [*sorted(self.certified(), key=lambda it: it.position or ())[-8:], *doubtful]:
            Path("payer.key").write_text(wire.test_keypair(SEED, it.order.payer)[1][:32].hex())
            code, said = self.attempt(
                f"pay --genesis network/genesis.json --node {self.cluster.url(node)} "
                f"--key payer.key --credential books-{node}.json "
                f"--in-export {export['out']}/proof.json "
                f"--from {it.order.payer} --to {PAYEE} --amount {FARE} --order {it.order.name} "
                f"--placed-at {it.order.placed_at}"
            )
            is_true = code == (0 if it.order.payer in paid else 3)
            self.verdicts("C24 --in-export agrees with the export", is_true, code, said, export)
        own = self.certified([node])[-200:]
        self.check_places("A19 a lone node serves the certificates that it gave", node, own, 10)
        self.cluster.kill(node)

    def check_places(self, name: str, node: int, owed: list[Payment], seconds: float) -> None:
        deadline = time.time() + seconds
        while not all(places := self.post(node, "certificates", owed)) and time.time() < deadline:
            time.sleep(0.3)
        for it, place in zip(owed, places, strict=True):
            found = place and (place[0].height, place[1])
            self.verdicts(name, found == it.position, node, found, it.position)

    def check_ledger(self, promise: str) -> None:
        self.come_back(promise)
        with self.tills():
            time.sleep(2)
        for node in NODES:
            name = f"{promise} every certificate keeps its position"
            self.check_places(name, node, self.certified()[-600:], 30)

    def choose(self) -> None:
        """Every node is put back on its disk from one cut, with the `progress/` of a later one."""
        self.cut_in_mid_block()
        kept = list(self.payments)
        for node in NODES:
            shutil.copytree(self.cluster.data(node), f"{self.cluster.data(node)}.old")
        self.check_ledger("P8")
        self.cut_in_mid_block()
        for node in NODES:
            self.cluster.spoil(node, "old", mark="kept")
        self.payments = kept
        self.cluster.start(*NODES)
        time.sleep(10)
        states = {node: self.ask(node, "/v1/status") for node in NODES}
        self.verdicts(
            "R10 validators on old disks wait", not any(it["voting"] for it in states.values())
        )
        best = max(
            NODES,
            key=lambda it: (
                states[it]["ordered_height"],
                (states[it].get("open_slice") or {}).get("number", 0),
            ),
        )
        height, last_slice = states[best]["ordered_height"], states[best].get("open_slice")
        block = self.ask(best, f"/v1/blocks/{height}")
        line = f'number = 1, height = {height}, hash = "{block["hash"]}"'
        line += f', slice = "{last_slice["hash"]}"' if last_slice else ""
        print(line, [(it["ordered_height"], it.get("open_slice")) for it in states.values()])
        self.cluster.kill(*NODES)
        for node in NODES:
            self.cluster.configure(node, r"^\[api\]", f"choice = {{ {line} }}\n[api]")
        self.check_ledger("O6")

    def start_anew(self) -> None:
        self.cut_in_mid_block()
        _, export = self.last_resort([*self.draw.sample(VALIDATORS, 2), FOLLOWER])
        Path("net").rename("old-net")
        Path("network").rename("old-network")
        for node in NODES:
            Path(self.cluster.folder(node)).mkdir(parents=True)
            for name in ("node.key", "card.json"):
                shutil.copy(f"old-net/node-{node}/{name}", self.cluster.folder(node))
        accounts, self.payments = f"{export['out']}/accounts.csv", []
        self.found("second", accounts, [accounts] * len(NODES))
        self.check_ledger("O7")
        self.verdicts("O7 the new network pays", self.certified())

    def run(self) -> None:
        self.begin()
        for _ in range(ROUNDS):
            self.cut_in_mid_block()
            self.check_each_disk()
            survivors = [*self.draw.sample(VALIDATORS, 2), FOLLOWER][: self.draw.choice([2, 3])]
            self.ask_in_doubt(*self.last_resort(survivors))
            self.check_ledger("D3")
        self.choose()
        self.start_anew()


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in (("--bin", Path), ("--out", Path), ("--port", int)):
        parser.add_argument(name, required=True, type=kind)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    programs = arguments.bin.resolve()
    arguments.out.mkdir(parents=True)
    os.chdir(arguments.out)
    trial = Trial(programs, arguments.port, arguments.seed)
    try:
        with trial.cluster:
            trial.run()
    finally:
        for name, count in sorted(trial.verdicts.count.items()):
            print(f"{count:9} {name}: {trial.verdicts.failed.get(name, ['ok'])[:2]}")
    trial.verdicts.save("verdicts.json", {"faults": ROUNDS + 3, "transfers": next(trial.payers)})
    return any(not name.startswith("note") for name in trial.verdicts.failed)


if __name__ == "__main__":
    sys.exit(main())
