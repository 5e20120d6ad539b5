"""A real network of four validators, shared by all tests. Each test uses accounts of its own."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from tollway import Folder

ROOT = Path(__file__).parents[3]
PROGRAM = os.environ.get("TOLLWAY_PROGRAM", ROOT / "target/debug/tollway")

#: Every account opens with this, but for the three below.
BALANCE = 1_000_000
PAUPER, SERVICE, TREASURY = 9, 3, 4
FUNDING = f"""first_account,count,balance
0,5000,{BALANCE}
{PAUPER},1,0
{SERVICE},1,50000
{TREASURY},1,1000000000
"""


@dataclass
class Devnet:
    folder: Folder
    pids: list[int]


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    root = tmp_path_factory.mktemp("devnet")
    (root / "funding.csv").write_text(FUNDING)
    options = ["--dir", "network", "--funding", "funding.csv", "--burn-us", "0", "--json"]
    command = [PROGRAM, "devnet", *options, "--base-port", str(free_ports(8))]
    with subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            running = json.loads(process.stdout.readline())
            yield Devnet(Folder(root / "network"), [node["pid"] for node in running["nodes"]])
        finally:
            process.terminate()


@pytest.fixture
def folder(devnet: Devnet) -> Folder:
    return devnet.folder


def free_ports(count: int) -> int:
    """The first of a run, below the ports that the system hands out by itself."""
    while True:
        first = random.randrange(10_000, 32_000)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"
