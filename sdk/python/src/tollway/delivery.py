"""Seeing one request's worth of transfers to their outcomes."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from . import limits
from .backlog import Backlog
from .chain_spec import ChainSpec
from .codes import Code
from .endpoints import Endpoints
from .errors import RefusedError, TollwayError
from .node import Node
from .outcome import Certified, Expired, Outcome, Refused, Unknown
from .stream import Absent, Answer, Refusal
from .transfer import SignedTransfer


class Pending:
    """One transfer, and what the nodes' answers about it add up to."""

    __slots__ = ("_absent_by", "_forged_by", "_last_refusal", "outcome", "signed")

    def __init__(self, spec: ChainSpec, signed: SignedTransfer) -> None:
        self.signed = signed
        flaw = signed.transfer.flaw(spec.rules)
        self.outcome: Outcome | None = None
        # A network with a lower fee may have made the payment, so for that only an absence will do.
        if flaw and flaw != Code.FEE_LIMIT_TOO_LOW:
            self.outcome = Refused(flaw)
        self._last_refusal: Code | None = None
        #: Validators, not nodes, since one node can pass on another's word.
        self._absent_by: set[int] = set()
        self._forged_by: set[Node] = set()

    def hear(self, node: Node, answer: Answer, faults: int, nodes: int) -> bool:
        """Whether the answer, from one of so many `nodes`, brings the outcome nearer."""
        match answer:
            case Certified():
                self.outcome = answer
            case Absent(int(validator)) if validator not in self._absent_by:
                self._absent_by.add(validator)
                if len(self._absent_by) > faults:
                    self.outcome = self.outcome or Expired(self._last_refusal)
            case Refusal(Code.BAD_SIGNATURE) if node not in self._forged_by:
                self._last_refusal = Code.BAD_SIGNATURE
                self._forged_by.add(node)
                # That proves nothing, but there is nobody left to ask.
                if len(self._forged_by) == nodes:
                    self.outcome = self.conclusion()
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
    is_full: bool = False
    hint: float = 0


class Delivery:
    def __init__(
        self,
        spec: ChainSpec,
        endpoints: Endpoints,
        backlog: Backlog,
        transfers: Sequence[Pending],
        submits: bool,
    ) -> None:
        self._spec = spec
        self._endpoints = endpoints
        self._backlog = backlog
        self._transfers = transfers
        self._submits = submits
        self._hedge_delay = endpoints.interval * limits.HEDGE_DELAY_INTERVALS
        #: A visit that is given up on goes on listening, in case it brings a proof yet.
        self._visits: set[asyncio.Task[_Visit]] = set()

    async def run(self) -> None:
        """Returns once every transfer has its outcome."""
        delay, failures = self._hedge_delay, 0
        try:
            for turn, node in enumerate(self._endpoints.rounds()):
                if not self._waiting():
                    return
                task = asyncio.create_task(self._visit(node))
                self._visits.add(task)
                # A look-up may rightly take all the time that the node was given.
                await self._listen(delay if self._submits else 2 * self._hedge_delay, task)
                if not self._waiting():
                    return
                if not task.done():
                    self._endpoints.avoid(node)
                    delay = min(delay * limits.HEDGE_DELAY_GROWTH, limits.SUBMISSION_WAIT)
                    continue
                visit = task.result()
                has_untried = turn + 1 < len(self._endpoints.nodes)
                pause = self._endpoints.pause(failures, visit.hint)
                if visit.is_full:
                    expires_at = min(each.signed.transfer.expires_at for each in self._waiting())
                    await self._listen(None, self._backlog.turn(expires_at, pause))
                    failures += 1
                elif visit.hint or not (visit.has_helped or (visit.is_broken and has_untried)):
                    await self._listen(pause)
                    failures += 1
        finally:
            for task in self._visits:
                task.cancel()
            await asyncio.gather(*self._visits, return_exceptions=True)

    async def _listen(
        self, seconds: float | None, awaited: asyncio.Future[Any] | None = None
    ) -> None:
        """Waits that long, or until `awaited` ends, or until no transfer is waiting."""
        awaited = awaited or asyncio.get_running_loop().create_future()
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while self._waiting() and not awaited.done():
                    done, _ = await asyncio.wait(
                        {awaited, *self._visits}, return_when=asyncio.FIRST_COMPLETED
                    )
                    self._visits -= done

    async def _visit(self, node: Node) -> _Visit:
        visit, transfers = _Visit(), self._waiting()
        try:
            if self._submits:
                transfers = await self._ask(
                    node, "transfers", transfers, limits.SUBMISSION_WAIT, visit
                )
            if transfers:
                await self._ask(node, "certificates", transfers, self._hedge_delay, visit)
        except TollwayError:
            self._endpoints.avoid(node)
            visit.is_broken = True
        return visit

    async def _ask(
        self, node: Node, path: str, transfers: list[Pending], wait: float, visit: _Visit
    ) -> list[Pending]:
        """Returns the transfers of which the node says that it has an answer to look up."""
        referred = []

        def hear(row: int, answer: Answer) -> None:
            nodes = len(self._endpoints.nodes)
            visit.has_helped |= transfers[row].hear(node, answer, self._spec.faults, nodes)
            if isinstance(answer, Refusal):
                visit.hint = max(visit.hint, answer.retry_after)
                visit.is_full |= answer.code in (Code.OVERLOADED, Code.NOT_READY)
                # A fee that is too low is said before an expiry, which only a look-up then shows.
                if answer.code in (Code.DUPLICATE, Code.EXPIRED, Code.FEE_LIMIT_TOO_LOW):
                    referred.append(transfers[row])

        try:
            await node.post(path, [pending.signed for pending in transfers], wait, hear)
        except RefusedError as refusal:
            if refusal.code != Code.OVERLOADED:
                raise
            for row in range(len(transfers)):
                hear(row, Refusal(refusal.code, refusal.retry_after))
        return referred

    def _waiting(self) -> list[Pending]:
        return [pending for pending in self._transfers if pending.outcome is None]
