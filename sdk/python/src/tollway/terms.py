"""The kinds of transfer in `docs/use/fares.md`. Give one in place of a payee."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Self

#: Each is a payee and its amount.
Legs = Iterable[tuple[int, int]]


@dataclass(frozen=True, slots=True)
class Terms:
    """A transfer's amount is zero, unless its kind says otherwise."""

    _json: str

    @classmethod
    def of(cls, kind: str, **fields: object) -> Self:
        """Any kind, with the fields that the HTTP API gives it."""
        return cls(json.dumps({"kind": kind, **fields}, sort_keys=True))

    @classmethod
    def split(cls, legs: Legs) -> Self:
        """Pays every leg, or none. The amount is their sum."""
        return cls.of("split", legs=_legs(legs))

    @classmethod
    def hold(cls, payee: int, seconds: float) -> Self:
        """Sets the amount aside for the payee."""
        return cls.of("hold", to=payee, lasts_ms=round(1000 * seconds))

    @classmethod
    def capture(cls, payer: int, hold: tuple[int, int], legs: Legs = ()) -> Self:
        """From the payee of the hold at that position: takes the amount, and frees the rest."""
        position = {"height": hold[0], "index": hold[1]}
        return cls.of("capture", payer=payer, hold=position, legs=_legs(legs))

    @classmethod
    def open(cls, owner: bytes, controller: int) -> Self:
        """Opens an account with the amount in it, which the controller may freeze or take over."""
        return cls.of("open", owner=owner.hex(), controller=controller)

    @classmethod
    def freeze(cls, account: int) -> Self:
        return cls.of("freeze", account=account)

    @classmethod
    def unfreeze(cls, account: int) -> Self:
        return cls.of("unfreeze", account=account)

    @classmethod
    def replace_key(cls, account: int, owner: bytes) -> Self:
        return cls.of("replace_key", account=account, owner=owner.hex())

    @classmethod
    def set_controller(cls, account: int, controller: int) -> Self:
        return cls.of("set_controller", account=account, controller=controller)

    @property
    def kind(self) -> str:
        return str(self.to_json()["kind"])

    @property
    def reference(self) -> bytes:
        return bytes.fromhex(self.to_json().get("reference", ""))

    def to_json(self) -> Any:
        return json.loads(self._json)


def _legs(legs: Legs) -> list[object]:
    return [{"to": payee, "amount": str(amount)} for payee, amount in legs]
