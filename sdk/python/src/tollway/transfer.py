"""A transfer: what a sender signs."""

import os
import time
from dataclasses import dataclass
from typing import Self

from .chain_spec import ChainSpec, Rules
from .codes import Code
from .keys import SecretKey
from .wire import Decodable, Reader, u32, u64

_ID_BYTES = 16


@dataclass(frozen=True, slots=True)
class NewAccount:
    """A payee whose account the transfer opens."""

    public_key: bytes

    def __post_init__(self) -> None:
        if len(self.public_key) != 32:
            raise ValueError("a public key is 32 bytes")


@dataclass(frozen=True, slots=True)
class Transfer(Decodable):
    sender: int
    payee: int | NewAccount
    amount: int
    fee_limit: int
    id: bytes
    #: The latest block time at which it may be ordered, in milliseconds since 1970.
    expires_at: int

    def __post_init__(self) -> None:
        if len(self.id) != _ID_BYTES:
            raise ValueError(f"a transfer's id is {_ID_BYTES} bytes")

    @classmethod
    def new(
        cls,
        spec: ChainSpec,
        sender: int,
        payee: int | NewAccount,
        amount: int,
        lifetime: float | None = None,
    ) -> Self:
        """With a random id and the least fee limit.

        By default it lives for half the longest lifetime, which leaves the other half for clocks
        to differ by.
        """
        if lifetime is None:
            lifetime = spec.rules.lifetime_max_ms / 2000
        expires_at = round((time.time() + lifetime) * 1000)
        fee = _fee(spec.rules, payee)
        return cls(sender, payee, amount, fee, os.urandom(_ID_BYTES), expires_at)

    def sign(self, spec: ChainSpec, key: SecretKey) -> "SignedTransfer":
        return SignedTransfer(self, key.sign(spec.namespace("transfer"), self.encode()))

    def fee(self, rules: Rules) -> int:
        return _fee(rules, self.payee)

    def flaw(self, rules: Rules) -> Code | None:
        """Why no block may ever hold it. A weak key is left for the nodes to find."""
        if self.payee == self.sender:
            return Code.SELF_TRANSFER
        if self.amount == 0 and not isinstance(self.payee, NewAccount):
            return Code.ZERO_AMOUNT
        if self.fee_limit < self.fee(rules):
            return Code.FEE_LIMIT_TOO_LOW
        if self.amount + self.fee_limit >= 1 << 64:
            return Code.OVERFLOW
        return None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        sender = reader.u32()
        payee = NewAccount(reader.take(32)) if reader.tag(2) else reader.u32()
        return cls(sender, payee, reader.u64(), reader.u64(), reader.take(_ID_BYTES), reader.u64())

    def encode(self) -> bytes:
        if isinstance(self.payee, NewAccount):
            payee = b"\x01" + self.payee.public_key
        else:
            payee = b"\x00" + u32(self.payee)
        money = u64(self.amount) + u64(self.fee_limit)
        return u32(self.sender) + payee + money + self.id + u64(self.expires_at)


@dataclass(frozen=True, slots=True)
class SignedTransfer(Decodable):
    """Save `encode()` before sending it. The same bytes are ordered at most once."""

    transfer: Transfer
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Transfer.read(reader), reader.take(64))

    def encode(self) -> bytes:
        return self.transfer.encode() + self.signature


def _fee(rules: Rules, payee: int | NewAccount) -> int:
    return rules.opening_fee if isinstance(payee, NewAccount) else rules.fee
