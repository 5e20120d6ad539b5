"""A network's changes, each verified against the epoch before it."""

from dataclasses import dataclass, replace
from typing import Any, Self

from .certificate import Finality
from .chain_spec import ChainSpec, Epoch
from .errors import MalformedError, ProofError
from .keys import is_signed
from .merkle import root_from
from .wire import Decodable, Reader, sha256, u64

_MARK_BIT = 1 << 63


@dataclass(frozen=True, slots=True)
class Appointment:
    identity: bytes
    key: bytes


#: An operator's new key, or the name of a rule and its new value.
Edit = Appointment | tuple[str, int]


@dataclass(frozen=True, slots=True)
class Boundary(Decodable):
    """Proof that an epoch begins: its signed change, and a committed block that has its mark."""

    epoch: int
    #: The first height and the change's hash of the epoch that it ends.
    replaces: tuple[int, bytes | None]
    edits: tuple[Edit, ...]
    change_id: bytes
    approvals: tuple[tuple[int, bytes], ...]
    signed_hash: bytes
    first_height: int
    finality: Finality
    siblings: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start, epoch = reader.offset, reader.u32()
        replaces = (reader.u64(), reader.hash()) if reader.tag(2) else (0, None)
        _notice_blocks, _expires_at = reader.u32(), reader.u64()
        return cls(
            epoch=epoch,
            replaces=replaces,
            edits=reader.vector(_read_edit),
            change_id=sha256(b"tollway/change", reader.since(start)),
            approvals=reader.vector(lambda it: (it.u16(), it.take(64))),
            signed_hash=sha256(b"tollway/signed-change", reader.since(start)),
            first_height=reader.u64(),
            finality=Finality.read(reader),
            siblings=reader.vector(Reader.hash),
        )

    def verify(self, spec: ChainSpec) -> Epoch:
        """The epoch that it begins."""
        if not 0 < self.epoch <= len(spec.epochs):
            raise ProofError("the change does not follow any epoch that is known")
        ended = spec.epochs[self.epoch - 1]
        if self.replaces != (ended.first_height, ended.change):
            raise ProofError("the change replaces another epoch")
        self._check_approvals(spec, ended)
        self._check_record(spec)
        operators = dict(zip(spec.identities, ended.operators, strict=True))
        operators |= {it.identity: it.key for it in self.edits if isinstance(it, Appointment)}
        rules = replace(ended.rules, **dict(it for it in self.edits if isinstance(it, tuple)))
        by_number = tuple(operators[identity] for identity in spec.identities)
        return Epoch(self.epoch, self.first_height, self.signed_hash, rules, by_number)

    def _check_approvals(self, spec: ChainSpec, ended: Epoch) -> None:
        approvers = {validator for validator, _ in self.approvals}
        if not len(self.approvals) == len(approvers) >= len(spec.identities) - spec.faults:
            raise ProofError("no quorum of operators has approved the change")
        keys = dict(enumerate(ended.operators))
        # An identity is online, so it may approve only the appointment of operators.
        if all(isinstance(edit, Appointment) for edit in self.edits):
            keys = {number: key or spec.identities[number] for number, key in keys.items()}
        for validator, signature in self.approvals:
            key = keys.get(validator)
            if not key or not is_signed(key, spec.namespace("change"), self.change_id, signature):
                raise ProofError("an approval is not signed by its validator's operator")

    def _check_record(self, spec: ChainSpec) -> None:
        header = self.finality.header
        mark = header.lanes - 1, sha256(u64(_MARK_BIT | self.first_height), self.signed_hash)
        root = root_from(header.lanes, [mark], self.siblings)
        if header.lanes == 0 or self.first_height >= _MARK_BIT or root != header.lanes_root:
            raise ProofError("the block does not record the change")
        self.finality.verify(spec)


def add_epochs(spec: ChainSpec, epochs: Any, most: int | None = None) -> None:
    """Verifies the parsed epochs.json, or answer of `/v1/epochs`, and adds it to `spec`."""
    try:
        listed = [bytes.fromhex(it["boundary"]) for it in epochs["epochs"] if it["boundary"]]
        latest = bytes.fromhex(epochs.get("latest") or "")
    except (ValueError, TypeError, KeyError) as error:
        raise MalformedError("it is not a list of epochs") from error
    for boundary in listed[:most]:
        spec.add_epoch(Boundary.decode(boundary).verify(spec))
    if latest:
        Finality.decode(latest).verify(spec)


def _read_edit(reader: Reader) -> Edit:
    tag = reader.tag(4)
    if tag == 3:
        return "version", reader.u16()
    if tag:
        return ("fee", "opening_fee")[tag - 1], reader.u64()
    appointment = Appointment(identity=reader.take(32), key=reader.take(32))
    # The operators who approved it have checked these two signatures.
    reader.take(2 * 64)
    return appointment
