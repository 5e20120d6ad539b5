"""Proof that a transfer is in the ledger, and a validator's word that one never will be."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple, Self

from .chain_spec import ChainSpec
from .errors import ProofError
from .header import Header
from .keys import is_signed
from .merkle import root_from
from .transfer import SignedTransfer
from .wire import Decodable, Reader, sha256, sized, u16, u32, vector


class Position(NamedTuple):
    height: int
    index_in_block: int


@dataclass(frozen=True, slots=True)
class Finality(Decodable):
    """Proof that a block is committed."""

    header: Header
    #: Where a descendant was finalized instead: the headers from the child up to that one.
    descendants: tuple[Header, ...]
    finalization: bytes

    def verify(self, spec: ChainSpec) -> Header:
        chain = (self.header, *self.descendants)
        if any(child.parent != parent.hash() for parent, child in pairwise(chain)):
            raise ProofError("the headers do not form a chain")
        spec.check_finalized(chain[-1].hash(), self.finalization)
        spec.proved_height = max(spec.proved_height, self.header.height)
        return self.header

    def cheapened(self, spec: ChainSpec) -> Self:
        """With a finalization of the same block that is checked already, if there is one."""
        known = spec.known_finalization((self.header, *self.descendants)[-1].hash())
        return replace(self, finalization=known or self.finalization)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Header.read(reader), reader.vector(Header.read), reader.take(reader.u32()))

    def encode(self) -> bytes:
        descendants = vector(self.descendants, Header.encode)
        return self.header.encode() + descendants + sized(self.finalization)


@dataclass(frozen=True, slots=True)
class Entry(Decodable):
    """One batch of a block: the transfers that were admitted from one batch of a lane."""

    #: The number of the validator whose lane carried them.
    lane: int
    batch: bytes
    length: int
    first_index: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u16(), reader.hash(), reader.u16(), reader.u32())

    def encode(self) -> bytes:
        return u16(self.lane) + self.batch + u16(self.length) + u32(self.first_index)


@dataclass(frozen=True, slots=True)
class Inclusion(Decodable):
    """Proof that some slots of one batch are in a committed block."""

    finality: Finality
    entry: Entry
    entry_number: int
    entry_siblings: tuple[bytes, ...]
    slots: tuple[int, ...]
    siblings: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            finality=Finality.read(reader),
            entry=Entry.read(reader),
            entry_number=reader.u32(),
            entry_siblings=reader.vector(Reader.hash),
            slots=reader.vector(Reader.u16),
            siblings=reader.vector(Reader.hash),
        )

    def encode(self) -> bytes:
        entry = self.entry.encode() + u32(self.entry_number) + vector(self.entry_siblings, bytes)
        slots = vector(self.slots, u16) + vector(self.siblings, bytes)
        return self.finality.encode() + entry + slots


@dataclass(frozen=True, slots=True)
class Certificate(Decodable):
    """A commit certificate: transfers, and all it takes to check their positions offline."""

    transfers: tuple[SignedTransfer, ...]
    inclusion: Inclusion

    def verify(self, spec: ChainSpec) -> list[Position]:
        """The position of each transfer."""
        proof, entry = self.inclusion, self.inclusion.entry
        header = proof.finality.verify(spec)
        if len(self.transfers) != len(proof.slots):
            raise ProofError("the transfers and their slots differ in number")
        hashes = (sha256(signed.encode()) for signed in self.transfers)
        leaves = list(zip(proof.slots, hashes, strict=True))
        entries = [(proof.entry_number, sha256(entry.encode()))]
        if (
            root_from(header.entries, entries, proof.entry_siblings) != header.entries_root
            or root_from(entry.length, leaves, proof.siblings) != entry.batch
        ):
            raise ProofError("the Merkle path does not lead to the root")
        return [Position(header.height, entry.first_index + slot) for slot in proof.slots]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.vector(SignedTransfer.read), Inclusion.read(reader))

    def encode(self) -> bytes:
        return vector(self.transfers, SignedTransfer.encode) + self.inclusion.encode()


@dataclass(frozen=True, slots=True)
class Absence(Decodable):
    """One validator's word that some transfers expired unordered. It takes f + 1 to be sure."""

    validator: int
    signature: bytes

    def verify(self, spec: ChainSpec, transfers: Sequence[SignedTransfer]) -> int:
        """The number of the validator that said so."""
        message = vector(transfers, SignedTransfer.encode)
        if self.validator >= len(spec.identities) or not is_signed(
            spec.identities[self.validator],
            spec.namespace("absence"),
            message,
            self.signature,
        ):
            raise ProofError("the statement is not signed by the validator that it names")
        return self.validator

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u16(), reader.take(64))
