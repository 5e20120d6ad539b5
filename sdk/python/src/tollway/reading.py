"""Getting one read answered, by whichever node can."""

import asyncio
import math
import random
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

from . import limits
from .codes import Code
from .endpoints import Endpoints
from .errors import MalformedError, RefusedError, TollwayError
from .node import SHAPE_ERRORS, Node

T = TypeVar("T")


class Reader:
    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._room = asyncio.Semaphore(limits.READS_STARTING_MAX)
        #: How long each node's last read took, at the least, and when that was.
        self._took: dict[Node, tuple[float, float]] = {}
        #: The last failure of any read, and when that was.
        self._failure: tuple[TollwayError | None, float] = None, -math.inf

    @asynccontextmanager
    async def within(self, timeout: float) -> AsyncIterator[None]:
        """As `asyncio.timeout`, but the error says how a node last failed meanwhile."""
        began_at = time.monotonic()
        try:
            async with asyncio.timeout(timeout):
                yield
        except TimeoutError:
            failure, failed_at = self._failure
            if failed_at < began_at:
                raise
            raise TimeoutError(f"no node answered in time: {failure}") from failure

    def _rank(self, node: Node) -> float:
        """The quickest is asked first. A slow read is forgiven in time."""
        took, at = self._took.get(node, (0, 0))
        return took / (1 + (time.monotonic() - at) / limits.AVOIDED_FOR)

    async def read(
        self,
        path: str,
        query: Mapping[str, int | str],
        check: Callable[[Any], T],
        timeout: float,
        denial: Code | None = None,
        is_short: bool = False,
        headers: Mapping[str, str] | None = None,
    ) -> T:
        """Asks the next node whenever one fails or is slow, until one proves its answer.

        `denial` ends the read early once enough nodes give it, as does a denial of access.
        `is_short` is for any answer but a page, since copies of those take little of the link.
        """
        endpoints = self._endpoints
        # One node alone may keep a block or statements.
        witnesses = len(endpoints.nodes)
        deniers: set[Node] = set()
        readings: dict[asyncio.Task[T], Node] = {}
        #: The nodes whose answers are arriving.
        sending: set[Node] = set()
        has_any_begun = False

        def on_head(node: Node) -> None:
            nonlocal has_any_begun
            has_any_begun = True
            sending.add(node)

        async def read(node: Node) -> T:
            began_at, least = time.monotonic(), endpoints.interval
            try:
                answer = check(await node.get(path, query, lambda: on_head(node), headers))
                least = 0
                return answer
            except SHAPE_ERRORS as error:
                raise MalformedError("the answer is not what was asked for") from error
            finally:
                sending.discard(node)
                self._took[node] = max(time.monotonic() - began_at, least), time.monotonic()

        async def wait(seconds: float) -> set[asyncio.Task[T]]:
            done, _ = await asyncio.wait(
                readings, timeout=seconds, return_when=asyncio.FIRST_COMPLETED
            )
            return done

        unasked, rounds = sorted(endpoints.nodes, key=self._rank), endpoints.rounds()

        def next_node() -> Node:
            if not unasked:
                return next(rounds)
            # Liars can earn all the first ranks, and then take their time over each answer.
            return unasked.pop(random.randrange(len(unasked)) if has_any_begun else 0)

        try:
            async with self.within(timeout):
                while True:
                    # Room is held for one interval, so a read that waits holds up no other.
                    async with self._room:
                        asked_at = time.monotonic()
                        is_answered = any(reading.done() for reading in readings)
                        if not is_answered and (node := next_node()) not in readings.values():
                            readings[asyncio.create_task(read(node))] = node
                        done = await wait(endpoints.interval)
                    # A copy would share the link with the answers that are arriving.
                    if not done:
                        arriving = min(len(sending), 1) if is_short else len(sending)
                        intervals = limits.ARRIVING_READ_INTERVALS * arriving
                        done = await wait(
                            asked_at + endpoints.interval * intervals - time.monotonic()
                        )
                    for reading in done:
                        node = readings.pop(reading)
                        try:
                            return reading.result()
                        except RefusedError as refusal:
                            if refusal.code.denies_access or (
                                denial and refusal.code in (denial, Code.PRUNED)
                            ):
                                deniers.add(node)
                            if len(deniers) >= witnesses:
                                raise
                        except TollwayError as error:
                            self._failure = error, time.monotonic()
                            endpoints.avoid(node)
                    if done:
                        await asyncio.sleep(endpoints.pause(0))
        finally:
            for reading in readings:
                reading.cancel()
            await asyncio.gather(*readings, return_exceptions=True)
