"""The kinds of transfer in `docs/use/fares.md`. Give one in place of a payee."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Self

#: Each is a payee and its amount.
Legs = Iterable[tuple[int, int]]


@dataclass(frozen=True, slots=True)
class Mandate:
    """Lets `payee` draw up to `cap` in each period of so many `seconds`.

    `resets_at` is any moment at which a period begins, in milliseconds since 1970. Without it the
    first begins with the mandate.
    """

    payee: int
    cap: int
    seconds: float
    resets_at: int | None = None

    def to_json(self) -> dict[str, object]:
        fields = {"to": self.payee, "cap": str(self.cap), "period_ms": round(1000 * self.seconds)}
        return fields if self.resets_at is None else {**fields, "resets_at": self.resets_at}


@dataclass(frozen=True, slots=True)
class MandateReport:
    """One node's word. `left` is the most that the cap would let it accept now."""

    #: Its `resets_at` is when the next period begins.
    mandate: Mandate
    used: int
    left: int

    @classmethod
    def from_json(cls, report: Any) -> Self:
        given = report["mandate"]
        seconds = given["period_ms"] / 1000
        mandate = Mandate(given["to"], int(given["cap"]), seconds, given["resets_at"])
        return cls(mandate, int(given["used"]), int(report["left"]))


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
    def open(cls, owner: bytes, controller: int | None, mandate: Mandate | None = None) -> Self:
        """Opens an account with the amount in it, which the controller may freeze or take over."""
        kind, fields = ("open_with_mandate", mandate.to_json()) if mandate else ("open", {})
        return cls.of(kind, owner=owner.hex(), controller=controller, **fields)

    @classmethod
    def mandate(cls, account: int, mandate: Mandate) -> Self:
        """From the account or its controller. What the payee has drawn in this period stays."""
        return cls.of("mandate", account=account, **mandate.to_json())

    @classmethod
    def revoke(cls, account: int, payee: int) -> Self:
        return cls.mandate(account, Mandate(payee, 0, 0))

    @classmethod
    def draw(cls, payer: int, legs: Legs = (), hold_seconds: float = 0) -> Self:
        """From a mandate's payee: takes the amount from the payer, or only holds it for so long."""
        lasts_ms = round(1000 * hold_seconds)
        if hold_seconds and not lasts_ms:
            raise ValueError("a hold lasts a millisecond at least")
        return cls.of("draw", payer=payer, legs=_legs(legs), lasts_ms=lasts_ms)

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
