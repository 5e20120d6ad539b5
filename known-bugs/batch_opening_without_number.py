"""C16, C17, F6: `pay --batch` lists the accounts that it opened, and exits with 4 while it lacks a number.

A sponsor whose key has been replaced (in the control, has not) opens an account by `pay --batch`. Two of four
validators are paused once the opening is ordered, so no receipt comes before the timeout. The command must show the
number, or else exit with 4.
"""

import signal
import threading
import time

from harness.net import main
from harness.scenario import CannotTell, now_ms


def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    net.lanes_open(*net.nodes)
    keys = [net.json("new-key", "--out", f"{number}.key")["public_key"] for number in range(3)]
    sponsor, key = (net.json("open", "--dir", net.dir, "--from", 1, "--owner", keys[0], "--amount", 1000)["opened"], "0.key")
    if not control:
        net.must("replace-key", "--dir", net.dir, "--account", sponsor, "--owner", keys[1], "--key", key)
        key = "1.key"
    time.sleep(3)

    def pause_once_ordered():
        for _ in range(400):
            if net.ask(0, f"/v1/accounts/{sponsor + 1}")[0] == 200:
                return [net.procs[i].send_signal(signal.SIGSTOP) for i in (2, 3) if not time.sleep(0.2)]
            time.sleep(0.02)

    with open(f"{net.root}/cards.csv", "w") as file:
        file.write(f"order,placed_at,from,to,amount\ncard-1,{now_ms()},{sponsor},{keys[2]},5\n")
    (pauser := threading.Thread(target=pause_once_ordered)).start()
    done = net.run("pay", "--dir", net.dir, "--batch", "cards.csv", "--key", key, "--timeout", "6s")
    pauser.join()
    code, out = done.returncode, done.stdout.strip()
    if "paid: 1" not in out:
        raise CannotTell(out)
    return code == 0 and "opened account" not in out, f"`pay --batch` exited with {code}, and printed {out!r}"


main(scenario)
