"""Joins the Rust client's thread to an event loop."""

import asyncio
import itertools
import json
import os
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from weakref import WeakValueDictionary, finalize

from . import _native
from ._engine import checked, dumps, error_of
from .errors import NodeError
from .keys import reply_to_engine

OnPart = Callable[[Any], None]

_TIMEOUT_MAX = 365 * 86_400


class Session:
    """It serves the loop in which it was made, and does nothing in a forked process."""

    def __init__(self, network: _native.Network, options: object) -> None:
        self._loop, self._process = asyncio.get_running_loop(), os.getpid()
        self._native = checked(_native.Session, network, dumps(options))
        #: The `async with` blocks that its loop is in.
        self.users = 0
        self._ids = itertools.count()
        self._calls: dict[int, tuple[asyncio.Future[Any], OnPart | None]] = {}
        self._signing: set[asyncio.Task[None]] = set()
        self._unparsed: list[str] = []
        self._events: deque[tuple[int, str, Any]] = deque()
        self._loop.add_reader(self._native.fileno(), self._dispatch)

    def start(self, request: object, timeout: float, on_part: OnPart | None) -> asyncio.Future[Any]:
        """Cancelling the future ends the call."""
        number, future = next(self._ids), self._loop.create_future()
        timeout_ms = round(1000 * min(max(timeout, 0), _TIMEOUT_MAX))
        checked(self._native.start, number, dumps({"request": request, "timeout_ms": timeout_ms}))
        self._calls[number] = future, on_part
        future.add_done_callback(lambda _: self._cancel(number, request))
        return future

    def close(self) -> None:
        """From any thread."""
        self._native.close()
        # A forked process shares its parent's selector, and must not change it.
        if self._process == os.getpid():
            # The loop may have closed.
            with suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._end_calls)

    def _end_calls(self) -> None:
        self._loop.remove_reader(self._native.fileno())
        for task in self._signing:
            task.cancel()
        for future, _ in self._calls.values():
            if not future.done():
                future.set_exception(NodeError("the client was closed before the call had ended"))

    def _cancel(self, number: int, _request: object) -> None:
        """The request is held until now, since it keeps its outside keys alive."""
        if self._calls.pop(number, None):
            self._native.cancel(number)

    def _dispatch(self) -> None:
        """A signal's handler can raise at any step, so each event is kept until it is delivered."""
        try:
            if not self._unparsed and not self._events:
                # Unlike `append(take())`, this runs no handler between taking and keeping.
                self._unparsed.extend(map(_native.Session.take, [self._native]))
            if self._unparsed:
                self._events = deque(json.loads(self._unparsed[0]))
                self._unparsed.clear()
            while self._events:
                self._deliver_first()
        except BaseException:
            if self._unparsed or self._events:
                self._loop.call_soon(self._dispatch)
            raise

    def _deliver_first(self) -> None:
        number, kind, value = self._events[0]
        future, on_part = self._calls.get(number, (None, None))
        if kind == "sign":
            task = self._loop.create_task(self._sign(number, value))
            self._signing.add(task)
            task.add_done_callback(self._signing.discard)
        elif future is None or future.done():
            pass
        elif kind == "done":
            future.set_result(value)
            del self._calls[number]
        elif kind == "failed":
            future.set_exception(error_of(value))
        elif on_part:
            # A part must not be heard twice, so an exception here ends its call.
            try:
                self._events.popleft()
                on_part(value)
            except Exception as error:
                future.set_exception(error)
            except BaseException:
                future.set_exception(NodeError("the call was interrupted before it had ended"))
                raise
            return
        self._events.popleft()

    async def _sign(self, number: int, question: object) -> None:
        self._native.reply(number, dumps(await reply_to_engine(question)))


class Sessions:
    """A client's session in each loop. Only the loop keeps it, so a dropped loop frees both."""

    def __init__(self, network: _native.Network, options: object) -> None:
        self._network, self._options = network, options
        self._by_loop_id: WeakValueDictionary[int, Session] = WeakValueDictionary()
        finalize(self, _close_all, self._by_loop_id)

    def current(self) -> Session:
        loop_id = id(asyncio.get_running_loop())
        session = self._by_loop_id.get(loop_id)
        if session is None:
            session = self._by_loop_id[loop_id] = Session(self._network, self._options)
        return session

    def enter(self) -> None:
        self.current().users += 1

    def leave(self) -> None:
        """The last of a loop's users closes its session."""
        loop_id = id(asyncio.get_running_loop())
        if session := self._by_loop_id.get(loop_id):
            session.users -= 1
            if session.users <= 0:
                del self._by_loop_id[loop_id]
                session.close()


def _close_all(sessions: WeakValueDictionary[int, Session]) -> None:
    for session in list(sessions.values()):
        session.close()
