"""C25, O12: `fares.py` charges the subtotal of one fare, if its label has neither "total" nor "sum".

The row counts the riders and sums the fares, so it reads as a fare, and then so does the next subtotal, of account 2.
`control` labels them `Total`.
"""

import sys

from harness.net import main
from harness.scenario import CHECKOUT


def scenario(net, control):
    net.launch(1)
    label = "Total" if control else "Result"
    (net.root / "taps.csv").write_text(f"tap,rider,amount\na,20,250\nMonday {label},1,250\nb,21,250\nc,22,400\nTuesday {label},2,650\n")
    words = ["--dir", net.dir, "--taps", "taps.csv", "--database", net.root / "fares.sqlite"]
    done = net.run(CHECKOUT / "sdk/python/examples/fares.py", *words, program=sys.executable)
    charged = 1_000_000 - int(net.json("balance", "--dir", net.dir, 2, "--min-height", net.height(0))["balance"])
    return charged > 0, f"account 2 did not travel, and was charged {charged}: {done.text}"


main(scenario)
