"""What someone who opens the dashboard sees."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.parse import urlsplit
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


def arrives(browser, place, pattern):
    """The same after a link was followed to an address that has `place`."""
    eventually(lambda: place in browser.current_url)

    def ask():
        browser.execute_script("dispatchEvent(new Event('hashchange'))")
        return sees(browser, "#found-body", "^(?!Asking)(.+)")[0]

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
    arrives(browser, "#transfer/", f"Amount {amount} From account {sender} ")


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
    arrives(browser, "#line/", "Amount 3 From account 5 To account 6")
    browser.back()
    arrives(browser, "#account/", "That is all, from block 1 on")


def run(devnet, words):
    line = [devnet.program, *words.split(), "--json", "--dir", devnet.folder]
    return json.loads(subprocess.check_output(line))


def finds_transfer(browser, sent, pattern):
    finds(browser, "transfer", f"{sent['from']}/{sent['id']}", pattern)


def test_a_hold_is_shown_as_no_payment_and_with_what_has_become_of_it(browser, devnet):
    run(devnet, "mandate --from 17 --to 18 --cap 5000 --per 1d")
    paid = run(devnet, "draw --from 17 --to 18 --amount 9")
    finds_transfer(browser, paid, "draw Amount 9 From account 17 To account 18 Fee")
    nothing = "Amount Nothing was paid Set aside 900 of account 17 for account 18"
    for command in "draw", "hold":
        held = run(devnet, f"{command} --from 17 --to 18 --amount 900 --for 2h")
        finds_transfer(browser, held, f"Kind hold.* {nothing}, for 7,200 s Hold now Open until")
        name = "17-18-{height}-{index}".format(**held["position"])
        finds(browser, "account", 17, f"Holds 900 until .* {name} ")
        captured = run(devnet, f"capture --hold {name} --leg 18:300 --leg 19:40")
        legs = "300 to account 18 40 to account 19"
        finds_transfer(browser, captured, f"Amount 340 From account 17 To {legs} Ends hold {name}")
        finds_transfer(browser, held, f"{nothing}.* Hold now Ended")
    lapsed = run(devnet, "hold --from 17 --to 18 --amount 900 --for 1s")
    finds_transfer(browser, lapsed, f"{nothing}.* Hold now Ended")


def test_a_mandate_is_shown_as_it_is_now_and_a_freeze_with_its_account(browser, devnet):
    given = run(devnet, "mandate --from 21 --to 22 --cap 800 --per 1d")
    finds_transfer(browser, given, "Mandate now account 22 may draw 800 per 86,400 s")
    revoked = run(devnet, "mandate --from 21 --to 22 --revoke")
    finds_transfer(browser, revoked, "Revoked The mandate of account 21 for account 22")
    finds_transfer(browser, given, "Gave A mandate of account 21 .* Mandate now None")
    assert "may draw" not in texts(browser, "dialog")[0]
    run(devnet, "freeze --account 21")
    finds(browser, "account", 21, "Frozen Yes")


def test_the_first_answer_about_a_payment_never_denies_it(browser, devnet):
    """The node is paused while the payment is made, and the question is waiting when it wakes."""
    placed_at = round(time.time() * 1000)
    others = ",".join(devnet.addresses[1:])
    for kind, what in (("order", f"23 {placed_at}  order"), ("reference", "24 reference")):
        with paused(devnet.pids[:1]):
            order = f"--order {kind} --placed-at {placed_at} --reference {kind}"
            run(devnet, f"pay --from 23 --to 24 --amount 5 {order} --node {others}")
            look_up(browser, kind, what)
        (first,) = sees(browser, "#found-body", "^(?!Asking)(.+)")
        assert not re.search("no payment|There is none", first), first
        finds(browser, kind, what, "Amount 5 |received 5")


def test_a_search_goes_back_until_it_finds_the_reference_or_knows_of_none(
    browser, devnet, tmp_path
):
    run(devnet, "pay --from 25 --to 26 --amount 77 --reference old")
    placed_at = round(time.time() * 1000)
    rows = "".join(f"later-{n},{placed_at},25,26,1\n" for n in range(1100))
    (tmp_path / "orders.csv").write_text(f"order,placed_at,from,to,amount\n{rows}")
    pay = [devnet.program, "pay", "--dir", devnet.folder, "--timeout", "10m"]
    subprocess.run([*pay, "--batch", tmp_path / "orders.csv"], check=True, capture_output=True)
    finds(browser, "reference", "26 old", "received 77")
    finds(browser, "reference", "26 other", "There is none, from block 1 on")


def test_it_works_behind_a_proxys_prefix(browser, devnet):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            path = self.path.removeprefix("/ledger")
            if path == self.path:
                return self.send_error(404)
            with closing(HTTPConnection(urlsplit(devnet.addresses[0]).netloc)) as node:
                node.request("GET", path)
                answer = node.getresponse()
                body = answer.read()
            self.send_response(answer.status)
            self.send_header("content-type", answer.headers["content-type"])
            self.end_headers()
            self.wfile.write(body)

    placed_at = round(time.time() * 1000)
    run(devnet, f"pay --from 27 --to 28 --amount 6 --order behind --placed-at {placed_at}")
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{proxy.server_port}/ledger/")
        sees(browser, "#condition", "Validator 0")
        sees(browser, "#refusals-note", "in the last")
        finds(browser, "order", f"27 {placed_at} behind", "Amount 6 From account 27")
        finds(browser, "account", 28, "Received 6 from account 27")
        browser.find_element(By.PARTIAL_LINK_TEXT, "Received 6").click()
        arrives(browser, "/ledger/#line/", "Amount 6 From account 27")
        proxy.shutdown()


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
        ("order", "1 1700000000000 none", "no payment for exactly that.* Expired"),
        ("order", f"{2**32 + 1} 1700000000000 none", "no such account"),
        ("reference", "5000 none", "no such account"),
        ("account", "1,2", "not in the right form"),
        ("account", "1&2", "not in the right form"),
        ("account", "1,002", "Account 1002 .*Balance"),
        ("account", 10**11, "no such account"),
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
