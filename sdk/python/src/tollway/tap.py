"""An offline tap: a card's signed promise to pay, which its payee collects within days."""

from dataclasses import asdict, dataclass

from ._engine import call
from .chain_spec import ChainSpec
from .keys import SecretKey
from .terms import Terms


@dataclass(frozen=True, slots=True)
class Tap:
    card: int
    to: int
    amount: int
    #: The card counts its taps. The ledger pays each number at most once.
    counter: int
    #: The latest block time at which it can be paid, in milliseconds since 1970.
    valid_until: int
    #: The card's public key, if that has been replaced.
    key: bytes | None = None
    reference: bytes = b""

    def sign(self, spec: ChainSpec, key: SecretKey) -> "SignedTap":
        signed = call("sign_tap", spec.native, tap=_fields(self), key=key._seed)
        return SignedTap(self, bytes.fromhex(signed["signature"]))


@dataclass(frozen=True, slots=True)
class SignedTap:
    tap: Tap
    signature: bytes

    def is_signed_by(self, spec: ChainSpec, public_key: bytes) -> bool:
        tap = _fields(self.tap, signature=self.signature)
        return bool(call("verify_tap", spec.native, tap=tap, key=public_key))

    def present(self) -> Terms:
        """For a transfer of the tap's amount, from the tap's payee."""
        return Terms.of(**call("present_tap", tap=_fields(self.tap, signature=self.signature)))


def _fields(tap: Tap, **more: object) -> object:
    return asdict(tap) | {"amount": str(tap.amount)} | more
