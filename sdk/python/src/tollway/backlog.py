"""The transfers that wait to be sent, whichever call they came from."""

import asyncio
import heapq
import itertools
import time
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
    #: The nodes that have had it in this round of them all.
    tried: set[Node] = field(default_factory=set)
    #: How often it came back no nearer to its outcome, and how often a node was too slow.
    failures: int = 0
    stalls: int = 0

    @property
    def is_open(self) -> bool:
        return self.pending.outcome is None and not self.call.ended.done()


class Backlog:
    """Those whose pause is over leave in order of expiry, but the dying go last.

    Those have expired, or have under `life_min` seconds left, so that nodes would refuse them.
    Each takes several requests to rule out, during which live ones would expire too.
    """

    def __init__(self, life_min: float) -> None:
        self._life_min = life_min
        self._numbers = itertools.count()
        self._paused: list[tuple[float, int, Errand]] = []
        self._due: list[tuple[bool, int, int, Errand]] = []

    def add(self, errand: Errand, not_before: float) -> None:
        heapq.heappush(self._paused, (not_before, next(self._numbers), errand))

    def oldest(self, now: float) -> Errand | None:
        while self._paused and self._paused[0][0] <= now:
            _, number, errand = heapq.heappop(self._paused)
            expires_at = errand.pending.signed.transfer.expires_at
            heapq.heappush(self._due, (False, expires_at, number, errand))
        while self._due:
            is_dying, expires_at, number, errand = self._due[0]
            if not errand.is_open:
                heapq.heappop(self._due)
            elif not is_dying and expires_at < (time.time() + self._life_min) * 1000:
                heapq.heapreplace(self._due, (True, expires_at, number, errand))
            else:
                return errand
        return None

    def take(self, now: float, count: int) -> list[Errand]:
        taken: list[Errand] = []
        while len(taken) < count and self.oldest(now):
            taken.append(heapq.heappop(self._due)[-1])
        return taken

    def next_due_at(self) -> float | None:
        return self._paused[0][0] if self._paused else None
