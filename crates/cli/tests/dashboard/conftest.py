"""A real network with demonstration traffic, and a real browser to watch it in."""

import json
import os
import random
import shutil
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
from selenium import webdriver

PROGRAM = os.environ.get("TOLLWAY_PROGRAM", Path(__file__).parents[4] / "target/debug/tollway")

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
    options = ["--demo", "--json", "--accounts", "5000", "--base-port", str(free_ports(8))]
    command = [PROGRAM, "devnet", "--dir", folder, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            nodes = json.loads(process.stdout.readline())["nodes"]
            addresses, pids = [node["api"] for node in nodes], [node["pid"] for node in nodes]
            yield Devnet(PROGRAM, folder, addresses, pids)
        finally:
            process.terminate()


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


def free_ports(count):
    """The first of a run, below the ports that the system hands out by itself."""
    while True:
        first = random.randrange(10_000, 32_000)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
