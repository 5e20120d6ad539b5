"""Which node to ask next, and how long to wait."""

import itertools
import random
import time
from collections.abc import Iterator, Sequence

from . import limits
from .network import Rules
from .node import Node


class Endpoints:
    def __init__(self, nodes: Sequence[Node], rules: Rules) -> None:
        self.nodes = nodes
        self.interval = max(rules.block_interval_ms / 1000, limits.INTERVAL_MIN)
        self._turns = itertools.count(random.randrange(len(nodes)))
        self._shunned_until: dict[Node, float] = {}

    def rounds(self) -> Iterator[Node]:
        """Every node in turn, over and over, the shunned last. Each call starts one node on."""
        first = next(self._turns)
        while True:
            line = []
            for group in (False, True):
                nodes = [node for node in self.nodes if self.is_shunned(node) == group]
                line += [nodes[(first + turn) % len(nodes)] for turn in range(len(nodes))]
            yield from line

    def shun(self, node: Node) -> None:
        self._shunned_until[node] = time.monotonic() + limits.SHUN

    def is_shunned(self, node: Node) -> bool:
        return time.monotonic() < self._shunned_until.get(node, 0)

    def pause(self, failures: int, hint: float = 0) -> float:
        """Jittered, so that clients refused together do not come back together."""
        intervals = limits.BACKOFF_MIN_INTERVALS * (1 << min(failures, 32))
        backoff = self.interval * min(intervals, limits.BACKOFF_MAX_INTERVALS)
        hint_max = max(limits.HINT_FOLLOWED, self.interval * limits.HINT_FOLLOWED_INTERVALS)
        return max(backoff * random.uniform(0.75, 1), min(hint, hint_max))
