"""The transfers that wait to be sent, whichever call they came from."""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from .node import Node
from .pending import Pending


class Call:
    """One caller's wait. It ends with the last outcome, or when the caller gives up."""

    def __init__(self, transfers: int) -> None:
        self.left = transfers
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()


@dataclass(eq=False, slots=True)
class Errand:
    """A transfer on its way to an outcome."""

    pending: Pending
    call: Call
    is_hot: bool
    #: The nodes that have had it in this round of them all.
    tried: set[Node] = field(default_factory=set)
    #: How often it came back no nearer to its outcome, and how often a node was too slow.
    failures: int = 0
    stalls: int = 0
    #: Seconds by which it counts as younger than it is, since nodes have refused its terms.
    setback: float = 0

    @property
    def is_open(self) -> bool:
        return self.pending.outcome is None and not self.call.ended.done()


#: Whether it is dying, its expiry with any setback, and a number that keeps the order of equals.
_Place = tuple[bool, float, int, Errand]


class Backlog:
    """Those whose pause is over leave in order of expiry, but the dying go last.

    Those have expired, or have under `life_min` seconds left, so that nodes would refuse them.
    Each takes several requests to rule out, during which live ones would expire too.

    One that was refused is set back, or fares that cannot be paid would take the link for as long
    as they live. The refusal may be a lie, so the setback is bounded.

    Hot senders take turns with all the others, so that a flood of one kind leaves the other half.
    """

    def __init__(self, life_min: Callable[[], float]) -> None:
        self._life_min = life_min
        self._numbers = itertools.count()
        self._paused: list[tuple[float, int, Errand]] = []
        #: By whether the sender is hot.
        self._due: dict[bool, list[_Place]] = {False: [], True: []}
        self._was_last_hot = False

    def add(self, errand: Errand, not_before: float) -> None:
        heapq.heappush(self._paused, (not_before, next(self._numbers), errand))

    def first(self, now: float) -> Errand | None:
        queue = self._next_queue(now, self._life_min())
        return queue[0][-1] if queue else None

    def take(self, now: float, count: int) -> list[Errand]:
        life_min, taken = self._life_min(), list[Errand]()
        while len(taken) < count and (queue := self._next_queue(now, life_min)):
            taken.append(heapq.heappop(queue)[-1])
            self._was_last_hot = taken[-1].is_hot
        return taken

    def next_due_at(self) -> float | None:
        return self._paused[0][0] if self._paused else None

    def _next_queue(self, now: float, life_min: float) -> list[_Place]:
        while self._paused and self._paused[0][0] <= now:
            _, number, errand = heapq.heappop(self._paused)
            rank = errand.pending.signed.transfer.expires_at + errand.setback * 1000
            heapq.heappush(self._due[errand.is_hot], (False, rank, number, errand))
        expiry_min = (time.time() + life_min) * 1000
        in_turn, other = self._due[not self._was_last_hot], self._due[self._was_last_hot]
        if _has_live_head(in_turn, expiry_min):
            return in_turn
        return other if _has_live_head(other, expiry_min) or not in_turn else in_turn


def _has_live_head(queue: list[_Place], expiry_min: float) -> bool:
    """First drops from the head those that are done, and sends the dying to the back."""
    while queue:
        is_dying, _, number, errand = queue[0]
        expires_at = errand.pending.signed.transfer.expires_at
        if not errand.is_open:
            heapq.heappop(queue)
        elif not is_dying and expires_at < expiry_min:
            heapq.heapreplace(queue, (True, expires_at, number, errand))
        else:
            return not is_dying
    return False
