"""The SDK with many callers, full or silent nodes, and slow or hostile answers."""

import asyncio
import gc
import json
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import replace

import httpx
import pytest
from test_liars import CERTIFICATE, CERTIFIED, TRANSFERS, nodes_that_say
from test_vectors import SPEC

from tollway import Certified, Client, Code, Position, RefusedError, SignedTransfer, limits
from tollway.history import Statement
from tollway.node import Node
from tollway.stream import Answer, Refusal
from tollway.uplink import Uplink

pytestmark = pytest.mark.anyio

Hear = Callable[[int, Answer], None]
Handler = Callable[[asyncio.StreamWriter], Awaitable[None]]
PAID = Certified(Position(1, 0), CERTIFICATE)
URLS = [f"http://127.0.0.1:{port}" for port in range(1, 101)]


def fare(expires_at: int) -> SignedTransfer:
    return replace(TRANSFERS[0], transfer=replace(TRANSFERS[0].transfer, expires_at=expires_at))


def script(
    monkeypatch: pytest.MonkeyPatch,
    answer: Callable[[Node, list[int], Hear], Awaitable[None]],
    accepts_at_once: bool = False,
) -> None:
    """Every submission goes to `answer`, with its rows' expiries."""

    async def post(
        node: Node,
        _path: str,
        rows: Sequence[SignedTransfer],
        _wait: float,
        hear: Hear,
        on_verdict: Callable[[], None],
    ) -> None:
        if accepts_at_once:
            on_verdict()
        await answer(node, [signed.transfer.expires_at for signed in rows], hear)

    monkeypatch.setattr(Node, "post", post)


@asynccontextmanager
async def server(handle: Handler) -> AsyncIterator[str]:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
            await handle(writer)
            await reader.read()
        writer.close()

    listener = await asyncio.start_server(serve, "127.0.0.1")
    try:
        yield f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
    finally:
        listener.close()


async def test_riders_without_funds_hold_up_no_other_fare(monkeypatch: pytest.MonkeyPatch) -> None:
    funded = 1_000

    async def answer(_node: Node, rows: list[int], hear: Hear) -> None:
        for row, expires_at in enumerate(rows):
            hear(row, PAID if expires_at == funded else Refusal(Code.INSUFFICIENT_RESERVE, 0))

    script(monkeypatch, answer)
    async with Client(SPEC, URLS[:4]) as client:
        unfunded = [asyncio.create_task(client.deliver([fare(at)])) for at in range(200)]
        await asyncio.sleep(0)
        assert await client.deliver([fare(funded)], timeout=10) == [PAID]
        for call in unfunded:
            call.cancel()


