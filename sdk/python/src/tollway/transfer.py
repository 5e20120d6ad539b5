"""A transfer: what a sender signs."""

import os
import time
from dataclasses import dataclass
from typing import Self

from .chain_spec import ChainSpec, Rules
from .codes import Code
from .keys import SecretKey, is_weak
from .wire import Decodable, Reader, u32, u64

ID_BYTES = 16
_KEY_BYTES = 32
_SIGNATURE_BYTES = 64


@dataclass(frozen=True, slots=True)
class NewAccount:
    """A payee whose account the transfer opens."""

    public_key: bytes

    def __post_init__(self) -> None:
        _fix_bytes(self, "public_key", _KEY_BYTES)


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
        _fix_bytes(self, "id", ID_BYTES)
        check_number("sender", self.sender, 32)
        if not isinstance(self.payee, NewAccount):
            check_number("payee", self.payee, 32)
        check_number("amount", self.amount, 64)
        check_number("fee_limit", self.fee_limit, 64)
        check_number("expires_at", self.expires_at, 64)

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
        check_number("amount", amount, 64)
        fee = fee_limit(spec, payee, amount)
        return cls(sender, payee, amount, fee, os.urandom(ID_BYTES), expires_at)

    def sign(self, spec: ChainSpec, key: SecretKey) -> "SignedTransfer":
        return SignedTransfer(self, key.sign(spec.namespace("transfer"), self.encode()))

    def fee(self, rules: Rules) -> int:
        return _fee(rules, self.payee)

    def flaw(self, rules: Rules) -> Code | None:
        """Why no block may ever hold it."""
        if isinstance(self.payee, NewAccount) and is_weak(self.payee.public_key):
            return Code.WEAK_KEY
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
        payee = NewAccount(reader.take(_KEY_BYTES)) if reader.tag(2) else reader.u32()
        return cls(sender, payee, reader.u64(), reader.u64(), reader.take(ID_BYTES), reader.u64())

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

    def __post_init__(self) -> None:
        _fix_bytes(self, "signature", _SIGNATURE_BYTES)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Transfer.read(reader), reader.take(_SIGNATURE_BYTES))

    def encode(self) -> bytes:
        return self.transfer.encode() + self.signature


def _fix_bytes(owner: object, name: str, length: int) -> None:
    """Keeps a copy that cannot change.

    Rows are sent end to end, so one of another length would give the rest each other's answers.
    """
    value = bytes(memoryview(getattr(owner, name)))
    if len(value) != length:
        raise ValueError(f"`{name}` must be {length} bytes, and is {len(value)}")
    object.__setattr__(owner, name, value)


def check_number(name: str, value: object, bits: int) -> None:
    """One that cannot be encoded would fail the whole request that it is in."""
    if not isinstance(value, int) or not 0 <= value < 1 << bits:
        raise ValueError(f"`{name}` must be a whole number of {bits} bits, and is {value!r}")


def fee_limit(spec: ChainSpec, payee: int | NewAccount, amount: int = 0) -> int:
    """The least that is admitted in every epoch that could order a transfer signed now.

    No rise makes its sum with `amount` overflow, which is refused without asking any node.
    """
    open_epochs = spec.epochs[spec.epoch_at(spec.proved_height).number :]
    highest = max(_fee(epoch.rules, payee) for epoch in open_epochs)
    return max(_fee(spec.rules, payee), min(highest, 2**64 - 1 - amount))


def _fee(rules: Rules, payee: int | NewAccount) -> int:
    return rules.opening_fee if isinstance(payee, NewAccount) else rules.fee
