"""Seeing transfers to their outcomes. Concurrent calls share requests, oldest transfer first."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence

from . import limits
from .backlog import Backlog, Call, Errand
from .codes import Code
from .endpoints import Endpoints
from .errors import RefusedError, TollwayError
from .gateways import Gateways
from .node import Node
from .outcome import Certified
from .pending import Pending
from .stream import Absent, Answer, Refusal
from .uplink import Uplink, Upload

#: A fee that is too low is said before an expiry, which only a look-up then shows.
_REASONS_TO_LOOK_UP = (Code.DUPLICATE, Code.EXPIRED, Code.FEE_LIMIT_TOO_LOW)


class Delivery:
    """A transfer takes room only while a node has it, so a refused one holds up no other."""

    def __init__(
        self, endpoints: Endpoints, uplink: Uplink, sharers: list["Delivery"], submits: bool
    ) -> None:
        """`sharers` are those that use the same uplink. This one is among them until it closes."""
        self._sharers = sharers
        sharers.append(self)
        self.endpoints = endpoints
        self.uplink = uplink
        self.gateways = Gateways(endpoints)
        self.submits = submits
        life_min = endpoints.interval * limits.BACKLOG_LIFE_MIN_INTERVALS
        self._backlog = Backlog(lambda: life_min + uplink.usual_time())
        #: The transfers of the calls that have not ended, and how many each sender has of them.
        self._transfers = 0
        self._senders = Counter[int]()
        self._tasks: set[asyncio.Task[None]] = set()
        self._under_way = 0
        self._under_way_max = max(
            limits.REQUESTS_UNDER_WAY_MAX, limits.REQUESTS_PER_NODE * len(endpoints.nodes)
        )
        #: Requests that were too slow, oldest first. They may bring a proof yet.
        self._late: dict[asyncio.Task[None], None] = {}
        self._timer: asyncio.Handle | None = None
        self._is_due = False

    async def run(self, transfers: Sequence[Pending]) -> None:
        """Returns once every transfer has its outcome."""
        waiting = [pending for pending in transfers if pending.outcome is None]
        if waiting:
            call = Call(len(waiting))
            senders = Counter(pending.signed.transfer.sender for pending in waiting)
            self._senders.update(senders)
            self._transfers += len(waiting)
            mean = self._transfers / max(len(self._senders), limits.HOT_SENDERS_COUNTED_MIN)
            hot_min = max(limits.HOT_TRANSFERS_MIN, 2 * mean)
            for pending in waiting:
                is_hot = self._senders[pending.signed.transfer.sender] >= hot_min
                self.queue(Errand(pending, call, is_hot), 0)
            try:
                await call.ended
            finally:
                self._transfers -= len(waiting)
                for sender, count in senders.items():
                    self._senders[sender] -= count
                    if not self._senders[sender]:
                        del self._senders[sender]

    async def close(self) -> None:
        if self in self._sharers:
            self._sharers.remove(self)
        self._is_due = True
        if self._timer:
            self._timer.cancel()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def queue(self, errand: Errand, not_before: float) -> None:
        self._backlog.add(errand, not_before)
        self.wake()

    def wake(self) -> None:
        if not self._is_due:
            if self._timer:
                self._timer.cancel()
            self._timer, self._is_due = asyncio.get_running_loop().call_soon(self._send), True

    def _send(self) -> None:
        now, self._is_due = time.monotonic(), False
        while any(delivery._send_one(now) for delivery in self._in_turn()):
            pass
        times = [self._backlog.next_due_at(), self.gateways.next_opening(now)]
        if self._backlog.first(now):
            times.append(now + self.endpoints.pause(0))
        if (next_at := min((at for at in times if at is not None), default=None)) is not None:
            self._timer = asyncio.get_running_loop().call_later(next_at - now, self._send)

    def _in_turn(self) -> list["Delivery"]:
        """Submissions get the link first, since they expire. Look-ups may always have a request."""
        return sorted(self._sharers, key=lambda it: 1 if it.submits else 2 if it._under_way else 0)

    def _send_one(self, now: float) -> bool:
        if self._under_way >= self._under_way_max or not (rows := self.uplink.room(now)):
            return False
        first = self._backlog.first(now)
        node = first and self.gateways.pick(first.tried)
        if not node:
            return False
        self._under_way += 1
        rows = min(rows, self.gateways.rows_max(node))
        visit = _Visit(self, node, self._backlog.take(now, rows))
        task = asyncio.create_task(self._oversee(visit))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return True

    async def _oversee(self, visit: "_Visit") -> None:
        request = asyncio.create_task(visit.run())
        try:
            # The deadline moves as other requests arrive, and if the node says that it is full.
            while not request.done() and (seconds := visit.deadline() - time.monotonic()) > 0:
                await asyncio.wait([request], timeout=min(seconds, self.endpoints.interval))
            self._under_way -= 1
            visit.end(is_late=not request.done())
            self.wake()
            if request.done():
                return request.result()
            self._late[request] = None
            if len(self._late) > limits.REQUESTS_UNDER_WAY_MAX:
                next(iter(self._late)).cancel()
            while not request.done() and any(errand.is_open for errand in visit.errands):
                await asyncio.wait([request], timeout=self.endpoints.interval)
        except Exception as error:
            # No node can cause this, so it is a bug, which the callers must hear of.
            for errand in visit.errands:
                if not errand.call.ended.done():
                    errand.call.ended.set_exception(error)
        finally:
            self._late.pop(request, None)
            request.cancel()
            await asyncio.gather(request, return_exceptions=True)


class _Visit:
    """One node's turn with some transfers. Each that is not done goes back to the backlog."""

    def __init__(self, delivery: Delivery, node: Node, errands: list[Errand]) -> None:
        self.errands = errands
        self._delivery = delivery
        self._node = node
        self._held = set(errands)
        self._is_answered = self._is_broken = False
        self._left_at = time.monotonic()
        #: What is on the link now, and the time that was allowed for what has arrived.
        self._upload: Upload | None = delivery.uplink.begin(len(errands))
        self._upload_time = 0.0
        self._certified_rows = self._refused_rows = 0
        #: When transfers go again, by their failures and hint, so that they stay together.
        self._retries: dict[tuple[int, float], float] = {}

    def deadline(self) -> float:
        patience = self._delivery.gateways.patience(self._node, self.errands[0].stalls)
        # A look-up may rightly take all the time that the node was given.
        waiting = 0 if self._delivery.submits else self._look_up_wait()
        uploading = self._delivery.uplink.time_allowed(self._upload) if self._upload else 0
        return self._left_at + self._upload_time + uploading + patience + waiting

    async def run(self) -> None:
        errands = self.errands
        try:
            if self._delivery.submits:
                errands = await self._submit()
                if errands:
                    self._upload = self._delivery.uplink.begin(len(errands))
            if errands:
                await self._ask("certificates", errands, self._look_up_wait())
        except TollwayError:
            self._break()

    def end(self, is_late: bool) -> None:
        self._delivery.uplink.certified(self._left_at, self._certified_rows)
        if not is_late and not self._is_broken:
            self._answered()
        elif not self._is_answered:
            self._is_answered = True
            self._delivery.gateways.silent(self._node)
        if is_late and any(errand.is_open for errand in self._held):
            self._delivery.endpoints.avoid(self._node)
        for errand in self.errands:
            if is_late and errand in self._held:
                errand.stalls += 1
            self._retry(errand, is_late or (self._is_broken and self._has_untried(errand)))

    def _break(self) -> None:
        self._delivery.endpoints.avoid(self._node)
        self._is_broken = True

    def _has_untried(self, errand: Errand) -> bool:
        return len(errand.tried | {self._node}) < len(self._delivery.endpoints.nodes)

    async def _submit(self) -> list[Errand]:
        """Returns those to look up."""
        try:
            return await self._ask("transfers", self.errands, limits.SUBMISSION_WAIT)
        except RefusedError as refusal:
            if refusal.code not in (Code.NOT_READY, Code.UNCONFIRMED):
                raise
        # A node without a quorum takes no submission, but still serves the certificates it has.
        # Those that may yet be ordered must not wait for that answer.
        self._break()
        expired, clock_ms = [], time.time() * 1000
        for errand in self.errands:
            if errand.pending.signed.transfer.expires_at < clock_ms:
                expired.append(errand)
            else:
                self._retry(errand, goes_now=self._has_untried(errand))
        return expired

    async def _ask(self, path: str, errands: list[Errand], wait: float) -> list[Errand]:
        """Returns those of which the node says that it has an answer to look up."""
        referred = []

        def hear(row: int, answer: Answer) -> None:
            errand = errands[row]
            has_helped = self._add(errand, answer, is_look_up=path == "certificates")
            if not isinstance(answer, Refusal):
                self._retry(errand, goes_now=has_helped)
            elif answer.code in (Code.OVERLOADED, Code.NOT_READY):
                self._refused_rows += 1
                retry_at = self._delivery.gateways.full(self._node, answer.retry_after)
                self._give_back(errand, retry_at)
            elif answer.code in _REASONS_TO_LOOK_UP and path == "transfers":
                referred.append(errand)
            else:
                if path == "transfers":
                    errand.setback = min(errand.setback + limits.SETBACK, limits.SETBACK_MAX)
                self._retry(errand, has_helped and not answer.retry_after, answer.retry_after)

        transfers = [errand.pending.signed for errand in errands]
        try:
            await self._node.post(path, transfers, wait, hear, self._arrived)
        except RefusedError as refusal:
            if refusal.code != Code.OVERLOADED:
                raise
            for row in range(len(errands)):
                hear(row, Refusal(refusal.code, refusal.retry_after))
        finally:
            if self._upload:
                self._delivery.uplink.end(self._upload)
                self._upload = None
        return referred

    def _add(self, errand: Errand, answer: Answer, is_look_up: bool) -> bool:
        was_open, nodes = errand.is_open, len(self._delivery.endpoints.nodes)
        has_helped = errand.pending.hear(self._node, answer, nodes, is_look_up)
        if isinstance(answer, Certified):
            self._delivery.gateways.certified(self._node)
            self._certified_rows += 1
        elif isinstance(answer, Absent) and was_open and not has_helped:
            # A balancer that deals connections shows another validator only on another one.
            self._node.change_connection()
        if was_open and errand.pending.outcome:
            errand.call.left -= 1
            if not errand.call.left:
                errand.call.ended.set_result(None)
        return has_helped

    def _retry(self, errand: Errand, goes_now: bool, hint: float = 0) -> None:
        if errand not in self._held or not errand.is_open:
            return
        if goes_now:
            return self._give_back(errand, 0)
        if (key := (errand.failures, hint)) not in self._retries:
            self._retries[key] = time.monotonic() + self._delivery.endpoints.pause(*key)
        errand.failures += 1
        self._give_back(errand, self._retries[key])

    def _give_back(self, errand: Errand, not_before: float) -> None:
        if errand in self._held:
            self._held.remove(errand)
            errand.tried.add(self._node)
            if len(errand.tried) == len(self._delivery.endpoints.nodes):
                errand.tried.clear()
            self._delivery.queue(errand, not_before)

    def _arrived(self) -> None:
        if self._upload:
            self._delivery.uplink.answered(self._upload, self._node)
            self._upload_time += self._delivery.uplink.time_allowed(self._upload)
            self._upload = None
            self._answered()
            self._delivery.wake()

    def _answered(self) -> None:
        if not self._is_answered:
            self._is_answered = True
            self._delivery.gateways.answered(self._node, len(self.errands), self._refused_rows)

    def _look_up_wait(self) -> float:
        return self._delivery.endpoints.interval * limits.HEDGE_DELAY_INTERVALS
