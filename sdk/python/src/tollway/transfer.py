"""A transfer: what a sender signs."""

import os
import time
from dataclasses import dataclass
from typing import Any, Self

from ._engine import call
from .chain_spec import ChainSpec, Rules
from .codes import Code
from .keys import SecretKey
from .terms import Terms

ID_BYTES = 16
_KEY_BYTES = 32
_SIGNATURE_BYTES = 64


@dataclass(frozen=True, slots=True)
class NewAccount:
    """A payee whose account the transfer opens."""

    public_key: bytes

    def __post_init__(self) -> None:
        _fix_bytes(self, "public_key", _KEY_BYTES)


Payee = int | NewAccount | Terms


def with_reference(payee: Payee, reference: bytes) -> Payee:
    """A note of up to 32 bytes, which stays in the ledger for ever."""
    return _payee_from_json(call("annotate", to=payee_to_json(payee), reference=reference.hex()))


def with_key(payee: Payee, public_key: bytes) -> Payee:
    """A sender whose key has been replaced must name its key in all that it signs."""
    return _payee_from_json(call("annotate", to=payee_to_json(payee), key=public_key.hex()))


def payee_to_json(payee: Payee) -> object:
    if isinstance(payee, int):
        return payee
    return payee.to_json() if isinstance(payee, Terms) else {"new": payee.public_key.hex()}


def _payee_from_json(payee: Any) -> Payee:
    if isinstance(payee, int):
        return payee
    return NewAccount(bytes.fromhex(payee["new"])) if "new" in payee else Terms.of(**payee)


def check_terms(sender: int, payee: Payee, amount: int) -> None:
    check_number("sender", sender, 32)
    if not isinstance(payee, (NewAccount, Terms)):
        check_number("payee", payee, 32)
    check_number("amount", amount, 64)


@dataclass(frozen=True, slots=True)
class Transfer:
    sender: int
    payee: Payee
    amount: int
    fee_limit: int
    id: bytes
    #: The latest block time at which it may be ordered, in milliseconds since 1970.
    expires_at: int

    def __post_init__(self) -> None:
        _fix_bytes(self, "id", ID_BYTES)
        check_terms(self.sender, self.payee, self.amount)
        check_number("fee_limit", self.fee_limit, 64)
        check_number("expires_at", self.expires_at, 64)

    @classmethod
    def new(
        cls,
        spec: ChainSpec,
        sender: int,
        payee: Payee,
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
        check_terms(sender, payee, amount)
        if isinstance(payee, Terms) and payee.to_json()["kind"] in ("pay", "open"):
            # Only the shortest form is valid.
            payee = _payee_from_json(call("annotate", to=payee.to_json()))
        fee = fee_limit(spec, payee, amount)
        return cls(sender, payee, amount, fee, os.urandom(ID_BYTES), expires_at)

    def sign(self, spec: ChainSpec, key: SecretKey) -> "SignedTransfer":
        signed = call("sign", spec.native, transfer=self.to_json(), key=key._seed)
        return SignedTransfer(self, bytes.fromhex(signed["signature"]))

    def cancel(self, spec: ChainSpec) -> "Transfer":
        """For its sender to sign. The ledger takes only one of the two."""
        return Transfer.from_json(call("cancel", spec.native, transfer=self.to_json()))

    def fee(self, rules: Rules) -> int:
        return int(call("fee", transfer=self.to_json(), rules=rules.to_json()))

    def flaw(self, rules: Rules) -> Code | None:
        """Why no block may ever hold it."""
        code = call("flaw", transfer=self.to_json(), rules=rules.to_json())
        return Code(code) if code else None

    def encode(self) -> bytes:
        return bytes.fromhex(call("encode_transfer", transfer=self.to_json()))

    @staticmethod
    def decode(data: bytes) -> "Transfer":
        return SignedTransfer.decode(data + bytes(_SIGNATURE_BYTES)).transfer

    def to_json(self) -> dict[str, object]:
        return {
            "from": self.sender,
            "to": payee_to_json(self.payee),
            "amount": str(self.amount),
            "fee_limit": str(self.fee_limit),
            "id": self.id.hex(),
            "expires_at": self.expires_at,
        }

    @classmethod
    def from_json(cls, fields: Any) -> Self:
        return cls(
            fields["from"],
            _payee_from_json(fields["to"]),
            int(fields["amount"]),
            int(fields["fee_limit"]),
            bytes.fromhex(fields["id"]),
            fields["expires_at"],
        )


@dataclass(frozen=True, slots=True)
class SignedTransfer:
    """Save `encode()` before sending it. The same bytes are ordered at most once."""

    transfer: Transfer
    signature: bytes

    def __post_init__(self) -> None:
        _fix_bytes(self, "signature", _SIGNATURE_BYTES)

    def decline(self, spec: ChainSpec) -> Transfer:
        """The cancel of a payment or a hold, for its payee to sign."""
        return Transfer.from_json(call("decline", spec.native, transfer=self.to_json()))

    def encode(self) -> bytes:
        return self.transfer.encode() + self.signature

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return cls.from_json(call("decode_transfer", bytes=bytes(data)))

    def to_json(self) -> dict[str, object]:
        """As the HTTP API has it."""
        fields = self.transfer.to_json()
        fields["signature"] = self.signature.hex()
        return fields

    @classmethod
    def from_json(cls, fields: Any) -> Self:
        return cls(Transfer.from_json(fields), bytes.fromhex(fields["signature"]))


def _fix_bytes(owner: object, name: str, length: int) -> None:
    """Keeps a copy that cannot change."""
    value = getattr(owner, name)
    if type(value) is not bytes:
        object.__setattr__(owner, name, value := bytes(memoryview(value)))
    if len(value) != length:
        raise ValueError(f"`{name}` must be {length} bytes, and is {len(value)}")


def check_number(name: str, value: object, bits: int) -> None:
    """One that cannot be encoded would fail the whole request that it is in."""
    if not isinstance(value, int) or not 0 <= value < 1 << bits:
        raise ValueError(f"`{name}` must be a whole number of {bits} bits, and is {value!r}")


def fee_limit(spec: ChainSpec, payee: Payee, amount: int = 0) -> int:
    """The least that is admitted in every epoch that could order a transfer signed now."""
    return int(call("fee_limit", spec.native, to=payee_to_json(payee), amount=str(amount)))
