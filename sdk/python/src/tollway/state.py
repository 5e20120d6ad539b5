"""Proofs of balances and receipts, against a state that a committed block carries."""

from bisect import bisect_left
from dataclasses import dataclass
from typing import Self

from .certificate import Certificate, Finality, Position
from .chain_spec import ChainSpec
from .errors import ProofError
from .wire import Decodable, Reader, sha256, u32, u64, vector

_LEAF_BALANCES = 16
_BRANCH_CHILDREN = 4


@dataclass(frozen=True, slots=True)
class BalanceProof(Decodable):
    finality: Finality
    leaf: tuple[int, ...]
    #: At each level from the leaf up, the other children in order.
    siblings: tuple[tuple[bytes, ...], ...]

    def verify(self, spec: ChainSpec, account: int) -> tuple[int, int]:
        """The account's balance, and the height after which it held."""
        state = self.finality.verify(spec).carried
        depth = 0
        while _LEAF_BALANCES * _BRANCH_CHILDREN**depth < state.accounts:
            depth += 1
        if not 0 <= account < state.accounts or len(self.siblings) != depth:
            raise ProofError("the proof is of another state")
        index, index_in_leaf = divmod(account, _LEAF_BALANCES)
        node = sha256(*map(u64, self.leaf))
        for others in self.siblings:
            index, child = divmod(index, _BRANCH_CHILDREN)
            node = sha256(*others[:child], node, *others[child:])
        if node != state.balances_root:
            raise ProofError("the Merkle path does not lead to the root")
        return self.leaf[index_in_leaf], state.height

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            Finality.read(reader),
            tuple(reader.u64() for _ in range(_LEAF_BALANCES)),
            reader.vector(lambda _: tuple(reader.hash() for _ in range(_BRANCH_CHILDREN - 1))),
        )


@dataclass(frozen=True, slots=True)
class Receipt:
    """What executing a transfer did, beyond moving its amount."""

    position: Position
    fee: int
    #: The account that it opened.
    opened: int | None


@dataclass(frozen=True, slots=True)
class ReceiptProof(Decodable):
    certificate: Certificate
    settlement: Finality
    openings: tuple[int, ...]

    def verify(self, spec: ChainSpec) -> list[Receipt]:
        """A receipt for each of the certificate's transfers."""
        positions = self.certificate.verify(spec)
        state = self.settlement.verify(spec).carried
        rules, first = spec.epoch_at(state.height).rules, spec.rules
        # Fees other than the first are hashed too, so a missed change never gives a wrong fee.
        tag = b"tollway/openings"
        if (rules.fee, rules.opening_fee) != (first.fee, first.opening_fee):
            tag = b"tollway/receipts" + u64(rules.fee) + u64(rules.opening_fee)
        openings_hash = sha256(tag, vector(self.openings, u32))
        if (state.height, state.openings) != (positions[0].height, openings_hash):
            raise ProofError("the proof is of another state")

        def opened(index: int) -> int | None:
            rank = bisect_left(self.openings, index)
            return state.accounts - len(self.openings) + rank if index in self.openings else None

        return [
            Receipt(position, signed.transfer.fee(rules), opened(position.index_in_block))
            for position, signed in zip(positions, self.certificate.transfers, strict=True)
        ]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Certificate.read(reader), Finality.read(reader), reader.vector(Reader.u32))
