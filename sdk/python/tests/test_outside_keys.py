"""Keys that the client and the commands never see, on a private network."""

import asyncio
import json
import os
import runpy
import select
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pkcs11
import pytest
import signer
from program import PROGRAM, running_nodes
from test_examples import EXAMPLES
from test_orders import ago

from tollway import (
    Cancelled,
    Client,
    Folder,
    Mandate,
    Order,
    OutsideKey,
    Paid,
    SecretKey,
    Signer,
    Terms,
    Unknown,
)

pytestmark = pytest.mark.anyio

SOFTHSM = "/usr/lib/softhsm/libsofthsm2.so"
BALANCE = 1_000_000


@pytest.fixture(scope="module")
def private(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Folder]:
    folder = tmp_path_factory.mktemp("outside") / "network"
    options = f"--private --accounts 100 --balance {BALANCE} --burn-us 0"
    with running_nodes(folder, *options.split()):
        yield Folder(folder)


def seed_of(folder: Folder, account: int) -> bytes:
    return bytes.fromhex(folder.test_key(account)._seed)


def outside(folder: Folder, account: int) -> OutsideKey:
    seed = seed_of(folder, account)
    return OutsideKey(SecretKey(seed).public, lambda messages: signer.sign(seed, messages))


def signing_command(folder: Folder, account: int) -> str:
    return f"{sys.executable} {signer.__file__} {seed_of(folder, account).hex()}"


def tollway(folder: Folder, words: str, sign_with: str, code: int = 0) -> Any:
    command = [PROGRAM, *words.split(), "--json", "--dir", folder.path, "--sign-with", sign_with]
    ran = subprocess.run(list(map(str, command)), capture_output=True, timeout=120)
    assert ran.returncode == code, ran
    return json.loads(ran.stderr if code else ran.stdout)


async def received(folder: Folder, account: int) -> int:
    async with folder.client() as client:
        height = (await client.latest_block()).height
        return (await client.balance(account, height)).balance - BALANCE


