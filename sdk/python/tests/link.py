"""A model of a client's link and of the nodes behind it, in virtual time."""

import asyncio
import selectors
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import Enum, auto

from test_liars import CERTIFICATE

from tollway import Certified, Code, Position, SignedTransfer
from tollway.errors import NodeError
from tollway.node import Node
from tollway.stream import Answer, Refusal

PAID = Certified(Position(1, 0), CERTIFICATE)

#: What every sender can pay.
BALANCE = 1000

ROW_BYTES = 113
HEAD_BYTES = 300
#: How long a node waits for a body, and how long it takes to certify.
RECEIVE_TIMEOUT = 10
CERTIFYING_TIME = 0.6


class VirtualLoop(asyncio.SelectorEventLoop):
    """Jumps to the next timer where another loop would sleep."""

    def __init__(self) -> None:
        self.now = 0.0
        loop = self

        class Selector(selectors.SelectSelector):
            def select(
                self, timeout: float | None = None
            ) -> list[tuple[selectors.SelectorKey, int]]:
                assert timeout is not None, "every task waits for ever"
                loop.now += max(timeout, 1e-6)
                return []

        super().__init__(Selector())

    def time(self) -> float:
        return self.now


class Conduct(Enum):
    HONEST = auto()
    #: Honest, but 3 s late with each verdict.
    SLOW = auto()
    #: These read the body, and then say nothing, or refuse every row.
    SILENT = auto()
    REFUSES = auto()
    #: These give a verdict before the body has come, which makes the link seem fast.
    ACCEPTS_UNREAD = auto()
    REFUSES_UNREAD = auto()


@dataclass
class _Body:
    bytes_left: float
    carried: asyncio.Event


class Link:
    """Bodies share the uplink evenly. One that the client gives up is still sent."""

    def __init__(self, mbit: float, round_trip: float, conducts: dict[str, Conduct]) -> None:
        self.mbit = mbit
        self.round_trip = round_trip
        self.conducts = conducts
        #: How long the client's transport keeps an idle connection.
        self.keep_alive = 0.0
        self._bodies: list[_Body] = []
        self._advanced_at = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._idle_connections = Counter[Node]()
        self._dead_connections = Counter[Node]()
        self._used_at: dict[Node, float] = {}

    @property
    def rows_per_second(self) -> float:
        return self.mbit * 1e6 / 8 / ROW_BYTES

    def forget_connections(self) -> None:
        """As a router does that restarts. What is sent on them is lost, and nobody is told."""
        self._dead_connections, self._idle_connections = self._idle_connections, Counter()

    async def post(
        self,
        node: Node,
        rows: Sequence[SignedTransfer],
        hear: Callable[[int, Answer], None],
        on_verdict: Callable[[], None],
    ) -> None:
        loop, conduct = asyncio.get_running_loop(), self.conducts.get(node.url, Conduct.HONEST)
        await self._connect(node)
        body = self._send(HEAD_BYTES + len(rows) * ROW_BYTES)
        if conduct not in (Conduct.ACCEPTS_UNREAD, Conduct.REFUSES_UNREAD):
            await body.carried.wait()
            if body.bytes_left >= 1 and conduct != Conduct.SILENT:
                raise NodeError("the body came too slowly")
        await self._answer(node, rows, hear, on_verdict)
        self._idle_connections[node] += 1
        self._used_at[node] = loop.time()

    async def _answer(
        self,
        node: Node,
        rows: Sequence[SignedTransfer],
        hear: Callable[[int, Answer], None],
        on_verdict: Callable[[], None],
    ) -> None:
        loop, conduct = asyncio.get_running_loop(), self.conducts.get(node.url, Conduct.HONEST)
        await asyncio.sleep(self.round_trip + (3 if conduct == Conduct.SLOW else 0))

        accepted = []
        if conduct != Conduct.SILENT:
            for row, signed in enumerate(rows):
                is_unfunded = signed.transfer.amount > BALANCE
                if is_unfunded or conduct in (Conduct.REFUSES, Conduct.REFUSES_UNREAD):
                    hear(row, Refusal(Code.INSUFFICIENT_RESERVE, 0))
                elif signed.transfer.expires_at < (loop.time() + CERTIFYING_TIME) * 1000:
                    hear(row, Refusal(Code.EXPIRY_TOO_NEAR, 0))
                else:
                    accepted.append(row)
            on_verdict()
        if conduct in (Conduct.SILENT, Conduct.ACCEPTS_UNREAD):
            await asyncio.sleep(30)
            raise NodeError("no answer")
        if accepted:
            await asyncio.sleep(CERTIFYING_TIME)
        for row in accepted:
            hear(row, PAID)

    async def _connect(self, node: Node) -> None:
        if asyncio.get_running_loop().time() - self._used_at.get(node, 0) > self.keep_alive:
            self._idle_connections[node] = self._dead_connections[node] = 0
        if self._dead_connections[node]:
            self._dead_connections[node] -= 1
            await asyncio.sleep(30)
            raise NodeError("no answer")
        if self._idle_connections[node]:
            self._idle_connections[node] -= 1
        else:
            # TCP's handshake, and TLS's.
            await asyncio.sleep(2 * self.round_trip)

    def _send(self, size: int) -> _Body:
        self._advance()
        body = _Body(size, asyncio.Event())
        self._bodies.append(body)
        self._advance()
        asyncio.get_running_loop().call_later(RECEIVE_TIMEOUT, self._cut_off, body)
        return body

    def _cut_off(self, body: _Body) -> None:
        self._advance()
        body.carried.set()
        self._advance()

    def _advance(self) -> None:
        """Carries what the time since the last call allows, and wakes when the next body ends."""
        loop, bytes_per_second = asyncio.get_running_loop(), self.mbit * 1e6 / 8
        for body in self._bodies:
            share = bytes_per_second / len(self._bodies)
            body.bytes_left -= (loop.time() - self._advanced_at) * share
            if body.bytes_left < 1:
                body.carried.set()
        self._advanced_at = loop.time()
        self._bodies = [body for body in self._bodies if not body.carried.is_set()]
        if self._timer:
            self._timer.cancel()
        if self._bodies:
            least = min(body.bytes_left for body in self._bodies)
            seconds = least * len(self._bodies) / bytes_per_second
            self._timer = loop.call_later(seconds, self._advance)
