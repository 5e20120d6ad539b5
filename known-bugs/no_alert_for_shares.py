"""O9: `DiskFilling` does not fire when the volume of `shares/` has under 2 GB left.

The changelog advises a volume of its own for `shares/`. A node runs with a 64 MB one there, and promtool runs
deploy/prometheus/alerts.yml over 30 minutes of its metrics. `control` puts `data/` on that volume instead. It needs
promtool, and `unshare -rm` for the volume.
"""

import json
import re
import subprocess

from harness.net import main
from harness.scenario import CHECKOUT, CannotTell, until

ALERTS = CHECKOUT / "deploy/prometheus/alerts.yml"


def scenario(net, control):
    net.init(1)
    small = net.folder(0) / ("data" if control else "shares")
    small.mkdir(exist_ok=True)
    script = 'mount -t tmpfs -o size=64m none "$1" && shift && exec "$@"'
    net.start(0, under=["unshare", "-rm", "sh", "-c", script, "sh", small])
    until(lambda: net.height(0), 40, "a block")
    metrics = net.get(0, "/metrics")
    gauges = dict(re.findall(r"(?m)^(tollway_\w+) (\d+)$", metrics))
    if not control:
        gauges["tollway_disk_free_bytes"] = 10**12  # This machine's own disk may be nearly full.
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value}+0x30"} for name, value in gauges.items()],
        "promql_expr_test": [
            {
                "expr": 'count(ALERTS{alertname="DiskFilling",alertstate="firing"}) > bool 0',
                "eval_time": "30m",
                "exp_samples": [{"labels": "{}", "value": 1}],
            }
        ],
    }
    (net.root / "test.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [case]}))
    done = subprocess.run(["promtool", "test", "rules", net.root / "test.yml"], capture_output=True, text=True)
    if done.returncode and "got: nil" not in done.stdout + done.stderr:
        raise CannotTell(done.text)
    free = {name: value for name, value in gauges.items() if name.endswith("free_bytes")}
    return done.returncode != 0, f"with {free}, DiskFilling {'does not fire' if done.returncode else 'fires'}"


main(scenario)
