"""The transfers that wait to be sent, whichever call they came from."""

import asyncio
import heapq
import itertools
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
    """Those whose pause is over leave in order of expiry."""

    def __init__(self) -> None:
        self._numbers = itertools.count()
        self._paused: list[tuple[float, int, Errand]] = []
        self._due: list[tuple[int, int, Errand]] = []

    def add(self, errand: Errand, not_before: float) -> None:
        heapq.heappush(self._paused, (not_before, next(self._numbers), errand))

    def oldest(self, now: float) -> Errand | None:
        while self._paused and self._paused[0][0] <= now:
            _, number, errand = heapq.heappop(self._paused)
            heapq.heappush(self._due, (errand.pending.signed.transfer.expires_at, number, errand))
        while self._due and not self._due[0][2].is_open:
            heapq.heappop(self._due)
        return self._due[0][2] if self._due else None

    def take(self, now: float, count: int) -> list[Errand]:
        taken: list[Errand] = []
        while len(taken) < count and self.oldest(now):
            taken.append(heapq.heappop(self._due)[2])
        return taken

    def next_due_at(self) -> float | None:
        return self._paused[0][0] if self._paused else None
