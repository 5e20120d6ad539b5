"""The ledger in order: the feed of everything, and one account's statement."""

from dataclasses import dataclass, field
from typing import Any, Self

from .proofs import Position, Receipt
from .transfer import SignedTransfer


@dataclass(frozen=True, slots=True)
class Posting:
    """An amount that left one balance and joined another. Nothing else changes a balance."""

    position: Position
    #: `payment`, or `fee` for what the signer paid to account 0.
    kind: str
    payer: int
    payee: int
    amount: int


@dataclass(frozen=True, slots=True)
class FeedPage:
    """Executed transfers, in order. It may have none."""

    entries: list[tuple[SignedTransfer, Receipt]]
    #: Save it together with the effects of the entries, and no crash can skip or repeat one.
    next: Position
    #: By height: the time of each block that the page reaches into.
    times_ms: dict[int, int]
    _postings: list[Any] = field(default_factory=list, repr=False, compare=False)

    def postings(self) -> list[Posting]:
        """Every change that the entries made to balances, in order."""
        return [
            Posting(receipt.position, it["kind"], it["from"], it["to"], int(it["amount"]))
            for (_, receipt), postings in zip(self.entries, self._postings, strict=True)
            for it in postings
        ]

    @classmethod
    def from_json(cls, page: Any) -> Self:
        entries = [
            (SignedTransfer.from_json(entry["transfer"]), Receipt.from_json(entry["receipt"]))
            for entry in page["entries"]
        ]
        times_ms = {it["height"]: it["time_ms"] for it in page.get("blocks") or [page["block"]]}
        postings = [entry.get("postings") for entry in page["entries"]]
        return cls(entries, Position.from_json(page["next"]), times_ms, postings)


@dataclass(frozen=True, slots=True)
class StatementLine:
    position: Position
    time_ms: int
    #: What the balance gained or, for a debit, lost, the fee included.
    change: int
    #: The payee of a debit or the sender of a credit. A block's fees have neither this nor an id.
    other: int | None
    id: bytes | None
    #: Only a transfer with terms has these.
    kind: str | None = None
    reference: bytes = b""


@dataclass(frozen=True, slots=True)
class Statement:
    """One page of all that changed an account's balance between two blocks, both included.

    It claims no block beyond its own start and that of `next`, whose lines it may share with the
    pages before and after it. To read on later, start above the highest `last_height` of all pages.
    """

    first_height: int
    last_height: int
    lines: list[StatementLine]
    #: Where the next page starts, if there is one yet.
    next: Position | None

    @classmethod
    def from_json(cls, page: Any) -> Self:
        lines = [_line(line) for line in page["lines"]]
        following = Position.from_json(page["next"]) if page["next"] else None
        return cls(int(page["first_height"]), int(page["last_height"]), lines, following)


def _line(line: Any) -> StatementLine:
    position, time_ms, moved = (
        Position.from_json(line["position"]),
        int(line["time_ms"]),
        line["movement"],
    )
    if moved["kind"] == "terms":
        change = int(moved["received"]) - int(moved["paid"]) - int(moved["fee"])
        terms = bytes.fromhex(moved["id"]), moved["action"], bytes.fromhex(moved["reference"])
        return StatementLine(position, time_ms, change, moved["counterparty"], *terms)
    amount = int(moved["amount"])
    if moved["kind"] == "fees":
        return StatementLine(position, time_ms, amount, None, None)
    is_debit = moved["kind"] == "debit"
    change = -amount - int(moved["fee"]) if is_debit else amount
    other = int(moved["to" if is_debit else "from"])
    return StatementLine(position, time_ms, change, other, bytes.fromhex(moved["id"]))
