"""How many transfers to put on the link at once, and how long they may take to arrive.

Requests that share a slow link all arrive late, and nodes give up on a body that is slow to come.
So the client keeps as many rows on the link as it has carried in the last `UPLOAD_TIME`, and a few
more. That is never much more than it can carry in that time again, and on a link with room to spare
it grows with every round trip. No estimate of the round trip goes into it, and nothing older.
"""

import statistics
import time
from collections import deque
from dataclasses import dataclass

from . import limits
from .node import Node


@dataclass(eq=False, slots=True)
class Upload:
    """A request's body."""

    rows: int
    left_at: float
    #: When it was known to have crossed the link.
    arrived_at: float | None = None


class Uplink:
    def __init__(self) -> None:
        self._under_way: list[Upload] = []
        #: When the latest uploads left and arrived, and their rows. Enough to fill every request.
        self._arrivals = deque[tuple[float, float, int]](maxlen=2 * limits.REQUESTS_UNDER_WAY_MAX)
        #: How long each node's latest verdict took.
        self._verdict_times: dict[Node, float] = {}

    def room(self, now: float) -> int:
        """The rows that the next request may have."""
        window = self._window(now)
        # Requests share a link evenly, so many short ones would starve a long one.
        least = min(window // limits.WINDOW_PARTS_MAX, limits.REQUEST_ROWS_MAX)
        room = window - sum(max(upload.rows, least) for upload in self._counted(now))
        if room < least:
            return 0
        # Requests of one size would end together, and leave the link idle for a round trip.
        return min(max(room // limits.ROOM_PARTS, least), limits.REQUEST_ROWS_MAX)

    def begin(self, rows: int) -> Upload:
        """Call `end` for it, whether or not it arrives."""
        upload = Upload(rows, time.monotonic())
        self._under_way.append(upload)
        return upload

    def answered(self, upload: Upload, node: Node) -> None:
        """The node has said which of the rows it refuses."""
        self._verdict_times[node] = time.monotonic() - upload.left_at
        self._arrive(upload)

    def certified(self, left_at: float, rows: int) -> None:
        """So many rows of one request have certificates, which no node can give unread.

        The link has then had time for every earlier request that was no larger. If such a one has
        no verdict, its node is silent, and must not keep the window shut.
        """
        for upload in list(self._under_way):
            if upload.left_at <= left_at and upload.rows <= rows:
                self._arrive(upload)

    def end(self, upload: Upload) -> None:
        if upload in self._under_way:
            self._under_way.remove(upload)

    def time_allowed(self, upload: Upload) -> float:
        """How much of the request's time is the link's, and does not count against its node."""
        if upload.arrived_at is not None:
            return upload.arrived_at - upload.left_at
        now = time.monotonic()
        share = sum(other.rows for other in self._counted(now)) / self._window(now)
        return min(self.usual_time() + share * limits.UPLOAD_TIME_MAX, limits.UPLOAD_TIME_MAX)

    def usual_time(self) -> float:
        """How long a request takes to reach a node and get its verdict."""
        return statistics.median(self._verdict_times.values() or [0])

    def _arrive(self, upload: Upload) -> None:
        if upload.arrived_at is None:
            self.end(upload)
            upload.arrived_at = time.monotonic()
            self._arrivals.append((upload.left_at, upload.arrived_at, upload.rows))

    def _window(self, now: float) -> int:
        since, carried = now - limits.UPLOAD_TIME, 0.0
        for left_at, arrived_at, rows in self._arrivals:
            if left_at >= since:
                carried += rows
            elif arrived_at > since:
                # Part of it was carried earlier. Counting it all could double the window.
                carried += rows * (arrived_at - since) / (arrived_at - left_at)
        return limits.WINDOW_ROWS_MIN + int(carried)

    def _counted(self, now: float) -> list[Upload]:
        # If every node is silent nothing overtakes a request, so it counts only for a while.
        since = now - limits.UPLOAD_TIME_MAX
        return [upload for upload in self._under_way if upload.left_at > since]
