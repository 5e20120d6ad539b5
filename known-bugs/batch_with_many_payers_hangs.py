"""C10, C16, P6: `pay --batch` pays a file of funded orders, and ends by its --timeout with a true exit code.

A wallet service opens 200,000 accounts with its one key. It then pays a file with one order from each, with `--key`
and a --timeout of 30 s. Within 60 s all must be paid, or the file refused. In the control the same number of orders
come from 100 of those accounts. A number after its name replaces the 200,000.
"""

import subprocess
import time

from tollway import SecretKey

from harness.net import main
from harness.scenario import WORDS, now_ms, require, until

FIRST = 100


def scenario(net, control):
    count = next((int(word) for word in WORDS if word.isdigit()), 200_000)
    net.launch(1, 0, "--balance", 10**12, interval=500, accounts=FIRST)
    key = SecretKey.generate()
    key.save(net.root / "wallet.key")

    def write(row):
        now = now_ms()
        rows = "".join(f"order-{number},{now},{row(number)}\n" for number in range(count))
        (net.root / "orders.csv").write_text("order,placed_at,from,to,amount\n" + rows)

    def fees():
        time.sleep(2.5)
        return int(net.get(0, "/v1/accounts/0")["balance"])

    public = key.public.hex()
    write(lambda _: f"2,{public},100000")
    opened = net.run("pay", "--dir", net.dir, "--batch", "orders.csv")
    require(opened.returncode == 0, f"the accounts were not opened: {opened.stderr[-200:]}")
    before = fees()

    write(lambda number: f"{FIRST + (number % 100 if control else number)},1,5")
    pay = net.spawn(
        net.tollway,
        "pay",
        "--dir",
        net.dir,
        "--batch",
        "orders.csv",
        "--key",
        "wallet.key",
        "--timeout",
        "30s",
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    until(lambda: pay.poll() is not None, 60)
    code = pay.poll()
    pay.kill()
    paid = fees() - before
    require(code != 4 or paid == 0, f"this machine paid only {paid} within the timeout")
    ending = "had not ended after 60 s" if code is None else f"exited with {code}"
    is_refused = code in (1, 2) and paid == 0
    return (paid < count and not is_refused, f"with --timeout 30s the command {ending}, and had paid {paid} of {count} funded orders")


main(scenario)
