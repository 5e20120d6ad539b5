"""S13, S1: a client's address is believed only as the listed proxy gives it, and one address holds at most half of any
limit.

nginx writes a valid `Forwarded: for=CLIENT;host="HOST";proto=http`. One client at 127.0.0.2 puts `;for=ADDRESS` in
its Host, and opens 32 downloads that it does not read. A client at 127.0.0.3 then asks for one. `control` sends a
plain Host. Needs nginx.
"""

import socket

from harness.net import main
from harness.proxies import nginx
from harness.scenario import require

FORWARD = """proxy_buffering off; proxy_http_version 1.1;
    proxy_set_header Forwarded 'for=$remote_addr;host="$host";proto=$scheme';"""


def scenario(net, control):
    net.init(1, 0, accounts=1500000, interval=500)
    net.configure(0, r"^# proxies = .*", 'proxies = { addresses = ["127.0.0.1"], header = "forwarded" }')
    net.start(0)
    net.ready(0)
    nginx(net, FORWARD, listen="sndbuf=16k")
    kept = []

    def download(source, host):
        kept.append(link := socket.socket())
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        link.settimeout(120)
        link.bind((source, 0))
        link.connect(("127.0.0.1", net.port + 50))
        link.sendall(f"GET /v1/balances HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        return int(link.recv(12).split()[1])

    held = [download("127.0.0.2", "pay.test" if control else f"pay.test;for=127.{n + 1}.0.1") for n in range(32)].count(200)
    other = download("127.0.0.3", "pay.test")
    require(held, "no download began")
    require(other in (200, 429), f"the other client got {other}")
    return held > 16 and other != 200, f"one client holds {held} of the 32 downloads, and another client gets {other}"


main(scenario)
