"""The client on a private network of four validators."""

import subprocess
from collections.abc import Iterator

import httpx
import pytest
from program import PROGRAM, running_nodes

from tollway import (
    Certified,
    Client,
    Code,
    Folder,
    NewAccount,
    Position,
    RefusedError,
    SecretKey,
    Signer,
    Transfer,
)

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module")
def private(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Folder]:
    """With k = 0 a validator attests a single height, which is the hardest case."""
    folder = tmp_path_factory.mktemp("private") / "network"
    with running_nodes(folder, "--private", "--k", "0", "--accounts", "100", "--burn-us", "0"):
        yield Folder(folder)


async def test_a_stranger_pays_and_gets_its_receipt_and_only_the_owner_reads_the_account(
    private: Folder,
) -> None:
    spec, rider = private.spec, SecretKey.generate()
    opening = Transfer.new(spec, 1, NewAccount(rider.public), 70).sign(spec, private.test_key(1))
    async with Client(spec, private.urls) as stranger:
        [outcome] = await stranger.deliver([opening])
        assert isinstance(outcome, Certified)
        opened = (await stranger.receipt(opening)).opened
        assert opened is not None
        with pytest.raises(RefusedError, match="unauthorized: this network is private"):
            await stranger.balance(opened)
    async with private.client(Signer(rider)) as owner:
        account = await owner.balance(opened, outcome.position.height)
        assert account.balance == 70 and account.height >= outcome.position.height
        for read in (owner.balance(1), owner.feed(Position(0, 0))):
            with pytest.raises(RefusedError) as refusal:
                await read
            assert refusal.value.code == Code.FORBIDDEN
    async with private.client() as operator:
        assert (await operator.balance(opened)).balance == 70
        assert (await operator.feed(outcome.position)).entries[0][0] == opening


async def test_a_credential_from_the_command_reads_the_accounts_that_it_names(
    private: Folder,
) -> None:
    out, scopes = private.path / "tills.json", "account:10-19,account:30,metrics,weight:5"
    issue = ["credential", "issue", "--dir", str(private.path), "--name", "Café tills"]
    subprocess.run([PROGRAM, *issue, "--scope", scopes, "--out", str(out)], check=True)
    async with private.client(Signer.load(out)) as client:
        assert [(await client.balance(it)).balance for it in (19, 30)] == [1_000_000] * 2
        with pytest.raises(RefusedError, match="forbidden"):
            await client.balance(20)


async def test_one_validator_is_not_believed_however_often_it_is_listed(private: Folder) -> None:
    signer, url = Signer(private.test_key(5)), private.urls[0]
    async with Client(private.spec, [url, url.replace("127.0.0.1", "localhost")], signer) as client:
        with pytest.raises(TimeoutError):
            await client.balance(5, timeout=3)

    headers = {"authorization": f"Bearer {signer.token(private.spec, url)}"}
    path = f"{url}/v1/accounts/5/attestation"
    while (answer := httpx.get(path, headers=headers, trust_env=False)).status_code == 503:
        pass
    assert answer.json()["account"]["account"] == 5
