"""O18: `tollway export` gives up, and keeps nothing, at the first 429 from a proxy that limits rates.

The node's own 429 is retried. With `control`, the proxy has no limit.
"""

from harness.net import main
from harness.proxies import nginx
from harness.scenario import until


def scenario(net, control):
    net.launch(1)
    limit = "" if control else "limit_req zone=all burst=20 nodelay; limit_req_status 429;"
    proxy = nginx(net, limit, listen="http2", settings="limit_req_zone $binary_remote_addr zone=all:1m rate=10r/s;")
    until(lambda: net.status(0).get("settled_height", 0) >= 50, 90, "50 blocks")
    done = net.run("export", "--node", proxy, "--out", "archive", "--through", 50)
    return done.returncode != 0, f"export exits with {done.returncode}: {done.text}"


main(scenario)
