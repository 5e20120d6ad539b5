"""Which node to ask next, and how long to wait."""

import itertools
import random
import time
from collections.abc import Iterator, Sequence

from . import limits
from .chain_spec import Rules
from .node import Node


class Endpoints:
    def __init__(self, nodes: Sequence[Node], rules: Rules) -> None:
        # Nodes that fail together are often neighbours in the list.
        self.nodes = random.sample(nodes, len(nodes))
        self.interval = max(rules.block_interval_ms / 1000, limits.INTERVAL_MIN)
        self._turns = itertools.count(random.randrange(len(nodes)))
        self._avoided_until: dict[Node, float] = {}

    def rounds(self) -> Iterator[Node]:
        """Every node in turn, over and over, the avoided last. Each call starts one node on."""
        first = next(self._turns)
        while True:
            line = []
            for group in (False, True):
                nodes = [node for node in self.nodes if self.is_avoided(node) == group]
                line += [nodes[(first + turn) % len(nodes)] for turn in range(len(nodes))]
            yield from line

    def avoid(self, node: Node) -> None:
        self._avoided_until[node] = time.monotonic() + limits.AVOIDED_FOR

    def forgive(self, node: Node) -> None:
        self._avoided_until.pop(node, None)

    def is_avoided(self, node: Node) -> bool:
        return time.monotonic() < self._avoided_until.get(node, 0)

    def pause(self, failures: int, hint: float = 0) -> float:
        """Jittered, so that clients refused together do not come back together."""
        intervals = limits.BACKOFF_MIN_INTERVALS * (1 << min(failures, 32))
        backoff = self.interval * min(intervals, limits.BACKOFF_MAX_INTERVALS)
        hint_max = max(limits.HINT_FOLLOWED, self.interval * limits.HINT_FOLLOWED_INTERVALS)
        return max(backoff * random.uniform(0.75, 1), min(hint, hint_max))
