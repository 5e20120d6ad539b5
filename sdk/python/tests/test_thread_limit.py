"""A client in a process that may start no more threads."""

import asyncio
import multiprocessing
import os
import resource

from test_orders import ago

from tollway import Folder, SecretKey

SPONSOR, NOBODY = 4724, 65534


async def open_accounts_at_the_limit(folder: Folder) -> None:
    riders = [(SecretKey.generate().public, amount) for amount in (10, 20, 30, 40)]
    async with folder.client() as client:
        key = folder.test_key(SPONSOR)
        await client.balance(SPONSOR)
        # The limit does not bind root.
        if os.getuid() == 0:
            os.setuid(NOBODY)
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
        opened = await client.open_accounts("limited", ago(0), SPONSOR, riders, key)
        numbers = [each.account for each in opened if each.account]
        assert len(numbers) == len(riders)
        balances = await client.balances(numbers, (await client.latest_block()).height)
    assert [each and each.balance for each in balances] == [10, 20, 30, 40]


def test_each_owner_gets_its_own_account_at_a_limit_on_threads(folder: Folder) -> None:
    child = multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(open_accounts_at_the_limit(folder)), daemon=True
    )
    child.start()
    child.join(120)
    assert child.exitcode == 0
