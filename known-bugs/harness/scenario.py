"""How a script waits, and how it tells `run` what it saw."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
# The words after the script's name: `control`, or another case of its bug.
WORDS = sys.argv[1:]


class CannotTell(Exception):
    """The scene was not set up, so the run says nothing about its bug."""


def require(condition, otherwise):
    if not condition:
        raise CannotTell(otherwise)


def until(test, seconds, what=None, pause=0.1):
    """The first true value of `test()`. Without one: None, or CannotTell if `what` is given."""
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            require(not what, f"waited {seconds} s for {what}")
            return None
        time.sleep(pause)
    return value


def now_ms():
    return int(time.time() * 1000)


def name(outcome):
    return type(outcome).__name__


def report(scenario, net):
    """Prints the verdict as the last line. A crash ends in a traceback, and so has no verdict."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        result = scenario(net, "control" in WORDS)
        shows, saw = asyncio.run(result) if asyncio.iscoroutine(result) else result
        verdict = "shows" if shows else "passes"
    except (CannotTell, subprocess.TimeoutExpired) as why:
        verdict, saw = "cannot tell", str(why)
    finally:
        net.close()
    print(f"{verdict}:", *saw.split(), flush=True)
    os._exit(0)  # Some bugs leave threads that never end.
