"""The dashboard of a private network."""

import subprocess

import pytest
from conftest import Devnet
from program import PROGRAM, running_nodes
from selenium.webdriver.common.by import By
from test_dashboard import eventually, finds, sees, texts


@pytest.fixture
def devnet(tmp_path):
    folder = tmp_path / "network"
    with running_nodes(folder, "--private", "--demo", "--accounts", "5000") as nodes:
        yield Devnet(
            PROGRAM, folder, [node["api"] for node in nodes], [node["pid"] for node in nodes]
        )


def test_it_shows_no_account_or_peer_until_it_is_given_a_token(browser, devnet):
    def give(token):
        browser.find_element(By.NAME, "token").send_keys(f"{token}\n")

    sees(browser, "#access", "This network is private")
    sees(browser, "#ordered", r"\d")
    sees(browser, "#reserves-note", "private")
    sees(browser, "#validators-note", "private")
    give("nonsense")
    sees(browser, "#access", "the token cannot be read")

    command = [PROGRAM, "token", "--dir", devnet.folder, "--node", devnet.addresses[0]]
    give(subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip())
    sees(browser, "#validators-note", r"hears \d of 4")
    sees(browser, "#reserves", r"Account \d+")
    sees(browser, "#refusals-note", "in the last")
    eventually(lambda: not texts(browser, "#access"))
    finds(browser, "account", "2", "1,000,000")
