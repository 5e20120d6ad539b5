"""A8, P7: a follower whose machine wakes from a suspension ends a statement that lacks a payment of 40 s before.

Linux leaves a suspension out of CLOCK_MONOTONIC. Here the follower is paused by a signal, and `suspend.c` leaves the
pause out in the same way. `control` is the same pause, with that clock running. A refusal is right too. It needs cc.
"""

import os
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness import transfers
from harness.net import main


def scenario(net, control):
    net.launch(4, 1, interval=500)
    clock = os.open(net.root / "slept", os.O_RDWR | os.O_CREAT)
    os.write(clock, bytes(8))
    net.kill(4)
    net.start(4, env=net.preload("known-bugs/harness/suspend.c") | {"SLEPT": f"{net.root}/slept"})
    net.ready(4)
    time.sleep(4)
    net.get(4, "/v1/accounts/2/statement")
    net.procs[4].send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    began = time.monotonic_ns()
    _, height = transfers.pay(net, 20_000)
    time.sleep(40)
    asked = ThreadPoolExecutor().submit(net.ask, 4, "/v1/accounts/2/statement")
    time.sleep(0.2)
    if not control:
        os.pwrite(clock, struct.pack("q", time.monotonic_ns() - began), 0)
    net.procs[4].send_signal(signal.SIGCONT)
    code, page = asked.result()
    return code == 200 and not page["lines"] and page["next"] is None, f"40 s after a payment in block {height}, the statement is {page}"


main(scenario)
