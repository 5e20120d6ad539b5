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
    """The first of a run, above the ports of scripts/test-api and below the system's own."""
    while True:
        first = random.randrange(11_500, 32_000)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
