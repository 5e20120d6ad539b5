"""The binary form of the API: one submission in, a stream of verified answers out."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from . import limits
from .certificate import Absence, Certificate, Inclusion
from .chain_spec import ChainSpec
from .codes import Code
from .errors import MalformedError, ProofError
from .outcome import Certified, Duplicate
from .transfer import SignedTransfer
from .wire import Reader, vector

_CODES = list(Code)


@dataclass(frozen=True, slots=True)
class Refusal:
    """One node's word, which may be false."""

    code: Code
    retry_after: float


@dataclass(frozen=True, slots=True)
class Absent:
    """One node's word that the transfer expired. Only a validator's is signed."""

    validator: int | None


Answer = Certified | Duplicate | Refusal | Absent


def submission(spec: ChainSpec, transfers: Sequence[SignedTransfer]) -> bytes:
    return spec.id + vector(transfers, SignedTransfer.encode)


class AnswerReader:
    """Turns the bytes of a response, however they are cut, into at most one answer a row."""

    def __init__(self, spec: ChainSpec, transfers: Sequence[SignedTransfer]) -> None:
        self._spec = spec
        self._unanswered = dict(enumerate(transfers))
        self._received = bytearray()
        self.events = 0

    def feed(self, chunk: bytes) -> Iterator[tuple[int, Answer]]:
        self._received += chunk
        while len(self._received) >= 4:
            length = int.from_bytes(self._received[:4], "little")
            if length > limits.FRAME_BYTES_MAX:
                raise MalformedError("a frame is too long")
            if len(self._received) < 4 + length:
                return
            reader = Reader(bytes(self._received[4 : 4 + length]))
            del self._received[: 4 + length]
            kinds = self._refused, self._certified, self._expired, self._duplicate
            answers = kinds[reader.tag(len(kinds))](reader)
            reader.finish()
            self.events += 1
            # This bounds what a node can make the client check.
            if not answers and self.events > 1:
                raise MalformedError("an event is about no row")
            yield from answers

    def _refused(self, reader: Reader) -> list[tuple[int, Answer]]:
        def refusal(reader: Reader) -> tuple[int, Answer]:
            return reader.u32(), Refusal(_CODES[reader.tag(len(_CODES))], reader.u32() / 1000)

        refusals = reader.vector(refusal)
        self._take([row for row, _ in refusals])
        return list(refusals)

    def _certified(self, reader: Reader) -> list[tuple[int, Answer]]:
        rows, inclusion = reader.vector(Reader.u32), self._inclusion(reader)
        certificate = Certificate(self._take(rows), inclusion)
        positions = zip(rows, certificate.verify(self._spec), strict=True)
        return [(row, Certified(position, certificate)) for row, position in positions]

    def _expired(self, reader: Reader) -> list[tuple[int, Answer]]:
        rows = reader.vector(Reader.u32)
        transfers = self._take(rows)
        validator = Absence.read(reader).verify(self._spec, transfers) if reader.tag(2) else None
        return [(row, Absent(validator)) for row in rows]

    def _duplicate(self, reader: Reader) -> list[tuple[int, Answer]]:
        row, holder = reader.u32(), SignedTransfer.read(reader)
        [ours] = self._take([row])
        own, other = ours.transfer, holder.transfer
        # An id is free again after its expiry, so a much earlier use proves nothing.
        overlaps = other.expires_at >= own.expires_at - self._spec.rules.lifetime_max_ms
        if holder == ours or (other.sender, other.id) != (own.sender, own.id) or not overlaps:
            raise ProofError("that transfer does not hold the row's id")
        certificate = Certificate((holder,), self._inclusion(reader))
        [position] = certificate.verify(self._spec)
        return [(row, Duplicate(holder, position, certificate))]

    def _inclusion(self, reader: Reader) -> Inclusion:
        inclusion = Inclusion.read(reader)
        return replace(inclusion, finality=inclusion.finality.cheapened(self._spec))

    def _take(self, rows: Sequence[int]) -> tuple[SignedTransfer, ...]:
        try:
            return tuple(self._unanswered.pop(row) for row in rows)
        except KeyError:
            raise MalformedError("an event names a row that is not waiting") from None
