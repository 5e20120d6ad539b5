"""The SDK against scripted nodes that replay, withhold or bend the test vectors."""

import asyncio
import hashlib
import itertools
import json
import math
import re
import ssl
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import pytest
from test_vectors import SPEC, VECTORS, signed

from tollway import Certificate, Certified, Client, Code, Duplicate, Expired, SecretKey, Unknown
from tollway.transfer import SignedTransfer

pytestmark = pytest.mark.anyio


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def u16(value: int) -> bytes:
    return value.to_bytes(2, "little")


def u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def sized(data: bytes) -> bytes:
    return u32(len(data)) + data


async def read_head(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bytes:
    """That of a request in HTTP/1.1. Like nginx, it refuses a client that begins with HTTP/2."""
    head = await reader.readuntil(b"\r\n\r\n")
    if head.startswith(b"PRI "):
        writer.write(b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\n")
        await reader.read()
        raise ConnectionResetError
    return head


CERTIFICATE = Certificate.decode(bytes.fromhex(VECTORS["certificates"][0]["encoding"]))
TRANSFERS = CERTIFICATE.transfers
ONLY_ROW = u32(1) + u32(0)
INCLUSION = CERTIFICATE.encode().removeprefix(u32(1) + TRANSFERS[0].encode())
ACCEPTED = sized(b"\0" + u32(0))
CERTIFIED = ACCEPTED + sized(b"\1" + ONLY_ROW + INCLUSION)


def refused(code: Code, hint_ms: int = 0) -> bytes:
    return sized(b"\0" + u32(1) + u32(0) + bytes([list(Code).index(code)]) + u32(hint_ms))


def duplicate(holder: SignedTransfer) -> bytes:
    return ACCEPTED + sized(b"\3" + u32(0) + holder.encode() + INCLUSION)


def signed_by(validator: int, purpose: str, message: bytes) -> bytes:
    seed = sha256(b"tollway/test-node", bytes.fromhex(VECTORS["test_seed"]), u16(validator))
    return SecretKey(sha256(b"tollway/identity", seed)).sign(SPEC.namespace(purpose), message)


def freshness(head: bytes) -> bytes | None:
    """A quorum's proof, if the request is for one. An absence counts only with that."""
    if not (nonce := re.search(rb"freshness\?nonce=(\w+)", head)):
        return None
    voted = bytes(8)
    message = sha256(b"tollway/nonce", bytes.fromhex(nonce[1].decode())) + voted
    quorum = range(len(SPEC.identities) - SPEC.faults)
    heights = b"".join(u16(it) + voted + signed_by(it, "height", message) for it in quorum)
    # A header of 270 bytes, no descendants, and the finalization with its length.
    finality = INCLUSION[: 278 + int.from_bytes(INCLUSION[274:278], "little")]
    proof = finality + u32(1) + u32(0) + u32(0) + u32(len(quorum)) + heights
    return json.dumps({"height": 1, "proof": proof.hex()}).encode()


def expired(validator: int, purpose: str = "absence") -> bytes:
    signature = signed_by(validator, purpose, u32(1) + TRANSFERS[0].encode())
    return ACCEPTED + sized(b"\2" + ONLY_ROW + b"\1" + u16(validator) + signature)


ABSENCES = list(map(expired, range(4)))


def as_asked(absence: bytes, head: bytes) -> bytes:
    """The same validator's vacancy, if the request is for one."""
    return expired(ABSENCES.index(absence), "vacancy") if b"vacancy=true" in head else absence


@asynccontextmanager
async def client_of(
    *bodies: bytes | None, asked: list[float] | None = None
) -> AsyncIterator[Client]:
    async with nodes_that_say(*bodies, asked=asked) as urls, Client(SPEC, urls) as client:
        yield client


@asynccontextmanager
async def nodes_that_say(
    *bodies: bytes | None, asked: list[float] | None = None, tls: ssl.SSLContext | None = None
) -> AsyncIterator[list[str]]:
    """Each node gives one answer to every request. `None` stands for silence."""

    async def serve(
        body: bytes | None, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            request = await read_head(reader, writer)
        except (asyncio.IncompleteReadError, ConnectionResetError):
            # A client that gives up just after it has connected sends nothing.
            return writer.close()
        if asked is not None:
            asked.append(time.monotonic())
        if body in ABSENCES:
            body = freshness(request) or as_asked(body, request)
        if body is not None:
            head = f"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + body)
        # A client that has had its answer elsewhere hangs up without reading this one.
        with suppress(ConnectionResetError):
            await reader.read()
        writer.close()

    async with AsyncExitStack() as stack:
        urls = []
        for body in bodies:
            server = await asyncio.start_server(partial(serve, body), "127.0.0.1", ssl=tls)
            stack.callback(server.close)
            scheme = "https" if tls else "http"
            urls.append(f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        yield urls


@pytest.mark.parametrize(
    "lie",
    [None, b"", b"junk" * 9, ACCEPTED, CERTIFIED[:-1] + b"?", expired(0), duplicate(TRANSFERS[0])]
    + [refused(code, 2**32 - 1) for code in (Code.BAD_SIGNATURE, Code.DUPLICATE, Code.OVERLOADED)],
    ids=lambda lie: sha256(lie or b"").hex()[:6],
)
async def test_a_bad_node_neither_stops_a_payment_nor_falsifies_it(lie: bytes | None) -> None:
    async with client_of(lie, CERTIFIED) as client:
        # Each starts at a different node.
        for _ in range(2):
            [outcome] = await client.deliver(TRANSFERS)
            assert isinstance(outcome, Certified) and outcome.position == (1, 2)


async def test_only_a_proved_holder_of_the_id_makes_a_duplicate() -> None:
    [holder], lifetime = TRANSFERS, SPEC.rules.lifetime_max_ms

    def changed(**fields: Any) -> SignedTransfer:
        return replace(holder, transfer=replace(holder.transfer, **fields))

    latest = changed(expires_at=holder.transfer.expires_at + lifetime)
    async with client_of(duplicate(holder)) as client:
        [outcome] = await client.deliver([latest])
        assert isinstance(outcome, Duplicate) and outcome.holder == holder
        reuse = changed(expires_at=latest.transfer.expires_at + 1)
        others = reuse, changed(id=b"another order id"), changed(sender=4000)
        outcomes = await asyncio.gather(*(client.deliver([it], timeout=1) for it in others))
        assert outcomes == [[Unknown(None)]] * 3
    async with client_of(duplicate(changed(amount=77))) as client:
        assert await client.deliver([latest], timeout=1) == [Unknown(None)]


async def test_an_expiry_takes_more_validators_than_can_lie() -> None:
    async with client_of(*map(expired, [0, 1, 2, 0, 1, 2])) as client:
        assert await client.deliver(TRANSFERS, timeout=2) == [Unknown(None)]
    async with client_of(*map(expired, [0, 1, 2, 3])) as client:
        assert await client.deliver(TRANSFERS) == [Expired(None)]


async def test_an_expiry_is_learned_through_a_balancer_of_connections() -> None:
    bodies = itertools.cycle(map(expired, range(4)))

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        absence = next(bodies)
        with suppress(asyncio.IncompleteReadError, ConnectionResetError):
            while head := await read_head(reader, writer):
                if length := re.search(rb"(?i)length: (\d+)", head):
                    await reader.readexactly(int(length[1]))
                word = as_asked(absence, head)
                body = refused(Code.EXPIRED) if b"/v1/transfers" in head else word
                body = freshness(head) or body
                # Behind a proxy, a node sees another port than the client's.
                writer.write(b"HTTP/1.1 200 OK\r\ntollway-client-port: 1\r\n")
                writer.write(b"content-length: %d\r\n\r\n" % len(body) + body)
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Client(SPEC, [url]) as client:
            assert await client.deliver(TRANSFERS) == [Expired(None)]


@pytest.mark.parametrize("code", [code for code in Code if code.is_certain])
async def test_no_number_of_unsigned_refusals_makes_it_safe_to_sign_again(code: Code) -> None:
    """They may all be one liar's, under several names."""
    async with client_of(*[refused(code)] * 4) as client, asyncio.timeout(120):
        # On a crowded machine no refusal may be heard in that time.
        while (outcomes := await client.deliver(TRANSFERS, timeout=2)) == [Unknown(None)]:
            pass
        assert outcomes == [Unknown(code)]
    async with client_of(*[refused(code)] * 4, CERTIFIED) as client:
        for _ in range(2):
            [outcome] = await client.deliver(TRANSFERS)
            assert isinstance(outcome, Certified)


@pytest.mark.parametrize("length", [0, 15, 63, 65, 177])
def test_a_signature_that_would_shift_the_rows_after_it_is_an_error(length: int) -> None:
    with pytest.raises(ValueError, match="64 bytes"):
        SignedTransfer(TRANSFERS[0].transfer, bytes(length))


@pytest.mark.parametrize("field", ["sender", "payee", "amount", "fee_limit", "expires_at"])
@pytest.mark.parametrize("value", [-1, 2**64, 2.5, "7"])
def test_a_number_that_would_fail_its_whole_request_is_an_error(field: str, value: Any) -> None:
    with pytest.raises(ValueError, match=field):
        replace(TRANSFERS[0].transfer, **{field: value})


async def pause_after(hint_ms: int) -> float:
    """The time between the first two requests, if every answer is to come back later."""
    asked: list[float] = []
    async with client_of(*[refused(Code.OVERLOADED, hint_ms)] * 2, asked=asked) as client:
        delivery = asyncio.create_task(client.deliver(TRANSFERS))
        while len(asked) < 2 and not delivery.done():
            await asyncio.sleep(0.01)
        delivery.cancel()
    return asked[1] - asked[0] if len(asked) > 1 else math.inf


async def test_a_hint_of_many_days_does_not_put_off_the_retry_for_good() -> None:
    assert await pause_after(2**32 - 1) < math.inf


async def test_a_certificate_of_another_transfer_is_no_outcome() -> None:
    async with client_of(CERTIFIED) as client:
        other = signed(VECTORS["transfers"][0]["encoding"])
        assert await client.deliver([other], timeout=1) == [Unknown(None)]


@pytest.mark.parametrize("names", [1, 10])
async def test_an_old_balance_is_no_answer_even_if_only_the_liar_answers(names: int) -> None:
    def playback(kind: str) -> bytes:
        return json.dumps({"spendable": "7", "proof": VECTORS[kind][0]["encoding"]}).encode()

    for bodies in ([playback("balances")], [playback("balances"), playback("freshness")]):
        async with client_of(*bodies * names) as client:
            with pytest.raises(TimeoutError):
                await client.balance(3, timeout=2)
