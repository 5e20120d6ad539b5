"""Proofs that can be saved, and checked offline against genesis."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, ClassVar, NamedTuple, Self

from ._engine import call
from .chain_spec import ChainSpec
from .header import Header
from .transfer import SignedTransfer


class Position(NamedTuple):
    height: int
    index_in_block: int

    @classmethod
    def from_json(cls, position: Any) -> Self:
        return cls(position["height"], position["index"])


@dataclass(frozen=True, slots=True)
class Receipt:
    """What executing a transfer did, beyond moving its amount."""

    position: Position
    fee: int
    #: The account that it opened.
    opened: int | None

    @classmethod
    def from_json(cls, receipt: Any) -> Self:
        return cls(Position.from_json(receipt["position"]), int(receipt["fee"]), receipt["opened"])


@dataclass(frozen=True)
class _Proof:
    _KIND: ClassVar[str]
    _encoding: bytes = field(repr=False)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """The proof that `data` encodes, with nothing left over. It is not yet verified."""
        call("check_encoding", kind=cls._KIND, bytes=bytes(data))
        return cls(bytes(data))

    def encode(self) -> bytes:
        return self._encoding

    def _verify(self, spec: ChainSpec, **claim: object) -> Any:
        return call(f"verify_{self._KIND}", spec.native, bytes=self._encoding, **claim)


class Certificate(_Proof):
    """A commit certificate: transfers, and all it takes to check their positions offline."""

    _KIND = "certificate"

    def verify(self, spec: ChainSpec) -> list[Position]:
        """The position of each transfer."""
        return list(map(Position.from_json, self._verify(spec)))

    @cached_property
    def transfers(self) -> tuple[SignedTransfer, ...]:
        transfers = call("read_certificate", bytes=self._encoding)["transfers"]
        return tuple(map(SignedTransfer.from_json, transfers))

    @cached_property
    def header(self) -> Header:
        """That of the block which holds them."""
        return Header.from_json(call("read_certificate", bytes=self._encoding)["header"])

    def only(self, position: Position) -> "Certificate":
        """Cut down to the transfer at `position`, so that it shows no other."""
        if position not in self._parts:
            raise ValueError(f"the certificate has no transfer at {position}")
        return self._parts[position]

    def split(self) -> list["Certificate"]:
        """A certificate for each transfer alone."""
        return list(self._parts.values())

    @cached_property
    def _parts(self) -> dict[Position, "Certificate"]:
        height, parts = call("split_certificate", bytes=self._encoding)
        return {Position(height, index): Certificate(bytes.fromhex(part)) for index, part in parts}


class Absence(_Proof):
    """One validator's word that some transfers expired unordered. It takes f + 1 to be sure."""

    _KIND = "absence"

    def verify(self, spec: ChainSpec, transfers: Sequence[SignedTransfer]) -> int:
        """The number of the validator that said so."""
        return int(self._verify(spec, transfers=[signed.to_json() for signed in transfers]))


class BalanceProof(_Proof):
    _KIND = "balance"

    def verify(self, spec: ChainSpec, account: int) -> tuple[int, int]:
        """The account's balance, and the height after which it held."""
        balance, height = self._verify(spec, account=account)
        return int(balance), height


class ReceiptProof(_Proof):
    _KIND = "receipts"

    def verify(self, spec: ChainSpec) -> list[Receipt]:
        """A receipt for each of its certificate's transfers."""
        return list(map(Receipt.from_json, self._verify(spec)))


class ForkProof(_Proof):
    """Two batches in one place of a lane, born less than a batch's lifetime apart."""

    _KIND = "fork"

    def verify(self, spec: ChainSpec) -> int:
        """The number of the validator that it convicts."""
        return int(self._verify(spec))
