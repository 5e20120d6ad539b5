"""Replays holds, keys, freezes and tap counters by docs/wire.md, and judges F1 to F6."""

from collections.abc import Callable
from typing import Any, NamedTuple

import terms
from mandates import Mandates

HOLDS_MAX, DRAWN_HOLDS_MAX, TAP_WINDOW, TAP_MEMORY = 16, 4, 128, 1024
TAP_LIFE_MS = 7 * 24 * 3600 * 1000

Op = dict[str, Any]
Place = tuple[int, int]


class Hold(NamedTuple):
    place: Place
    to: int
    amount: int
    ends_at: int
    is_drawn: bool


class Profile(NamedTuple):
    key: bytes | None = None
    frozen: bool = False
    controller: int | None = None
    holds: frozenset[Hold] = frozenset()
    taps: frozenset[int] = frozenset()
    #: The holds that were open when the controller last replaced the key.
    inherited: frozenset[Hold] = frozenset()


class Profiles:
    """The profiles after each block. `keys` has the key that each account began with."""

    def __init__(self, k: int, keys: list[bytes], verdict: Any) -> None:
        self.lag, self.keys, self.verdict = max(k, 1), keys, verdict
        self.after: list[dict[int, Profile]] = [{}]
        self.mandates = Mandates(self.lag, verdict)
        self.tap_memory = TAP_WINDOW

    def at(self, height: int, account: int) -> Profile:
        return self.after[max(0, height)].get(account, Profile())

    def held(self, height: int, account: int) -> int:
        profile = self.after[max(0, height)].get(account)
        return sum(hold.amount for hold in profile.holds) if profile else 0

    def alter(self, account: int, **fields: Any) -> None:
        self.after[-1][account] = self.after[-1].get(account, Profile())._replace(**fields)

    def add_block(self, time: int, transfers: list[Any], version: int) -> None:
        height, controls = len(self.after), []
        self.tap_memory = TAP_MEMORY if version >= 7 else TAP_WINDOW
        self.after.append(dict(self.after[-1]))
        self.mandates.begin_block(time)
        self.end_holds(time)
        opened = len(self.keys)
        for index, transfer in enumerate(transfers):
            kind, place = terms.kind_of(transfer), (height, index)
            if kind or transfer.sender in self.after[-1]:
                self.check_key(terms.signer(transfer), transfer.to.key if kind else None, place)
            if kind in terms.OF_VERSION_5:
                self.verdict("F14 mandates need version 5", version >= 5, place)
            if kind in ("hold", "capture", "tap", "draw"):
                getattr(self, kind)(transfer, place, time)
            elif kind in (*terms.CONTROLS, "mandate"):
                turn = transfer.sender != transfer.to.account, kind != "mandate"
                controls.append((turn, place, transfer))
            elif kind == "open_with_mandate":
                self.mandates.give(opened, transfer, time)
            if kind in terms.OPENINGS or isinstance(transfer.to, bytes):
                opened += 1
        for _, place, transfer in sorted(controls):
            self.control(transfer, place, time, version)
        for _, _, transfer in controls:
            if transfer.to.kind == "replace_key":
                self.mandates.replace_givers_key(transfer.to.account)
        self.mandates.forget_ended()

    def end_holds(self, time: int) -> None:
        for account, profile in self.after[-1].items():
            over = {hold for hold in profile.holds if hold.ends_at < time}
            self.alter(account, holds=profile.holds - over)
            for hold in over:
                self.mandates.end_hold((account, hold.to), hold.place, 0)
        self.mandates.forget_ended()

    def check_key(self, account: int, key: bytes | None, place: Place) -> None:
        first = self.keys[account]
        recent = [self.at(place[0] - back, account) for back in range(1, self.lag + 1)]
        is_free = all(not it.frozen and (it.key or first) == (key or first) for it in recent)
        self.verdict("F3 nothing of a frozen account or an old key is ordered", is_free, place)

    def hold(self, transfer: Any, place: Place, time: int) -> None:
        is_drawn = transfer.to.kind == "draw"
        payer = transfer.to.payer if is_drawn else transfer.sender
        payee = transfer.sender if is_drawn else transfer.to.to
        holds = self.at(place[0], payer).holds
        counted = holds - self.at(place[0], payer).inherited
        self.verdict("F2 an account has at most 16 holds", len(counted) < HOLDS_MAX, place)
        if is_drawn:
            drawn = [hold for hold in counted if hold.is_drawn and hold.to == payee]
            self.verdict("F13 a payee draws at most 4 holds", len(drawn) < DRAWN_HOLDS_MAX, place)
        hold = Hold(place, payee, transfer.amount, time + transfer.to.lasts_ms, is_drawn)
        self.alter(payer, holds=holds | {hold})

    def draw(self, transfer: Any, place: Place, time: int) -> None:
        recent = [self.at(place[0] - back, transfer.to.payer) for back in range(1, self.lag + 1)]
        is_free = not any(it.frozen for it in recent)
        self.verdict("F14 nothing is drawn from a frozen account", is_free, place)
        self.mandates.draw(transfer, place)
        if transfer.to.lasts_ms:
            self.hold(transfer, place, time)

    def capture(self, transfer: Any, place: Place, time: int) -> None:
        holds = self.at(place[0], transfer.to.payer).holds
        named = {hold for hold in holds if hold.place == transfer.to.hold}
        self.verdict("F2 a hold is captured at most once", named, place)
        for hold in named:
            is_covered = hold.to == transfer.sender and hold.amount >= transfer.amount
            is_timely = hold.place[0] <= place[0] - self.lag and time <= hold.ends_at
            is_right = is_covered and is_timely
            self.verdict("F2 by its payee, within its amount and time", is_right, place)
            self.mandates.end_hold((transfer.to.payer, hold.to), hold.place, transfer.amount)
        self.alter(transfer.to.payer, holds=holds - named)

    def tap(self, transfer: Any, place: Place, time: int) -> None:
        tap = transfer.to
        paid = self.at(place[0], tap.card).taps
        highest = max(self.at(place[0] - self.lag, tap.card).taps, default=0)
        self.check_key(tap.card, tap.card_key, place)
        self.verdict("F5 a tap's counter is paid at most once", tap.counter not in paid, place)
        is_near = highest - self.tap_memory < tap.counter <= highest + TAP_WINDOW
        is_timely = time <= tap.valid_until <= time + TAP_LIFE_MS
        self.verdict("F5 within its window and its time", is_near and is_timely, place)
        self.alter(tap.card, taps=paid | {tap.counter})

    def control(self, transfer: Any, place: Place, time: int, version: int) -> None:
        kind, account = transfer.to.kind, transfer.to.account
        base, now = self.at(place[0] - self.lag, account), self.at(place[0], account)
        own = {"unfreeze": False, "set_controller": base.controller is None}.get(kind, True)
        may = own if transfer.sender == account else transfer.sender == base.controller
        if kind == "mandate" and transfer.sender != account:
            may = may and transfer.sender == self.at(place[0] - 1, account).controller
        self.verdict("F3 only those whom the documents name control an account", may, place)
        if kind == "freeze":
            self.alter(account, frozen=True, controller=now.controller or 0)
        elif kind == "unfreeze":
            self.alter(account, frozen=False)
        elif kind == "mandate":
            giver = transfer.sender if version >= 7 and transfer.sender != account else None
            self.mandates.give(account, transfer, time, giver)
        elif kind == "replace_key":
            self.mandates.replace_key(account)
            self.alter(account, frozen=False, key=transfer.to.owner)
            if version >= 4 and transfer.sender != account:
                self.alter(account, inherited=now.holds)
        else:
            self.alter(account, controller=transfer.to.controller)


