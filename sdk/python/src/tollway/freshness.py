"""How far the chain has come. A liar can prove an old height, but not one that is yet to come."""

import asyncio
import math
import time
from contextlib import suppress

from . import limits
from .chain_spec import ChainSpec
from .endpoints import Endpoints
from .errors import TollwayError
from .header import StateSummary
from .node import SHAPE_ERRORS, Node
from .state import BalanceProof


class Freshness:
    def __init__(self, spec: ChainSpec, endpoints: Endpoints) -> None:
        self._spec = spec
        self._endpoints = endpoints
        self._surveying = asyncio.Lock()
        #: The last survey's result, which is fresh for any read that began before the survey did.
        self._state: StateSummary | None = None
        self._surveyed_at = -math.inf
        #: Requests outlive their survey, so that their connections are kept. One for each node.
        self._requests: dict[Node, asyncio.Task[StateSummary | None]] = {}

    async def state(self, timeout: float) -> StateSummary:
        """A settled state no older than an honest node would answer from.

        Concurrent calls share a survey. The caller enforces `timeout`.
        """
        asked_at = time.monotonic()
        async with self._surveying:
            if self._state is None or self._surveyed_at <= asked_at:
                began_at = time.monotonic()
                wait = min(self._endpoints.interval * limits.SURVEY_WAIT_INTERVALS, timeout / 2)
                self._state, self._surveyed_at = await self._survey(wait), began_at
            return self._state

    async def close(self) -> None:
        for request in self._requests.values():
            request.cancel()
        await asyncio.gather(*self._requests.values(), return_exceptions=True)

    async def _survey(self, wait: float) -> StateSummary:
        """The highest answer, once one of them must be an honest node's.

        More than f would do if each came from another node. But a liar may be listed under
        several names, so for a while it waits for all but f.
        """
        nodes, faults = self._endpoints.nodes, self._spec.faults
        enough = min(len(nodes), faults + 1)
        states: list[StateSummary] = []
        askers = {asyncio.create_task(self._keep_asking(node)) for node in nodes}

        async def collect(count: int) -> None:
            while len(states) < count:
                done, _ = await asyncio.wait(askers, return_when=asyncio.FIRST_COMPLETED)
                askers.difference_update(done)
                states.extend(asker.result() for asker in done)

        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(wait):
                    await collect(len(nodes) - faults)
            await collect(enough)
            return max(states, key=lambda state: state.height)
        finally:
            for asker in askers:
                asker.cancel()

    async def _keep_asking(self, node: Node) -> StateSummary:
        # What an earlier survey asked may be answered with an earlier height.
        if node in self._requests:
            await asyncio.wait([self._requests[node]])
        failures = 0
        while True:
            request = self._requests[node] = asyncio.create_task(self._ask(node))
            if (state := await asyncio.shield(request)) is not None:
                return state
            await asyncio.sleep(self._endpoints.pause(failures))
            failures += 1

    async def _ask(self, node: Node) -> StateSummary | None:
        """Account 0 is in every state."""
        try:
            answer = await node.get("accounts/0", {"proof": True})
            proof = BalanceProof.decode(bytes.fromhex(answer["proof"]))
            return proof.finality.verify(self._spec).carried
        except (TollwayError, *SHAPE_ERRORS):
            return None
