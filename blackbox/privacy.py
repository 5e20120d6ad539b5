"""Checks who a private network answers, by docs/use/access.md and docs/wire.md.

privacy.py --bin BIN --out RUN --port PORT        writes RUN/verdicts.json, as check.py does
"""

import argparse
import json
import os
import struct
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nacl.bindings import crypto_sign

import wire
from check import Verdicts, tree
from cluster import Cluster

NODES, FOLLOWER = 5, 4
PAYER, PAYEE, STRANGER = 10, 11, 12
BALANCE, FARE = 1_000_000, 4321
PATIENCE_S = 60
REVOKED_WITHIN_S = 10

Headers = dict[str, str]


def eventually(is_true: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    deadline = time.time() + seconds
    while not is_true():
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


class Trial:
    def __init__(self, programs: Path, port: int) -> None:
        self.programs, self.verdicts = programs, Verdicts()
        self.tollway(
            f"init --dir net --private --followers 1 --accounts 100 --burn-us 0 --base-port {port}"
        )
        self.net = wire.Network(json.loads(Path("net/genesis.json").read_text()))
        self.seed = bytes.fromhex(Path("net/TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY").read_text())
        self.cluster = Cluster(programs, ".", NODES, port, relayed=False, threads=1)

    def tollway(self, words: str) -> str:
        command = [str(self.programs / "tollway"), *words.split()]
        return subprocess.check_output(command, text=True, timeout=PATIENCE_S)

    def ask(self, node: int, path: str, headers: Headers, body: Any = None) -> tuple[int, bytes]:
        """The status is 0 if the node cannot be reached."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json", **headers}
        request = urllib.request.Request(self.cluster.url(node) + path, data, headers)
        try:
            with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except OSError:
            return 0, b""

    def answers(self, node: int, path: str, headers: Headers) -> bool:
        return eventually(lambda: self.ask(node, path, headers)[0] == 200)

    def refuses(self, verdict: str, status: int, node: int, path: str, headers: Headers) -> None:
        got, body = self.ask(node, path, headers)
        self.verdicts(verdict, got == status, node, path, got, repr(body[:300]))

    def token(self, account: int, node: int, life_s: float = 600) -> Headers:
        public, secret = wire.test_keypair(self.seed, account)
        origin, expiry = self.cluster.url(node).encode(), int((time.time() + life_s) * 1000)
        claim = public + struct.pack("<I", len(origin)) + origin + struct.pack("<QB", expiry, 0)
        signature = crypto_sign(wire.frame(b"token" + self.net.id, claim), secret)[:64]
        return {"Authorization": f"Bearer {(claim + signature).hex()}"}

    def sign(self, signer: int, amount: int, transfer_id: bytes, expiry: int) -> Any:
        secret = wire.test_keypair(self.seed, signer)[1]
        return self.net.sign(secret, PAYER, PAYEE, amount, 1, transfer_id, expiry)

    def post(self, node: int, path: str, transfer: Any) -> Any:
        """Sends it with no token, until the node is ready to judge it."""
        body = {"network": self.net.id.hex(), "transfers": [wire.tx_json(transfer)]}
        answers = []

        def is_judged() -> bool:
            answers.append(self.ask(node, path, {}, body)[1] or b"{}")
            is_put_off = b"not_ready" in answers[-1] or b"overloaded" in answers[-1]
            return b"results" in answers[-1] and not is_put_off

        eventually(is_judged)
        return json.loads(answers[-1])

    def pay(self) -> tuple[Any, int]:
        for node in range(NODES):
            self.answers(node, "/v1/ready", {})
        fare = self.sign(PAYER, FARE, os.urandom(16), int(time.time() + 50) * 1000)
        self.post(0, "/v1/transfers", fare)
        answer = self.post(1, "/v1/certificates", fare)
        covered, header, _ = self.net.certificate(bytes.fromhex(answer["certificates"][0]))
        self.verdicts("S7 paying needs no login", covered == [fare])
        return fare, header.height

    def check_readers(self, node: int, fare: Any, height: int) -> None:
        look_up = f"/v1/transfers/{PAYER}/{fare.id.hex()}?expires_at={fare.expires_at}"
        owners = [f"/v1/accounts/{PAYER}", look_up]
        owners.append(owners[0] + ("/statement" if node == FOLLOWER else "/attestation"))
        ledger = [f"{owners[0]}?proof=true", "/v1/balances", f"/v1/blocks/{height}/transfers"]
        ledger += [f"/v1/feed?height={height}&index=0", "/v1/activity"]
        owner, other = self.token(PAYER, node), self.token(STRANGER, node)
        for path in [*owners, *ledger, "/metrics"]:
            self.refuses("S7 a stranger is told nothing", 401, node, path, {})
            self.refuses("S7 nor is another account's owner", 403, node, path, other)
        for path in [*ledger, "/metrics"]:
            self.refuses("S7 an owner reads only its account", 403, node, path, owner)
        for path in owners:
            self.verdicts("S7 an owner is answered", self.answers(node, path, owner), node, path)
        for path in ["/v1/genesis", "/v1/status", f"/v1/blocks/{height}"]:
            self.verdicts("S7 anyone can verify", self.answers(node, path, {}), node, path)
        status = json.loads(self.ask(node, "/v1/status", {})[1])
        self.verdicts("S7 a stranger is shown no peers", not status.get("peers"), node)

        shown = {"Tollway-Transfer": fare.raw.hex()}
        self.verdicts("S7 signed bytes get their receipt", self.answers(node, look_up, shown), node)
        forged = {"Tollway-Transfer": self.sign(STRANGER, FARE, fare.id, fare.expires_at).raw.hex()}
        got, body = self.ask(node, look_up, forged)
        self.verdicts("S7 forged bytes do not", got >= 400 and b"position" not in body, node, got)

    def check_forgeries(self, node: int, fare: Any) -> None:
        """They differ in whether the sender could pay, and in whether it has used their id."""
        guesses = [
            (1, os.urandom(16)),
            (2 * BALANCE, os.urandom(16)),
            (FARE, fare.id),
            (1, fare.id),
        ]
        for path in ("/v1/transfers?wait_ms=2000", "/v1/certificates?wait_ms=500"):
            forgeries = [self.sign(STRANGER, *guess, fare.expires_at) for guess in guesses]
            answers = [self.post(node, path, forgery) for forgery in forgeries]
            are_alike = "results" in answers[0] and all(it == answers[0] for it in answers)
            self.verdicts("S7 forgeries all get one answer", are_alike, node, path, answers)

    def check_attestation(self, node: int, height: int) -> None:
        path = f"/v1/accounts/{PAYEE}/attestation?min_height={height}"
        owner = self.token(PAYEE, node)
        self.answers(node, path, owner)
        data = bytes.fromhex(json.loads(self.ask(node, path, owner)[1])["attestation"])
        reader = wire.Reader(data)
        validator, balances = reader.u16(), reader.vec(lambda: (reader.u64(), reader.u64()))
        signed = wire.frame(b"balance" + self.net.id, struct.pack("<I", PAYEE) + data[2:-64])
        is_signed = wire.ed_ok(self.net.identities[validator], signed, data[-64:])
        is_true = all(amount == BALANCE + FARE * (at >= height) for at, amount in balances)
        is_recent = max(at for at, _ in balances) >= height
        self.verdicts("A3 an attestation is true", is_signed and is_true and is_recent, balances)

    def check_root(self, fare: Any, height: int) -> None:
        """A stranger who guesses every balance right must not find the public root."""
        balances = [BALANCE] * 100
        for account, change in ((0, 1), (PAYER, -FARE - 1), (PAYEE, FARE)):
            balances[account] += change
        guess = tree(struct.pack("<100Q", *balances))
        token = self.tollway(f"token --node {self.cluster.url(0)} --credential net/credential.json")
        auditor = {"Authorization": f"Bearer {token.strip()}"}
        path = f"/v1/accounts/{PAYEE}?proof=true&min_height={height}"
        self.answers(0, path, auditor)
        proof = bytes.fromhex(json.loads(self.ask(0, path, auditor)[1])["proof"])
        header, balance = self.net.balance(proof, PAYEE)
        root = header.carried.balances_root
        self.verdicts("A3 a salted proof gives the balance", balance == balances[PAYEE])
        self.verdicts("S7 the balances alone do not give the root", root != guess)
        is_salted = root == wire.salted(guess, wire.next_salt(None, [fare]))
        self.verdicts("S7 with the fare's signature they do", is_salted)
        for at in (-1, -65, -97):  # in the salt's padding, the salt, and a sibling
            doctored = bytearray(proof)
            doctored[at] ^= 1
            try:
                believed = self.net.balance(bytes(doctored), PAYEE)[1]
            except wire.Bad:
                believed = None
            self.verdicts("rig: a doctored proof is caught", believed is None, at)

    def check_tokens(self, node: int) -> None:
        path, brief = f"/v1/accounts/{PAYER}", self.token(PAYER, node, life_s=3)
        self.ask(node, path, brief)  # a node checks each token only once
        elsewhere = self.token(PAYER, (node + 1) % NODES)
        self.refuses("S8 a token serves only at its origin", 401, node, path, elsewhere)
        lasting = self.token(PAYER, node, life_s=2 * 3600)
        self.refuses("S8 a token lasts an hour at most", 401, node, path, lasting)
        time.sleep(3.5)
        self.refuses("S8 an expired token is refused", 401, node, path, brief)

    def check_revocation(self, node: int) -> None:
        folder, path = self.cluster.folder(node), "/v1/balances"
        self.tollway(
            f"credential issue --dir {folder} --name books --scope ledger --out books.json"
        )
        token = self.tollway(f"token --node {self.cluster.url(node)} --credential books.json")
        holder = {"Authorization": f"Bearer {token.strip()}"}
        self.verdicts("S7 a credential reads its scope", self.answers(node, path, holder))
        self.refuses("S7 and no more", 403, node, "/metrics", holder)
        self.tollway(f"credential revoke --dir {folder} books.json")
        is_refused = eventually(lambda: self.ask(node, path, holder)[0] == 401, REVOKED_WITHIN_S)
        self.verdicts("S8 a revoked credential is refused within seconds", is_refused)
        self.cluster.kill(node)
        self.cluster.start(node)
        self.answers(node, "/v1/ready", {})
        self.refuses("S8 and after a restart", 401, node, path, holder)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in (("--bin", Path), ("--out", Path), ("--port", int)):
        parser.add_argument(name, required=True, type=kind)
    arguments = parser.parse_args()
    programs = arguments.bin.resolve()
    arguments.out.mkdir(parents=True)
    os.chdir(arguments.out)
    trial = Trial(programs, arguments.port)
    with trial.cluster:
        trial.cluster.start(*range(NODES))
        fare, height = trial.pay()
        for node in (0, FOLLOWER):
            trial.check_forgeries(node, fare)
        for node in range(NODES):
            trial.check_readers(node, fare, height)
        for node in range(trial.net.n):
            trial.check_attestation(node, height)
        trial.check_root(fare, height)
        trial.check_tokens(1)
        trial.check_revocation(FOLLOWER)
    for name, count in sorted(trial.verdicts.count.items()):
        print(f"{count:9} {name}: {trial.verdicts.failed.get(name, 'ok')}")
    trial.verdicts.save("verdicts.json", {"faults": 1, "transfers": 1})
    return bool(trial.verdicts.failed)


if __name__ == "__main__":
    sys.exit(main())
