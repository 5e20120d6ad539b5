"""The dashboard of a private network."""

import json
import subprocess

import pytest
from conftest import Devnet
from program import PROGRAM, running_nodes
from selenium.webdriver.common.by import By
from test_dashboard import arrives, eventually, finds, number, run, sees, texts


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
    # What the node no longer gives is withdrawn, and the form takes a token again.
    browser.execute_async_script(
        "import('./dashboard/api.js').then((api) => arguments[0](api.setToken('expired')))"
    )
    sees(browser, "#refusals-note", "gives no figures")
    assert texts(browser, "#wait, #refusals li, #metrics-link") == ["\N{EN DASH}"]


def test_a_link_waits_for_a_token_and_an_owner_opens_the_lines_of_its_history(browser, devnet):
    key = devnet.folder.parent / "owner.key"
    made = subprocess.check_output([PROGRAM, "new-key", "--json", "--out", key])
    run(devnet, f"replace-key --account 1 --owner {json.loads(made)['public_key']}")
    paid = run(devnet, "pay --from 2 --to 1 --amount 41")
    height = paid["position"]["height"]
    eventually(lambda: number(*sees(browser, "#executed", r"([\d,]+)")) >= height)
    browser.get(f"{devnet.addresses[0]}/#account/1")
    sees(browser, "#access", "This network is private")

    def ask():
        browser.execute_script("dispatchEvent(new Event('hashchange'))")
        return eventually(lambda: texts(browser, "#found-body"), lambda it: it != ["Asking…"])

    eventually(ask, lambda answer: answer == [])
    command = [PROGRAM, "token", "--node", devnet.addresses[0], "--key", key]
    token = subprocess.check_output(command, text=True).strip()
    browser.find_element(By.NAME, "token").send_keys(f"{token}\n")
    sees(browser, "#found-title", "Account 1")
    arrives(browser, "#account/1", "Received 41")
    browser.find_element(By.PARTIAL_LINK_TEXT, "Received 41").click()
    arrives(browser, "#line/", "Amount 41 From account 2 To account 1")
