"""Pays 100 from account 1 to account 2 of the test network whose folder is the argument."""

import asyncio
import sys

from tollway import Certified, Folder, Transfer


async def main(folder: Folder) -> None:
    transfer = Transfer.new(folder.spec, sender=1, payee=2, amount=100)
    signed = transfer.sign(folder.spec, folder.test_key(1))
    async with folder.client() as client:
        [outcome] = await client.deliver([signed])
        if not isinstance(outcome, Certified):
            sys.exit(f"no certificate: {outcome}")
        print(f"paid in block {outcome.position.height}")
        account = await client.balance(2, min_height=outcome.position.height)
        print(f"account 2 holds {account.balance}")


if __name__ == "__main__":
    asyncio.run(main(Folder(sys.argv[1])))
