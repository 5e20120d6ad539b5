"""The requests that found the network full, and wait to be sent again."""

import asyncio


class Backlog:
    """They share one pause, and then go in order of expiry.

    With a pause each, the oldest would back off furthest, and lose every place to newer ones.
    """

    def __init__(self) -> None:
        self._waiting: list[tuple[int, asyncio.Future[None]]] = []

    def turn(self, expires_at: int, pause: float) -> asyncio.Future[None]:
        """Done when the request may go. The first to wait sets the pause."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_later(pause, self._release)
        turn = loop.create_future()
        self._waiting.append((expires_at, turn))
        return turn

    def _release(self) -> None:
        for _, turn in sorted(self._waiting, key=lambda waiting: waiting[0]):
            turn.set_result(None)
        self._waiting.clear()
