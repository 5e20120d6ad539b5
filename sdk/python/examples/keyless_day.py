"""A day for riders who have no keys, on the new test network whose folder is the argument.

A treasury issues the money, an issuer opens the cards, and an operator charges each journey up to a
daily cap. At the end the proved balances, the operator's feed and `tollway report` must all equal
what the certificates say. The program `tollway` must be on the path, or in TOLLWAY_PROGRAM.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import aclosing

from tollway import Cancelled, Client, Folder, Mandate, Paid, Position, SecretKey, Terms

TREASURY, ISSUER, OPERATOR = 1, 2, 3
RIDERS, TOP_UP, FARE, CAP = 200, 1000, 250, 600
DAY_SECONDS = 24 * 3600


class Day:
    def __init__(self, folder: Folder, client: Client) -> None:
        self.folder, self.client, self.height = folder, client, 0

    async def order(self, name: str, signer: int, terms: Terms, amount: int = 0) -> bool:
        """False if it was declined, and can never be paid."""
        # A real program takes the time from the tap's own record, so that a retry pays once.
        placed_at, key = round(time.time() * 1000), self.folder.test_key(signer)
        outcome = await self.client.pay(name, placed_at, signer, terms, amount, key, or_cancel=True)
        if not isinstance(outcome, Paid | Cancelled):
            sys.exit(f"{name}: {outcome}")
        self.height = max(self.height, outcome.position.height)
        return isinstance(outcome, Paid)

    async def issue(self, amount: int) -> None:
        # This is the only use of the treasury's key.
        days_worth = Terms.mandate(TREASURY, Mandate(ISSUER, amount, DAY_SECONDS))
        await self.order("days-worth", TREASURY, days_worth)
        if not await self.order("issue", ISSUER, Terms.draw(TREASURY), amount):
            sys.exit("the treasury cannot issue so much")

    async def open_cards(self) -> list[int]:
        cards = [(SecretKey.generate().public, TOP_UP) for _ in range(RIDERS)]
        mandate, key = Mandate(OPERATOR, CAP, DAY_SECONDS), self.folder.test_key(ISSUER)
        opened = await self.client.open_accounts(
            "cards", round(time.time() * 1000), ISSUER, cards, key, 120, ISSUER, mandate
        )
        return [it.account or sys.exit(f"a card is not open: {it.outcome}") for it in opened]

    async def charge(self, card: int, journey: int) -> int:
        """Takes the fare, or what the cap has left of it."""
        due, draw = FARE, Terms.draw(card)
        while due and not await self.order(f"{card}/{journey}/{due}", OPERATOR, draw, due):
            report = await self.client.mandate(card, OPERATOR)
            due = report.left if report and report.left < due else 0
        return due

    async def ride(self, card: int) -> int:
        return sum([await self.charge(card, journey) for journey in range(1 + card % 4)])

    async def takings(self) -> Counter[int]:
        """What each account paid the operator, by the operator's own feed."""
        takings: Counter[int] = Counter()
        async with aclosing(self.client.follow(Position(0, 0), OPERATOR)) as pages:
            async for page in pages:
                for posting in page.postings():
                    if posting.payee == OPERATOR:
                        takings[posting.payer] += posting.amount
                if page.next.height > self.height:
                    break
        return takings


def close(folder: Folder) -> tuple[Counter[int], dict[str, int]]:
    """The operator's report: what each account paid it, and its balances and fees.

    A real operator adds `--day 2027-01-31 --zone Europe/Paris` once that day is over.
    """
    program = os.environ.get("TOLLWAY_PROGRAM", "tollway")
    command = [program, "report", str(OPERATOR), "--dir", str(folder.path), "--json"]
    takings: Counter[int] = Counter()
    figures = {}
    for row in json.loads(subprocess.check_output(command)):
        if row["kind"] == "payments":
            takings[row["counterparty"]] = int(row["received"])
        else:
            figures[row["kind"]] = int(row["balance"] or row["paid"])
    return takings, figures


async def main(folder: Folder) -> None:
    async with folder.client() as client:
        day = Day(folder, client)
        await day.issue(RIDERS * TOP_UP)
        cards = await day.open_cards()
        print(f"issued {RIDERS * TOP_UP} to {len(cards)} cards", flush=True)
        fares = await asyncio.gather(*map(day.ride, cards))
        balances = [it.balance for it in await client.balances(cards, day.height) if it]
        followed = await day.takings()
    reported, figures = close(folder)
    gain = figures["closing"] - figures["opening"]
    if (
        balances != [TOP_UP - paid for paid in fares]
        or not followed == reported == Counter(dict(zip(cards, fares, strict=True)))
        or gain != sum(fares) - figures["fees"]
    ):
        sys.exit("the books do not balance")
    print(f"fares {sum(fares)}, capped {fares.count(CAP)}, left on cards {sum(balances)}")
    print(f"the report balances: {reported.total()} from {len(reported)} cards")


if __name__ == "__main__":
    asyncio.run(main(Folder(sys.argv[1])))
