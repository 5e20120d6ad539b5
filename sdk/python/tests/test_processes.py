"""One client among threads, forked processes, interruptions and exits."""

import asyncio
import gc
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from types import FrameType
from typing import Any

import pytest
from conftest import PAUPER
from test_liars import TRANSFERS, client_of, refused
from test_network import payment, positions

from tollway import Client, Code, Folder, NodeError

WAITER = """
import asyncio, sys, time, tollway
folder, pauper, ending = tollway.Folder(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
order = "wait", round(time.time() * 1000), pauper, 1, 5, folder.test_key(pauper)
def declined(_):
    print("waiting", flush=True)
    if ending == "exit":
        asyncio.get_running_loop().stop()
call = folder.client().pay(*order, timeout=3600, on_decline=declined)
if ending == "exit":
    loop = asyncio.new_event_loop()
    task = loop.create_task(call)
    loop.run_forever()
else:
    asyncio.run(call)
"""


def pay(folder: Folder, client: Client) -> None:
    positions(asyncio.run(client.deliver([payment(folder, 70)])))


def test_threads_share_a_client(folder: Folder) -> None:
    client = folder.client()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda _: pay(folder, client), range(8)))


@pytest.mark.anyio
async def test_processes_that_are_forked_during_a_call_use_the_same_client(folder: Folder) -> None:
    async with folder.client() as client:
        await client.latest_block()
        call = asyncio.create_task(client.deliver([payment(folder, 71) for _ in range(500)]))
        await asyncio.sleep(0)
        fork = multiprocessing.get_context("fork").Process
        children = [fork(target=pay, args=(folder, client), daemon=True) for _ in range(4)]
        for child in children:
            child.start()
        positions(await call)
        for child in children:
            child.join(120)
        assert [child.exitcode for child in children] == [0] * 4
        positions(await client.deliver([payment(folder, 71)]))


def test_what_it_takes_to_sign_can_be_sent_to_another_process(folder: Folder) -> None:
    signed = payment(folder, 72)
    spec, key, copy = pickle.loads(pickle.dumps((folder.spec, folder.test_key(72), signed)))
    assert copy.transfer.sign(spec, key) == signed


@pytest.mark.parametrize(("ending", "code"), [("interrupt", -signal.SIGINT), ("exit", 0)])
def test_a_call_that_waits_holds_up_no_exit(folder: Folder, ending: str, code: int) -> None:
    # A shell has its background jobs ignore the signal.
    script = f"import signal; signal.signal(signal.SIGINT, signal.default_int_handler){WAITER}"
    words = [sys.executable, "-c", script, str(folder.path), str(PAUPER), ending]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline() == b"waiting\n"
            if ending == "interrupt":
                process.send_signal(signal.SIGINT)
            assert process.wait(120) == code
        finally:
            process.kill()


def test_clients_that_are_closed_or_forgotten_leave_no_thread_or_socket(folder: Folder) -> None:
    def held() -> int:
        return len(os.listdir("/proc/self/fd")) + len(os.listdir("/proc/self/task"))

    async def read_and_close(client: Client) -> None:
        async with client:
            await client.latest_block()

    before, kept, deadline = held(), folder.client(), time.monotonic() + 60
    for _ in range(3):
        asyncio.run(folder.client().latest_block())
        asyncio.run(kept.latest_block())
        asyncio.run(read_and_close(kept))
    while held() > before:
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.anyio
async def test_closing_a_client_ends_its_calls_with_an_error() -> None:
    async with client_of(refused(Code.OVERLOADED)) as client:
        call = asyncio.create_task(client.deliver(TRANSFERS, timeout=3600))
        await asyncio.sleep(0)
    with pytest.raises(NodeError, match="closed"):
        await call


@pytest.mark.anyio
async def test_an_exception_at_any_step_of_a_delivery_hangs_no_call(folder: Folder) -> None:
    steps_left = 0

    def interrupt(frame: FrameType, event: str, _: object) -> Any:
        """Raises as a signal's handler can, at a line of the package that no task runs."""
        nonlocal steps_left
        if frame.f_globals["__name__"] != "tollway._session" or asyncio.current_task():
            return None
        if event == "line":
            steps_left -= 1
            if steps_left == 0:
                raise TimeoutError("the job's time is up")
        return interrupt

    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    async with folder.client() as client:
        for step in range(1, 40):
            steps_left, tracer = step, sys.gettrace()
            calls = [asyncio.create_task(client.latest_block()) for _ in range(8)]
            sys.settrace(interrupt)
            try:
                _, hung = await asyncio.wait(calls, timeout=90)
            finally:
                sys.settrace(tracer)
            assert steps_left == 0 and not hung, f"at step {step}"


@pytest.mark.anyio
async def test_a_task_that_leaves_a_shared_client_ends_no_call_of_another() -> None:
    async with client_of(refused(Code.OVERLOADED)) as client:
        call = asyncio.create_task(client.deliver(TRANSFERS, timeout=3600))
        async with client:
            await asyncio.sleep(0)
        # A close would have ended the call by the time that another has ended.
        await client.deliver(TRANSFERS, timeout=0)
        assert not call.done()
    with pytest.raises(NodeError, match="closed"):
        await call


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_a_shared_client_keeps_no_loop_that_was_dropped(folder: Folder) -> None:
    client, loop = folder.client(), asyncio.new_event_loop()
    loop.run_until_complete(client.latest_block())
    dropped = weakref.ref(loop)
    del loop
    gc.collect()
    assert dropped() is None
    pay(folder, client)
