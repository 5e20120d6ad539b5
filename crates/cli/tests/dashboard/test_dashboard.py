"""What someone who opens the dashboard sees."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from urllib.request import urlopen

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

TIMEOUT_S = 120


def eventually(attempt, is_right=bool):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_right(result := attempt()):
        assert time.monotonic() < deadline, f"still {result!r}"
        time.sleep(0.1)
    return result


def texts(browser, selector):
    """Of what is visible, all at one moment."""
    script = """return [...document.querySelectorAll(arguments[0])]
        .filter((found) => found.checkVisibility()).map((found) => found.innerText)"""
    return [" ".join(text.split()) for text in browser.execute_script(script, selector)]


def sees(browser, selector, pattern):
    """Waits for the pattern, and returns its groups."""
    search = re.compile(pattern).search
    return search(eventually(lambda: " | ".join(texts(browser, selector)), search)).groups()


def number(text):
    return int(text.replace(",", ""))


def look_up(browser, kind, what):
    for button in browser.find_elements(By.CSS_SELECTOR, "dialog[open] .heading button"):
        button.click()
    eventually(lambda: "#" not in browser.current_url)
    Select(browser.find_element(By.NAME, "kind")).select_by_value(kind)
    field = browser.find_element(By.NAME, "what")
    field.clear()
    field.send_keys(f"{what}\n")


def finds(browser, kind, what, pattern):
    """Asks until the answer fits, as someone would while a transfer settles or a node is busy."""

    def ask():
        look_up(browser, kind, what)
        sees(browser, "#found-body", "^(?!Asking).")
        return texts(browser, "dialog")[0]

    eventually(ask, re.compile(pattern).search)


@contextmanager
def paused(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_blocks_move_from_ordered_to_settled(browser):
    sees(browser, "#condition", "Validator 0 · voting")
    (newest,) = sees(browser, "#ordered", r"^([1-9][\d,]*)$")
    sees(browser, f'.block.settled[href="#block/{number(newest) + 1}"]', ".")
    sees(browser, ".block.executed", r"^[1-9]\d* \d+")
    settled, executed, ordered = map(number, texts(browser, "#settled, #executed, #ordered"))
    assert settled <= executed <= ordered and settled <= ordered - 3


def test_the_figures_show_the_demonstration_traffic(browser):
    sees(browser, "#rate", r"^[1-9]")
    median, tail = sees(browser, "#wait, #wait-tail", r"([\d,]+) \| ([\d,]+)")
    assert 0 < number(median) <= number(tail)
    (slices,) = sees(browser, "#slices", r"has had ([\d.]+) slices")
    assert 0 < float(slices) < 10
    sees(browser, "#next", r"slice [1-7]")
    sees(browser, ".figure", r"\d of k = 3 blocks")
    sees(browser, "#refusals", r"Expired [1-9]")
    sees(browser, "#validators-note", "hears 4 of 4. A block takes 3")


def test_a_hot_senders_reserve_adds_up_to_its_balance(browser):
    parts = r"([1-9][\d,]*) committed to debits ([\d,]+) waiting here ([\d,]+) spendable now"
    balance, *parts = map(number, sees(browser, "#reserves li", rf"balance ([\d,]+) {parts}"))
    assert sum(parts) == balance


def test_a_payment_is_found_by_transfer_block_and_account(browser, devnet):
    pay = ["pay", "--json", "--dir", devnet.folder, "--from", "1", "--to", "2", "--amount", "1234"]
    paid = json.loads(subprocess.check_output([devnet.program, *pay]))
    height = paid["position"]["height"]

    facts = f"Settled.* Amount 1,234 From account 1 To account 2 Fee 1 Position block {height},"
    finds(browser, "transfer", f"1/{paid['id']}", facts)
    finds(browser, "account", 2, "Balance 1,001,234 Spendable now 1,001,234")
    finds(browser, "block", height, f"Block {height} .*Settled")
    link = browser.find_element(By.CSS_SELECTOR, "#found-body li a")
    sender, amount = re.match(r"Account (\d+) pays (\S+)", link.text).groups()
    link.click()
    sees(browser, "#found-body", f"Amount {amount} From account {sender} ")


def test_a_charge_is_found_in_its_accounts_history_and_by_its_order(browser, devnet, tmp_path):
    placed_at, name = round(time.time() * 1000), "<b>café</b> 100% & more"
    pay = [devnet.program, "pay", "--dir", devnet.folder]
    order = ["--order", f"{name} 7", "--placed-at", str(placed_at)]
    subprocess.run([*pay, *order, "--from", "5", "--to", "6", "--amount", "7"], check=True)
    rows = "".join(f"fare-{n},{placed_at},5,6,{n}\n" for n in range(1, 26) if n != 7)
    (tmp_path / "orders.csv").write_text(f"order,placed_at,from,to,amount\n{rows}")
    subprocess.run([*pay, "--batch", tmp_path / "orders.csv"], check=True)

    finds(browser, "order", f"5 {placed_at} {name} 7", f"{name} 7 .*Amount 7 From account 5 ")
    finds(browser, "account", 6, "Received 25 from account 5")
    finds(browser, "account", 5, "Paid 25 to account 6, and a fee of 1 .*Older")
    browser.find_element(By.CSS_SELECTOR, "#found-body button").click()
    sees(browser, "#found-body", "That is all, from block 1 on")
    assert len(texts(browser, ".history li")) == 25
    browser.find_element(By.PARTIAL_LINK_TEXT, "Paid 3 to").click()
    sees(browser, "#found-body", "Amount 3 From account 5 To account 6")


class ShownAsPaidError(Exception):
    """A hold looks exactly like a payment."""


@pytest.mark.xfail(raises=ShownAsPaidError, strict=True)
def test_known_bug_a_drawn_hold_is_not_shown_as_a_payment(browser, devnet):
    def run(words):
        line = [devnet.program, *words.split(), "--json", "--dir", devnet.folder]
        return json.loads(subprocess.check_output([*line, "--from", "17", "--to", "18"]))

    def shown(drawn):
        finds(browser, "transfer", f"{drawn['from']}/{drawn['id']}", f"Settled.*{drawn['id']}")
        facts = zip(texts(browser, "#found-body dt"), texts(browser, "#found-body dd"), strict=True)
        return {name: value for name, value in facts if name not in ("Position", "Id")}

    run("mandate --cap 5000 --per 1d")
    paid, held = run("draw --amount 9"), run("draw --amount 9 --for 2h")
    if shown(paid) == shown(held):
        raise ShownAsPaidError


def test_a_payment_is_found_by_its_reference(browser, devnet):
    for amount, reference in ("11", "<i>café</i>"), ("12", "another"):
        terms = "--from", "7", "--to", "8", "--amount", amount, "--reference", reference
        subprocess.run([devnet.program, "pay", "--dir", devnet.folder, *terms], check=True)
    finds(browser, "account", 7, "paid 12, fee 1, reference “another”")
    finds(browser, "reference", "8 <i>café</i>", "account 7, received 11, reference “<i>café</i>”")
    assert len(texts(browser, ".history li")) == 1


@pytest.mark.parametrize(
    ("payer", "reference", "shown"),
    [(11, ' a "b"\\\t\u200b', "2061202262225c09e2808b"), (12, "c0ffee", "c0ffee")],
)
def test_a_reference_is_found_as_each_command_prints_it(browser, devnet, payer, reference, shown):
    terms = "--from", str(payer), "--to", "9", "--amount", "13", "--reference", reference
    pay = [devnet.program, "pay", "--dir", devnet.folder, *terms]
    (quoted,) = re.findall(r"reference +(.*)", subprocess.check_output(pay, text=True))
    digits = reference.encode().hex()
    for spelling in quoted, digits, digits.upper(), shown:
        found = f"paid 13, fee 1, reference “{shown}”"
        finds(browser, "reference", f"{payer} {spelling}", found)


@pytest.mark.parametrize(
    ("kind", "what", "answer"),
    [
        ("account", 5000, "no such account"),
        ("block", 10**9, "highest block"),
        ("transfer", "1/" + "0" * 32, "Unknown here"),
        ("order", "1 1800000000000 none", "no payment for exactly that"),
        ("order", "1 yesterday fare", "not in the right form"),
        ("transfer", "<b>", "not in the right form"),
    ],
)
def test_what_is_not_there_is_explained(browser, kind, what, answer):
    finds(browser, kind, what, answer)


def test_it_fits_a_phone_and_follows_its_colour_scheme(browser):
    phone = {"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    sees(browser, "#reserves", "spendable now")
    assert browser.execute_script("return document.documentElement.scrollWidth") == 360

    def brightness(scheme):
        features = [{"name": "prefers-color-scheme", "value": scheme}]
        browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})
        colour = browser.find_element(By.TAG_NAME, "html").value_of_css_property("background-color")
        return int(re.search(r"\d+", colour)[0])

    assert brightness("dark") < 64 and brightness("light") > 192


def test_a_paused_leader_is_shown_as_evicted_and_the_next_one_leads(browser, devnet):
    def leaders():
        pattern = r"Validator (\d) \| in term ([\d,]+) \| Next are validators (\d) and (\d)"
        return list(map(number, sees(browser, "#leader, #term, #next-leaders", pattern)))

    sees(browser, "#bound", r"The bound is [1-9][\d,]* ms")
    leader, *_ = leaders()
    address = devnet.addresses[(leader + 1) % 4]
    browser.get(address)
    sees(browser, "#condition", "voting")
    leader, term, second, third = leaders()
    with paused([devnet.pids[leader]]):
        row = rf"Validator {leader}: ([^|]+) term {term}, \d+ s ago"
        (reason,) = sees(browser, "#evictions li", row)
        with urlopen(f"{address}/v1/status") as answer:
            reasons = {each["term"]: each["reason"] for each in json.load(answer)["evictions"]}
        assert reason == reasons[term]
        new_leader, new_term, *_ = eventually(leaders, lambda shown: shown[1] > term)
        assert new_leader == {term + 1: second, term + 2: third}[new_term]


def test_a_silent_validator_and_then_a_stalled_chain_are_named(browser, devnet):
    with paused(devnet.pids[3:]):
        sees(browser, "#validators", r"Validator 3 silent for \d+ s")
        with paused(devnet.pids[2:3]):
            sees(browser, "#alarm", "no new blocks")
            sees(browser, "#reserves-note", "gives no balances")
            assert texts(browser, "#reserves li") == []
    eventually(lambda: texts(browser, "#alarm") == [])


def test_a_node_that_dies_and_loses_its_disk_is_unreachable_then_recovering(browser, devnet):
    """It comes last, because it leaves the network a node short."""
    sees(browser, "#condition", "voting")
    os.kill(devnet.pids[0], signal.SIGKILL)
    sees(browser, "#alarm", "not answering. What is shown is from")

    folder = devnet.folder / "node-0"
    eventually(lambda: not os.path.exists(f"/proc/{devnet.pids[0]}"))
    shutil.rmtree(folder / "data")
    command = [devnet.program, "node", "--until-stdin-closes", "--dir", folder]
    with ExitStack() as running:
        # With no peer to ask, it cannot finish recovering before the page has seen it.
        with paused(devnet.pids[1:]):
            running.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE))
            sees(browser, "#alarm", "recovering: ")
        sees(browser, "#condition", "voting")
        assert texts(browser, "main.stale") == []
