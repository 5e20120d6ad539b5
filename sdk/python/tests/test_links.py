"""Funded fares are paid within their life, over links of every speed and length."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from dataclasses import replace
from itertools import count, product
from typing import Any

import httpx
import pytest
from full_gateways import FullGateways
from link import BALANCE, PAID, Conduct, Link, VirtualLoop
from test_liars import TRANSFERS
from test_vectors import VECTORS

from tollway import ChainSpec, Client, SignedTransfer
from tollway.endpoints import Endpoints
from tollway.errors import NodeError
from tollway.node import Node
from tollway.reading import Reader

LIFE = 30
GENESIS = VECTORS["genesis"]
SPEC = ChainSpec(GENESIS | {"rules": GENESIS["rules"] | {"block_interval_ms": 500}})
URLS = [f"http://127.0.0.1:{port}" for port in range(1, 101)]


class FaresExpiredError(AssertionError):
    pass


class UnfairShareError(AssertionError):
    pass


def fare(life: float, sender: int = 1) -> SignedTransfer:
    expires_at = int((time.time() + life) * 1000)
    transfer = replace(
        TRANSFERS[0].transfer, sender=sender, payee=2, amount=1, expires_at=expires_at
    )
    return replace(TRANSFERS[0], transfer=transfer)


class Payer:
    """One client on a modelled link. Each of its fares must be certified."""

    def __init__(self, link: Link, nodes: int) -> None:
        self.link = link
        self.client = Client(SPEC, URLS[:nodes])

    async def pay(self, fares: float, after: float = 0) -> None:
        await asyncio.sleep(after)
        outcomes = await self.client.deliver([fare(LIFE)] * int(fares), LIFE + 5)
        if unpaid := sum(outcome is not PAID for outcome in outcomes):
            raise FaresExpiredError(f"{unpaid} of {len(outcomes)}")

    async def flow(self, per_second: float, seconds: int, period: float) -> None:
        calls = (self.pay(per_second * period, n * period) for n in range(int(seconds / period)))
        await asyncio.gather(*calls)


Story = Callable[[Payer], Coroutine[None, None, Any]]
Run = Callable[[Link, int, Story], None]


@pytest.fixture
def run(monkeypatch: pytest.MonkeyPatch) -> Iterator[Run]:
    loop = VirtualLoop()
    monkeypatch.setattr(time, "monotonic", loop.time)
    monkeypatch.setattr(time, "time", loop.time)

    def run(link: Link, nodes: int, story: Story) -> None:
        def transport(limits: httpx.Limits) -> httpx.AsyncBaseTransport:
            link.keep_alive = limits.keepalive_expiry or 0
            return httpx.AsyncBaseTransport()

        def post(node: Node, _path: str, rows: Any, _wait: float, *listeners: Any) -> Any:
            return link.post(node, rows, *listeners)

        async def main() -> None:
            payer = Payer(link, nodes)
            async with payer.client:
                await story(payer)

        monkeypatch.setattr("tollway.connections.transport", transport)
        monkeypatch.setattr(Node, "post", post)
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(main())

    state = random.getstate()
    random.seed(0)
    yield run
    random.setstate(state)


async def new(_payer: Payer) -> None:
    pass


async def after_a_light_flow(payer: Payer) -> None:
    await payer.flow(min(payer.link.rows_per_second / 2, 200), 60, 0.5)


async def after_a_shorter_route(payer: Payer) -> None:
    round_trip, payer.link.round_trip = payer.link.round_trip, 0.001
    await payer.flow(1, 8, 1)
    payer.link.round_trip = round_trip


async def after_a_faster_link(payer: Payer) -> None:
    mbit, payer.link.mbit = payer.link.mbit, 100
    await payer.pay(4000)
    payer.link.mbit = mbit
    await asyncio.sleep(5)


PASTS = [new, after_a_light_flow, after_a_shorter_route, after_a_faster_link]


def backlog_after(past: Story) -> Story:
    async def story(payer: Payer) -> None:
        await past(payer)
        # Connecting, and widening the window, take some round trips of the fares' life.
        await payer.pay(payer.link.rows_per_second * (25 - 12 * payer.link.round_trip))

    return story


@pytest.mark.parametrize("past", PASTS)
@pytest.mark.parametrize(("round_trip", "nodes"), [*product([0.01, 0.6], [1, 4, 31]), (1.1, 4)])
@pytest.mark.parametrize("mbit", [0.1, 0.25, 1])
def test_a_backlog_that_the_link_can_carry_is_paid(
    run: Run, mbit: float, round_trip: float, nodes: int, past: Story
) -> None:
    run(Link(mbit, round_trip, {}), nodes, backlog_after(past))


def test_a_backlog_is_paid_though_every_request_takes_seconds_to_connect(run: Run) -> None:
    run(Link(1, 1.1, {}), 31, backlog_after(new))


@pytest.mark.xfail(strict=True, raises=FaresExpiredError)
def test_known_bug_a_backlog_is_paid_though_each_of_a_hundred_nodes_takes_seconds_to_connect(
    run: Run,
) -> None:
    run(Link(1, 1.1, {}), 100, backlog_after(new))


@pytest.mark.xfail(strict=True, raises=FaresExpiredError)
def test_known_bug_a_backlog_is_paid_though_the_link_has_only_just_turned_slow(run: Run) -> None:
    async def story(payer: Payer) -> None:
        await payer.pay(20_000)
        payer.link.mbit = 0.25
        await payer.pay(payer.link.rows_per_second * 22)

    run(Link(100, 0.01, {}), 4, story)


@pytest.mark.parametrize("rest", [0, 6])
@pytest.mark.parametrize("nodes", [4, 31, 100])
def test_a_fare_is_paid_after_a_router_has_forgotten_the_idle_connections(
    run: Run, nodes: int, rest: float
) -> None:
    async def story(payer: Payer) -> None:
        await payer.flow(64, 10, 1 / 64)
        payer.link.forget_connections()
        await payer.pay(1, after=rest)

    run(Link(100, 0.01, {}), nodes, story)


def backlog_among(nodes: int, conduct: Conduct, past: Story) -> Story:
    async def story(payer: Payer) -> None:
        await past(payer)
        payer.link.conducts = dict.fromkeys(URLS[: (nodes - 1) // 3], conduct)
        # What is sent to a liar takes the link too.
        await payer.pay(min(payer.link.rows_per_second * 10, 5000))

    return story


@pytest.mark.parametrize("past", [new, after_a_light_flow])
@pytest.mark.parametrize("conduct", [each for each in Conduct if each != Conduct.HONEST])
@pytest.mark.parametrize("nodes", [4, 31])
@pytest.mark.parametrize("round_trip", [0.01, 0.6])
@pytest.mark.parametrize("mbit", [0.1, 0.5, 100])
def test_a_backlog_is_paid_though_f_nodes_are_slow_or_lie(
    run: Run, mbit: float, round_trip: float, nodes: int, conduct: Conduct, past: Story
) -> None:
    run(Link(mbit, round_trip, {}), nodes, backlog_among(nodes, conduct, past))


def test_a_liar_that_refuses_rows_unread_does_not_take_a_slow_link(run: Run) -> None:
    run(Link(0.25, 0.6, {}), 4, backlog_among(4, Conduct.REFUSES_UNREAD, new))


def test_two_liars_that_refuse_rows_unread_do_not_take_the_slowest_link(run: Run) -> None:
    random.seed(2)
    run(Link(0.1, 0.01, {}), 7, backlog_among(7, Conduct.REFUSES_UNREAD, after_a_light_flow))


@pytest.mark.parametrize("past", [new, after_a_shorter_route])
@pytest.mark.parametrize("period", [0.05, 1, 10])
@pytest.mark.parametrize("round_trip", [0.01, 0.6, 1.1, 1.5])
@pytest.mark.parametrize(("mbit", "per_second"), [(0.1, 80), (100, 400)])
def test_a_steady_flow_is_paid(
    run: Run, mbit: float, per_second: int, round_trip: float, period: float, past: Story
) -> None:
    async def story(payer: Payer) -> None:
        await past(payer)
        await payer.flow(per_second, 60, period)

    run(Link(mbit, round_trip, {}), 4, story)


async def pay_beside_unfunded(payer: Payer, are_funded: list[bool], after: float = 0) -> None:
    await asyncio.sleep(after)
    # They were signed one after another.
    fares = [fare(LIFE + row / len(are_funded)) for row in range(len(are_funded))]
    for row, is_funded in enumerate(are_funded):
        if not is_funded:
            fares[row] = replace(
                fares[row], transfer=replace(fares[row].transfer, amount=BALANCE + 1)
            )
    outcomes = await payer.client.deliver(fares, LIFE + 5)
    if unpaid := sum(are_funded) - sum(outcome is PAID for outcome in outcomes):
        raise FaresExpiredError(f"{unpaid} of {sum(are_funded)}")


@pytest.mark.parametrize("nodes", [4, 31])
@pytest.mark.parametrize("order", ["mixed", "unfunded first"])
def test_fares_that_cannot_be_paid_do_not_take_the_link_from_those_that_can(
    run: Run, order: str, nodes: int
) -> None:
    async def story(payer: Payer) -> None:
        second = int(payer.link.rows_per_second)
        mixed = [n % 10 >= 3 for n in range(18 * second)]
        calls = {
            "mixed": [(mixed, 0)],
            "unfunded first": [([False] * 8 * second, 0), ([True] * 8 * second, 1)],
        }
        await asyncio.gather(*(pay_beside_unfunded(payer, *call) for call in calls[order]))

    run(Link(0.25, 0.02, {}), nodes, story)


@pytest.mark.xfail(strict=True, raises=FaresExpiredError)
def test_known_bug_much_older_fares_that_cannot_be_paid_hold_up_no_long_backlog(run: Run) -> None:
    async def story(payer: Payer) -> None:
        second = int(payer.link.rows_per_second)
        unfunded, funded = [False] * 8 * second, [True] * 20 * second
        await asyncio.gather(
            pay_beside_unfunded(payer, unfunded), pay_beside_unfunded(payer, funded, after=10)
        )

    run(Link(0.25, 0.02, {}), 4, story)


@pytest.mark.parametrize("nodes", [4, 31])
def test_false_refusals_do_not_put_old_fares_behind_a_long_line_of_new_ones(
    run: Run, nodes: int
) -> None:
    async def story(payer: Payer) -> None:
        rate = payer.link.rows_per_second
        await asyncio.gather(payer.pay(10 * rate), payer.flow(0.6 * rate, 60, 1))

    run(Link(0.25, 0.02, dict.fromkeys(URLS[: (nodes - 1) // 3], Conduct.REFUSES)), nodes, story)


@pytest.mark.parametrize("nodes", [4, 31])
def test_a_long_resolve_leaves_the_link_to_new_fares(run: Run, nodes: int) -> None:
    async def story(payer: Payer) -> None:
        rate = payer.link.rows_per_second
        resolving = asyncio.create_task(payer.client.resolve([fare(600)] * int(60 * rate), 300))
        await asyncio.sleep(1)
        await payer.flow(0.6 * rate, 40, 1)
        assert all(outcome is PAID for outcome in await resolving)

    run(Link(0.25, 0.02, {}), nodes, story)


def test_a_resolve_is_answered_while_new_fares_fill_the_link(run: Run) -> None:
    async def story(payer: Payer) -> None:
        paying = asyncio.create_task(payer.pay(20 * payer.link.rows_per_second))
        await asyncio.sleep(1)
        assert await payer.client.resolve([fare(600)] * 100, 10) == [PAID] * 100
        await paying

    run(Link(0.25, 0.02, {}), 4, story)


def share_of(run: Run, gateways: FullGateways, nodes: int) -> float:
    """What the client gets of its share at honest nodes, if it goes on offering twice that."""
    life, counted, paid = 10, range(60, 140), []

    async def story(payer: Payer) -> None:
        tasks: list[asyncio.Task[Any]] = [asyncio.create_task(gateways.order())]
        for quarter in range(counted.stop + 1):
            fares = [fare(life)] * (nodes * gateways.share // 2)
            tasks.append(asyncio.create_task(payer.client.deliver(fares, life + 5)))
            if quarter in (counted.start, counted.stop):
                paid.append(gateways.ordered)
            await asyncio.sleep(0.25)
        for task in tasks:
            task.cancel()

    run(gateways, nodes, story)
    owed = len(counted) / 4 * gateways.share * (nodes - len(gateways.conducts))
    return (paid[1] - paid[0]) / owed


@pytest.mark.parametrize(
    ("mbit", "round_trip", "nodes", "share"),
    [
        (100, 0.01, 4, 256),
        (100, 0.6, 4, 64),
        (100, 0.6, 4, 1024),
        (100, 1.1, 4, 64),
        (1, 0.05, 4, 64),
        (1, 0.3, 4, 64),
        (100, 0.05, 31, 32),
    ],
)
def test_under_lasting_overload_the_client_gets_a_fair_share(
    run: Run, mbit: float, round_trip: float, nodes: int, share: int
) -> None:
    assert share_of(run, FullGateways(mbit, round_trip, share), nodes) >= 0.8


@pytest.mark.parametrize("conduct", [Conduct.SILENT, Conduct.REFUSES, Conduct.ACCEPTS_UNREAD])
@pytest.mark.parametrize("round_trip", [0.05, 0.6])
def test_a_bad_node_does_not_cost_the_client_its_share_at_the_others(
    run: Run, round_trip: float, conduct: Conduct
) -> None:
    gateways = FullGateways(100, round_trip, 64)
    gateways.conducts = {URLS[0]: conduct}
    assert share_of(run, gateways, 4) >= 0.8


@pytest.mark.xfail(strict=True, raises=UnfairShareError)
def test_known_bug_under_lasting_overload_a_liar_does_not_take_a_slow_link(run: Run) -> None:
    gateways = FullGateways(1, 0.05, 64)
    gateways.conducts = {URLS[0]: Conduct.REFUSES_UNREAD}
    if (share := share_of(run, gateways, 4)) < 0.8:
        raise UnfairShareError(f"{share:.0%} of an equal share")


@pytest.mark.parametrize("is_flood_hot", [True, False])
def test_a_flood_from_a_hot_sender_or_from_riders_leaves_the_others_their_half(
    run: Run, is_flood_hot: bool
) -> None:
    gateways, riders = FullGateways(100, 0.05, 64), count(100)

    def fares(number: int, is_hot: bool) -> list[SignedTransfer]:
        return [fare(10, 1 if is_hot else next(riders)) for _ in range(number)]

    async def story(payer: Payer) -> None:
        tasks: list[asyncio.Task[Any]] = [asyncio.create_task(gateways.order())]
        others = []
        for _ in range(80):
            tasks.append(asyncio.create_task(payer.client.deliver(fares(400, is_flood_hot), 15)))
            others.append(
                asyncio.create_task(payer.client.deliver(fares(20, not is_flood_hot), 15))
            )
            await asyncio.sleep(0.25)
        assert await asyncio.gather(*others) == [[PAID] * 20] * 80
        for task in tasks:
            task.cancel()

    run(gateways, 4, story)


def test_a_page_gets_more_time_for_as_long_as_it_is_arriving() -> None:
    async def read(pause: float) -> Any:
        async def body() -> AsyncIterator[bytes]:
            for chunk in (b"[", b"1,", b"2", b"]"):
                yield chunk
                await asyncio.sleep(pause)

        transport = httpx.MockTransport(lambda _: httpx.Response(200, content=body()))
        return await Node(SPEC, transport, URLS[0]).get("feed", {})

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(read(9)) == [1, 2]
        with pytest.raises(NodeError):
            runner.run(read(11))


def read_a_slow_page(run: Run, listed: int) -> None:
    async def story(_payer: Payer) -> None:
        link = asyncio.Lock()

        async def body() -> AsyncIterator[bytes]:
            """It takes 12 s of the link, in turns with any other."""
            for chunk in [b" "] * 119 + [b"1"]:
                async with link:
                    await asyncio.sleep(0.1)
                yield chunk

        transport = httpx.MockTransport(lambda _: httpx.Response(200, content=body()))
        nodes = [Node(SPEC, transport, url) for url in URLS[:listed]]
        assert await Reader(Endpoints(nodes, SPEC.rules)).read("feed", {}, int, 30) == 1

    run(Link(100, 0.01, {}), 1, story)


def test_a_slow_page_arrives_from_a_lone_node(run: Run) -> None:
    read_a_slow_page(run, 1)


@pytest.mark.xfail(strict=True, raises=TimeoutError)
def test_known_bug_copies_do_not_crowd_out_a_page_that_is_arriving(run: Run) -> None:
    read_a_slow_page(run, 4)


def read_among_liars_that_trickle(
    run: Run, nodes: int, is_short: bool, reads: int, ends: bool = False
) -> None:
    """Before each read the f liars have earned the first ranks. An answer that `ends` is junk."""

    async def body(is_liar: bool) -> AsyncIterator[bytes]:
        while is_liar:
            yield b" "
            await asyncio.sleep(1.9 if ends else 2)
            if ends:
                return
        yield b"1"

    def answer(request: httpx.Request) -> httpx.Response:
        return httpx.Response(200, content=body((request.url.port or 80) <= (nodes - 1) // 3))

    async def story(_payer: Payer) -> None:
        listed = [Node(SPEC, httpx.MockTransport(answer), url) for url in URLS[:nodes]]
        honest = listed[(nodes - 1) // 3 :]
        for _ in range(reads):
            reader = Reader(Endpoints(listed, SPEC.rules))
            reader._took = dict.fromkeys(honest, (0.1, time.monotonic()))
            assert await reader.read("feed", {}, int, 30, is_short=is_short) == 1

    run(Link(100, 0.01, {}), 1, story)


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize("nodes", [31, 100])
def test_liars_that_trickle_time_out_no_short_read(run: Run, nodes: int, ends: bool) -> None:
    read_among_liars_that_trickle(run, nodes, is_short=True, reads=1000, ends=ends)


def test_liars_that_trickle_seldom_time_out_a_page(run: Run) -> None:
    read_among_liars_that_trickle(run, 31, is_short=False, reads=10)


@pytest.mark.xfail(strict=True, raises=TimeoutError)
def test_known_bug_liars_that_trickle_time_out_no_page(run: Run) -> None:
    read_among_liars_that_trickle(run, 100, is_short=False, reads=3000)
