"""Pays 100 from account 1 to account 2 of the test network whose folder is the argument."""

import asyncio
import sys
import time

from tollway import Folder, Paid


async def main(folder: Folder) -> None:
    # Each run places a new order. A retry must use the same id and time, and then pays only once.
    order_id, placed_at, key = "first", round(time.time() * 1000), folder.test_key(1)
    async with folder.client() as client:
        outcome = await client.pay(order_id, placed_at, sender=1, payee=2, amount=100, key=key)
        if not isinstance(outcome, Paid):
            sys.exit(f"no certificate: {outcome}")
        print(f"paid in block {outcome.position.height}")
        account = await client.balance(2, min_height=outcome.position.height)
        print(f"account 2 holds {account.balance}")


if __name__ == "__main__":
    asyncio.run(main(Folder(sys.argv[1])))
