"""Every refusal, from one liar and from all nodes, through each call."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import aclosing

import pytest
from program import running_nodes
from test_liars import nodes_that_say, refused
from test_vectors import SPEC

from tollway import (
    Client,
    Code,
    Declined,
    Folder,
    Key,
    Order,
    OrderOutcome,
    Paid,
    SecretKey,
    Terms,
    Transfer,
    Unknown,
)

pytestmark = pytest.mark.anyio

PLENTY = 120

#: Those that decline a plain payment.
DECLINES = """insufficient_reserve unknown_account bad_signature accounts_full not_enabled wrong_key
    frozen too_many_holds over_hold not_controller tap_used tap_expired no_mandate over_cap
    too_many_mandates""".split()  # noqa: SIM905


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Folder]:
    path = tmp_path_factory.mktemp("refusals") / "network"
    with running_nodes(path, "--accounts", "100", "--burn-us", "0"):
        yield Folder(path)


def now() -> int:
    return round(time.time() * 1000)


async def first_answer(
    call: str, client: Client, order: Order, key: Key, limit: float
) -> Declined | OrderOutcome:
    if call.startswith("pay_within"):
        return await client.pay_within(order, key, limit, or_cancel=call.endswith("or_cancel"))
    updates = client.pay_each([(order, key)], limit, or_cancel=call.endswith("or_cancel"))
    async with aclosing(updates):
        return (await anext(updates))[1]


CALLS = ["pay_within", "pay_within or_cancel", "pay_each", "pay_each or_cancel"]


@pytest.mark.parametrize("call", CALLS)
async def test_no_code_from_one_liar_declines_or_ends_a_funded_order(
    folder: Folder, call: str
) -> None:
    honest = folder.urls[0]

    async def pay_until_the_liar_is_asked(code: Code, rider: int) -> None:
        asked: list[float] = []
        async with nodes_that_say(refused(code), asked=asked) as [liar]:
            while not asked:
                order, client = Order(call, now(), rider, 2, 5), Client(folder.spec, [liar, honest])
                answer = await first_answer(call, client, order, folder.test_key(rider), PLENTY)
                assert isinstance(answer, Paid), (code, answer)

    await asyncio.gather(*map(pay_until_the_liar_is_asked, Code, range(10, 100)))


@pytest.mark.parametrize("call", ["pay_within", "pay_each"])
async def test_all_nodes_decline_an_order_only_for_a_reason_of_its_own(call: str) -> None:
    async def ask(code: Code) -> None:
        async with nodes_that_say(*[refused(code)] * 4) as urls:
            order, limit = Order("fare", now(), 1, 2, 5), PLENTY if code in DECLINES else 1
            answer = await first_answer(
                call, Client(SPEC, urls), order, SecretKey.generate(), limit
            )
            is_right = answer == Declined(code) if code in DECLINES else isinstance(answer, Unknown)
            assert is_right, (code, answer)

    # Away from a gate a refusal of the key is looked into first, which takes a real network.
    about_keys = [Code.BAD_SIGNATURE, Code.WRONG_KEY] if call == "pay_each" else []
    await asyncio.gather(*(ask(code) for code in Code if code not in about_keys))


async def test_a_certificate_counts_only_the_transfers_of_its_slice(folder: Folder) -> None:
    async with folder.client() as client:
        for number in range(10):
            paid = await client.pay(str(number), now(), 3, 4, 1, folder.test_key(3))
            assert isinstance(paid, Paid) and 1 <= paid.certificate.header.transfers <= 10


async def test_an_opening_with_no_controller_is_paid_by_every_client(folder: Folder) -> None:
    terms, key, placed_at = Terms.open(SecretKey.generate().public, None), folder.test_key(1), now()
    for _ in range(2):
        async with folder.client() as client:
            assert isinstance(await client.pay("card", placed_at, 1, terms, 5, key), Paid)
    assert not isinstance(Transfer.new(folder.spec, 1, terms, 5).payee, Terms)