async def test_a_key_in_an_hsm_pays_draws_cancels_and_reads(
    private: Folder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "tokens").mkdir()
    (tmp_path / "hsm.conf").write_text(f"directories.tokendir = {tmp_path / 'tokens'}\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "hsm.conf"))
    monkeypatch.setenv("HSM_PIN", "1234")
    setup = "softhsm2-util --init-token --free --label fares --pin 1234 --so-pin 5678"
    subprocess.run(setup.split(), check=True, capture_output=True)
    with pkcs11.lib(SOFTHSM).get_token(token_label="fares").open(True, "1234") as session:
        ed25519 = {pkcs11.Attribute.EC_PARAMS: bytes.fromhex("06032b6570")}
        curve = session.create_domain_parameters(pkcs11.KeyType.EC_EDWARDS, ed25519, local=True)
        mechanism = pkcs11.Mechanism.EC_EDWARDS_KEY_PAIR_GEN
        curve.generate_keypair(label="gate", store=True, mechanism=mechanism)
        curve.generate_keypair(label="other", store=True, mechanism=mechanism)
    example = runpy.run_path(str(EXAMPLES / "hsm.py"))
    key = example["hsm_key"](SOFTHSM, "fares", "gate")
    # A second key shares the login, and both outlive its loss.
    _, sign_with_other = example["open_key"](SOFTHSM, "fares", "other")
    example["SESSIONS"][SOFTHSM, "fares"].close()
    assert len(sign_with_other([b"message"])[0]) == 64

    async with Client(private.spec, private.urls, Signer(key)) as client:
        cards = [(key.public, 10_000)]
        [opening] = await client.open_accounts("hsm", ago(0), 1, cards, private.test_key(1))
        gate = opening.account or 0
        mandate = Terms.mandate(2, Mandate(gate, 300, 3600))
        assert isinstance(await client.pay("let", ago(0), 2, mandate, 0, private.test_key(2)), Paid)
        # Half of them have missed attempts.
        orders = [Order(str(n), ago(n % 2 * 65), gate, 3, 10) for n in range(100)]
        orders.append(Order("draw", ago(0), gate, Terms.draw(2), 300))
        updates = [update async for _, update in client.pay_each((it, key) for it in orders)]
        assert sum(isinstance(update, Paid) for update in updates) == 101
        over = await client.pay("over", ago(0), gate, Terms.draw(2), 1, key, or_cancel=True)
        assert isinstance(over, Cancelled)
        dear = Order("dear", ago(0), 4, gate, 2 * BALANCE)
        declined = await client.pay_within(dear, private.test_key(4), 60, or_cancel=key)
        assert isinstance(declined, Cancelled)
        left = 10_000 - 100 * 10 + 300 - 103
        assert (await client.balance(gate, declined.position.height)).balance == left

    hsm = f"{sys.executable} {EXAMPLES / 'hsm.py'} {SOFTHSM} fares gate"
    tollway(private, f"pay --from {gate} --to 3 --amount 9 --order b --placed-at {ago(0)}", hsm)
    found = tollway(private, f"balance {gate} --public-key {key.public.hex()}", hsm)
    assert found["balance"] == str(left - 10)


async def test_replicas_whose_signatures_differ_pay_each_order_once(private: Folder) -> None:
    orders = [Order(str(n), ago(n % 2 * 35), 10, 11, 5) for n in range(40)]

    async def replica() -> dict[int, object]:
        key = outside(private, 10)
        async with Client(private.spec, private.urls) as client:
            updates = client.pay_each((order, key) for order in orders)
            return {n: it.position async for n, it in updates if isinstance(it, Paid)}

    first, *others = await asyncio.gather(replica(), replica(), replica())
    assert len(first) == 40 and [*others, await replica()] == [first] * 3
    assert await received(private, 11) == 200


def raising(_: list[bytes]) -> list[bytes]:
    raise OSError("the HSM is locked")


FAULTS: list[tuple[Callable[[list[bytes]], Any], str]] = [
    (raising, "the HSM is locked"),
    (lambda messages: signer.sign(os.urandom(32), messages), "not a plain Ed25519 one"),
    (lambda _: [], "0 signatures for 1 messages"),
    (lambda _: [b"short"], "has 5 bytes"),
    (lambda _: ["text"], "TypeError"),
]


async def test_a_faulty_signer_is_named_and_the_order_is_paid_once_later(private: Folder) -> None:
    fare, good = ("fare", ago(0), 12, 13, 250), outside(private, 12)
    async with private.client() as client:
        for _ in ("before it is paid", "and after"):
            for sign, cause in FAULTS:
                outcome = await client.pay(*fare, OutsideKey(good.public, sign))
                assert isinstance(outcome, Unknown) and cause in str(outcome.cause)
            assert isinstance(await client.pay(*fare, good), Paid)
    assert await received(private, 13) == 250


async def test_each_order_has_its_own_keys_failure_as_its_cause(private: Folder) -> None:
    public = private.test_key(12).public
    keys = [OutsideKey(public, sign) for sign, _ in FAULTS]
    orders = [(Order(f"own-{n}", ago(0), 12, 13, 1), key) for n, key in enumerate(keys)]
    async with private.client() as client:
        outcomes = {index: outcome async for index, outcome in client.pay_each(orders)}
    for index, (_, cause) in enumerate(FAULTS):
        outcome = outcomes[index]
        assert isinstance(outcome, Unknown) and cause in str(outcome.cause)


async def test_a_signer_that_hangs_holds_up_no_deadline_and_no_other_call(private: Folder) -> None:
    seed, is_free, batches = seed_of(private, 14), threading.Event(), []

    def sign(messages: list[bytes]) -> list[bytes]:
        batches.append(len(messages))
        is_free.wait(120)
        return signer.sign(seed, messages)

    key, placed_at = OutsideKey(SecretKey(seed).public, sign), ago(0)
    async with Client(private.spec, private.urls, Signer(key)) as client:
        assert isinstance(await client.pay("other", ago(0), 16, 17, 1, private.test_key(16)), Paid)
        late = await client.pay_within(Order("0", placed_at, 14, 15, 1), key, 0.2)
        assert isinstance(late, Unknown) and "did not answer in time" in str(late.cause)
        assert isinstance(await client.pay("0", placed_at, 14, 15, 1, key, timeout=0.2), Unknown)
        fares = asyncio.gather(*(client.pay(str(n), placed_at, 14, 15, 1, key) for n in range(200)))
        await asyncio.sleep(0)
        is_free.set()
        assert all(isinstance(outcome, Paid) for outcome in await fares)
    assert len(batches) < 100, "calls that waited together were signed one by one"
    assert await received(private, 15) == 200


AFTER_THE_MAIN_THREAD = """
import asyncio, sys, threading, time, signer
from tollway import Folder, OutsideKey

async def pay():
    folder, now = Folder(sys.argv[1]), round(time.time() * 1000)
    secret, is_asked = folder.test_key(30), threading.Event()
    sound = OutsideKey(secret.public, lambda it: signer.sign(bytes.fromhex(secret._seed), it))
    hung = OutsideKey(secret.public, lambda _: is_asked.set() or threading.Event().wait())
    async with folder.client() as client:
        print(type(await client.pay("sound", now, 30, 31, 1, sound)).__name__)
        while not is_asked.is_set():
            await client.pay("hung", now, 30, 31, 1, hung, timeout=0.2)

threading.Thread(target=lambda: threading.main_thread().join() or asyncio.run(pay())).start()
"""


def test_a_key_signs_after_the_main_thread_and_one_that_hangs_holds_up_no_exit(
    private: Folder,
) -> None:
    words = [sys.executable, "-c", AFTER_THE_MAIN_THREAD, str(private.path)]
    said = subprocess.check_output(words, cwd=Path(__file__).parent, text=True, timeout=120)
    assert said == "Paid\n"


async def test_a_signer_may_be_async(private: Folder) -> None:
    async def sign(messages: list[bytes]) -> list[bytes]:
        await asyncio.sleep(0)
        return signer.sign(seed_of(private, 18), messages)

    async with private.client(Signer(OutsideKey(private.test_key(18).public, sign))) as client:
        assert (await client.balance(18)).balance == BALANCE
    async with private.client(Signer(OutsideKey(private.test_key(18).public, raising))) as client:
        with pytest.raises(TimeoutError, match="the HSM is locked"):
            await client.balance(18, timeout=5)


async def test_every_command_that_signs_takes_a_signing_command(
    private: Folder, tmp_path: Path
) -> None:
    payer, payee = signing_command(private, 20), signing_command(private, 21)
    pay, public = "pay --from 20 --to 21 --amount", private.test_key(20).public.hex()
    order = f"{pay} 1 --order a --placed-at {ago(35)}"
    assert tollway(private, order, payer)["position"] == tollway(private, order, payer)["position"]
    saved = f"{pay} 10 --save {tmp_path / 'fare'}"
    tollway(private, f"{saved} --order b --placed-at {ago(0)}", payer)
    tollway(private, saved, payer)
    (tmp_path / "fare").unlink()
    assert "--order" in tollway(private, saved, payer, code=2)["error"]
    rows = "".join(f"fare-{n},[{ago(0)}],20,21,2\n" for n in range(1000))
    (tmp_path / "orders").write_text(f"order,placed_at,from,to,amount\n{rows}")
    batch = f"pay --batch {tmp_path / 'orders'} --total 2000"
    assert tollway(private, batch, payer)["counts"] == {"paid": 1000}

    tollway(private, "mandate --from 20 --to 21 --cap 100 --per 1d", payer)
    tollway(private, f"draw --from 20 --to 21 --amount 100 --order c --placed-at {ago(0)}", payee)
    tap = f"tap --from 20 --to 21 --amount 10000 --counter 1 --out {tmp_path / 'tap'}"
    assert "--public-key" in tollway(private, tap, payer, code=1)["error"]
    tollway(private, f"{tap} --public-key {public}", payer)
    tollway(private, f"collect {tmp_path / 'tap'} --order d --placed-at {ago(0)}", payee)
    unwanted = f"{pay} {BALANCE} --order e --placed-at {ago(0)}"
    tollway(private, f"{unwanted} --timeout 3s", payer, code=4)
    tollway(private, f"{unwanted} --cancel", payer)
    dear = f"{pay} {BALANCE} --order dear --placed-at {ago(0)} --deadline 1m"
    assert "insufficient_reserve" in tollway(private, dear, payer, code=8)["error"]
    assert "cancelled" in tollway(private, f"{dear} --or-cancel", payer, code=3)["error"]
    assert await received(private, 21) == 1 + 10 + 2000 + 100 + 10_000 - 2


async def test_an_order_pays_once_across_a_key_file_and_a_signing_command(
    private: Folder, tmp_path: Path
) -> None:
    private.test_key(24).save(tmp_path / "key")
    forms = [["--key", str(tmp_path / "key")], ["--sign-with", signing_command(private, 24)]]
    for name, turns in ("a", forms), ("b", forms[::-1]):
        pay = f"{PROGRAM} pay --from 24 --to 25 --amount 5 --dir {private.path}".split()
        order = ["--order", name, "--placed-at", str(ago(0))]
        for form in turns:
            words = [*pay, *order, "--save", str(tmp_path / name), *form]
            assert subprocess.run(words, capture_output=True).returncode == 0
            (tmp_path / name).unlink()
    assert await received(private, 25) == 10


def test_nothing_of_a_signing_command_that_is_given_up_goes_on(private: Folder) -> None:
    """A process that was left would hold the pipe open."""
    reading, writing = os.pipe()
    pay = f"pay --from 26 --to 27 --amount 5 --order a --placed-at {ago(0)} --deadline 2s"
    words = [PROGRAM, *pay.split(), "--dir", str(private.path), "--sign-with", "sleep 600; true"]
    ran = subprocess.run(words, capture_output=True, pass_fds=[writing], start_new_session=True)
    os.close(writing)
    assert ran.returncode == 4 and select.select([reading], [], [], 60)[0]
    os.close(reading)


async def test_a_faulty_signing_command_is_named_and_nothing_is_paid(private: Folder) -> None:
    key = f"--public-key {private.test_key(22).public.hex()}"
    pay, freeze = f"pay --from 22 --to 23 --amount 5 {key}", f"freeze --account 22 {key}"
    for command, cause in [
        ("echo locked >&2; exit 3", 'exit status: 3, and said "locked"'),
        ("no-such-program", "not found"),
        ("true", "0 signatures for 1 messages"),
        ("yes", "line 1 of its output is not 128"),
        (signing_command(private, 23), "not a plain Ed25519 one"),
        (signing_command(private, 22) + "; false", "exit status: 1"),
    ]:
        assert cause in tollway(private, freeze, command, code=1)["error"]
        order = f"{pay} --order a --placed-at {ago(0)}"
        assert cause in tollway(private, order, command, code=4)["error"]
    late = tollway(private, f"{freeze} --timeout 1s", "exec sleep 600", code=1)
    assert "in time" in late["error"]
    assert await received(private, 23) == 0
