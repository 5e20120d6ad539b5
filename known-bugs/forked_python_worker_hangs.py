"""C21: threads and forked processes may share a Python client and its spec.

After a change of the fee, two threads verify certificates while the process forks workers, for up to 60 s. Each
worker makes one transfer. With `control`, the network has made no change.
"""

import os
import signal
import threading
import time

import tollway

from harness.net import main
from harness.scenario import name, now_ms, require


async def scenario(net, control):
    net.launch(accounts=1000)
    if not control:
        net.change("--fee", 2)
    async with net.client() as client:
        paid = [await client.pay("a", now_ms(), 1, 2, 5, net.key(1)) for _ in range(60)]
    require(all(name(it) == "Paid" for it in paid), "a payment was not made")
    is_over = threading.Event()

    def audit():
        while not is_over.is_set():
            for payment in paid[:10]:
                payment.certificate.verify(net.spec)

    threads = [threading.Thread(target=audit) for _ in range(2)]
    for it in threads:
        it.start()
    forks, hung, deadline = 0, 0, time.time() + 60
    while time.time() < deadline and hung < 2:
        if not (child := os.fork()):
            signal.alarm(10)
            tollway.Transfer.new(net.spec, 1, 2, 5)
            os._exit(0)
        forks, hung = forks + 1, hung + (os.waitpid(child, 0)[1] == signal.SIGALRM)
    is_over.set()
    for it in threads:
        it.join()
    return hung > 0, f"{hung} of {forks} forked workers hung in their first call, until an alarm after 10 s"


main(scenario)
