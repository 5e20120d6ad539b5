"""Runs `tollway devnet`, for these tests and for the dashboard's."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[3]
PROGRAM = os.environ.get("TOLLWAY_PROGRAM", str(ROOT / "target/debug/tollway"))

FIRST_GUARD, FIRST_PORT, SLOT_PORTS, SLOTS = 11_500, 12_000, 50, 400
GUARDS: list[socket.socket] = []


@contextmanager
def running_nodes(folder: Path, *options: str) -> Iterator[list[Any]]:
    """Up to four, each with its `api` and its `pid`."""
    where = ["--dir", str(folder), "--base-port", str(free_ports(8))]
    command = [PROGRAM, "devnet", "--json", *where, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            yield json.loads(process.stdout.readline())["nodes"]
        finally:
            process.terminate()


def free_ports(count: int) -> int:
    """The first of a run, which no other test takes until this process ends.

    It claims a slot as `crates/rig/src/local/ports.rs` does, by listening on the slot's guard.
    """
    assert count <= SLOT_PORTS
    while True:
        slot = random.randrange(SLOTS)
        first = FIRST_PORT + slot * SLOT_PORTS
        try:
            GUARDS.append(socket.create_server(("127.0.0.1", FIRST_GUARD + slot)))
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
