"""The SDK against a running network."""

import asyncio
import json
import os
import signal
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import httpx
import pytest
from conftest import BALANCE, PAUPER, Devnet
from test_liars import ACCEPTED, ONLY_ROW, nodes_that_say, read_head, sized, u32
from test_vectors import SPEC as OTHER_NETWORK

from tollway import (
    Certificate,
    Certified,
    ChainSpec,
    Client,
    Code,
    Duplicate,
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
    Unknown,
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
        replace(Transfer.new(spec, 13, 14, 10, lifetime=5), fee_limit=0).sign(spec, key),
        payment(folder, PAUPER, lifetime=5),
    ]
    async with folder.client() as client:
        assert await client.deliver(transfers) == [
            Refused(Code.SELF_TRANSFER),
            Refused(Code.WEAK_KEY),
            Expired(Code.FEE_LIMIT_TOO_LOW),
            Expired(Code.INSUFFICIENT_RESERVE),
        ]
        with pytest.raises(RefusedError, match="unknown_account"):
            await client.balance(1_000_000)


async def test_bytes_of_another_network_are_never_called_unpaid(folder: Folder) -> None:
    transfer, key = Transfer.new(folder.spec, 17, 13, 10, lifetime=5), folder.test_key(17)
    cheaper = replace(transfer, fee_limit=0)
    foreign = [each.sign(OTHER_NETWORK, key) for each in (transfer, cheaper)]
    async with folder.client() as client:
        assert await client.deliver(foreign) == [Unknown(Code.BAD_SIGNATURE)] * 2
        assert await client.resolve(foreign) == [Unknown(Code.BAD_SIGNATURE)] * 2


async def test_nor_are_they_by_a_network_that_lacks_their_sender(folder: Folder) -> None:
    transfer = Transfer.new(folder.spec, 1_000_000, 13, 10, lifetime=-1)
    foreign = [transfer.sign(OTHER_NETWORK, folder.test_key(1_000_000))]
    async with folder.client() as client:
        assert await client.deliver(foreign) == [Unknown(Code.UNKNOWN_ACCOUNT)]
        assert await client.resolve(foreign) == [Unknown(Code.UNKNOWN_ACCOUNT)]


async def test_a_liar_under_many_names_cannot_pass_off_an_old_balance(folder: Folder) -> None:
    async with folder.client() as client, httpx.AsyncClient() as http:
        old = await client.balance(5)
        url = f"{folder.urls[0]}/v1/accounts/5?proof=true&min_height={old.height}"
        while not (recorded := await http.get(url)).is_success:
            await asyncio.sleep(0.05)
        [paid] = positions(await client.deliver([payment(folder, 5)]))
        await client.balance(5, paid.height)
    async with (
        nodes_that_say(*[recorded.content] * 3) as names,
        Client(folder.spec, [*names, *folder.urls[:3]]) as client,
    ):
        # Each starts at a different node.
        for _ in range(6):
            assert (await client.balance(5)).balance == BALANCE - 11


async def test_after_its_expiry_a_transfer_is_still_known_paid_or_unpaid(folder: Folder) -> None:
    sent, unsent = payment(folder, 15, lifetime=8), payment(folder, 15, lifetime=9)
    async with folder.client() as client:
        paid = positions(await client.deliver([sent]))
        assert await client.resolve([unsent]) == [Expired(None)]
        assert positions(await client.resolve([sent])) == paid
        assert positions(await client.deliver([sent])) == paid


async def test_a_paid_transfer_is_found_at_a_node_that_takes_no_submissions(folder: Folder) -> None:
    signed = payment(folder, 18, lifetime=8)
    async with folder.client() as client:
        [paid] = await client.deliver([signed])
    assert isinstance(paid, Certified)
    inclusion = paid.certificate.encode().removeprefix(u32(1) + signed.encode())
    certified = 200, ACCEPTED + sized(b"\1" + ONLY_ROW + inclusion)
    problem = {"type": "", "title": "", "status": 503, "certain": False, "retryable": True}
    not_ready = 503, json.dumps(problem | {"code": "not_ready"}).encode()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionResetError):
            is_submission = b"/v1/transfers" in await read_head(reader, writer)
            status, body = not_ready if is_submission else certified
            head = b"HTTP/1.1 %d -\r\nconnection: close\r\ncontent-length: %d\r\n\r\n"
            writer.write(head % (status, len(body)) + body)
            await reader.read()
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Client(folder.spec, [url]) as client:
            assert await client.deliver([signed]) == [paid]


