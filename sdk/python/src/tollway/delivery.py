"""Seeing one request's worth of transfers to their outcomes."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from . import limits
from .codes import Code
from .errors import RefusedError, TollwayError
from .network import Network
from .node import Node
from .outcome import Certified, Expired, Outcome, Refused, Unknown
from .roster import Roster
from .stream import Absent, Answer, Refusal
from .transfer import SignedTransfer


class Parcel:
    """One transfer, and what the nodes' answers about it add up to."""

    __slots__ = ("_absent_by", "_last_refusal", "_refused_by", "outcome", "signed")

    def __init__(self, network: Network, signed: SignedTransfer) -> None:
        self.signed = signed
        flaw = signed.transfer.flaw(network.rules)
        self.outcome: Outcome | None = Refused(flaw) if flaw else None
        self._last_refusal: Code | None = None
        #: Validators, not nodes, since one node can pass on another's word.
        self._absent_by: set[int] = set()
        self._refused_by: defaultdict[Code, set[Node]] = defaultdict(set)

    def hear(self, node: Node, answer: Answer, faults: int) -> bool:
        """Whether the answer brings the outcome nearer."""
        match answer:
            case Certified():
                self.outcome = answer
            case Absent(int(validator)) if validator not in self._absent_by:
                self._absent_by.add(validator)
                if len(self._absent_by) > faults:
                    self.outcome = self.outcome or Expired(self._last_refusal)
            case Refusal(code) if code.is_certain and node not in self._refused_by[code]:
                self._last_refusal = code
                self._refused_by[code].add(node)
                if len(self._refused_by[code]) > faults:
                    self.outcome = self.outcome or Refused(code)
            case Refusal(Code.EXPIRY_TOO_NEAR):
                # Every retried transfer ends so. An earlier refusal says why it was not taken.
                self._last_refusal = self._last_refusal or Code.EXPIRY_TOO_NEAR
                return False
            case Refusal(code) if code != Code.EXPIRED:
                self._last_refusal = code
                return False
            case _:
                return False
        return True

    def conclusion(self) -> Outcome:
        return self.outcome or Unknown(self._last_refusal)


@dataclass
class _Visit:
    """How it went at one node."""

    is_broken: bool = False
    has_helped: bool = False
    hint: float = 0


class Delivery:
    def __init__(
        self, network: Network, roster: Roster, parcels: Sequence[Parcel], submits: bool
    ) -> None:
        self._network = network
        self._roster = roster
        self._parcels = parcels
        self._submits = submits
        self._patience = roster.interval * limits.PATIENCE_INTERVALS
        #: A visit that is given up on goes on listening, in case it brings a proof yet.
        self._visits: set[asyncio.Task[_Visit]] = set()

    async def run(self) -> None:
        """Returns once every parcel has its outcome."""
        patience, setbacks = self._patience, 0
        try:
            for turn, node in enumerate(self._roster.rounds()):
                if not self._waiting():
                    return
                task = asyncio.create_task(self._visit(node))
                self._visits.add(task)
                # A look-up may rightly take all the time that the node was given.
                await self._listen(patience if self._submits else 2 * self._patience, task)
                if not self._waiting():
                    return
                if not task.done():
                    self._roster.shun(node)
                    patience = min(patience * limits.PATIENCE_GROWTH, limits.SUBMISSION_WAIT)
                    continue
                visit = task.result()
                has_untried = turn + 1 < len(self._roster.nodes)
                if visit.hint or not (visit.has_helped or (visit.is_broken and has_untried)):
                    await self._listen(self._roster.pause(setbacks, visit.hint))
                    setbacks += 1
        finally:
            for task in self._visits:
                task.cancel()
            await asyncio.gather(*self._visits, return_exceptions=True)

    async def _listen(self, seconds: float, awaited: asyncio.Task[_Visit] | None = None) -> None:
        """Waits that long, or until `awaited` ends, or until no parcel is waiting."""
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while self._waiting() and not (awaited and awaited.done()):
                    if not self._visits:
                        await asyncio.sleep(seconds)
                        return
                    _, self._visits = await asyncio.wait(
                        self._visits, return_when=asyncio.FIRST_COMPLETED
                    )

    async def _visit(self, node: Node) -> _Visit:
        visit, parcels = _Visit(), self._waiting()
        try:
            if self._submits:
                parcels = await self._ask(node, "transfers", parcels, limits.SUBMISSION_WAIT, visit)
            if parcels:
                await self._ask(node, "certificates", parcels, self._patience, visit)
        except TollwayError:
            self._roster.shun(node)
            visit.is_broken = True
        return visit

    async def _ask(
        self, node: Node, path: str, parcels: list[Parcel], wait: float, visit: _Visit
    ) -> list[Parcel]:
        """Returns the parcels of which the node says that it has an answer to look up."""
        referred = []

        def hear(row: int, answer: Answer) -> None:
            visit.has_helped |= parcels[row].hear(node, answer, self._network.faults)
            if isinstance(answer, Refusal):
                visit.hint = max(visit.hint, answer.retry_after)
                if answer.code in (Code.DUPLICATE, Code.EXPIRED):
                    referred.append(parcels[row])

        try:
            await node.post(path, [parcel.signed for parcel in parcels], wait, hear)
        except RefusedError as refusal:
            if refusal.code != Code.OVERLOADED:
                raise
            for row in range(len(parcels)):
                hear(row, Refusal(refusal.code, refusal.retry_after))
        return referred

    def _waiting(self) -> list[Parcel]:
        return [parcel for parcel in self._parcels if parcel.outcome is None]
