"""Pays orders by docs/wire.md, from replicas that share nothing, and judges them (C9)."""

import asyncio
import random
import struct
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

import wire

PAYERS, PAYEE = range(19970, 20000), 1
ATTEMPTS = 20
OUTCOMES = {0: "paid", 3: "expired", 4: "unknown", 6: "conflict"}

Op = dict[str, Any]


class Order(NamedTuple):
    payer: int
    name: str
    placed_at: int

    def transfer_id(self) -> bytes:
        name = self.name.encode()
        fields = struct.pack("<IQI", self.payer, self.placed_at, len(name))
        return bytes(wire.H(b"tollway/order", fields, name)[:16])

    def expiries(self, net: Any) -> list[int]:
        step = net.rules["lifetime_max_ms"] // 2
        return [self.placed_at + attempt * step for attempt in range(1, ATTEMPTS + 1)]


class Replicas:
    def __init__(self, clients: Any) -> None:
        self.clients, self.random = clients, random.Random(clients.a.seed)

    async def place(self) -> None:
        """Most orders are dated so that an attempt, often the last, expires as replicas race."""
        draw, step = self.random, self.clients.net.rules["lifetime_max_ms"] // 2
        age = draw.choice([0, 1, 1, 3, ATTEMPTS]) * step - draw.randint(0, 3000)
        placed_at = int(time.time() * 1000) - max(0, age)
        order = Order(draw.choice(PAYERS), f"café {draw.randbytes(6).hex()}", placed_at)
        payers = draw.choices([self.pay, self.pay_from_shell], [3, 2], k=3)
        self.clients.open += 1
        await asyncio.gather(*[self.replica(pay, order) for pay in payers])
        self.clients.open -= 1

    async def replica(self, pay: Callable[[Order, int], Any], order: Order) -> None:
        await asyncio.sleep(self.random.uniform(0, self.random.choice([0, 0, 2, 12])))
        await pay(order, self.random.choice([5, 5, 5, 6]))

    async def pay(self, order: Order, amount: int) -> None:
        clients, began, outcome = self.clients, time.time(), "expired"
        for expiry in order.expiries(clients.net):
            terms = {"id": order.transfer_id(), "expires_at": expiry}
            attempt = clients.sign("order", order.payer, PAYEE, amount, **terms)
            if (outcome := await clients.deliver(attempt)) != "expired":
                break
        self.log(order, amount, began, outcome, by="own")

    async def pay_from_shell(self, order: Order, amount: int) -> None:
        """Runs `tollway pay --order`, which is often killed, until it gives a certain answer."""
        words = f"pay --dir {self.clients.a.out}/net --from {order.payer} --to {PAYEE} --timeout 5s"
        words += f" --amount {amount} --placed-at {order.placed_at} --order"
        began = time.time()
        for _ in range(30):
            patience = self.random.choice([self.random.uniform(0, 0.6), None, None])
            code, said = await self.clients.shell(*words.split(), order.name, kill_after=patience)
            if code is not None:
                outcome = OUTCOMES.get(code, f"exit code {code}")
                self.log(order, amount, began, outcome, by="shell", position=said.get("position"))
                if outcome != "unknown":
                    return

    def log(self, order: Order, amount: int, began: float, result: str, **more: Any) -> None:
        times = {"t0": began, "t1": time.time()}
        self.clients.log(op="order", order=order, amount=amount, result=result, **times, **more)


def judge(
    ledger: Any, ops: list[Op], is_owed: Callable[[float, float], object], verdict: Any
) -> None:
    calls = defaultdict(list)
    for op in ops:
        if op["op"] == "order" and op["t1"] < ledger.times[-1] / 1000:
            calls[Order(*op["order"])].append(op)
    for order, its_calls in calls.items():
        paid = ledger.by_id.get((order.payer, order.transfer_id()), [])
        places = [ledger.where[transfer.raw] for transfer in paid]
        expiries = order.expiries(ledger.net)
        verdict("C9 an order is paid at most once", len(paid) <= 1, order, places)
        are_attempts = all(transfer.expires_at in expiries for transfer in paid)
        verdict("C9 only by one of its attempts", are_attempts, order, places)
        for call in its_calls:
            are_same = [transfer.amount == call["amount"] for transfer in paid]
            position = tuple((call.get("position") or {}).values())
            latest_time = call["t1"] * 1000 + ledger.net.rules["clock_tolerance_ms"]
            truths = {
                "paid": are_same == [True] and places == [position],
                "ordered": are_same == [True],
                "conflict": are_same == [False],
                "duplicate": len(paid) == 1,
                "expired": not paid and expiries[-1] <= latest_time,
                "unknown": True,
            }
            verdict("C9 each replica's outcome is true", truths.get(call["result"]), call, places)
            if is_owed(call["t0"], expiries[-1] / 1000):
                verdict("P6 an order is not starved", paid, call)
        for call in {call["t0"]: call for call in its_calls}.values():
            if call["result"] != "unknown" or is_owed(call["t0"], call["t1"]):
                verdict("C3 a replica learns an order's outcome", call["result"] != "unknown", call)
