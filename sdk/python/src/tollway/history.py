"""The ledger in order: the feed of everything, and one account's statement."""

from dataclasses import dataclass
from typing import Any, Self

from .certificate import Finality, Position
from .chain_spec import ChainSpec
from .errors import ProofError
from .state import Receipt
from .transfer import NewAccount, SignedTransfer, Transfer


@dataclass(frozen=True, slots=True)
class FeedPage:
    """Part or all of one executed block. An empty block has a page too."""

    entries: list[tuple[SignedTransfer, Receipt]]
    #: Save it together with the effects of the entries, and no crash can skip or repeat one.
    next: Position

    @classmethod
    def checked(cls, spec: ChainSpec, cursor: Position, page: Any) -> Self:
        """From a node's JSON, which must prove its block and leave no position out."""
        transfers = 0
        if cursor.height > 0:
            header = Finality.decode(bytes.fromhex(page["block"]["finality"])).verify(spec)
            if header.height != cursor.height:
                raise ProofError("the proof is of another block")
            transfers = header.transfers

        entries = [(_signed(it["transfer"]), _receipt(it["receipt"])) for it in page["entries"]]
        height, start = cursor
        end = start + len(entries)
        expected = [Position(height, index) for index in range(start, end)]
        if end > transfers or [receipt.position for _, receipt in entries] != expected:
            raise ProofError("the page skips or repeats")
        if not entries and transfers > 0:
            raise ProofError("the page gets nowhere")
        return cls(entries, Position(height, end) if end < transfers else Position(height + 1, 0))


@dataclass(frozen=True, slots=True)
class StatementLine:
    position: Position
    time_ms: int
    #: What the balance gained or, for a debit, lost, the fee included.
    change: int
    #: The payee of a debit or the sender of a credit. A block's fees have neither this nor an id.
    other: int | None
    id: bytes | None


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
    def parse(cls, page: Any) -> Self:
        lines = [_line(line) for line in page["lines"]]
        following = _position(page["next"]) if page["next"] else None
        return cls(int(page["first_height"]), int(page["last_height"]), lines, following)


def _line(line: Any) -> StatementLine:
    position, time_ms, moved = _position(line["position"]), int(line["time_ms"]), line["movement"]
    amount = int(moved["amount"])
    if moved["kind"] == "fees":
        return StatementLine(position, time_ms, amount, None, None)
    is_debit = moved["kind"] == "debit"
    change = -amount - int(moved["fee"]) if is_debit else amount
    other = int(moved["to" if is_debit else "from"])
    return StatementLine(position, time_ms, change, other, bytes.fromhex(moved["id"]))


def _signed(fields: Any) -> SignedTransfer:
    to = fields["to"]
    transfer = Transfer(
        sender=int(fields["from"]),
        payee=to if isinstance(to, int) else NewAccount(bytes.fromhex(to["new"])),
        amount=int(fields["amount"]),
        fee_limit=int(fields["fee_limit"]),
        id=bytes.fromhex(fields["id"]),
        expires_at=int(fields["expires_at"]),
    )
    return SignedTransfer(transfer, bytes.fromhex(fields["signature"]))


def _receipt(fields: Any) -> Receipt:
    opened = None if fields["opened"] is None else int(fields["opened"])
    return Receipt(_position(fields["position"]), int(fields["fee"]), opened)


def _position(fields: Any) -> Position:
    return Position(int(fields["height"]), int(fields["index"]))
