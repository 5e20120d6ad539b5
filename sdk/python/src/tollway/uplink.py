"""How many transfers to put on the link at once.

Requests that share a slow link all arrive late, and nodes give up on a body that is slow to come.
"""

import math
import statistics
import time
from dataclasses import dataclass

from . import limits
from .node import Node


@dataclass(slots=True)
class _Upload:
    left_at: float
    rows: int
    #: The rows of other requests that have arrived since it left.
    overtaken_by: int = 0


class Uplink:
    def __init__(self) -> None:
        self._window = limits.REQUEST_ROWS_MAX
        self._narrowed_at = self._filled_at = -math.inf
        #: The requests that have had no verdict.
        self._uploads: dict[object, _Upload] = {}
        #: Each node's quickest verdict on a short request, and their median. That is distance.
        self._quickest: dict[Node, float] = {}
        self._round_trip = 0.0
        #: The nodes that have been slow once, when it was not known how far away they are.
        self._doubted: set[Node] = set()
        #: When any verdict was last quick, or the distances were last forgotten.
        self._quick_at = time.monotonic()

    def room(self, now: float) -> int:
        """The rows that the next request may have."""
        self._drop_overdue(now)
        room = self._window - self._rows_under_way()
        # Waiting for more room keeps requests from growing ever shorter.
        is_enough = room >= min(self._window // 2, limits.REQUEST_ROWS_MAX)
        return min(room, limits.REQUEST_ROWS_MAX) if is_enough else 0

    def begin(self, request: object, rows: int) -> float:
        """Returns how long it may take to arrive."""
        self._uploads[request] = _Upload(time.monotonic(), rows)
        share = self._rows_under_way() / self._window
        if share > 1 / 2:
            self._filled_at = time.monotonic()
        return self._round_trip + self._allowance() * min(share, 1)

    def arrived(self, request: object, node: Node, left_at: float, rows: int) -> None:
        now = time.monotonic()
        self._uploads.pop(request, None)
        for upload in self._uploads.values():
            upload.overtaken_by += rows
        took = now - left_at
        if rows <= limits.PROBE_ROWS:
            self._quickest[node] = min(took, self._quickest.get(node, limits.ROUND_TRIP_MAX))
            self._round_trip = statistics.median(self._quickest.values())
            self._window = max(self._window, limits.UPLOAD_ROWS_MIN)
        if took < self._allowance() / 2:
            self._quick_at = now
            # A flow that leaves the window empty shows nothing of what the link can carry.
            if self._filled_at >= left_at:
                most = limits.REQUEST_ROWS_MAX * limits.REQUESTS_UNDER_WAY_MAX
                self._window = min(self._window + rows, most)
        elif node not in self._quickest and node not in self._doubted:
            # Only a short request can tell a long round trip from a slow link.
            self._doubted.add(node)
            self._window, self._narrowed_at = limits.PROBE_ROWS, now
        elif took > self._allowance() and left_at > self._narrowed_at:
            self._window, self._narrowed_at = max(self._window // 2, limits.UPLOAD_ROWS_MIN), now
        elif now - self._quick_at > self._trust_in_round_trip():
            # The route may have changed, and the window would then never widen again.
            self._quickest, self._doubted, self._quick_at = {}, set(), now

    def forget(self, request: object) -> None:
        """For a request that has ended, whether or not it arrived."""
        self._drop_overdue(time.monotonic())
        self._uploads.pop(request, None)

    def _drop_overdue(self, now: float) -> None:
        """A silent node must not keep the link, so its request counts only for a while."""
        for request, upload in list(self._uploads.items()):
            if now - upload.left_at >= self._allowance():
                del self._uploads[request]
                # It may still be crossing a slow link, unless as much has arrived in the meantime.
                carried = max(upload.overtaken_by, limits.UPLOAD_ROWS_MIN)
                if carried < min(upload.rows, self._window):
                    self._window, self._narrowed_at = carried, now

    def _trust_in_round_trip(self) -> float:
        """For how long no request need be quick. A slow link keeps a wide window so for good."""
        is_narrowest = self._window <= limits.UPLOAD_ROWS_MIN
        return self._allowance() * limits.ROUND_TRIP_DOUBTED_AFTER[0 if is_narrowest else 1]

    def _rows_under_way(self) -> int:
        return sum(upload.rows for upload in self._uploads.values())

    def _allowance(self) -> float:
        return limits.UPLOAD_TIME + limits.UPLOAD_ROUND_TRIPS * self._round_trip
