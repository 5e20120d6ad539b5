"""A model of gateways that another back end keeps full, by the rules of docs/api.md, "Limits"."""

import asyncio
import math
import random
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from link import PAID, Conduct, Link

from tollway import Code, SignedTransfer
from tollway.node import Node
from tollway.stream import Absent, Answer, Refusal

INTERVAL = 0.5
#: The least life with which a transfer is accepted, and with which it still leaves the queue.
ACCEPTED_LIFE_MIN = 2 * INTERVAL
SPREAD_LIFE_MIN = 1.5 * INTERVAL
#: From leaving the queue until the certificate.
ORDERING_TIME = 2 * INTERVAL
TURN_TIME = 1 / 32


@dataclass
class _Connection:
    """Each request has its own, since one that has transfers in the queue is not over."""

    #: Expiries in seconds, with their rows.
    queued: deque[tuple[float, int]] = field(default_factory=deque)
    answers: asyncio.Queue[tuple[int, Answer]] = field(default_factory=asyncio.Queue)


class FullGateways(Link):
    """Each orders `share` of the client's transfers a second, while it has some queued.

    A turn that finds none goes to the other back end.
    """

    def __init__(self, mbit: float, round_trip: float, share: int) -> None:
        super().__init__(mbit, round_trip, {})
        self.share = share
        self.ordered = 0
        self._turns = defaultdict[Node, deque[_Connection]](deque)

    async def order(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(TURN_TIME)
            for turns in self._turns.values():
                places = self.share * TURN_TIME
                while places > 0 and turns:
                    connection = turns.popleft()
                    expires_at, row = connection.queued.popleft()
                    if connection.queued:
                        turns.append(connection)
                    tell, life = connection.answers.put_nowait, expires_at - loop.time()
                    if life < SPREAD_LIFE_MIN:
                        loop.call_later(
                            life + INTERVAL + self.round_trip / 2, tell, (row, Absent(None))
                        )
                    else:
                        places -= 1
                        self.ordered += 1
                        loop.call_later(ORDERING_TIME + self.round_trip / 2, tell, (row, PAID))

    async def _answer(
        self,
        node: Node,
        rows: Sequence[SignedTransfer],
        hear: Callable[[int, Answer], None],
        on_verdict: Callable[[], None],
    ) -> None:
        if self.conducts.get(node.url, Conduct.HONEST) != Conduct.HONEST:
            return await super()._answer(node, rows, hear, on_verdict)
        await asyncio.sleep(self.round_trip / 2)
        now, connection, turns = asyncio.get_running_loop().time(), _Connection(), self._turns[node]
        # An address may queue two blocks' worth of its share, in equal parts for its connections.
        room = math.ceil(2 * INTERVAL * self.share / (len(turns) + 1))
        hint, refusals = random.uniform(0.5, 1.5) * INTERVAL, []
        for row, signed in enumerate(rows):
            expires_at = signed.transfer.expires_at / 1000
            if len(connection.queued) >= room:
                refusals.append((row, Refusal(Code.OVERLOADED, hint)))
            elif expires_at < now + ACCEPTED_LIFE_MIN:
                refusals.append((row, Refusal(Code.EXPIRY_TOO_NEAR, 0)))
            else:
                connection.queued.append((expires_at, row))
        if connection.queued:
            turns.append(connection)

        await asyncio.sleep(self.round_trip / 2)
        for row, refusal in refusals:
            hear(row, refusal)
        on_verdict()
        for _ in range(len(rows) - len(refusals)):
            hear(*await connection.answers.get())
