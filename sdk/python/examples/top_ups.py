"""A top-up service that sends 4,000 debits a block from one account, and watches its float.

Money paid to an account can be spent only k blocks later, so an account that is refilled as it
goes needs k blocks of its outflow in hand. This service keeps a safe estimate of what it has: its
last proved balance, less all that it has sent which that balance does not take in. When that runs
low it asks its treasury for more, and it holds debits back rather than have them refused. It stops
early if both are empty.

To keep this short, it does not survive a crash. `fares.py` shows how to.
"""

import argparse
import asyncio
import time
from collections import Counter
from dataclasses import dataclass

from tollway import Certified, Client, Folder, Transfer, Unknown, fee_limit

AMOUNT = 10
FIRST_RIDER = 100

#: Blocks, beyond k, from seeing the float low to seeing a refill settled.
REFILL_BLOCKS = 5


@dataclass
class Debit:
    total: int
    #: The highest block that holds any of it, once all its transfers have a certain outcome.
    height: int | None = None


class Service:
    def __init__(self, folder: Folder, client: Client, account: int, treasury: int) -> None:
        self.folder, self.client = folder, client
        self.account, self.treasury = account, treasury
        self.interval = folder.spec.rules.block_interval_ms / 1000
        self.balance = self.height = 0
        self.debits: list[Debit] = []
        self.tally: Counter[str] = Counter()

    def float_in_hand(self) -> int:
        self.debits = [d for d in self.debits if d.height is None or d.height > self.height]
        return self.balance - sum(debit.total for debit in self.debits)

    async def watch_balance(self) -> None:
        # A proved balance is k blocks old, so the first may lack what an earlier run sent.
        account = await self.client.balance(self.account)
        min_height = account.height + self.folder.spec.rules.k + 1
        while True:
            account = await self.client.balance(self.account, min_height)
            self.balance, self.height = account.balance, account.height
            min_height = self.height + 1

    async def refill_below(self, target: int) -> None:
        """Returns once the treasury is empty."""
        spec, key = self.folder.spec, self.folder.test_key(self.treasury)
        while True:
            if self.height > 0 and self.float_in_hand() < target:
                # Not `spendable`, which is one node's word. This height takes in every refill.
                treasury = await self.client.balance(self.treasury, self.height)
                amount = min(target, treasury.balance - fee_limit(spec, self.account))
                if amount <= 0:
                    return
                print(f"the float is {self.float_in_hand()}: asking for {amount} more")
                refill = Transfer.new(spec, self.treasury, self.account, amount)
                [outcome] = await self.client.deliver([refill.sign(spec, key)])
                if not isinstance(outcome, Certified):
                    raise RuntimeError(f"the treasury did not pay: {outcome}")
                self.tally["refills"] += 1
                while self.height < outcome.position.height:
                    await asyncio.sleep(self.interval / 10)
            await asyncio.sleep(self.interval / 10)

    async def top_up(self, riders: range, debit: Debit) -> None:
        spec, key = self.folder.spec, self.folder.test_key(self.account)
        transfers = [Transfer.new(spec, self.account, rider, AMOUNT) for rider in riders]
        signed = await asyncio.to_thread(lambda: [t.sign(spec, key) for t in transfers])
        outcomes = await self.client.deliver(signed)
        self.tally.update(type(outcome).__name__.lower() for outcome in outcomes)
        if not any(isinstance(outcome, Unknown) for outcome in outcomes):
            heights = (o.position.height for o in outcomes if isinstance(o, Certified))
            debit.height = max(heights, default=0)

    async def run(self, blocks: int, riders: range) -> None:
        rules = self.folder.spec.rules
        outflow = len(riders) * (AMOUNT + fee_limit(self.folder.spec, FIRST_RIDER))
        async with asyncio.TaskGroup() as tasks:
            watcher = tasks.create_task(self.watch_balance())
            refiller = tasks.create_task(self.refill_below(outflow * (rules.k + REFILL_BLOCKS)))
            top_ups: list[asyncio.Task[None]] = []
            while len(top_ups) < blocks:
                if self.float_in_hand() < outflow:
                    if refiller.done():
                        print(f"the money ran out after {len(top_ups)} blocks")
                        break
                    await asyncio.sleep(self.interval / 10)
                    continue
                self.debits.append(Debit(outflow))
                top_ups.append(tasks.create_task(self.top_up(riders, self.debits[-1])))
                await asyncio.sleep(self.interval)
            await asyncio.gather(*top_ups)
            watcher.cancel()
            refiller.cancel()


async def main(options: argparse.Namespace) -> None:
    async with options.dir.client() as client:
        await client.learn_epochs()
        service = Service(options.dir, client, options.account, options.treasury)
        start = time.monotonic()
        await service.run(options.blocks, range(FIRST_RIDER, FIRST_RIDER + options.debits))
    counts = ", ".join(f"{count} {name}" for name, count in sorted(service.tally.items()))
    print(f"{counts or 'nothing sent'} in {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--dir", type=Folder, required=True, help="a test network's folder")
    parser.add_argument("--account", type=int, default=3, help="the account that pays riders")
    parser.add_argument("--treasury", type=int, default=4, help="the account that refills it")
    parser.add_argument("--blocks", type=int, default=20, help="how many blocks' worth to send")
    parser.add_argument("--debits", type=int, default=4000, help="how many to send a block")
    asyncio.run(main(parser.parse_args()))
