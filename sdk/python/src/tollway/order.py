"""An order: one payment, however many programs make it. `docs/wire.md` has the rule."""

from collections.abc import Iterator
from dataclasses import dataclass

from ._engine import call
from .chain_spec import ChainSpec
from .transfer import Payee, Transfer, check_terms, payee_to_json

_TIMES_MS = range(10**12, 10**13)


@dataclass(frozen=True, slots=True)
class Order:
    """The id, the time and the sender say which order it is. The payee and amount are its terms.

    The sender is the signer, which for a draw, a capture or a tap is the account that is paid. So a
    payment and a draw are two orders, whatever their ids.
    """

    order_id: str
    #: In milliseconds since 1970.
    placed_at: int
    sender: int
    payee: Payee
    amount: int

    def __post_init__(self) -> None:
        if not isinstance(self.order_id, str) or not self.order_id:
            raise ValueError(f"`order_id` must be text that is not empty, and is {self.order_id!r}")
        if not isinstance(self.placed_at, int) or self.placed_at not in _TIMES_MS:
            raise ValueError(
                "`placed_at` must be whole milliseconds since 1970, which has 13 digits,"
                f" and is {self.placed_at!r}"
            )
        check_terms(self.sender, self.payee, self.amount)

    @property
    def transfer_id(self) -> bytes:
        """The id of every attempt, and so of the payment in the ledger."""
        return bytes.fromhex(call("transfer_id", order=self.to_json()))

    def attempts(self, spec: ChainSpec) -> Iterator[Transfer]:
        """What may be signed for it, each only once all before it are proved absent.

        To have them signed by hand, `deliver` each in turn, until one does not end as `Expired`.
        Give the spec that the client has. An `OutsideKey` does all that by itself.
        """
        for index in range(len(self._listed(spec))):
            # The fee may have risen since the one before.
            yield Transfer.from_json(self._listed(spec)[index])

    def expires_at(self, spec: ChainSpec) -> int:
        """The latest block time at which it can be paid."""
        return Transfer.from_json(self._listed(spec)[-1]).expires_at

    def is_paid_by(self, transfer: Transfer) -> bool:
        """Whether `transfer` pays it on its terms. The fee limit is no term: fees may change."""
        return bool(call("is_paid_by", order=self.to_json(), transfer=transfer.to_json()))

    def to_json(self) -> dict[str, object]:
        return {
            "id": self.order_id,
            "placed_at": self.placed_at,
            "from": self.sender,
            "to": payee_to_json(self.payee),
            "amount": str(self.amount),
        }

    def _row(self) -> object:
        """As `to_json`, without the names."""
        payee = payee_to_json(self.payee)
        return self.order_id, self.placed_at, self.sender, payee, str(self.amount)

    def _listed(self, spec: ChainSpec) -> list[object]:
        return list(call("attempts", spec.native, order=self.to_json()))
