"""Changes a network as the manual says, verifies epochs by docs/wire.md, and judges E1 to E5."""

import json
import struct
import time
from pathlib import Path
from typing import Any, NamedTuple

import wire

FEE_MAX = 3
UNAPPROVED_FEE = 9
OPERATOR, FEE, OPENING_FEE, VERSION, JOIN, LEAVE, ADDRESS, LIMITS = range(8)

Op = dict[str, Any]


class Epoch(NamedTuple):
    first_height: int
    fee: int
    opening_fee: int
    change: str
    version: int
    block_transfers_max: int
    committee: int


def verify(net: Any, boundaries: list[str]) -> list[Epoch]:
    """Raises `wire.Bad` unless each epoch follows from the one before.

    `net` learns their committees.
    """
    size = net.rules["block_transfers_max"]
    epochs = [Epoch(0, net.fee, net.opening_fee, "", net.version, size, 0)]
    operators: dict[bytes, bytes] = {}
    for boundary in boundaries:
        epochs.append(verify_next(net, wire.Reader(bytes.fromhex(boundary)), epochs, operators))
    return epochs


def read_edits(net: Any, reader: Any, last: Epoch) -> tuple[Op, dict[bytes, bytes], list[int]]:
    """The fields of the epoch that change, the operators appointed, and the validators after."""
    fields: Op = {}
    appointed, members = {}, list(net.committees[last.committee].members)
    for _ in range(reader.u32()):
        wire.need((tag := reader.u8()) <= LIMITS, "an edit's tag")
        if tag == JOIN:
            members.append(net.number(reader.take(32), reader.take(96)))
            _possession, _address = reader.take(48), reader.take(reader.u32())
        if tag in (OPERATOR, JOIN):
            identity, key = reader.take(32), reader.take(32)
            appointed[identity] = key
            reader.take(64 * (3 if tag == JOIN else 2))  # signatures that only validators check
        elif tag in (FEE, OPENING_FEE):
            fields["fee" if tag == FEE else "opening_fee"] = reader.u64()
        elif tag == VERSION:
            fields["version"] = reader.u16()
        elif tag == LEAVE:
            members.remove(net.identities.index(reader.take(32)))
        elif tag == ADDRESS:
            _identity, _address = reader.take(32), reader.take(reader.u32())
            fields.setdefault("committee", last.committee)
        else:
            fields["block_transfers_max"], _other_limits = reader.u32(), reader.take(12)
        if tag in (JOIN, LEAVE, LIMITS):
            fields["committee"] = last.committee + 1
    return fields, appointed, members


