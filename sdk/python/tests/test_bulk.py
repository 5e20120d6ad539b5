"""Many payments, accounts and reads in one call."""

import pickle
from collections.abc import Iterator
from contextlib import aclosing

import pytest
from conftest import BALANCE, PAUPER
from test_orders import ago

from tollway import Certificate, Code, Declined, Folder, Order, Paid, Position, SecretKey, Terms

pytestmark = pytest.mark.anyio


async def test_a_decline_comes_as_provisional_and_holds_up_no_other_fare(folder: Folder) -> None:
    riders, placed_at = [PAUPER, *[4720] * 200], ago(0)
    orders = [Order(str(n), placed_at, rider, 4721, 5) for n, rider in enumerate(riders)]
    async with folder.client() as client:
        updates = client.pay_each((it, folder.test_key(it.sender)) for it in orders)
        async with aclosing(updates):
            heard = dict([await anext(updates) for _ in orders])
        declined, *rest = (heard[index] for index in range(len(orders)))
        assert isinstance(declined, Declined) and declined.provisional
        assert declined.code == Code.INSUFFICIENT_RESERVE
        paid = [each for each in rest if isinstance(each, Paid)]
        receipts = await client.receipts(each.signed for each in paid)

        fed = list[object]()
        async with aclosing(client.follow(Position(0, 0), account=4721)) as pages:
            while len(fed) < len(paid):
                fed += (await anext(pages)).entries
    assert set(fed) == set(zip((each.signed for each in paid), receipts, strict=True))
    for order, payment in zip(orders[1:], paid, strict=True):
        assert order.is_paid_by(payment.signed.transfer)
        alone = Certificate.decode(payment.certificate.only(payment.position).encode())
        assert alone.transfers == (payment.signed,)
        assert alone.verify(folder.spec) == [payment.position]


async def test_orders_are_taken_only_as_fast_as_they_are_answered(
    folder: Folder, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tollway._bulk._PART_ORDERS", 10)
    monkeypatch.setattr("tollway._bulk._UNANSWERED_ORDERS_MAX", 30)
    # The declined ones alone would fill that.
    riders, placed_at, taken = [PAUPER] * 40 + [4740] * 95, ago(0), list[int]()

    def orders() -> Iterator[tuple[Order, SecretKey]]:
        for n, rider in enumerate(riders):
            taken.append(n)
            yield Order(f"part {n}", placed_at, rider, 4741, n + 1), folder.test_key(rider)

    async with folder.client() as client, aclosing(client.pay_each(orders())) as updates:
        heard = {}
        for answered in range(len(riders)):
            index, heard[index] = await anext(updates)
            assert len(taken) < answered + 40
    assert all(isinstance(heard[n], Declined) for n in range(40))
    amounts = [it.signed.transfer.amount for _, it in sorted(heard.items()) if isinstance(it, Paid)]
    assert amounts == list(range(41, 136))
    assert pickle.loads(pickle.dumps(heard[40])) == heard[40]


async def test_accounts_are_opened_once_and_funded(folder: Folder) -> None:
    riders = [(SecretKey.generate().public, amount) for amount in range(600)]
    batch = "riders", ago(0), 4722, riders, folder.test_key(4722)
    async with folder.client() as client:
        opened, again = [await client.open_accounts(*batch) for _ in range(2)]
        numbers = [each.account for each in opened if each.account]
        assert numbers == [each.account for each in again]
        height = (await client.latest_block()).height
        balances = await client.balances([*numbers, 1_000_000], height)
    assert [each and each.balance for each in balances] == [*range(600), None]


async def test_accounts_are_opened_with_their_controller(folder: Folder) -> None:
    cards, key = [(SecretKey.generate().public, 5)], folder.test_key(4726)
    async with folder.client() as client:
        [card] = await client.open_accounts("cards", ago(0), 4726, cards, key, controller=4726)
        assert card.account
        frozen = await client.pay("lost", ago(0), 4726, Terms.freeze(card.account), 0, key)
    assert isinstance(frozen, Paid)


async def test_an_account_that_cannot_be_afforded_withholds_no_other_number(folder: Folder) -> None:
    riders = [(SecretKey.generate().public, amount) for amount in (30, 10**15, 40)]
    async with folder.client() as client:
        key = folder.test_key(4723)
        opened = await client.open_accounts("cards", ago(0), 4723, riders, key, timeout=15)
        assert [each.account is not None for each in opened] == [True, False, True]
        numbers = [each.account for each in opened if each.account]
        balances = await client.balances(numbers, (await client.latest_block()).height)
    assert [each and each.balance for each in balances] == [30, 40]


async def test_one_key_in_two_rows_is_refused_and_nothing_is_opened(folder: Folder) -> None:
    one, other = (SecretKey.generate().public for _ in range(2))
    riders, key = [(one, 500), (other, 500), (one, 500)], folder.test_key(4725)
    async with folder.client() as client:
        with pytest.raises(ValueError, match="rows 0 and 2 have the same key"):
            await client.open_accounts("tills", ago(0), 4725, riders, key)
        assert (await client.balance(4725)).spendable == BALANCE
