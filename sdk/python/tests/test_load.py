"""The SDK with silent nodes, and slow or hostile answers."""

import asyncio
import gc
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

import pytest
from test_liars import CERTIFIED, TRANSFERS, nodes_that_say, read_head
from test_vectors import SPEC, VECTORS

from tollway import Certified, ChainSpec, Client

pytestmark = pytest.mark.anyio

# An answer that needs no proof, and that one node gives.
PAGE = b'{"payer": 1, "payee": 2, "height": 1, "mandate": null, "left": "0"}'
HEAD = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: %d\r\n\r\n" % len(PAGE)

GENESIS = VECTORS["genesis"]
SLOW_SPEC = ChainSpec(GENESIS | {"rules": GENESIS["rules"] | {"block_interval_ms": 500}})

Handler = Callable[[asyncio.StreamWriter], Awaitable[None]]


@asynccontextmanager
async def server(handle: Handler) -> AsyncIterator[str]:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError):
            await read_head(reader, writer)
            await handle(writer)
            await reader.read()
        writer.close()

    listener = await asyncio.start_server(serve, "127.0.0.1")
    try:
        yield f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
    finally:
        listener.close()


@pytest.mark.parametrize(
    "head",
    [
        b"302 Found\r\nlocation: mailto:x",
        b"302 Found\r\nlocation: //xn--a/",
        b"429 Busy\r\nset-cookie: a=\xff",
        b"429 Busy" + b"".join(b"\r\nset-cookie: %d=%s" % (n, b"x" * 3000) for n in range(30)),
    ],
    ids=["mailto", "bad-name", "odd-cookie", "big-cookies"],
)
async def test_a_liars_redirections_and_cookies_harm_no_payment(head: bytes) -> None:
    async def lie(writer: asyncio.StreamWriter) -> None:
        writer.write(b"HTTP/1.1 " + head + b"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")

    async with (
        server(lie) as liar,
        nodes_that_say(CERTIFIED) as honest,
        Client(SPEC, [liar, *honest]) as client,
    ):
        for _ in range(3):
            assert isinstance((await client.deliver(TRANSFERS, timeout=10))[0], Certified)


async def test_a_read_that_is_arriving_has_few_copies_at_once() -> None:
    arriving = most = 0

    async def trickle(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal arriving, most
        with suppress(OSError, asyncio.IncompleteReadError):
            await read_head(reader, writer)
            writer.write(HEAD)
            arriving += 1
            for byte in PAGE:
                if reader.at_eof() or reader.exception():
                    break
                most = max(most, arriving)
                writer.write(bytes([byte]))
                await asyncio.sleep(3 / len(PAGE))
            arriving -= 1
        writer.close()

    async with await asyncio.start_server(trickle, "127.0.0.1") as listener:
        url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        async with Client(SLOW_SPEC, [f"{url}/{n}" for n in range(8)]) as client:
            await client.mandate(1, 2)
    # One for each interval would be six.
    assert most <= 3


async def test_reads_that_are_given_up_at_any_moment_leave_no_socket_open() -> None:
    async def answer(writer: asyncio.StreamWriter) -> None:
        writer.write(HEAD + PAGE)

    def open_files() -> int:
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    async with server(answer) as url, Client(SPEC, [url]) as client:
        await client.mandate(1, 2)
        before = open_files()
        for steps in range(80):
            read = asyncio.create_task(client.mandate(1, 2))
            for _ in range(steps):
                await asyncio.sleep(0)
            read.cancel()
            await asyncio.gather(read, return_exceptions=True)
        with suppress(TimeoutError):
            async with asyncio.timeout(10):
                while open_files() > before:
                    await asyncio.sleep(0.05)
        assert open_files() <= before


async def test_a_node_that_answers_just_in_time_does_not_keep_every_read() -> None:
    asked = 0

    async def dawdle(writer: asyncio.StreamWriter) -> None:
        nonlocal asked
        asked += 1
        writer.write(HEAD)
        await asyncio.sleep(1)
        writer.write(PAGE)

    async with server(dawdle) as slow, nodes_that_say(PAGE) as quick:
        for _ in range(4):
            asked = 0
            async with Client(SPEC, [slow, *quick]) as client:
                for _ in range(12):
                    await client.mandate(1, 2)
            assert asked < 6


async def test_a_series_of_reads_waits_at_a_silent_node_only_once() -> None:
    asked = 0

    async def be_silent(_writer: asyncio.StreamWriter) -> None:
        nonlocal asked
        asked += 1

    async with (
        server(be_silent) as silent,
        nodes_that_say(PAGE) as honest,
        Client(SPEC, [silent, *honest]) as client,
    ):
        for _ in range(20):
            await client.mandate(1, 2)
    # Taken in turn it would be ten. A busy machine may draw a few.
    assert asked <= 5
