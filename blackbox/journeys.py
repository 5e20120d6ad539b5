"""Clients that race splits, holds, lost cards, cancels, taps and draws, by docs/use/fares.md."""

import asyncio
import random
import time
from typing import Any

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

import terms
import wire
from terms import Terms

ACCOUNTS = range(19940, 19960)
ISSUER, GATES, CARDS = ACCOUNTS[0], ACCOUNTS[1:9], ACCOUNTS[9:15]
LOST, POOR = ACCOUNTS[15:18], ACCOUNTS[18:]
DAY_MS = 24 * 3600 * 1000
BRIEF_S = 4

Key = tuple[bytes | None, bytes]  # as terms name it, and its secret


class Journeys:
    def __init__(self, clients: Any) -> None:
        self.clients, self.random = clients, random.Random(clients.a.seed)
        self.counters = dict.fromkeys(ACCOUNTS, 0)
        self.keys: dict[int, Key] = {
            account: (None, wire.test_keypair(clients.seed, account)[1]) for account in ACCOUNTS
        }

    def jobs(self) -> list[Any]:
        stories = [self.split, self.journey, self.cancel, self.collect, self.sign_late]
        return [
            *[self.clients.every(0.7, story) for story in stories],
            self.clients.every(3, self.forestall),
            self.clients.every(0.1, self.read),
            *[self.lose(card) for card in LOST],
            *[self.overspend(card) for card in POOR],
            *(self.of_mandates() if self.clients.net.version >= 5 else ()),
        ]

    def of_mandates(self) -> list[Any]:
        return [self.charge(CARDS[0]), *[self.redraw(it) for it in (CARDS[1], *LOST, *POOR)]]

    def sign(self, sender: int, to: Terms, amount: int = 0, life: float = 0, **fields: Any) -> Any:
        named, secret = fields.pop("key", None) or self.keys[to.by or sender]
        is_plain = to.kind == "pay" and not named and not to.reference
        payee = to.to if is_plain else to._replace(key=named)
        life = life or self.clients.life
        fields["fee_limit"] = self.clients.net.opening_fee if to.kind in terms.OPENINGS else None
        return self.clients.sign("terms", sender, payee, amount, life, key=secret, **fields)

    def tap(
        self, card: int, counter: int, amount: int, life: float = 0, lasts: int = DAY_MS
    ) -> Any:
        (named, secret), gate = self.keys[card], self.random.choice(GATES)
        until = int(time.time() * 1000) + lasts
        tap = Terms("tap", card=card, counter=counter, valid_until=until, card_key=named)
        message = wire.frame(b"tap" + self.clients.net.id, terms.tap_message(gate, amount, tap))
        signature = crypto_sign(message, secret)[:64]
        return self.sign(gate, tap._replace(card_signature=signature), amount, life)

    def count(self, card: int) -> int:
        self.counters[card] += 1
        return self.counters[card]

    def legs(self, count: int) -> tuple[tuple[int, int], ...]:
        return tuple((to, self.random.randint(1, 99)) for to in self.random.sample(GATES, count))

    async def send(self, *transfers: Any) -> list[str]:
        """Delivers them at once, each through a node of its own choice."""
        return list(await asyncio.gather(*map(self.clients.deliver, transfers)))

    async def race(self, promise: str, *rivals: Any) -> bool:
        """Exactly one of these is owed a place. Says whether the first got it."""
        began, outcomes = time.time(), await self.send(*rivals)
        numbers = [self.clients.number[transfer.raw] for transfer in rivals]
        self.clients.log(op="race", promise=promise, rivals=numbers, outcomes=outcomes, t0=began)
        return outcomes[0] == "ordered"

    def capture_of(self, hold: Any) -> Terms:
        return Terms("capture", payer=hold.sender, hold=self.clients.places[hold.raw])

    async def split(self) -> None:
        legs = self.legs(self.random.randint(1, 8))
        split = Terms("split", None, self.random.randbytes(self.random.randint(0, 32)), legs)
        amount = sum(part for _, part in legs)
        await self.race("F1", self.sign(self.random.choice(CARDS), split, amount))

    async def journey(self) -> None:
        """A hold meets captures that race, are too large, are a stranger's, or come as it ends."""
        card, (gate, stranger) = self.random.choice(CARDS), self.random.sample(GATES, 2)
        lasts = self.random.choice([120_000, self.random.randint(1000, 3000)])
        hold = self.sign(card, Terms("hold", to=gate, lasts_ms=lasts), 900, BRIEF_S)
        if await self.send(hold) != ["ordered"]:
            return
        capture, legs = self.capture_of(hold), self.legs(3)
        is_open = (time.time() + self.clients.life + BRIEF_S) * 1000 < hold.expires_at + lasts
        life = 0 if is_open else BRIEF_S
        false = self.sign(gate, capture, 901, BRIEF_S), self.sign(stranger, capture, 5, BRIEF_S)
        rivals = [self.sign(gate, capture, amount, life) for amount in (0, 340, 900)]
        rivals.append(self.sign(gate, capture._replace(legs=legs), sum(dict(legs).values()), life))
        self.random.shuffle(rivals)
        racing = self.race("F2", *rivals) if is_open else self.send(*rivals)
        await asyncio.gather(self.send(*false), racing)
        await self.send(self.sign(gate, capture, 1, BRIEF_S))

    def fare_and_cancels(self) -> list[Any]:
        """A payment, its sender's cancel and its payee's decline."""
        card, gate = self.random.choice(CARDS), self.random.choice(GATES)
        fare = self.sign(card, Terms("pay", to=gate), 250)
        same = {"id": fare.id, "expires_at": fare.expires_at}
        quoted = {"quoted_amount": fare.amount, "quoted_fee_limit": fare.fee_limit}
        decline = Terms("decline", by=gate, lasts_ms=0, sender_signature=fare.raw[-64:], **quoted)
        return [fare, self.sign(card, Terms("cancel"), **same), self.sign(card, decline, **same)]

    async def cancel(self) -> None:
        await self.race("F4", *self.random.sample(self.fare_and_cancels(), 3))

    async def forestall(self) -> None:
        """A cancel or a decline goes ahead of its payment, since one may lose every race."""
        rivals = self.fare_and_cancels()
        await self.send(self.random.choice(rivals[1:]))
        await self.race("F4", *rivals)

    async def collect(self) -> None:
        """A card uses one counter at three gates. Other taps are stale, or far ahead."""
        card = self.random.choice(CARDS)
        counter = self.count(card)
        await self.race("F5", *[self.tap(card, counter, 150) for _ in range(3)])
        stale = self.tap(card, self.count(card), 150, BRIEF_S, lasts=-60_000)
        await self.send(stale, *[self.tap(card, counter + far, 9, BRIEF_S) for far in (0, 1000)])

    async def sign_late(self) -> None:
        """A second signer of an id comes once the first transfer has expired (C7)."""
        card, fare = self.random.choice(CARDS), Terms("pay", to=GATES[0])
        first = self.sign(card, fare, 7, BRIEF_S)
        if await self.send(first) == ["ordered"]:
            await asyncio.sleep(BRIEF_S + 1)
            later = self.clients.net.rules["lifetime_max_ms"] - self.random.choice([0, 1, 9000])
            second = self.sign(card, fare, 7, id=first.id, expires_at=first.expires_at + later)
            await self.race("C7", first, second)

    async def overspend(self, card: int) -> None:
        """A hold, a tap, a split and a payment each want most of the card's balance."""
        gate, other = GATES[:2]
        while self.clients.running:
            await self.send(self.sign(ISSUER, Terms("pay", to=card), 1000))
            await asyncio.sleep(self.random.uniform(0, 2))
            hold = self.sign(card, Terms("hold", to=gate, lasts_ms=8000), 990, BRIEF_S)
            split = Terms("split", legs=((gate, 5), (other, 990)))
            rivals = [self.sign(card, to, 995, BRIEF_S) for to in (split, Terms("pay", to=gate))]
            rivals += [hold, self.tap(card, self.count(card), 995, BRIEF_S)]
            await self.send(*self.random.sample(rivals, 4))
            if hold.raw in self.clients.places:
                await self.send(self.sign(gate, self.capture_of(hold), 990, BRIEF_S))

    async def lose(self, card: int) -> None:
        """A thief spends and takes over the card, while its issuer freezes it and reissues it."""
        fare = Terms("pay", to=GATES[0])
        await self.insist(card, Terms("set_controller", account=card, controller=ISSUER))
        while self.clients.running:
            thief, fresh = (crypto_sign_seed_keypair(self.random.randbytes(32)) for _ in range(2))
            seize = Terms("replace_key", account=card, owner=thief[0])
            usurp = Terms("set_controller", account=card, controller=GATES[0])
            ploys = [seize, usurp, Terms("unfreeze", account=card)]
            thefts = [self.sign(card, self.random.choice(ploys), 0, BRIEF_S)]
            thefts += [self.sign(GATES[1], seize, 0, BRIEF_S), self.sign(card, fare, 3, BRIEF_S)]
            freeze = self.insist(ISSUER, Terms("freeze", account=card))
            stealing = asyncio.create_task(self.send(*thefts))
            await freeze
            thefts = [self.sign(card, ploy, 0, BRIEF_S) for ploy in ploys]
            thefts.append(self.sign(card, fare, 3, BRIEF_S))
            thefts.append(self.tap(card, self.count(card), 3, BRIEF_S))
            # Unless the thief's key was set this is a forgery, which is owed no outcome.
            doubtful = self.sign(card, fare, 3, BRIEF_S, key=thief)
            posts = [self.clients.post(node, [doubtful]) for node in self.clients.nodes]
            await asyncio.gather(stealing, self.send(*thefts), *posts)
            await self.insist(ISSUER, Terms("replace_key", account=card, owner=fresh[0]))
            await self.send(self.tap(card, self.count(card), 3, BRIEF_S))
            self.keys[card] = fresh
            await self.insist(card, fare, 3)
            await self.insist(card, Terms("freeze", account=card))
            await self.insist(ISSUER, Terms("unfreeze", account=card))
            await self.insist(card, Terms("open", owner=thief[0], controller=ISSUER), 5)

    async def charge(self, card: int) -> None:
        """A draw that is well within its cap is owed a place."""
        ample: dict[str, Any] = {"to": GATES[0], "cap": 10**9, "period_ms": DAY_MS}
        await self.insist(card, Terms("mandate", account=card, **ample))
        await self.insist(ISSUER, Terms("open_with_mandate", owner=self.spare_key(), **ample), 5)
        while self.clients.running:
            await self.race("F13", self.sign(GATES[0], Terms("draw", payer=card, lasts_ms=0), 250))

    def spare_key(self) -> bytes:
        return bytes(crypto_sign_seed_keypair(self.random.randbytes(32))[0])

    async def redraw(self, card: int) -> None:
        """Draws race for one cap, beside changes to it, periods' ends and the card's own story."""
        gate, stranger = GATES[2:4]
        draw = Terms("draw", payer=card, lasts_ms=0)
        while self.clients.running:
            cap = self.random.choice([0, 300, 600, 600, 900])
            period_ms = self.random.choice([2500, 7000, 7000]) if cap else 0
            mandate = Terms("mandate", account=card, to=gate, cap=cap, period_ms=period_ms)
            giver = self.random.choice([card, ISSUER]) if card in LOST else card
            lasts_ms = self.random.choice([2000, 20_000])
            hold = self.sign(gate, draw._replace(lasts_ms=lasts_ms), 250, BRIEF_S)
            rivals = [self.sign(by, draw, 250, BRIEF_S) for by in (gate, gate, stranger)]
            split = draw._replace(legs=((gate, 200), (stranger, 50)))
            rivals += [hold, self.sign(gate, split, 250, BRIEF_S)]
            await self.send(self.sign(giver, mandate, 0, BRIEF_S), *self.random.sample(rivals, 5))
            if hold.raw in self.clients.places:
                capture = Terms("capture", payer=card, hold=self.clients.places[hold.raw])
                await self.send(self.sign(gate, capture, 100, BRIEF_S))

    async def insist(self, sender: int, to: Terms, amount: int = 0) -> None:
        while not await self.race("F3", self.sign(sender, to, amount)):
            pass

    async def read(self) -> None:
        def digest(answer: Any) -> dict[str, Any]:
            (height,) = {account["height"] for account in answer["balances"]}
            return {"height": height, "balances": [int(it["balance"]) for it in answer["balances"]]}

        clients, account = self.clients, self.random.choice(ACCOUNTS)
        node, numbers = self.random.choice(clients.honest), ",".join(map(str, ACCOUNTS))
        path = f"/v1/accounts?numbers={numbers}"
        await clients.call("purses", node, path, digest, accounts=list(ACCOUNTS))
        await clients.call("profile", node, f"/v1/accounts/{account}", account=account)
        height = self.random.randint(1, max(1, clients.held))
        path = f"/v1/accounts/{account}/statement?limit=20&height={height}&index=0"
        await clients.call("lines", clients.nodes[-1], path, account=account, height=height)
