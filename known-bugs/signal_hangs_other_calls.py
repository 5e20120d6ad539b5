"""C3, C21: an exception from a signal's handler makes other Python calls hang for good, past their timeouts.

A worker's time limit, or Ctrl-C under `run_until_complete`, raises wherever the program is. Here it is raised once,
the first time that a timer finds the loop in a callback of the package, outside any task. `control` raises it in a
callback of the script's own. Every call must end, with an outcome or an error.
"""

import asyncio
import signal
import time

from harness.net import main
from harness.scenario import now_ms


async def scenario(net, control):
    net.launch(accounts=1000)
    client, key, raised, loop = net.client(), net.key(1), [], asyncio.get_running_loop()
    loop.set_exception_handler(lambda *_: None)

    def own_callback():
        time.sleep(0.01)

    def time_limit(_, frame):
        is_there = frame.f_code is own_callback.__code__ if control else frame.f_globals["__name__"].startswith("tollway.")
        if is_there and not raised and not asyncio.current_task():
            raised.append(True)
            raise TimeoutError("the job's time is up")

    signal.signal(signal.SIGALRM, time_limit)
    for attempt in range(5):
        raised.clear()
        loop.call_later(0.1, own_callback)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        calls = [loop.create_task(client.pay(f"fare-{attempt}-{i}", now_ms(), 1, 2, 1, key, timeout=1)) for i in range(1000)]
        _, hung = await asyncio.wait(calls, timeout=10)
        signal.setitimer(signal.ITIMER_REAL, 0)
        if hung:
            break
    return bool(hung), f"{len(hung)} of 1000 calls with a timeout of 1 s have not ended after 10 s"


main(scenario)
