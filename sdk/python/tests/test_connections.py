"""Nodes that are given by name, under a stand-in for the system's resolver, and TLS roots."""

import asyncio
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpcore
import httpx
import pytest
from conftest import BALANCE

from tollway import Client, Folder, connections, limits

pytestmark = pytest.mark.anyio

HUNG = 3600
ACCOUNT = 4990


class Resolver:
    """`answers` has each name's delay and addresses. It never asks a name server."""

    def __init__(self) -> None:
        self.answers: dict[str, tuple[float, list[str]]] = {}
        self.asked: list[str] = []
        self.has_ended = threading.Event()

    def __call__(self, host: str | bytes, *_: Any, **__: Any) -> list[Any]:
        host = host.decode() if isinstance(host, bytes) else host
        self.asked.append(host)
        delay, addresses = self.answers.get(host, (0, []))
        self.has_ended.wait(delay)
        if not addresses:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (it, 0)) for it in addresses]


@pytest.fixture
def resolver(folder: Folder, monkeypatch: pytest.MonkeyPatch) -> Iterator[Resolver]:
    monkeypatch.setattr(socket, "getaddrinfo", resolver := Resolver())
    yield resolver
    resolver.has_ended.set()


def client_of(folder: Folder, *names: str) -> Client:
    port = httpx.URL(folder.urls[0]).port
    return Client(folder.spec, [f"http://{name}:{port}" for name in names])


async def test_a_slow_name_with_a_dead_address_is_reached(
    folder: Folder, resolver: Resolver
) -> None:
    resolver.answers["slow.test"] = limits.CONNECT_TIMEOUT + 1, ["127.0.0.2", "127.0.0.1"]
    async with client_of(folder, "slow.test") as client:
        assert (await client.balance(ACCOUNT)).balance == BALANCE


async def test_hung_look_ups_are_not_repeated_and_hold_up_nothing_else(resolver: Resolver) -> None:
    resolver.answers = {f"{n}.test": (HUNG, []) for n in range(40)}
    names = [connections.Name(host) for host in resolver.answers]
    errors = await asyncio.gather(*(it.resolve() for it in names * 3), return_exceptions=True)
    assert all("has had no answer" in str(error) for error in errors)
    assert sorted(resolver.asked) == sorted(resolver.answers)
    await asyncio.wait_for(asyncio.to_thread(int), 30)


async def test_the_last_addresses_serve_until_a_look_up_finds_others(
    resolver: Resolver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(limits, "LOOKUP_PAUSE", 0)
    name, first, second = connections.Name("a.test"), ["127.0.0.1"], ["127.0.0.2"]
    for delay, found, expected in (0, first, first), (0, [], first), (0, second, second):
        resolver.answers["a.test"] = delay, found
        async with asyncio.timeout(30):
            while await name.resolve() != expected:
                await asyncio.sleep(0.01)
    resolver.answers["a.test"] = HUNG, []
    assert await name.resolve() == second


async def test_a_look_up_that_never_ends_is_tried_again(
    resolver: Resolver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(limits, "LOOKUP_HUNG_AFTER", 1)
    name, resolver.answers["a.test"] = connections.Name("a.test"), (HUNG, [])
    with pytest.raises(httpcore.ConnectError):
        await name.resolve()
    resolver.answers["a.test"] = 0, ["127.0.0.1"]
    assert await name.resolve() == ["127.0.0.1"]


async def test_a_name_that_fails_is_in_a_reads_error_and_once_in_the_log(
    folder: Folder, resolver: Resolver, caplog: pytest.LogCaptureFixture
) -> None:
    async with client_of(folder, "unknown.test") as client:
        with pytest.raises(TimeoutError, match="cannot look up the name unknown.test"):
            await client.balance(ACCOUNT, timeout=3)
    assert caplog.text.count("the name unknown.test") == 1


def test_the_systems_authorities_are_trusted_unless_the_environment_names_others(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    make = "openssl req -x509 -newkey ed25519 -nodes -keyout key -out {0} -subj /CN={0}"
    for name in "system", "named":
        subprocess.run(make.format(name).split(), cwd=tmp_path, check=True, capture_output=True)

    def load_system(context: ssl.SSLContext) -> None:
        context.load_verify_locations(tmp_path / "system")

    def trusted() -> list[Any]:
        return [root["subject"] for root in connections.trusted_roots().get_ca_certs()]

    monkeypatch.setattr(ssl.SSLContext, "set_default_verify_paths", load_system)
    monkeypatch.delenv("SSL_CERT_FILE", raising=False)
    monkeypatch.delenv("SSL_CERT_DIR", raising=False)
    assert ((("commonName", "system"),),) in trusted()
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "named"))
    assert trusted() == [((("commonName", "named"),),)]
