"""A9, O18: `/v1/ready` fails while a node is out of touch with a quorum, and HAProxy works with its defaults.
operating.md: "A load balancer should check `/v1/ready`".

HAProxy has `option httpchk /v1/ready`, whose default method is OPTIONS. The nodes list a page in `browser_origins`.
Node 3 is cut off, and says 503 to GET /v1/ready. HAProxy must stop sending it clients. With `control` the check is
`option httpchk GET /v1/ready`.
"""

import collections
import time

from harness.net import call, main
from harness.proxies import haproxy
from harness.scenario import until


def scenario(net, control):
    net.init(interval=500)
    net.relay()
    for i in net.nodes:
        net.set(i, "browser_origins", '["https://shop.example"]')
    net.start(*net.nodes)
    net.ready(*net.nodes)
    method = "GET" if control else "OPTIONS"
    proxy = haproxy(net, "http", check="GET /v1/ready" if control else "/v1/ready")
    net.cut(3, [0, 1, 2])
    until(lambda: net.ask(3, "/v1/ready")[0] == 503, 30, "node 3 to notice the cut")
    time.sleep(15)
    checked = net.ask(3, "/v1/ready", method=method)[0]
    answers = [call(f"{proxy}/v1/status") for _ in range(20)]
    served = collections.Counter(answer["validator"] for code, answer in answers if code == 200)
    return (3 in served, f"15 s after the cut, node 3 answers the check with {checked}, and HAProxy gave it {served[3]} of 20 requests")


main(scenario)