def judge_profile(ledger: Any, op: Op, verdict: Any) -> None:
    said, height, account = op["body"], op["body"]["height"], op["account"]
    shown, true = said.get("profile") or {}, ledger.profiles.at(height, account)
    holds = sorted((it["hold"], int(it["amount"]), it["until"]) for it in shown.get("holds", ()))
    name = f"{account}-{{}}-{{}}-{{}}".format
    are_same = holds == sorted((name(it.to, *it.place), it.amount, it.ends_at) for it in true.holds)
    verdict("F2 a node shows the holds that are open, and no others", are_same, op)
    control = said["key"], shown.get("frozen", False), shown.get("controller")
    key = (true.key or ledger.keys[account]).hex()
    are_same = control == (key, true.frozen, true.controller)
    verdict("F3 a node shows the key, the freeze and the controller", are_same, op)
    are_same = ledger.profiles.mandates.are_shown(account, height, shown.get("mandates", []))
    verdict("F13 a node shows each mandate and what it has used", are_same, op)
    reserves = [ledger.reserve(account, height + 1 + ahead) for ahead in range(ledger.net.k + 1)]
    is_within = int(said["spendable"]) <= max(0, *reserves)
    verdict("F2 what is on hold is not spendable", is_within, reserves, op)


def judge_lines(ledger: Any, op: Op, verdict: Any) -> None:
    """Each block's lines must add up to what it did to the balance."""
    page, account = op["body"], op["account"]
    last = page["next"]["height"] - 1 if page["next"] else page["last_height"]
    sums = dict.fromkeys(range(op["height"], min(last, ledger.top) + 1), 0)
    for line in (line for line in page["lines"] if line["position"]["height"] in sums):
        moved = line["movement"]
        signs = {"received": 1, "paid": -1, "fee": -1}
        signs["amount"] = -1 if moved["kind"] == "debit" else 1
        sums[line["position"]["height"]] += sum(signs[it] * int(moved.get(it, 0)) for it in signs)
    balances = ledger.balances
    wrong = [n for n, net in sums.items() if net != balances[n][account] - balances[n - 1][account]]
    verdict("F6 a statement's lines add up to the balances", not wrong, wrong, op["path"])


