"""An order: one payment, however many programs make it. `docs/wire.md` has the rule."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from . import limits
from .chain_spec import ChainSpec
from .transfer import ID_BYTES, NewAccount, Transfer, check_number, fee_limit
from .wire import sha256, sized, u32, u64


@dataclass(frozen=True, slots=True)
class Order:
    """The id, the time and the sender say which order it is. The payee and amount are its terms."""

    order_id: str
    #: In milliseconds since 1970.
    placed_at: int
    sender: int
    payee: int | NewAccount
    amount: int

    def __post_init__(self) -> None:
        if not isinstance(self.order_id, str) or not self.order_id:
            raise ValueError(f"`order_id` must be text that is not empty, and is {self.order_id!r}")
        if not isinstance(self.placed_at, int) or self.placed_at not in limits.ORDER_TIMES_MS:
            raise ValueError(
                "`placed_at` must be whole milliseconds since 1970, which has 13 digits,"
                f" and is {self.placed_at!r}"
            )
        check_number("sender", self.sender, 32)

    @property
    def transfer_id(self) -> bytes:
        """The id of every attempt, and so of the payment in the ledger."""
        named = u32(self.sender) + u64(self.placed_at) + sized(self.order_id.encode())
        return sha256(b"tollway/order", named)[:ID_BYTES]

    def attempts(self, spec: ChainSpec) -> Iterator[Transfer]:
        """What may be signed for it, each only once all before it are proved absent."""
        terms = Transfer(self.sender, self.payee, self.amount, 0, self.transfer_id, 0)
        for number in range(1, limits.ORDER_ATTEMPTS + 1):
            expires_at = self._expiry(spec, number)
            limit = fee_limit(spec, self.payee, self.amount)
            yield replace(terms, fee_limit=limit, expires_at=expires_at)

    def expires_at(self, spec: ChainSpec) -> int:
        """The latest block time at which it can be paid."""
        return self._expiry(spec, limits.ORDER_ATTEMPTS)

    def is_paid_by(self, transfer: Transfer) -> bool:
        """Whether `transfer` pays it on its terms. The fee limit is no term: fees may change."""
        ours = self.sender, self.transfer_id, self.payee, self.amount
        return (transfer.sender, transfer.id, transfer.payee, transfer.amount) == ours

    def _expiry(self, spec: ChainSpec, attempt: int) -> int:
        """It must go by the rules of genesis: signers with different expiries could both pay."""
        return self.placed_at + attempt * (spec.rules.lifetime_max_ms // 2)