def verify_next(net: Any, reader: Any, epochs: list[Epoch], operators: dict[bytes, bytes]) -> Epoch:
    last = epochs[-1]
    wire.need(reader.u32() == len(epochs), "the epoch's number")
    replaced = (reader.u64(), reader.hash().hex()) if reader.u8() else (0, "")
    wire.need(replaced == (last.first_height, last.change), "the mark that it replaces")
    reader.take(4 + 8)  # its notice and expiry
    fields, appointed, members = read_edits(net, reader, last)
    sitting = net.committees[last.committee].members
    signed = wire.frame(b"change" + net.id, wire.H(b"tollway/change", reader.b[: reader.i]))
    approvals = dict(reader.vec(lambda: (reader.u16(), reader.take(64))))
    wire.need(len(approvals) >= len(sitting) - (len(sitting) - 1) // 3, "too few approvals")
    for validator, signature in approvals.items():
        identity = net.identities[sitting[validator]]
        key = operators.get(identity, None if fields else identity)
        wire.need(key and wire.ed_ok(key, signed, signature), "an approval")
    change = wire.H(b"tollway/signed-change", reader.b[: reader.i])
    first_height, header, siblings = reader.u64(), net.finality(reader), reader.vec(reader.hash)
    reader.end()
    leaf = wire.H(struct.pack("<Q", first_height + (1 << 63)), change)
    root = wire.merkle_root(header.lanes, [(header.lanes - 1, leaf)], siblings)
    wire.need(root == header.lanes_root, "the mark is not in its block")
    operators.update(appointed)
    epoch = last._replace(first_height=first_height, change=change.hex(), **fields)
    if (number := epoch.committee) > last.committee:
        net.committees[number : number + 1] = [wire.Committee(first_height, members)]
    return epoch


def saved_epochs(net: Any, run: str) -> list[Epoch]:
    path = Path(run, "boundaries.json")
    return verify(net, json.loads(path.read_text()) if path.exists() else [])


def encode(change: Any, fee: int, approvals: list[Any]) -> str:
    """A change from a proposal's file, with the fee as its only edit."""
    mark = change["replaces"]
    head = struct.pack("<IBQ", change["epoch"], 1, mark["first_height"]).hex() + str(mark["change"])
    rest = change["notice_blocks"], change["expires_at"], 1, FEE, fee, len(approvals)
    signatures = (struct.pack("<H", it["validator"]).hex() + it["signature"] for it in approvals)
    return head + struct.pack("<IQIBQI", *rest).hex() + "".join(signatures)


class Operators:
    def __init__(self, clients: Any) -> None:
        self.clients, self.net, self.out = clients, clients.net, clients.a.out
        self.network, self.proposals, self.known = f"--dir {self.out}/net", 0, 0
        self.members = list(range(self.net.n))

    async def run(self, words: str) -> Any:
        code, said = await self.clients.shell("change", *words.split())
        self.clients.log(op="ceremony", words=words, code=code, said=said, t=time.time())
        return said

    async def ask(self, node: int) -> None:
        def digest(answer: Any) -> Op:
            boundaries = [epoch["boundary"] for epoch in answer["epochs"][1:]]
            epochs = verify(self.net, boundaries)
            for epoch, said in zip(epochs, answer["epochs"], strict=True):
                stated = said["first_height"], int(said["fee"]), int(said["opening_fee"])
                wire.need(stated == epoch[:3], "an epoch differs from its proof")
            if len(boundaries) > self.known:
                self.known = len(boundaries)
                Path(self.out, "boundaries.json").write_text(json.dumps(boundaries))
            return {"epochs": epochs}

        await self.clients.call("epochs", node, "/v1/epochs?from=0", digest)

    async def approved(self, edits: str, key: str) -> str:
        """Proposes a change, has just n - f operators approve it, and returns its file."""
        self.proposals += 1
        file = f"{self.out}/change-{self.proposals}.json"
        change = (await self.run(f"propose {self.network} {file} {edits}"))["id"]
        for turn in range(self.net.n - self.net.f):
            own = key.format(self.members[(self.proposals + turn) % self.net.n])
            await self.run(f"approve {self.network} {file} --id {change} --key {self.out}/{own}")
        return file

    async def appoint(self) -> None:
        cards = ""
        for i in range(self.net.n):
            name, folder = f"{self.out}/operator-{i}", f"{self.out}/net/node-{i}"
            await self.run(f"keygen --dir {folder} --key {name}.key --card {name}.json")
            cards += f" --operator {name}.json"
        await self.submit(await self.approved(cards, "net/node-{}/node.key"))

    async def prepare(self, fee: int, opening_fee: int, notice_s: int) -> str:
        self.net.possible_fees.add((fee, opening_fee))
        edits = f"--fee {fee} --opening-fee {opening_fee} --notice {notice_s}s"
        return await self.approved(edits, "operator-{}.key")

    async def prepare_handover(self, edits: str, members: list[int]) -> str:
        """Clients expect the new committee at once. The checker takes it only from its proof."""
        file = await self.approved(edits, "operator-{}.key")
        self.net.committees.append(wire.Committee(None, members))
        self.members = members
        return file

    async def prepare_swap(self, leaver: int, joiner: int) -> str:
        name, folder = f"{self.out}/operator-{joiner}", f"{self.out}/net/node-{joiner}"
        card = f"--card {name}.json --address 127.0.0.1:{self.clients.a.port + 2 * joiner}"
        await self.run(f"keygen --dir {folder} --key {name}.key {card}")
        members = [member for member in self.members if member != leaver] + [joiner]
        edits = f"--add {name}.json --remove {leaver} --notice 3s"
        return await self.prepare_handover(edits, members)

    async def submit(self, file: str) -> int:
        """Returns the first height of the change, or 0 if it failed."""
        floor, said = self.clients.held, await self.run(f"submit {self.network} {file}")
        self.clients.log(op="change", floor=floor, said="first_height" in said and said)
        return int(said.get("first_height", 0))

    async def offer_unapproved(self, nodes: list[int]) -> None:
        """The approved change that these are made from is never sent."""
        file = await self.approved(f"--fee {UNAPPROVED_FEE} --notice 1s", "operator-{}.key")
        signed = json.loads(Path(file).read_text())["signed"]
        change, (first, *rest) = signed["change"], signed["approvals"]
        for fee, approvals in [
            (UNAPPROVED_FEE, rest),
            (UNAPPROVED_FEE, [rest[0], *rest]),
            (UNAPPROVED_FEE, [{**rest[0], "validator": first["validator"]}, *rest]),
            (UNAPPROVED_FEE + 1, [first, *rest]),
        ]:
            request = {"json": {"change": encode(change, fee, approvals)}}
            for node in nodes:
                await self.clients.call("unapproved", node, "/v1/changes", request=request)


def judge(ledger: Any, ops: list[Op], verdict: Any) -> None:
    for epoch in ledger.epochs[1:]:
        verdict("E1 only approved changes are recorded", epoch.fee <= FEE_MAX, epoch)
    for op in ops:
        if op["op"] == "ceremony":
            verdict("E3 each step of a change succeeds", op["code"] == 0, op)
        elif op["op"] == "unapproved" and "body" in op:
            is_refused = op["http"] == 422 and op["body"]["code"] == "bad_change"
            verdict("E1 a change without n - f approvals is refused", is_refused, op)
        elif op["op"] == "epochs" and op.get("http") == 200 and "body" in op:
            epochs = [Epoch(*epoch) for epoch in op["body"]["epochs"]]
            verdict("E2 every node has the same epochs", epochs == ledger.epochs[: len(epochs)], op)
        elif op.get("what") == "handed over":
            seated = [it.members for it in ledger.net.committees if it.first_height == op["height"]]
            has_begun = seated == [op["members"]] and ledger.top > op["height"]
            verdict("E5 the approved committee takes over, at its height", has_begun, op)
        elif op["op"] == "change" and (said := op["said"]):
            heights = [epoch.first_height for epoch in ledger.epochs[said["epoch"] :]]
            is_recorded = heights[:1] == [said["first_height"]]
            has_notice = said["first_height"] > op["floor"] + said["notice_blocks"]
            verdict("E3 a change is recorded, with its notice", is_recorded and has_notice, op)
