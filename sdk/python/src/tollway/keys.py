"""Ed25519 keys."""

import asyncio
import inspect
import itertools
import os
import threading
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Future
from functools import cached_property
from pathlib import Path
from queue import SimpleQueue
from typing import Any, Self
from weakref import WeakValueDictionary, finalize

from ._engine import call


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError(f"a seed must be 32 bytes, and is {len(seed)}")
        self._seed = seed.hex()
        self._field: object = self._seed

    @cached_property
    def public(self) -> bytes:
        return bytes.fromhex(call("public_key", key=self._seed))

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Reads a file such as `tollway new-key` writes."""
        return cls(bytes.fromhex(Path(path).read_text()))

    def save(self, path: str | Path) -> None:
        """Writes a new file that only its owner can read. It never replaces one."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            print(self._seed, file=file, flush=True)
            os.fsync(file.fileno())
        folder = os.open(Path(path).parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def sign(self, namespace: bytes, message: bytes) -> bytes:
        signature = call("sign_message", key=self._seed, namespace=namespace, message=message)
        return bytes.fromhex(signature)

    def __repr__(self) -> str:
        return f"SecretKey(for {self.public.hex()})"


_Job = tuple[Callable[[], Any], Future[Any]]


class _Thread:
    """Runs calls in turn, and ends with its owner.

    An executor would refuse calls once the main thread has returned, and hold up the program's exit
    for a call that hangs.
    """

    def __init__(self) -> None:
        self._jobs: SimpleQueue[_Job | None] = SimpleQueue()
        threading.Thread(target=self._serve, args=[self._jobs], daemon=True).start()
        finalize(self, self._jobs.put, None).atexit = False

    def submit(self, work: Callable[[], Any]) -> Future[Any]:
        future: Future[Any] = Future()
        self._jobs.put((work, future))
        return future

    @staticmethod
    def _serve(jobs: SimpleQueue[_Job | None]) -> None:
        for work, future in iter(jobs.get, None):
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(work())
                except BaseException as error:
                    future.set_exception(error)
            # They would keep the key alive.
            del work, future


class OutsideKey:
    """A key that is kept elsewhere, such as in an HSM. A client takes it in place of a `SecretKey`.

    `sign` is given a list of messages, and returns a plain Ed25519 signature of each. It need not
    be deterministic, and every signature is checked. If it raises, or signs wrongly, the orders
    that it was asked for end as `Unknown`, with that as their `cause`.

    A plain function runs on one thread of this key's own, so it may block. An `async` one runs in
    the caller's loop. Each call takes what has come during the one before, or a few seconds' worth.
    """

    _numbers = itertools.count()
    _by_number: "WeakValueDictionary[int, OutsideKey]" = WeakValueDictionary()

    def __init__(
        self,
        public: bytes,
        sign: Callable[[list[bytes]], Iterable[bytes] | Awaitable[Iterable[bytes]]],
    ) -> None:
        if len(public) != 32:
            raise ValueError(f"a public key must be 32 bytes, and is {len(public)}")
        self.public, self._sign = bytes(public), sign
        number = next(self._numbers)
        self._by_number[number] = self
        self._field: object = _OutsideField(self, public_key=self.public.hex(), number=number)
        # A forked process has none of its parent's threads.
        self._thread_by_process: dict[int, _Thread] = {}

    async def _signatures(self, messages: list[bytes]) -> list[bytes]:
        def begin() -> list[bytes] | Awaitable[Iterable[bytes]]:
            signed = self._sign(messages)
            return signed if inspect.isawaitable(signed) else list(signed)

        if os.getpid() not in self._thread_by_process:
            self._thread_by_process.setdefault(os.getpid(), _Thread())
        signed = await asyncio.wrap_future(self._thread_by_process[os.getpid()].submit(begin))
        return signed if isinstance(signed, list) else list(await signed)

    def __repr__(self) -> str:
        return f"OutsideKey(for {self.public.hex()})"


class _OutsideField(dict[str, object]):
    """The key as the engine knows it. It keeps the key alive for as long as a request holds it."""

    def __init__(self, key: OutsideKey, **fields: object) -> None:
        super().__init__(fields)
        self.key = key


Key = SecretKey | OutsideKey


async def reply_to_engine(question: Any) -> object:
    """Has the messages of a `sign` event signed."""
    try:
        key = OutsideKey._by_number[question["key"]]
        signatures = await key._signatures(list(map(bytes.fromhex, question["messages"])))
        return {"signatures": [memoryview(each).hex() for each in signatures]}
    except Exception as error:
        return {"failure": repr(error)}
