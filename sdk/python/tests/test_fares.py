"""Splits, holds, lost cards, cancels, taps and mandates."""

import asyncio
import os
import pty
import subprocess

import pytest
from conftest import BALANCE, PAUPER
from program import PROGRAM
from test_examples import final_balance
from test_orders import ago

from tollway import (
    Cancelled,
    Certified,
    Client,
    Code,
    Declined,
    Duplicate,
    Folder,
    Mandate,
    MandateReport,
    Order,
    Paid,
    SecretKey,
    Tap,
    Terms,
    Transfer,
    with_key,
    with_reference,
)
from tollway.transfer import Payee

pytestmark = pytest.mark.anyio


async def paid(client: Client, key: SecretKey, sender: int, payee: Payee, amount: int = 0) -> Paid:
    outcome = await client.pay(repr(payee), ago(0), sender, payee, amount, key)
    assert isinstance(outcome, Paid) and outcome.signed.transfer.payee == payee
    return outcome


async def test_a_split_a_hold_and_a_tap_are_paid_by_order(folder: Folder) -> None:
    card, gate, other = 4730, 4731, 4732
    card_key, gate_key = map(folder.test_key, (card, gate))
    split = with_reference(Terms.split([(gate, 200), (other, 50)]), b"trip-7")
    tap = Tap(card, gate, 15, counter=1, valid_until=ago(-3600)).sign(folder.spec, card_key)
    assert [tap.is_signed_by(folder.spec, it.public) for it in (card_key, gate_key)] == [
        True,
        False,
    ]
    async with folder.client() as client:
        hold, *_ = await asyncio.gather(
            paid(client, card_key, card, Terms.hold(gate, 3600), 900),
            paid(client, card_key, card, split, 250),
            paid(client, gate_key, gate, tap.present(), 15),
        )
        [held] = (await client.balance(card, hold.position.height)).profile["holds"]
        last = await paid(client, gate_key, gate, Terms.capture(card, hold.position), 340)
        while (statement := await client.statement(card)).last_height < last.position.height:
            await asyncio.sleep(0.05)
    assert held["amount"] == "900"
    assert {(line.kind, line.change, line.reference) for line in statement.lines} == {
        ("split", -251, b"trip-7"),
        ("hold", -1, b""),
        ("tap", -15, b""),
        ("capture", -340, b""),
    }


async def test_a_lost_card_is_frozen_and_gets_a_new_key(folder: Folder) -> None:
    issuer, issuer_key, lost, new = (
        4733,
        folder.test_key(4733),
        SecretKey.generate(),
        SecretKey.generate(),
    )
    async with folder.client() as client:
        opening = await paid(client, issuer_key, issuer, Terms.open(lost.public, issuer), 500)
        card = (await client.receipt(opening.signed)).opened
        assert card is not None
        await client.receipt((await paid(client, issuer_key, issuer, Terms.freeze(card))).signed)
        theft = client.pay_each([(Order("theft", ago(0), card, 1, 5), lost)])
        assert await anext(theft) == (0, Declined(Code.FROZEN))
        await theft.aclose()
        await paid(client, issuer_key, issuer, Terms.replace_key(card, new.public))
        await paid(client, new, card, with_key(issuer, new.public), 99)
    assert await final_balance(folder, card) == 400


async def test_a_declined_order_is_cancelled_for_good_and_a_paid_one_is_not(folder: Folder) -> None:
    rider, till, placed_at = 4734, 4735, ago(0)
    key, till_key, paupers_key = map(folder.test_key, (rider, till, PAUPER))
    async with folder.client() as client:
        outcomes = await asyncio.gather(
            client.pay("dear", placed_at, rider, till, 2 * BALANCE, key, or_cancel=True),
            client.pay("empty", placed_at, PAUPER, till, 5, paupers_key, or_cancel=till_key),
            client.cancel(Order("unsent", placed_at - 65_000, rider, till, 5), key),
            client.pay("fair", placed_at, rider, till, 5, key, or_cancel=True),
        )
        again = await asyncio.gather(
            client.pay("dear", placed_at, rider, till, 5, key),
            client.pay("empty", placed_at, PAUPER, till, 5, paupers_key),
            client.pay("unsent", placed_at - 65_000, rider, till, 5, key),
            client.cancel(Order("fair", placed_at, rider, till, 5), key),
        )
    assert list(map(type, outcomes)) == list(map(type, again)) == [Cancelled] * 3 + [Paid]
    assert await final_balance(folder, till) == BALANCE + 5 - 1


async def test_a_signed_transfer_is_cancelled_by_its_sender_or_its_payee(folder: Folder) -> None:
    spec, (key, payees_key) = folder.spec, map(folder.test_key, (4736, 4737))
    fares = [Transfer.new(spec, 4736, 4737, 5).sign(spec, key) for _ in range(2)]
    cancels = [
        fares[0].transfer.cancel(spec).sign(spec, key),
        fares[1].decline(spec).sign(spec, payees_key),
    ]
    async with folder.client() as client:
        assert all(isinstance(outcome, Certified) for outcome in await client.deliver(cancels))
        outcomes = await client.deliver(fares)
    assert [outcome.holder for outcome in outcomes if isinstance(outcome, Duplicate)] == cancels