async def test_calls_share_requests_once_all_are_in_use(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each block answers the requests that were made before it."""
    block = asyncio.Event()

    async def answer(_node: Node, rows: list[int], hear: Hear) -> None:
        await block.wait()
        for row in range(len(rows)):
            hear(row, PAID)

    async def settle() -> None:
        for _ in range(20):
            await asyncio.sleep(0)

    script(monkeypatch, answer, accepts_at_once=True)
    async with Client(SPEC, URLS[:4]) as client:
        calls = []
        for at in range(1000):
            calls.append(asyncio.create_task(client.deliver([fare(at)])))
            await settle()
        for _ in range(2):
            block.set()
            block.clear()
            await settle()
        assert all(call.done() for call in calls)


async def test_what_a_full_network_refused_is_sent_again_oldest_first_one_request_at_a_time(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A gateway serves connections alike, so requests that came together would not keep order."""
    rows_max, sent = limits.REQUEST_ROWS_MAX, list[int]()
    refused = open_now = most_open = 0

    async def answer(_node: Node, rows: list[int], hear: Hear) -> None:
        nonlocal refused, open_now, most_open
        if refused < 8:
            refused += 1
            raise RefusedError(Code.OVERLOADED, retry_after=0.5)
        sent.extend(rows)
        open_now += 1
        most_open = max(most_open, open_now)
        await asyncio.sleep(0)
        open_now -= 1
        for row in range(len(rows)):
            hear(row, PAID)

    script(monkeypatch, answer)
    monkeypatch.setattr(limits, "FULL_FOR", 600)
    monkeypatch.setattr(limits, "PORTION_INTERVALS", 600)
    monkeypatch.setattr(Uplink, "room", lambda *_: rows_max)
    calls = [[fare(at)] * rows_max for at in (5, 2, 8, 1, 7, 3, 6, 4)]
    async with Client(SPEC, URLS[:1]) as client:
        await asyncio.gather(*map(client.deliver, calls))
    assert sent == sorted(sent) and len(sent) == 8 * rows_max
    assert most_open == 1


async def test_silent_nodes_side_by_side_are_passed_in_any_list(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Of a payment's default life, a node that is silent takes a twenty-fourth."""
    met: list[str] = []

    async def answer(node: Node, _rows: list[int], hear: Hear) -> None:
        if node.url in URLS[:33]:
            met.append(node.url)
            await asyncio.Event().wait()
        hear(0, PAID)

    script(monkeypatch, answer)
    monkeypatch.setattr(limits, "HEDGE_DELAY_INTERVALS", 0.002)
    monkeypatch.setattr(limits, "HEDGE_DELAY_GROWTH", 1)
    for _ in range(100):
        met.clear()
        async with Client(SPEC, URLS) as client:
            assert await client.deliver([fare(1)]) == [PAID]
        assert len(met) < 22


async def test_the_wait_for_a_node_grows_only_once_more_than_f_were_slow() -> None:
    async with Client(SPEC, URLS) as client:
        gateways, node = client._submissions.gateways, client._endpoints.nodes[0]
        waits = [gateways.patience(node, stalls) for stalls in range(SPEC.faults + 2)]
    assert len(set(waits[:-1])) == 1 and waits[-1] > waits[0]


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


async def test_a_read_that_is_arriving_is_not_copied_every_interval(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    asked = 0

    async def trickle(writer: asyncio.StreamWriter) -> None:
        nonlocal asked
        asked += 1
        writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{")
        await asyncio.sleep(3)
        writer.write(b"}")

    monkeypatch.setattr(Statement, "parse", json.dumps)
    async with server(trickle) as url, Client(SPEC, [f"{url}/{n}" for n in range(8)]) as client:
        await client.statement(1)
    # One for each interval would be six.
    assert asked <= 3


async def test_reads_that_are_given_up_at_any_moment_leave_no_socket_open() -> None:
    async def answer(writer: asyncio.StreamWriter) -> None:
        writer.write(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}")

    def open_files() -> int:
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    async with server(answer) as url, Client(SPEC, [url]) as client:
        node, before = client._endpoints.nodes[0], open_files()
        for steps in range(80):
            read = asyncio.create_task(node.get("status", {}))
            for _ in range(steps):
                await asyncio.sleep(0)
            read.cancel()
            await asyncio.gather(read, return_exceptions=True)
        with suppress(TimeoutError):
            async with asyncio.timeout(10):
                while open_files() > before:
                    await asyncio.sleep(0.05)
        assert open_files() <= before


async def test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    on_the_link: list[int] = []

    async def answer(_node: Node, rows: list[int], _hear: Hear) -> None:
        on_the_link.extend(rows)
        await asyncio.Event().wait()

    script(monkeypatch, answer)
    monkeypatch.setattr(time, "monotonic", lambda: 1000.0)
    async with Client(SPEC, URLS[:4]) as client:
        call = asyncio.create_task(client.deliver([fare(at) for at in range(5000, 0, -1)]))
        for _ in range(50):
            await asyncio.sleep(0)
        call.cancel()
    assert 0 < len(on_the_link) <= 256
    assert on_the_link == list(range(1, len(on_the_link) + 1))


@pytest.mark.parametrize("round_trip", [0.01, 0.6, 1.1])
def test_the_rows_sent_at_once_follow_how_fast_they_arrive(
    monkeypatch: pytest.MonkeyPatch, round_trip: float
) -> None:
    uplink, node, now = Uplink(), Node(SPEC, httpx.AsyncBaseTransport(), URLS[0]), 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)

    def send(rows_a_second: int) -> float:
        """Returns for how long the link was busy."""
        nonlocal now
        uploads = []
        while rows := uplink.room(now):
            uploads.append(uplink.begin(rows))
        busy = sum(upload.rows for upload in uploads) / rows_a_second
        now += busy + round_trip
        for upload in uploads:
            uplink.answered(upload, node)
        return busy

    for rate in (300, 20_000, 300):
        assert 3 < [send(rate) for _ in range(12)][-1] <= 6


async def test_what_has_expired_waits_for_what_can_still_be_paid(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    sent: list[int] = []

    async def answer(_node: Node, rows: list[int], hear: Hear) -> None:
        sent.extend(rows)
        for row in range(len(rows)):
            hear(row, PAID)

    script(monkeypatch, answer)
    live = int(time.time() + 3600) * 1000
    async with Client(SPEC, URLS[:1]) as client:
        await client.deliver([fare(2), fare(live + 1), fare(1), fare(live)])
    assert sent == [live, live + 1, 1, 2]


async def test_a_node_that_answers_just_in_time_does_not_keep_every_read() -> None:
    asked = 0

    async def dawdle(writer: asyncio.StreamWriter) -> None:
        nonlocal asked
        asked += 1
        writer.write(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n")
        await asyncio.sleep(1)
        writer.write(b"{}")

    async with server(dawdle) as slow, nodes_that_say(b"{}") as quick:
        for _ in range(4):
            asked = 0
            async with Client(SPEC, [slow, *quick]) as client:
                for _ in range(12):
                    await client._read("status", {}, dict, 30)
            assert asked < 6


async def test_a_series_of_reads_waits_at_a_silent_node_only_once() -> None:
    asked = 0

    async def be_silent(_writer: asyncio.StreamWriter) -> None:
        nonlocal asked
        asked += 1

    async with (
        server(be_silent) as silent,
        nodes_that_say(b"{}") as honest,
        Client(SPEC, [silent, *honest]) as client,
    ):
        for _ in range(20):
            await client._read("status", {}, dict, 30)
    # Taken in turn it would be ten. A busy machine may draw a few.
    assert asked <= 5


async def test_what_is_about_to_expire_waits_for_what_a_node_would_accept(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    sent: list[int] = []

    async def answer(_node: Node, rows: list[int], hear: Hear) -> None:
        sent.extend(rows)
        for row in range(len(rows)):
            hear(row, PAID)

    script(monkeypatch, answer)
    monkeypatch.setattr(time, "time", lambda: 1000.0)
    async with Client(SPEC, URLS[:1]) as client:
        await client.deliver([fare(1_000_100), fare(1_030_000)])
    assert sent == [1_030_000, 1_000_100]
