"""Hands a long run of orders to the engine in parts, so that its length does not set the memory."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from itertools import islice
from typing import Any

from ._session import OnPart
from .outcome import Declined, read_updates

_PART_ORDERS = 4096

#: Enough for a few blocks at the rate that one process signs.
_UNANSWERED_ORDERS_MAX = 32 * _PART_ORDERS

#: Begins a call for these rows, with so many seconds.
Start = Callable[[list[object], float, OnPart], asyncio.Future[Any]]


async def in_parts(
    rows: Iterator[object], timeout: float, start: Start
) -> AsyncGenerator[tuple[int, Any], None]:
    """A declined order counts as answered, since it may stay open until the timeout."""
    deadline = time.monotonic() + timeout
    news = asyncio.Queue[tuple[int, Any] | asyncio.Future[Any]]()
    calls: set[asyncio.Future[Any]] = set()
    declined: set[int] = set()
    begun = done = 0

    def begin(part: list[object], first: int) -> None:
        call = start(part, deadline - time.monotonic(), lambda it: news.put_nowait((first, it)))
        call.add_done_callback(news.put_nowait)
        calls.add(call)

    try:
        while True:
            has_room = begun - done - len(declined) < _UNANSWERED_ORDERS_MAX
            if has_room and news.empty() and (part := list(islice(rows, _PART_ORDERS))):
                begin(part, begun)
                begun += len(part)
                # Other tasks get a turn, and outcomes come in.
                await asyncio.sleep(0)
            elif not calls:
                return
            elif isinstance(item := await news.get(), asyncio.Future):
                calls.remove(item)
                item.result()
            else:
                first, batch = item
                for index, update in read_updates(batch):
                    if isinstance(update, Declined):
                        declined.add(first + index)
                    else:
                        declined.discard(first + index)
                        done += 1
                    yield first + index, update
    finally:
        for call in calls:
            call.cancel()
