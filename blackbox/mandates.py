"""Replays mandates by docs/wire.md, and judges F13 and F14."""

from typing import Any, NamedTuple

Place = tuple[int, int]


class Given(NamedTuple):
    cap: int
    period_ms: int
    resets_at: int
    by_key: bool
    #: From version 7, the controller whose key it ends with.
    giver: int | None
    #: What each draw of this period still counts for.
    draws: dict[Place, int]

    @property
    def used(self) -> int:
        return sum(self.draws.values())


def first_reset_after(time: int, any_reset: int, period_ms: int) -> int:
    return any_reset + ((time - any_reset) // period_ms + 1) * period_ms


class Mandates:
    """By payer and payee, after each block."""

    def __init__(self, lag: int, verdict: Any) -> None:
        self.lag, self.verdict = lag, verdict
        self.after: list[dict[tuple[int, int], Given]] = [{}]

    def begin_block(self, time: int) -> None:
        def in_period(it: Given) -> Given:
            resets_at = first_reset_after(time, it.resets_at, it.period_ms)
            return it if resets_at == it.resets_at else it._replace(resets_at=resets_at, draws={})

        self.after.append({pair: in_period(given) for pair, given in self.after[-1].items()})

    def forget_ended(self) -> None:
        self.after[-1] = {pair: it for pair, it in self.after[-1].items() if it.cap or it.used}

    def count(self, pair: tuple[int, int], place: Place, amount: int) -> None:
        given = self.after[-1][pair]
        self.after[-1][pair] = given._replace(draws=given.draws | {place: amount})

    def draw(self, transfer: Any, place: Place) -> None:
        pair = transfer.to.payer, transfer.sender
        recent = [self.after[max(0, place[0] - back)].get(pair) for back in range(self.lag + 1)]
        caps = [given.cap if given else 0 for given in recent]
        name = "F14 a draw's mandate is k blocks old, and has not ended"
        if self.verdict(name, all(caps), place):
            self.count(pair, place, transfer.amount)
            is_within = self.after[-1][pair].used <= min(caps)
            self.verdict("F13 a period's draws are within the cap", is_within, place)

    def end_hold(self, pair: tuple[int, int], place: Place, captured: int) -> None:
        if pair in self.after[-1] and place in self.after[-1][pair].draws:
            self.count(pair, place, captured)

    def give(self, account: int, transfer: Any, time: int, giver: int | None = None) -> None:
        terms, now = transfer.to, self.after[-1]
        earlier = now.get((account, terms.to))
        if not terms.cap:
            if earlier:
                now[account, terms.to] = earlier._replace(cap=0)
            return
        kept = earlier.resets_at if earlier and earlier.period_ms == terms.period_ms else time
        any_reset = kept if terms.resets_at is None else terms.resets_at
        resets_at = first_reset_after(time, any_reset, terms.period_ms)
        by_key, draws = transfer.sender == account, earlier.draws if earlier else {}
        now[account, terms.to] = Given(terms.cap, terms.period_ms, resets_at, by_key, giver, draws)

    def replace_key(self, account: int) -> None:
        for pair, given in self.after[-1].items():
            if pair[0] == account and given.by_key:
                self.after[-1][pair] = given._replace(cap=0)

    def replace_givers_key(self, giver: int) -> None:
        for pair, given in self.after[-1].items():
            if given.giver == giver:
                self.after[-1][pair] = given._replace(cap=0)

    def are_shown(self, account: int, height: int, shown: list[Any]) -> bool:
        said = [(it["to"], int(it["cap"]), int(it["used"]), it["resets_at"]) for it in shown]
        return said == [
            (payee, it.cap, it.used, it.resets_at)
            for (payer, payee), it in sorted(self.after[height].items())
            if payer == account and it.cap
        ]
