"""A real network with demonstration traffic, and a real browser to watch it in."""

import os
import shutil
from dataclasses import dataclass
from pathlib import Path

import pytest
from program import PROGRAM, running_nodes
from selenium import webdriver


BROWSER_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@dataclass
class Devnet:
    program: str
    folder: Path
    addresses: list[str]
    pids: list[int]


@pytest.fixture(scope="session")
def devnet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("devnet") / "network"
    with running_nodes(folder, "--demo", "--accounts", "5000") as nodes:
        addresses, pids = [node["api"] for node in nodes], [node["pid"] for node in nodes]
        yield Devnet(PROGRAM, folder, addresses, pids)


@pytest.fixture
def browser(devnet):
    """At the first node's dashboard."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium will not start its sandbox as root.
    for flag in BROWSER_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    service = webdriver.ChromeService(shutil.which("chromedriver"))
    with webdriver.Chrome(options, service) as driver:
        driver.set_window_size(1200, 1000)
        driver.get(devnet.addresses[0])
        yield driver
        # A request that fails is the node's doing. Anything else in the log is the page's.
        assert [line for line in driver.get_log("browser") if line["source"] != "network"] == []
