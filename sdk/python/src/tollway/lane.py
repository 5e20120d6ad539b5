"""A lane, which is one validator's log of batches, and the proof that one has forked."""

from dataclasses import dataclass
from typing import Self

from .chain_spec import ChainSpec
from .errors import ProofError
from .keys import is_signed
from .wire import Decodable, Reader, sha256, u16, u64


@dataclass(frozen=True, slots=True)
class LaneTip(Decodable):
    """The number of a lane's last batch, and the hash of that batch's header."""

    number: int
    hash: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u64(), reader.hash())

    def encode(self) -> bytes:
        return u64(self.number) + self.hash


@dataclass(frozen=True, slots=True)
class BatchHeader(Decodable):
    """A batch's place in a lane."""

    gateway: bytes
    previous: LaneTip
    birth_ms: int
    length: int
    root: bytes

    def tip(self) -> LaneTip:
        """The lane with this batch as its last."""
        return LaneTip(self.previous.number + 1, sha256(b"tollway/batch", self.encode()))

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.take(32), LaneTip.read(reader), reader.u64(), reader.u16(), reader.hash())

    def encode(self) -> bytes:
        place = self.gateway + self.previous.encode()
        return place + u64(self.birth_ms) + u16(self.length) + self.root


@dataclass(frozen=True, slots=True)
class SignedBatchHeader(Decodable):
    header: BatchHeader
    signature: bytes

    def verify(self, spec: ChainSpec) -> int:
        """The number of the validator whose lane it is."""
        gateway, message = self.header.gateway, self.header.encode()
        if gateway not in spec.identities or not is_signed(
            gateway, spec.namespace("batch"), message, self.signature
        ):
            raise ProofError("the statement is not signed by the validator that it names")
        return spec.identities.index(gateway)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(BatchHeader.read(reader), reader.take(64))


@dataclass(frozen=True, slots=True)
class ForkProof(Decodable):
    """Two batches in one place of a lane, born less than a batch's lifetime apart."""

    first: SignedBatchHeader
    second: SignedBatchHeader

    def verify(self, spec: ChainSpec) -> int:
        """The number of the validator that it convicts."""
        first, second = self.first.header, self.second.header
        if (
            first == second
            or first.gateway != second.gateway
            or first.previous != second.previous
            or abs(first.birth_ms - second.birth_ms) >= spec.rules.batch_lifetime_ms
        ):
            raise ProofError("an honest validator could have signed both")
        self.first.verify(spec)
        return self.second.verify(spec)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(SignedBatchHeader.read(reader), SignedBatchHeader.read(reader))
