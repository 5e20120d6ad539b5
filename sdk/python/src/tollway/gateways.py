"""Which node takes the next request, given what each has said of its room."""

import math
import time
from dataclasses import dataclass

from . import limits
from .endpoints import Endpoints
from .node import Node


@dataclass
class _Standing:
    #: When what it last refused may go again, and when it may be sent anything.
    retry_at: float = -math.inf
    closed_until: float = -math.inf
    full_at: float = -math.inf
    certified_at: float = -math.inf
    #: How often it has been full since it last brought a certificate.
    refusals: int = 0
    #: Requests of which it has not yet said whether it takes them.
    unanswered: int = 0
    #: Whether its last request was late or broke before it had said so.
    was_silent: bool = False
    #: The rows of its next request, and when that is due, if it has lately been full.
    portion: int = limits.REQUEST_ROWS_MAX
    portion_at: float = -math.inf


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
        line = [node for node in self._line if self._opens_at(node) <= now]
        # A silent node gets one request at a time. But if most seem so, it is the link that is
        # slow, and a liar that answers unread would get all the rest of it.
        silent = [node for node, standing in self._standings.items() if standing.was_silent]
        if 2 * len(silent) <= len(self._standings):
            line = [it for it in line if it not in silent or not self._standings[it].unanswered]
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
            standing = self._standings[node]
            standing.unanswered += 1
            standing.portion_at = now + self._endpoints.interval * limits.PORTION_INTERVALS
        return node

    def rows_max(self, node: Node) -> int:
        """A full node would refuse more, which would take the link and the client's time."""
        return self._standings[node].portion if self._was_full(node) else limits.REQUEST_ROWS_MAX

    def silent(self, node: Node) -> None:
        """Call this or `answered` once for each `pick`."""
        standing = self._standings[node]
        standing.unanswered, standing.was_silent = standing.unanswered - 1, True

    def answered(self, node: Node, rows: int, refused: int) -> None:
        """The node had no room for so many of a request's rows."""
        standing = self._standings[node]
        standing.unanswered, standing.was_silent = standing.unanswered - 1, False
        portion = max(limits.PORTION_GROWTH * (rows - refused), limits.PORTION_ROWS_MIN)
        if not refused:
            standing.portion, standing.portion_at = max(standing.portion, portion), -math.inf
        elif refused < rows:
            standing.portion = portion
        else:
            standing.portion, standing.portion_at = portion, -math.inf
            standing.closed_until = standing.retry_at

    def certified(self, node: Node) -> None:
        standing = self._standings[node]
        standing.certified_at, standing.refusals = time.monotonic(), 0
        # Honest queues then differ by seconds, and to avoid one is to give up a share of it.
        if self._endpoints.is_avoided(node) and self._are_most_full_or_late():
            self._endpoints.forgive(node)

    def full(self, node: Node, hint: float) -> float:
        """Notes that the node had no room for a transfer, and returns when to send that again."""
        standing, now = self._standings[node], time.monotonic()
        if standing.retry_at <= now:
            standing.retry_at = now + self._endpoints.pause(standing.refusals, hint)
            standing.full_at, standing.refusals = now, standing.refusals + 1
        return standing.retry_at

    def next_opening(self, now: float) -> float | None:
        openings = (self._opens_at(node) for node in self._standings)
        return min((opening for opening in openings if opening > now), default=None)

    def patience(self, node: Node, stalls: int) -> float:
        """How long to wait for the node, with a transfer that has met so many slow ones."""
        # Until more have been slow than may be faulty, it need not be the chain that is slow.
        beyond = min(max(stalls - node.spec.faults, 0), 32)
        delay = self._hedge_delay * limits.HEDGE_DELAY_GROWTH**beyond
        if self._was_full(node):
            delay *= limits.FULL_QUEUE_PATIENCE
        return min(delay, max(limits.SUBMISSION_WAIT, self._hedge_delay))

    def _opens_at(self, node: Node) -> float:
        standing = self._standings[node]
        # A gateway serves connections alike, so requests that reach a full one together would
        # share its room whatever their age. They go by the clock, since over a long round trip
        # the client's share of the queue would run dry while it waited for each verdict.
        if self._was_full(node):
            return max(standing.closed_until, standing.portion_at)
        return standing.closed_until

    def _are_most_full_or_late(self) -> bool:
        is_avoided, nodes = self._endpoints.is_avoided, self._endpoints.nodes
        return 2 * len([it for it in nodes if self._was_full(it) or is_avoided(it)]) > len(nodes)

    def _was_full(self, node: Node) -> bool:
        return time.monotonic() - self._standings[node].full_at < limits.FULL_FOR
