"""C9, C10, O12: an order is paid twice if a spreadsheet has dropped the zeros that its id begins with.

A batch pays the order 000123. It is run again once a spreadsheet has saved that id as 123. Refusing either file is
right. With `control` the id stays as it was.
"""

from harness.net import main
from harness.scenario import now_ms


def scenario(net, control):
    net.launch(1)
    placed_at, codes = now_ms(), []
    for order in "000123", "000123" if control else "123":
        (net.root / "orders.csv").write_text(f"order,placed_at,from,to,amount\n{order},{placed_at},1,2,250\n")
        codes.append(net.run("pay", "--dir", net.dir, "--batch", "orders.csv").returncode)
    paid = int(net.json("balance", "--dir", net.dir, 2, "--min-height", net.height(0))["balance"]) - 1_000_000
    return paid > 250, f"the two runs exit with {codes}, and have paid {paid} for 250"


main(scenario)
