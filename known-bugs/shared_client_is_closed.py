"""C21: when two tasks each use a shared Python client in `async with`, the first to leave fails the other's payment.

The payment is made, but its call raises. In `control` the same code runs in two threads, which works.
"""

import asyncio

from harness.net import main
from harness.scenario import now_ms


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    client, key = net.client(), net.key(1)

    async def pay():
        async with client:
            return await client.pay("fare", now_ms(), 1, 2, 100, key)

    async def look():
        async with client:
            await client.latest_block()
            await asyncio.sleep(0.1)

    before = (await client.balance(2)).balance
    await client.pay("so that a block has just passed", now_ms(), 1, 3, 1, key)
    jobs = [asyncio.to_thread(asyncio.run, job()) if control else job() for job in (pay, look)]
    outcome, _ = await asyncio.gather(*jobs, return_exceptions=True)
    await asyncio.sleep(4)
    received = (await client.balance(2)).balance - before
    return received > 0 and isinstance(outcome, Exception), f"pay gave {outcome!r:.90}, and the payee received {received}"


main(scenario)
