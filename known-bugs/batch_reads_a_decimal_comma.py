"""O12, C16: `pay --batch` reads an unquoted 12,5 as 12, if the row leaves out a last column that is not named as a note.

Refusing the file is right. With `control` that column is named `note`.
"""

from harness.net import main
from harness.scenario import now_ms


def scenario(net, control):
    net.launch(1)
    (net.root / "orders.csv").write_text(f"order,placed_at,from,to,amount,{'note' if control else 'route'}\na,{now_ms()},1,2,12,5\n")
    done = net.run("pay", "--dir", net.dir, "--batch", "orders.csv")
    return done.returncode == 0, f"for an amount of 12,5 the command exits with {done.returncode}: {done.text}"


main(scenario)
