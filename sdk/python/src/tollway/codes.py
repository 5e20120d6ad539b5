"""Why a transfer or a request was refused."""

from enum import StrEnum, auto


class Code(StrEnum):
    """In the order of their numbers on the wire."""

    MALFORMED = auto()
    OVERSIZED = auto()
    WRONG_NETWORK = auto()
    SELF_TRANSFER = auto()
    ZERO_AMOUNT = auto()
    WEAK_KEY = auto()
    FEE_LIMIT_TOO_LOW = auto()
    OVERFLOW = auto()
    EXPIRED = auto()
    EXPIRY_TOO_FAR = auto()
    UNKNOWN_ACCOUNT = auto()
    DUPLICATE = auto()
    INSUFFICIENT_RESERVE = auto()
    BAD_SIGNATURE = auto()
    ACCOUNTS_FULL = auto()
    OVERLOADED = auto()
    NOT_READY = auto()
    PRUNED = auto()
    NOT_FOUND = auto()
    EXPIRY_TOO_NEAR = auto()
    ID_PENDING = auto()
    SENDER_THROTTLED = auto()
    UNAUTHORIZED = auto()
    FORBIDDEN = auto()
    UNCONFIRMED = auto()
    FEE_RAISED = auto()
    BAD_CHANGE = auto()
    BAD_TERMS = auto()
    NOT_ENABLED = auto()
    WRONG_KEY = auto()
    FROZEN = auto()
    TOO_MANY_HOLDS = auto()
    UNKNOWN_HOLD = auto()
    OVER_HOLD = auto()
    NOT_CONTROLLER = auto()
    CONTROL_PENDING = auto()
    TAP_USED = auto()
    TAP_TOO_EARLY = auto()
    TAP_EXPIRED = auto()
    NO_MANDATE = auto()
    OVER_CAP = auto()
    TOO_MANY_MANDATES = auto()

    @property
    def is_certain(self) -> bool:
        """Whether signed bytes truly refused for this reason can never be in a block."""
        return self in _CERTAIN

    @property
    def denies_access(self) -> bool:
        """Whether a read was refused for who asked."""
        return self in (Code.UNAUTHORIZED, Code.FORBIDDEN)


_CERTAIN = {
    Code.SELF_TRANSFER,
    Code.ZERO_AMOUNT,
    Code.WEAK_KEY,
    Code.FEE_LIMIT_TOO_LOW,
    Code.OVERFLOW,
    Code.BAD_SIGNATURE,
    Code.BAD_TERMS,
}