async def test_payments_get_past_a_paused_validator(devnet: Devnet) -> None:
    os.kill(devnet.pids[0], signal.SIGSTOP)
    try:
        async with devnet.folder.client() as client:
            # They go to each node in turn.
            paid = [
                positions(await client.deliver([payment(devnet.folder, 16)]))[0] for _ in range(4)
            ]
            assert (await client.balance(16, max(paid).height)).balance == BALANCE - 4 * 11
    finally:
        os.kill(devnet.pids[0], signal.SIGCONT)


@pytest.mark.parametrize(("lifetime", "amount"), [(30, 250), (20, 251), (-1, 250)])
async def test_a_second_transfer_with_an_id_ends_with_the_one_that_holds_it(
    folder: Folder, lifetime: int, amount: int
) -> None:
    key, first = folder.test_key(60), Transfer.new(folder.spec, 60, 61, 250, lifetime=20)
    holder = first.sign(folder.spec, key)
    async with folder.client() as client:
        [paid] = await client.deliver([holder])
        assert isinstance(paid, Certified)
        # The last case expires with the holder's block, so nodes search their disks for it.
        block_time = paid.certificate.header.time_ms
        expires_at = first.expires_at + (lifetime - 20) * 1000 if lifetime > 0 else block_time
        second = replace(first, amount=amount, expires_at=expires_at).sign(folder.spec, key)
        while lifetime < 0 and (await client.latest_block()).time_ms <= block_time:
            await asyncio.sleep(0.05)
        for ask in (client.deliver, client.resolve):
            [outcome] = await ask([second])
            assert isinstance(outcome, Duplicate)
            assert (outcome.holder, outcome.position) == (holder, paid.position)
            assert outcome.certificate.verify(folder.spec) == [paid.position]


async def test_an_id_that_is_taken_after_the_expiry_makes_a_duplicate_too(folder: Folder) -> None:
    key, fare = folder.test_key(62), Transfer.new(folder.spec, 62, 61, 250)
    saved = replace(fare, expires_at=fare.expires_at - 45_000).sign(folder.spec, key)
    async with folder.client() as client:
        [paid] = positions(await client.deliver([fare.sign(folder.spec, key)]))
        for ask in (client.deliver, client.resolve):
            [outcome] = await ask([saved])
            assert isinstance(outcome, Duplicate) and outcome.position == paid


async def test_a_transfer_with_the_wrong_key_or_no_sender_is_proved_unpaid_once_it_has_expired(
    folder: Folder,
) -> None:
    spec, key = folder.spec, folder.test_key(4780)
    paid, wrong_key, no_sender = (
        Transfer.new(spec, sender, 4781, 5, lifetime=5).sign(spec, key)
        for sender in (4780, 4782, 1_000_000)
    )
    live = Transfer.new(spec, 4782, 4781, 5, lifetime=600).sign(spec, key)
    async with folder.client() as client:
        assert isinstance((await client.deliver([paid]))[0], Certified)
        while (await client.latest_block()).time_ms <= no_sender.transfer.expires_at:
            await asyncio.sleep(0.1)
        outcomes = await client.resolve([wrong_key, no_sender])
        assert list(map(type, outcomes)) == [Unknown, Unknown]
        transfers = paid, live, wrong_key, no_sender
        proofs = [await client.prove_unpaid(signed, key.public) for signed in transfers]
        assert proofs == [False, False, True, True]
        damaged = SignedTransfer(replace(paid.transfer, amount=6), paid.signature)
        with pytest.raises(ValueError, match="damaged"):
            await client.prove_unpaid(damaged, key.public)
