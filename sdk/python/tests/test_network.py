"""The SDK against a running network."""

import asyncio
import os
import signal
from pathlib import Path

import pytest
from conftest import BALANCE, PAUPER, Devnet

from tollway import (
    Certificate,
    Certified,
    ChainSpec,
    Code,
    Expired,
    Folder,
    NewAccount,
    Outcome,
    Position,
    Refused,
    RefusedError,
    SecretKey,
    SignedTransfer,
    Transfer,
)

pytestmark = pytest.mark.anyio


def payment(folder: Folder, sender: int, lifetime: float | None = None) -> SignedTransfer:
    transfer = Transfer.new(folder.spec, sender, 4999, 10, lifetime)
    return transfer.sign(folder.spec, folder.test_key(sender))


def positions(outcomes: list[Outcome]) -> list[Position]:
    assert [outcome for outcome in outcomes if not isinstance(outcome, Certified)] == []
    return [outcome.position for outcome in outcomes if isinstance(outcome, Certified)]


async def test_a_batch_delivered_twice_and_resolved_is_paid_once(folder: Folder) -> None:
    transfers = [payment(folder, 10) for _ in range(2500)]
    async with folder.client() as client:
        first = positions(await client.deliver(transfers))
        assert len(set(first)) == len(transfers)
        assert positions(await client.deliver(transfers)) == first
        assert positions(await client.resolve(transfers)) == first
        account = await client.balance(10, min_height=max(first).height)
    assert account.balance == BALANCE - 2500 * 11


async def test_a_saved_certificate_verifies_with_genesis_alone(folder: Folder) -> None:
    signed = payment(folder, 11)
    async with folder.client() as client:
        [outcome] = await client.deliver([signed])
    assert isinstance(outcome, Certified)
    saved = Certificate.decode(outcome.certificate.encode())
    assert saved.transfers == (signed,)
    assert saved.verify(ChainSpec.load(folder.path / "genesis.json")) == [outcome.position]


async def test_a_new_account_spends_with_its_own_key(folder: Folder, tmp_path: Path) -> None:
    spec, path = folder.spec, tmp_path / "key"
    SecretKey.generate().save(path)
    assert path.stat().st_mode & 0o777 == 0o600
    key = SecretKey.load(path)
    opening = Transfer.new(spec, 12, NewAccount(key.public), 500)
    signed = opening.sign(spec, folder.test_key(12))
    async with folder.client() as client:
        positions(await client.deliver([signed]))
        receipt = await client.receipt(signed)
        assert receipt.opened is not None and receipt.fee == spec.rules.opening_fee
        spending = Transfer.new(spec, receipt.opened, 12, 99).sign(spec, key)
        [position] = positions(await client.deliver([spending]))
        assert (await client.balance(receipt.opened, position.height)).balance == 400


async def test_what_cannot_be_paid_ends_in_a_certain_no(folder: Folder) -> None:
    spec, key = folder.spec, folder.test_key(13)
    transfers = [
        Transfer.new(spec, 13, 13, 10).sign(spec, key),
        Transfer.new(spec, 13, NewAccount(bytes(32)), 10).sign(spec, key),
        Transfer.new(spec, 14, 13, 10).sign(spec, key),
        payment(folder, PAUPER, lifetime=5),
    ]
    async with folder.client() as client:
        assert await client.deliver(transfers) == [
            Refused(Code.SELF_TRANSFER),
            Refused(Code.WEAK_KEY),
            Refused(Code.BAD_SIGNATURE),
            Expired(Code.INSUFFICIENT_RESERVE),
        ]
        with pytest.raises(RefusedError, match="unknown_account"):
            await client.balance(1_000_000)


async def test_after_its_expiry_a_transfer_is_still_known_paid_or_unpaid(folder: Folder) -> None:
    sent, unsent = payment(folder, 15, lifetime=8), payment(folder, 15, lifetime=9)
    async with folder.client() as client:
        paid = positions(await client.deliver([sent]))
        assert await client.resolve([unsent]) == [Expired(None)]
        assert positions(await client.resolve([sent])) == paid
        assert positions(await client.deliver([sent])) == paid


async def test_payments_get_past_a_paused_validator(devnet: Devnet) -> None:
    os.kill(devnet.pids[0], signal.SIGSTOP)
    try:
        async with devnet.folder.client() as client:
            # One starts at each node.
            deliveries = [client.deliver([payment(devnet.folder, 16)]) for _ in range(4)]
            paid = [positions(outcomes)[0] for outcomes in await asyncio.gather(*deliveries)]
            assert (await client.balance(16, max(paid).height)).balance == BALANCE - 4 * 11
    finally:
        os.kill(devnet.pids[0], signal.SIGCONT)
