"""Which node takes the next request, given what each has said of its room."""

import math
import time
from dataclasses import dataclass

from . import limits
from .endpoints import Endpoints
from .node import Node


@dataclass
class _Standing:
    closed_until: float = -math.inf
    full_at: float = -math.inf
    certified_at: float = -math.inf
    #: How often it has been full since it last brought a certificate.
    refusals: int = 0
    #: Requests of which it has not yet said whether it takes them.
    unanswered: int = 0
    #: Whether it took its last request, and has not lately been full. It is assumed at first, or a
    #: liar that answers unread would get every request while the others' are still on the link.
    has_spare_room: bool = True


class Gateways:
    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._standings = {node: _Standing() for node in endpoints.nodes}
        self._hedge_delay = endpoints.interval * limits.HEDGE_DELAY_INTERVALS
        #: The node that has waited longest for a request is first. So none gets two turns for
        #: another's one by refusing transfers, which then pass over the nodes behind it.
        self._line = list(endpoints.nodes)

    def pick(self, tried: set[Node]) -> Node | None:
        """The next in turn that has room, by preference one that is not in `tried`."""
        is_avoided, now = self._endpoints.is_avoided, time.monotonic()
        line = [node for node in self._line if self._has_room(node)]
        # While a sound node is merely full, waiting for it is quicker than trying a bad one.
        if any(
            now - standing.certified_at < 2 * self._hedge_delay and not is_avoided(node)
            for node, standing in self._standings.items()
        ):
            line = [node for node in line if not is_avoided(node)]

        def rank(node: Node) -> tuple[bool, bool, bool]:
            # On a slow link each turn takes seconds, so a transfer cannot afford many bad nodes.
            is_unproven = now - self._standings[node].certified_at > limits.PROVEN_FOR
            return node in tried, is_avoided(node), bool(tried) and is_unproven

        node = min(line, key=rank, default=None)
        if node:
            self._line.remove(node)
            self._line.append(node)
            self._standings[node].unanswered += 1
        return node

    def answered(self, node: Node, has_arrived: bool) -> None:
        """Call it once for each `pick`."""
        standing = self._standings[node]
        standing.unanswered -= 1
        standing.has_spare_room = has_arrived and not self._was_full(node)

    def certified(self, node: Node) -> None:
        standing = self._standings[node]
        standing.certified_at, standing.refusals = time.monotonic(), 0

    def close(self, node: Node, hint: float) -> float:
        """Notes that the node is full, and returns when to try it again."""
        standing, now = self._standings[node], time.monotonic()
        if standing.closed_until <= now:
            standing.closed_until = now + self._endpoints.pause(standing.refusals, hint)
            standing.full_at, standing.refusals = now, standing.refusals + 1
        return standing.closed_until

    def next_opening(self, now: float) -> float | None:
        openings = (standing.closed_until for standing in self._standings.values())
        return min((opening for opening in openings if opening > now), default=None)

    def patience(self, node: Node, stalls: int) -> float:
        """How long to wait for the node, with a transfer that has met so many slow ones."""
        # Until more have been slow than may be faulty, it need not be the chain that is slow.
        beyond = min(max(stalls - node.spec.faults, 0), 32)
        delay = self._hedge_delay * limits.HEDGE_DELAY_GROWTH**beyond
        if self._was_full(node):
            delay *= limits.FULL_QUEUE_PATIENCE
        return min(delay, max(limits.SUBMISSION_WAIT, self._hedge_delay))

    def _has_room(self, node: Node) -> bool:
        standing = self._standings[node]
        # A gateway serves connections alike, so requests that reach a full one together would
        # share its room whatever their age.
        may_share = standing.has_spare_room and not self._endpoints.is_avoided(node)
        return standing.closed_until <= time.monotonic() and (may_share or not standing.unanswered)

    def _was_full(self, node: Node) -> bool:
        return time.monotonic() - self._standings[node].full_at < limits.FULL_FOR
