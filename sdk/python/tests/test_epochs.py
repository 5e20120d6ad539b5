import asyncio
import json
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from program import PROGRAM, running_nodes

from tollway import (
    ChainSpec,
    Client,
    Folder,
    Order,
    Paid,
    ProofError,
    TollwayError,
    Transfer,
    add_epochs,
)


@pytest.fixture(scope="module")
def changed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Folder]:
    """A network whose fee has risen to 9, and then fallen to 3."""
    path = tmp_path_factory.mktemp("changed") / "network"
    with running_nodes(path, "--burn-us", "0", "--block-interval-ms", "100"):
        for fee in "93":
            change = [PROGRAM, "change", "--dir", str(path), "--fee", fee, "--notice", "0s"]
            subprocess.run(change, check=True)
        yield Folder(path)


def from_genesis(folder: Folder) -> ChainSpec:
    return ChainSpec.load(folder.path / "genesis.json")


@pytest.mark.anyio
async def test_a_new_client_pays_the_new_fee_on_its_first_attempt(changed: Folder) -> None:
    spec, placed_at = from_genesis(changed), round(time.time() * 1000)
    async with Client(spec, changed.urls) as client:
        paid = await client.pay("1", placed_at, 1, 2, 10, changed.test_key(1))
    assert isinstance(paid, Paid)
    assert paid.signed.transfer.expires_at == placed_at + spec.rules.lifetime_max_ms // 2
    async with Client(from_genesis(changed), changed.urls) as client:
        assert (await client.receipt(paid.signed)).fee == 3


@pytest.mark.anyio
async def test_a_new_client_signs_its_own_transfer_for_the_fee_in_force(
    changed: Folder, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tollway.client._ENTERING_TIMEOUT", 120)
    spec = from_genesis(changed)
    async with Client(spec, changed.urls):
        assert Transfer.new(spec, 1, 2, 10).fee_limit == 3


def test_an_orders_next_attempt_is_for_the_fee_that_has_been_learnt_since(changed: Folder) -> None:
    spec = from_genesis(changed)
    attempts = Order("1", round(time.time() * 1000), 1, 2, 10).attempts(spec)
    assert next(attempts).fee_limit == 1
    until_the_rise = json.loads((changed.path / "epochs.json").read_bytes())["epochs"][:3]
    add_epochs(spec, {"epochs": until_the_rise})
    assert [attempt.fee_limit for attempt in attempts] == [9] * 19


@pytest.mark.anyio
async def test_a_fee_that_is_no_longer_in_force_is_not_signed_for(changed: Folder) -> None:
    spec = from_genesis(changed)
    async with Client(spec, changed.urls) as client:
        await client.learn_epochs()
    assert [epoch.rules.fee for epoch in spec.epochs] == [1, 1, 9, 3]
    assert spec.epochs == changed.spec.epochs
    assert Transfer.new(spec, 1, 2, 10).fee_limit == 3


@pytest.mark.anyio
async def test_an_order_is_still_paid_after_a_rise_to_the_highest_fee(tmp_path: Path) -> None:
    path, placed_at = tmp_path / "network", int(time.time() * 1000)
    with running_nodes(path, "--burn-us", "0", "--block-interval-ms", "100"):
        for fee in "2", str(2**64 - 1):
            change = [PROGRAM, "change", "--dir", str(path), "--fee", fee, "--notice", "0s"]
            await asyncio.to_thread(subprocess.run, change, check=True)
            folder = Folder(path)
            async with Client(folder.spec, folder.urls) as client:
                paid = await client.pay("1", placed_at, 1, 2, 10, folder.test_key(1))
            assert isinstance(paid, Paid)


def saved_boundary(folder: Folder, epoch: int) -> bytes:
    saved = json.loads((folder.path / "epochs.json").read_bytes())
    return bytes.fromhex(saved["epochs"][epoch]["boundary"])


def test_a_boundary_needs_the_epoch_before(changed: Folder) -> None:
    epochs = json.loads((changed.path / "epochs.json").read_bytes())["epochs"]
    with pytest.raises(ProofError):
        add_epochs(from_genesis(changed), {"epochs": epochs[2:]})


def test_no_damaged_boundary_is_accepted(changed: Folder) -> None:
    rng, accepted = random.Random(0), []
    sound = json.loads((changed.path / "epochs.json").read_bytes())["epochs"]
    before = {epoch: from_genesis(changed) for epoch in (1, 2, 3)}
    for epoch, spec in before.items():
        add_epochs(spec, {"epochs": sound[:epoch]})
    for _ in range(1000):
        damaged = bytearray(saved_boundary(changed, epoch := rng.randint(1, 3)))
        damaged[rng.randrange(len(damaged))] ^= 1 << rng.randrange(8)
        damaged = damaged[: rng.choice([None, None, rng.randrange(1, len(damaged))])]
        with suppress(TollwayError):
            add_epochs(before[epoch], {"epochs": [sound[epoch] | {"boundary": damaged.hex()}]})
            accepted.append(damaged.hex())
    assert accepted == []
