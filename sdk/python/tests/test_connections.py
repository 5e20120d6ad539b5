"""A node that cannot be reached is reported with the cause."""

import socket
import ssl
import subprocess
from pathlib import Path

import pytest
from test_liars import CERTIFIED, TRANSFERS, nodes_that_say
from test_vectors import SPEC

from tollway import Certified, Client, Unknown

pytestmark = pytest.mark.anyio


async def assert_named(url: str, cause: str) -> None:
    async with Client(SPEC, [url]) as client:
        [outcome] = await client.deliver(TRANSFERS, timeout=3)
        assert isinstance(outcome, Unknown) and cause in repr(outcome)
        with pytest.raises(TimeoutError, match=cause):
            await client.balance(1, timeout=3)


async def test_a_closed_port_is_named() -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        await assert_named(f"http://127.0.0.1:{closed.getsockname()[1]}", "Connection refused")


async def test_a_certificate_is_named_unless_the_environment_trusts_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    make = "openssl req -x509 -newkey ed25519 -nodes -keyout {0}.key -out {0} -subj /CN={0}"
    make += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for name in "node", "stranger":
        subprocess.run(make.format(name).split(), cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "node", tmp_path / "node.key")
    monkeypatch.delenv("SSL_CERT_DIR", raising=False)

    async with nodes_that_say(CERTIFIED, tls=tls) as [url]:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "stranger"))
        await assert_named(url, "invalid peer certificate")
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "node"))
        async with Client(SPEC, [url]) as client:
            assert isinstance((await client.deliver(TRANSFERS))[0], Certified)


@pytest.mark.parametrize("urls", [[], ["127.0.0.1:1"]])
def test_a_missing_or_malformed_address_is_an_error_at_once(urls: list[str]) -> None:
    with pytest.raises(ValueError, match="address"):
        Client(SPEC, urls)
