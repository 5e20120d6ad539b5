"""A15, A23: `statement` dates balances at times of which the chain knows nothing.

By default a network is replaced by a new genesis, and the new one is asked for a period that ended before it began.
With `future`, `--from` is five seconds ahead, and a payment is made meanwhile. With `fraction`, `--to` is 0.9 ms
after a payment's block, as 23:59:59.999999 can be. A true statement is right, and so is a refusal or a row with no
time. `control` asks the old network, waits for the time, or gives a whole millisecond.
"""

import datetime
import time

from harness.net import main
from harness.operators import last_resort
from harness.scenario import WORDS, now_ms, require


def at(ms):
    return (datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=round(ms * 1000))).isoformat() + "Z"


def judge(net, true, *words):
    done = net.run("statement", 2, *words)
    rows = [line.split(",") for line in done.stdout.splitlines()[1:]]
    dated = [(row[0], int(row[9])) for row in rows if row[1]]
    is_right = done.returncode != 0 or dated == true[: len(dated)]
    return (
        not is_right,
        f"exit {done.returncode}, the dated rows and balances are {dated}, and the truth is {true}. {done.stderr.strip()}",
    )


async def scenario(net, control):
    net.launch(4, 1, "--balance", 10000, accounts=10)
    pay, old = lambda: net.json("pay", "--dir", net.dir, "--from", 3, "--to", 2, "--amount", 700), ["--dir", net.dir]
    true = [("opening", 10000), ("credit", 10700), ("closing", 10700)]
    if "future" in WORDS:
        start = now_ms() + 5000
        early = judge(net, [("opening", 10700)], "--from", at(start), *old)
        require(pay()["time_ms"] < start, "the payment came too late")
        time.sleep(6)
        return judge(net, [("opening", 10700)], "--from", at(start), *old) if control else early
    paid_at = pay()["time_ms"]
    time.sleep(2)
    pay()
    if "fraction" in WORDS:
        return judge(net, true, "--from", at(paid_at - 100), "--to", at(paid_at + (1 if control else 0.9)), *old)
    period = ["--from", at(paid_at - 100), "--to", at(paid_at + 1000)]
    if control:
        return judge(net, true, *period, *old)

    time.sleep(1)
    return judge(net, true, *period, *last_resort(net, [5, 6, 7, 8], [9]))


main(scenario)