def judge(
    ledger: Any, ops: list[Op], txs: Any, is_owed: Callable[[float, float], object], verdict: Any
) -> None:
    if ledger.args.get("journeys"):
        ordered = {terms.kind_of(transfer) for block in ledger.txs for transfer in block}
        sent = set(terms.ACTIONS) - set(terms.OF_VERSION_5 if ledger.net.version < 5 else ())
        verdict("rig: every kind was ordered", ordered >= sent, str(ordered))
    for op in ops:
        if op["op"] == "race":
            rivals = [txs[number] for number in op["rivals"]]
            winners = [transfer for transfer in rivals if transfer.raw in ledger.where]
            is_one = len(winners) <= 1 and op["outcomes"].count("ordered") <= 1
            if rivals[1:]:
                verdict(f"{op['promise']} of rivals, at most one is certified", is_one, op)
            expiry = min(transfer.expires_at for transfer in rivals)
            if (winners or expiry < ledger.times[-1]) and is_owed(op["t0"], expiry / 1000):
                verdict("P6 a transfer with terms is not starved", winners, op)
        if op.get("http") != 200 or "body" not in op or op["node"] in ledger.args["lying"]:
            continue
        if op["op"] == "purses" and op["body"]["height"] <= ledger.top:
            true = [ledger.balances[op["body"]["height"]][account] for account in op["accounts"]]
            verdict("F1 balances show all legs or none", op["body"]["balances"] == true, op)
        elif op["op"] == "profile" and op["body"]["height"] + ledger.net.k < ledger.top:
            judge_profile(ledger, op, verdict)
        elif op["op"] == "lines":
            judge_lines(ledger, op, verdict)
