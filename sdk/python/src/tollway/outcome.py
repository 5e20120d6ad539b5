"""What became of a transfer, claiming no more than is known."""

from dataclasses import dataclass, field

from .certificate import Certificate, Position
from .codes import Code


@dataclass(frozen=True, slots=True)
class Certified:
    """It is in the ledger, for good. The certificate may cover other transfers too."""

    position: Position
    certificate: Certificate = field(repr=False)


@dataclass(frozen=True, slots=True)
class Refused:
    """No block can ever hold it, as its terms show or as more nodes say than can lie."""

    code: Code


@dataclass(frozen=True, slots=True)
class Expired:
    """It is in no block and never will be, say f + 1 validators. Signing it anew is safe."""

    last_refusal: Code | None


@dataclass(frozen=True, slots=True)
class Unknown:
    """Time ran out. It may be in the ledger, or be ordered yet: resolve it before paying again."""

    last_refusal: Code | None


Outcome = Certified | Refused | Expired | Unknown