def test_a_reader_refuses_a_tap_that_names_another_key_than_its_signers(folder: Folder) -> None:
    key, other = map(folder.test_key, (5, 6))
    for named in key, other:
        tap = Tap(5, 2, 15, counter=1, valid_until=ago(-60), key=named.public)
        assert tap.sign(folder.spec, key).is_signed_by(folder.spec, key.public) == (named is key)


def test_a_kind_is_a_name_and_not_a_number() -> None:
    assert with_reference(Terms.of("pay", to=1), b"") == 1
    with pytest.raises(ValueError):
        with_reference(Terms('{"kind": 0, "to": 1}'), b"")


async def test_or_cancel_waits_out_a_certified_grant_and_cancels_without_one(
    folder: Folder,
) -> None:
    card, issuer, till, key = 4790, 4791, 4792, folder.test_key
    async with folder.client() as client:

        async def ends(name: str, sender: int, payee: Payee, amount: int) -> type:
            order = name, ago(0), sender, payee, amount, key(sender)
            return type(await client.pay(*order, or_cancel=key(till) if payee == till else True))

        assert await ends("stranger", issuer, Terms.freeze(card), 0) == Cancelled
        await paid(client, key(card), card, Terms.set_controller(card, issuer))
        assert await ends("controller", issuer, Terms.freeze(card), 0) == Paid
        assert await ends("frozen", card, till, 5) == Cancelled
        await paid(client, key(issuer), issuer, Terms.unfreeze(card))
        assert await ends("unfrozen", card, till, 5) == Paid
        assert await ends("nobody", issuer, 1_000_000, 5) == Cancelled


async def test_or_cancel_waits_for_a_top_up_and_cancels_the_capture_of_a_used_hold(
    folder: Folder,
) -> None:
    card, bank, gate, key = 4793, 4794, 4795, folder.test_key
    async with folder.client() as client:
        await paid(client, key(card), card, bank, BALANCE - 1)
        await paid(client, key(bank), bank, card, 1000)
        tap_in = "in", ago(0), card, Terms.hold(gate, 7200), 900, key(card)
        hold = await client.pay(*tap_in, or_cancel=key(gate))
        assert isinstance(hold, Paid)
        declines: list[Declined] = []
        for name, ending in ("out", Paid), ("again", Cancelled):
            assert declines == []
            tap_out = name, ago(0), gate, Terms.capture(card, hold.position), 100, key(gate)
            outcome = await client.pay(*tap_out, on_decline=declines.append, or_cancel=True)
            assert isinstance(outcome, ending)
    assert declines == [Declined(Code.UNKNOWN_HOLD)]


@pytest.mark.parametrize("by_order", [False, True])
def test_the_command_tells_a_terminal_at_once_that_a_capture_is_declined(
    folder: Folder, by_order: bool
) -> None:
    words = f"capture --hold 4796-{4797 + by_order}-1000000-0 --amount 1 --dir {folder.path}"
    order = ["--order", "out", "--placed-at", str(ago(0))] if by_order else []
    screen, terminal = pty.openpty()
    with subprocess.Popen([PROGRAM, *words.split(), *order], stderr=terminal) as command:
        os.close(terminal)
        with open(screen) as lines:
            first = next(line for line in lines if "unknown_hold" in line)
            command.kill()
    assert first.startswith("It is declined (unknown_hold")


async def test_an_operator_draws_from_keyless_riders_within_their_caps(folder: Folder) -> None:
    issuer, operator, other = 4860, 4861, 4862
    issuer_key, key = map(folder.test_key, (issuer, operator))
    daily = Mandate(operator, 800, 86_400, resets_at=ago(-3600))
    cards = [(SecretKey.generate().public, amount) for amount in (250, 2000)]
    async with folder.client() as client:
        opened = await client.open_accounts(
            "keyless", ago(0), issuer, cards, issuer_key, controller=issuer, mandate=daily
        )
        poor, rich = (opening.account or 0 for opening in opened)
        hold, *_ = await asyncio.gather(
            paid(client, key, operator, Terms.draw(rich, hold_seconds=3600), 500),
            paid(client, key, operator, Terms.draw(poor), 250),
            paid(client, key, operator, Terms.draw(rich, [(operator, 200), (other, 50)]), 250),
        )
        declines: list[Declined] = []
        fare = ago(0), operator, Terms.draw(rich), 51, key
        over = await client.pay("over", *fare, on_decline=declines.append, or_cancel=True)
        assert isinstance(over, Cancelled) and declines == [Declined(Code.OVER_CAP)]
        assert await client.mandate(rich, operator) == MandateReport(daily, used=750, left=50)

        await paid(client, issuer_key, issuer, Terms.revoke(rich, operator))
        last = await paid(client, key, operator, Terms.capture(rich, hold.position), 340)
        balances = await client.balances([poor, rich], last.position.height)
        assert [it and it.balance for it in balances] == [0, 1410]
        assert await client.mandate(rich, operator) is None
        await paid(client, issuer_key, issuer, Terms.mandate(rich, daily))
        await paid(client, key, operator, Terms.draw(rich), 210)
