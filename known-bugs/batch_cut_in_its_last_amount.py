"""O12, C16: `pay --batch` pays 25 for 25000 from a file that was cut inside its last, unquoted value, and exits with 0.

Refusing the file is right. With `control` it is whole.
"""

from harness.net import main
from harness.scenario import now_ms


def scenario(net, control):
    net.launch(1)
    text = f"order,placed_at,from,to,amount\na,{now_ms()},1,2,25000\n"
    (net.root / "orders.csv").write_text(text if control else text[:-4])
    done = net.run("pay", "--dir", net.dir, "--batch", "orders.csv")
    paid = int(net.json("balance", "--dir", net.dir, 2, "--min-height", net.height(0))["balance"]) - 1_000_000
    return paid not in (0, 25000), f"the command exits with {done.returncode}, and has paid {paid} for 25000"


main(scenario)
