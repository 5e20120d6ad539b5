"""The feed and statements, from a validator and its follower."""

import asyncio
import json
from collections.abc import Iterator
from typing import Any

import httpx
import pytest
from program import running_nodes
from test_liars import nodes_that_say
from test_network import positions

from tollway import (
    Client,
    FeedPage,
    Folder,
    NewAccount,
    Position,
    RefusedError,
    SecretKey,
    SignedTransfer,
    StatementLine,
    Terms,
    Transfer,
    with_reference,
)

pytestmark = pytest.mark.anyio

Ledger = dict[Position, SignedTransfer]


@pytest.fixture
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Folder]:
    path = tmp_path_factory.mktemp("history") / "network"
    options = "--validators 1 --followers 1 --accounts 9 --burn-us 0 --block-interval-ms 100"
    with running_nodes(path, *options.split()):
        yield Folder(path)


@pytest.fixture
async def ledger(folder: Folder) -> Ledger:
    """Account 1 pays account 2 four times and opens account 9, and is paid once."""
    payments: list[tuple[int, int | NewAccount, int]] = [(1, 2, amount) for amount in range(1, 5)]
    payments += [(1, NewAccount(SecretKey.generate().public), 5), (3, 1, 6)]
    spec = folder.spec
    signed = [Transfer.new(spec, *it).sign(spec, folder.test_key(it[0])) for it in payments]
    async with folder.client() as client:
        return dict(sorted(zip(positions(await client.deliver(signed)), signed, strict=True)))


async def test_the_feed_gives_each_transfer_once_in_order(folder: Folder, ledger: Ledger) -> None:
    cursor, entries = Position(0, 0), []
    async with folder.client() as client:
        while cursor <= max(ledger):
            page = await client.feed(cursor, limit=4)
            assert len(page.entries) <= 4
            entries += page.entries
            cursor = page.next

    assert [(receipt.position, signed) for signed, receipt in entries] == list(ledger.items())
    assert [(it.opened, it.fee) for _, it in entries if it.opened] == [(9, 100)]


async def test_a_page_that_skips_repeats_or_stands_still_is_rejected(
    folder: Folder, ledger: Ledger
) -> None:
    cursor = Position(min(ledger).height, 0)
    async with Client(folder.spec, folder.urls[:1]) as client:
        await client.receipt(ledger[cursor])
    url = f"{folder.urls[0]}/v1/feed"
    true, earlier = (
        httpx.get(url, params={"height": cursor.height - back}, trust_env=False).json()
        for back in (0, 1)
    )
    first, *rest = entries = true["entries"]
    beyond = first | {"receipt": first["receipt"] | {"position": true["next"]}}
    lies: list[Any] = [{"entries": it} for it in ([], rest, [first, first], [*entries, beyond])]

    async def read(page: Any, timeout: float) -> FeedPage:
        async with (
            nodes_that_say(json.dumps(page).encode()) as urls,
            Client(folder.spec, urls) as client,
        ):
            return await client.feed(cursor, timeout=timeout)

    async def assert_rejected(lie: Any) -> None:
        with pytest.raises(TimeoutError, match="answer is false"):
            await read(true | lie, 3)

    assert (await read(true, 60)).next == (cursor.height + 1, 0)
    await asyncio.gather(*map(assert_rejected, [*lies, {"block": earlier["block"], "entries": []}]))


async def test_a_statement_comes_from_the_follower_in_pages(folder: Folder, ledger: Ledger) -> None:
    async with folder.client() as client, asyncio.timeout(120):
        while (await client.statement(1)).last_height < max(ledger).height:
            await asyncio.sleep(0.05)
        lines: list[StatementLine] = []
        start = None
        for _ in range(2):
            page = await client.statement(1, start, limit=4)
            lines, start = lines + page.lines, page.next
        assert start is None
        assert (await client.statement(1, newest_first=True)).lines == lines[::-1]
        before = lines[0].position.height - 1
        assert (await client.statement(1, until_height=before)).lines == []
        assert sum(line.change for line in (await client.statement(0)).lines) == 105

    assert [(it.position, it.id) for it in lines] == [
        (position, signed.transfer.id) for position, signed in ledger.items()
    ]
    changes = {(line.change, line.other) for line in lines}
    assert changes == {(-2, 2), (-3, 2), (-4, 2), (-5, 2), (-105, 9), (6, 3)}


async def test_with_no_follower_a_statement_is_refused(folder: Folder) -> None:
    async with Client(folder.spec, folder.urls[:1]) as client:
        with pytest.raises(RefusedError, match="not_found"):
            await client.statement(1)


async def test_a_page_of_splits_ends_early_and_one_is_found_by_its_reference(
    folder: Folder,
) -> None:
    spec, key = folder.spec, folder.test_key(1)
    split = Terms.split([(payee, 1) for payee in (0, 2, 3, 4, 5, 6, 7, 8)])
    terms = [with_reference(split, b"%d" % number) for number in range(2600)]
    async with folder.client() as client:
        paid = positions(
            await client.deliver([Transfer.new(spec, 1, it, 8).sign(spec, key) for it in terms])
        )
        while (found := await client.statement(2, reference=b"77")).last_height < max(paid).height:
            await client.latest_block()
    assert [line.position for line in found.lines] == [paid[77]]

    cursor, pages = {"height": 0, "index": 0}, []
    while cursor["height"] <= max(paid).height:
        url = f"{folder.urls[1]}/v1/entries"
        answer = httpx.get(url, params=cursor, trust_env=False, timeout=60).json()
        cursor = answer["next"]
        pages.append(FeedPage.from_json(answer))
    assert max(len(page.entries) for page in pages) <= 2500
    postings = [posting for page in pages for posting in page.postings()]
    assert [it.position for it in postings if it.kind == "fee"] == sorted(paid)
    assert sum(it.amount for it in postings if it.kind == "payment") == 8 * len(paid)
