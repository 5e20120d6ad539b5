"""What became of a transfer or an order, claiming no more than is known."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from .codes import Code
from .proofs import Certificate, Position
from .transfer import SignedTransfer


@dataclass(frozen=True, slots=True)
class Certified:
    """It is in the ledger, for good. The certificate may cover other transfers too."""

    position: Position
    certificate: Certificate = field(repr=False)


@dataclass(frozen=True, slots=True)
class Duplicate:
    """Another transfer with its sender and id is in the ledger, so it is offered no more.

    Do not sign it again: compare the holder's terms with those of the payment that was meant.
    A node that has these bytes can still have them ordered, if they outlive the holder.
    """

    #: The other transfer, and its position and certificate, all verified against genesis.
    holder: SignedTransfer
    position: Position
    certificate: Certificate = field(repr=False)


@dataclass(frozen=True, slots=True)
class Refused:
    """No block of any network can hold it, as its own terms show."""

    code: Code


@dataclass(frozen=True, slots=True)
class Expired:
    """It is in no block and never will be, say f + 1 validators. Signing it anew is safe.

    Nor is another transfer with its id in a block that could hold it. Of an order's attempt it says
    only that the next may be signed.
    """

    last_refusal: Code | None


@dataclass(frozen=True, slots=True)
class Unknown:
    """Time ran out. It may be in the ledger, or be ordered yet: resolve it before paying again.

    Bytes that the nodes refuse as `bad_signature` end so too, at once if all of them do. Nobody
    signs that refusal, and the bytes may be a payment that another network has made, or a damaged
    copy of one that this network has. So do expired bytes whose sender is an `unknown_account`,
    since nothing can check which network they were signed for. `prove_unpaid` settles both.
    """

    last_refusal: Code | None
    #: Why no node can be reached, or an `OutsideKey` gave no signature.
    cause: str | None = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class Declined:
    """Two nodes have turned it away for a reason of its own, such as a lack of funds.

    Away from a gate, one is enough if no other can be found. This is provisional, and no outcome.
    They may lie, or money may arrive, and the client goes on trying.
    """

    code: Code
    provisional: bool = field(default=True, init=False)


class _InCertificate:
    """Reads `signed` from the certificate when it is first wanted, which in bulk it seldom is."""

    __slots__ = ("_row",)

    if not TYPE_CHECKING:

        def __getattr__(self, name):
            if name != "signed":
                raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")
            return self.certificate.transfers[self._row]


@dataclass(frozen=True, slots=True)
class _Payment(_InCertificate):
    #: The one transfer that the ledger has for the order. All three are verified against genesis.
    signed: SignedTransfer
    position: Position
    certificate: Certificate = field(repr=False)


@dataclass(frozen=True, slots=True)
class Paid(_Payment):
    """The order is paid on these terms, by this call or by another."""


@dataclass(frozen=True, slots=True)
class Conflict(_Payment):
    """The order was paid with another payee or amount, and will not be paid again."""


@dataclass(frozen=True, slots=True)
class Cancelled(_Payment):
    """The order is not paid and never will be. This cancel has taken its place in the ledger."""


Outcome = Certified | Duplicate | Refused | Expired | Unknown
OrderOutcome = Paid | Conflict | Cancelled | Refused | Expired | Unknown

_WITH_TRANSFER: dict[str, Any] = {
    "paid": Paid,
    "conflict": Conflict,
    "cancelled": Cancelled,
    "duplicate": Duplicate,
}
_WITH_CODE: dict[str, Any] = {"declined": Declined, "refused": Refused, "expired": Expired}


def read_updates(batch: Any) -> Iterator[tuple[int, Any]]:
    """Each decline or outcome in a message from the engine, with its payment's index."""
    certificates = [Certificate(bytes.fromhex(each)) for each in batch["certificates"]]
    return ((line["index"], _read(line, certificates)) for line in batch["updates"])


def _read(line: Any, certificates: list[Certificate]) -> object:
    status = line["status"]
    if "position" not in line:
        code = Code(line["code"]) if "code" in line else None
        return Unknown(code, line.get("cause")) if status == "unknown" else _WITH_CODE[status](code)
    proof = Position.from_json(line["position"]), certificates[line["certificate"]]
    if status == "certified":
        return Certified(*proof)
    if "row" in line:
        payment = object.__new__(_WITH_TRANSFER[status])
        object.__setattr__(payment, "position", proof[0])
        object.__setattr__(payment, "certificate", proof[1])
        object.__setattr__(payment, "_row", line["row"])
        return payment
    return _WITH_TRANSFER[status](SignedTransfer.from_json(line["transfer"]), *proof)
