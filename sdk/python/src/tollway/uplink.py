"""How many transfers to put on the link at once.

Requests that share a slow link all arrive late, and nodes give up on a body that is slow to come.
"""

import math
import statistics
import time

from . import limits
from .node import Node


class Uplink:
    def __init__(self) -> None:
        self._window = limits.REQUEST_ROWS_MAX
        self._narrowed_at = -math.inf
        #: When each request left that has had no verdict, and its rows.
        self._uploads: dict[object, tuple[float, int]] = {}
        #: Each node's quickest verdict on a short request, and their median. That is distance.
        self._quickest: dict[Node, float] = {}
        self._round_trip = 0.0
        #: The nodes that have been slow once, when it was not known how far away they are.
        self._doubted: set[Node] = set()

    def room(self, now: float) -> int:
        """The rows that the next request may have."""
        # A silent node must not keep the link, so its request counts only for a while.
        self._uploads = {
            request: upload
            for request, upload in self._uploads.items()
            if now - upload[0] < self._allowance()
        }
        room = self._window - sum(rows for _, rows in self._uploads.values())
        # Waiting for more room keeps requests from growing ever shorter.
        is_enough = room >= min(self._window // 2, limits.REQUEST_ROWS_MAX)
        return min(room, limits.REQUEST_ROWS_MAX) if is_enough else 0

    def begin(self, request: object, rows: int) -> float:
        """Returns how long it may take to arrive."""
        self._uploads[request] = time.monotonic(), rows
        share = sum(rows for _, rows in self._uploads.values()) / self._window
        return self._round_trip + self._allowance() * min(share, 1)

    def arrived(self, request: object, node: Node, left_at: float, rows: int) -> None:
        now = time.monotonic()
        self.forget(request)
        took = now - left_at
        if rows <= limits.PROBE_ROWS:
            self._quickest[node] = min(took, self._quickest.get(node, limits.ROUND_TRIP_MAX))
            self._round_trip = statistics.median(self._quickest.values())
            self._window = max(self._window, limits.UPLOAD_ROWS_MIN)
        if took < self._allowance() / 2:
            most = limits.REQUEST_ROWS_MAX * limits.REQUESTS_UNDER_WAY_MAX
            self._window = min(self._window + rows, most)
        elif node not in self._quickest and node not in self._doubted:
            # Only a short request can tell a long round trip from a slow link.
            self._doubted.add(node)
            self._window, self._narrowed_at = limits.PROBE_ROWS, now
        elif took > self._allowance() and left_at > self._narrowed_at:
            self._window, self._narrowed_at = max(self._window // 2, limits.UPLOAD_ROWS_MIN), now

    def forget(self, request: object) -> None:
        self._uploads.pop(request, None)

    def _allowance(self) -> float:
        return limits.UPLOAD_TIME + limits.UPLOAD_ROUND_TRIPS * self._round_trip
