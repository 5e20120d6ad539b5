"""Proof that a block is recent, which rests on no clock and on no node's word.

An old block's finality is as good as a new one's. So the client draws a nonce, and a quorum signs,
together with that nonce, how far each has voted. One of them is honest and voted for any
certificate that existed before the nonce.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Self

from .certificate import Finality
from .chain_spec import ChainSpec
from .errors import ProofError
from .header import Header
from .keys import is_signed
from .merkle import root_from
from .wire import Decodable, Reader, sha256, u64

NONCE_BYTES = 16


@dataclass(frozen=True, slots=True)
class SignedHeight(Decodable):
    """When it saw a challenge, this validator had voted to finalize nothing above `voted`."""

    validator: int
    voted: int
    signature: bytes

    def verify(self, spec: ChainSpec, challenge: bytes) -> None:
        if self.validator >= len(spec.identities) or not is_signed(
            spec.identities[self.validator],
            spec.namespace("height"),
            challenge + u64(self.voted),
            self.signature,
        ):
            raise ProofError("the statement is not signed by the validator that it names")

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u16(), reader.u64(), reader.take(64))


@dataclass(frozen=True, slots=True)
class FreshnessProof(Decodable):
    finality: Finality
    #: How many nonces the challenge covers. It is their Merkle root.
    nonces: int
    nonce_number: int
    siblings: tuple[bytes, ...]
    heights: tuple[SignedHeight, ...]

    def verify(self, spec: ChainSpec, nonce: bytes) -> Header:
        """A block no lower than any certificate that existed when `nonce` was drawn."""
        leaf = self.nonce_number, sha256(b"tollway/nonce", nonce)
        challenge = root_from(self.nonces, [leaf], self.siblings)
        if (
            len(self.heights) < len(spec.identities) - spec.faults
            or any(one.validator >= other.validator for one, other in pairwise(self.heights))
            or any(signed.voted > self.finality.header.height for signed in self.heights)
        ):
            raise ProofError("no quorum says that the chain has gone no further")
        for signed in self.heights:
            signed.verify(spec, challenge)
        return self.finality.verify(spec)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            finality=Finality.read(reader),
            nonces=reader.u32(),
            nonce_number=reader.u32(),
            siblings=reader.vector(Reader.hash),
            heights=reader.vector(SignedHeight.read),
        )
