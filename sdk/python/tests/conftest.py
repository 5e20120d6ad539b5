"""A real network of four validators, shared by all tests. Each test uses accounts of its own."""

from collections.abc import Iterator
from dataclasses import dataclass

import pytest
from program import running_nodes

from tollway import Folder

#: Every account opens with this, but for the three below.
BALANCE = 1_000_000
PAUPER, SERVICE, TREASURY = 9, 3, 4
FUNDING = f"""first_account,count,balance
0,5000,{BALANCE}
{PAUPER},1,0
{SERVICE},1,50000
{TREASURY},1,400000
"""


@dataclass
class Devnet:
    folder: Folder
    pids: list[int]


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    root = tmp_path_factory.mktemp("devnet")
    (root / "funding.csv").write_text(FUNDING)
    options = "--funding", str(root / "funding.csv"), "--burn-us", "0"
    with running_nodes(root / "network", *options) as nodes:
        yield Devnet(Folder(root / "network"), [node["pid"] for node in nodes])


@pytest.fixture
def folder(devnet: Devnet) -> Folder:
    return devnet.folder


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"
