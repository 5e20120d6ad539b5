"""How nodes are reached: looking up their names, and which authorities may vouch for them."""

import asyncio
import ipaddress
import logging
import math
import os
import socket
import ssl
import threading
import time
from collections.abc import Iterable
from contextlib import suppress

import anyio
import httpcore
import httpx

from . import limits

_log = logging.getLogger("tollway")


def transport(pool_limits: httpx.Limits) -> httpx.AsyncBaseTransport:
    """A bare transport, since httpx's client acts on a node's cookies and redirections."""
    made = httpx.AsyncHTTPTransport(verify=trusted_roots(), limits=pool_limits)
    # httpx has no argument for it.
    made._pool._network_backend = Backend()
    return made


def trusted_roots() -> ssl.SSLContext:
    """The system's authorities and certifi's, unless the environment names others."""
    context = httpx.create_ssl_context()
    if not (os.environ.get("SSL_CERT_FILE") or os.environ.get("SSL_CERT_DIR")):
        context.load_default_certs()
    return context


class Name:
    """A host name, whose callers share one look-up.

    asyncio's own look-up is given up with its connection, so a slow one would never be of use. It
    also takes a thread of the loop's pool, for which the program waits when it ends.
    """

    def __init__(self, host: str) -> None:
        self._host = host
        #: From the last look-up that found any. They are used while later ones are slow or fail.
        self._addresses: list[str] = []
        self._failure = f"looking up the name {host} has had no answer yet"
        self._is_failure_logged = False
        self._started_at = self._due_at = -math.inf
        self._under_way = 0
        self._is_idle = asyncio.Event()

    async def resolve(self) -> list[str]:
        now = time.monotonic()
        if now >= self._due_at and self._under_way < limits.LOOKUPS_A_NAME_MAX:
            loop = asyncio.get_running_loop()
            threading.Thread(target=self._look_up, args=[loop], daemon=True).start()
            self._started_at, self._due_at = now, now + limits.LOOKUP_HUNG_AFTER
            self._under_way += 1
            self._is_idle.clear()
        if not self._is_idle.is_set():
            fresh_wait = self._started_at + limits.FRESH_ANSWER_WAIT - now
            with anyio.move_on_after(fresh_wait if self._addresses else limits.LOOKUP_WAIT):
                await self._is_idle.wait()
        if not self._addresses:
            # A transfer's outcome has no place for the reason.
            if not self._is_failure_logged:
                self._is_failure_logged = True
                _log.warning(self._failure)
            raise httpcore.ConnectError(self._failure)
        return self._addresses

    def _look_up(self, loop: asyncio.AbstractEventLoop) -> None:
        addresses, reason = [], "it has no address"
        try:
            found = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            addresses = [str(address[0]) for *_, address in found]
        except (OSError, UnicodeError) as error:
            reason = str(error)
        # The loop may have closed meanwhile.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(self._record, addresses, reason)

    def _record(self, addresses: list[str], reason: str) -> None:
        self._addresses = addresses or self._addresses
        self._failure = f"cannot look up the name {self._host}: {reason}"
        self._due_at = time.monotonic() + limits.LOOKUP_PAUSE
        self._under_way -= 1
        self._is_idle.set()


class Backend(httpcore.AsyncNetworkBackend):
    """Connects to whichever of a name's addresses answers first."""

    def __init__(self) -> None:
        self._sockets: httpcore.AsyncNetworkBackend = httpcore.AnyIOBackend()
        self._names: dict[str, Name] = {}

    async def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[httpcore.SOCKET_OPTION] | None = None,
    ) -> httpcore.AsyncNetworkStream:
        async def connect(address: str) -> httpcore.AsyncNetworkStream:
            sockets = self._sockets
            return await sockets.connect_tcp(address, port, timeout, local_address, socket_options)

        if _is_address(host):
            return await connect(host)
        addresses = await self._names.setdefault(host, Name(host)).resolve()
        streams: list[httpcore.AsyncNetworkStream] = []
        errors: list[Exception] = []

        async def attempt(address: str, has_failed: anyio.Event) -> None:
            try:
                streams.append(await connect(address))
                attempts.cancel_scope.cancel()
            except (httpcore.ConnectError, httpcore.ConnectTimeout) as error:
                errors.append(error)
                has_failed.set()

        try:
            async with anyio.create_task_group() as attempts:
                for address in addresses:
                    attempts.start_soon(attempt, address, has_failed := anyio.Event())
                    with anyio.move_on_after(limits.NEXT_ADDRESS_DELAY):
                        await has_failed.wait()
            if not streams:
                raise errors[0]
            return streams.pop(0)
        finally:
            with anyio.CancelScope(shield=True):
                for unused in streams:
                    await unused.aclose()

    async def sleep(self, seconds: float) -> None:
        await self._sockets.sleep(seconds)


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
