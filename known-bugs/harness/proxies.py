"""HAProxy or nginx as one address before the nodes, on `port + 50`, and a steady flow of fares."""

import asyncio
import collections
import itertools
import socket
import time

from tollway import Transfer

from .scenario import name, until


def haproxy(net, mode, check="GET /v1/ready"):
    """Returns its address. It logs to haproxy.log, and calls node I nI."""
    servers = "".join(f"server n{i} {net.url(i).removeprefix('http://')} check\n" for i in net.nodes)
    (net.root / "haproxy.cfg").write_text(
        "global\nmaxconn 2000\nnbthread 1\nstats socket unix@haproxy.socket\n"
        f"listen api\nmode {mode}\nbalance roundrobin\noption httpchk {check}\n"
        f"timeout connect 5s\ntimeout client 50s\ntimeout server 50s\nbind 127.0.0.1:{net.port + 50}\n{servers}"
    )
    with open(net.root / "haproxy.log", "w") as log:
        net.spawn("haproxy", "-db", "-f", "haproxy.cfg", stdout=log, stderr=log)
    # A trial connection would take node 0's turn.
    until((net.root / "haproxy.socket").exists, 30, "HAProxy")
    return f"http://127.0.0.1:{net.port + 50}"


def nginx(net, location, listen="", settings=""):
    """Returns the address of a proxy before node 0."""
    folders = "".join(f"{kind}_temp_path {kind}; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"listen 127.0.0.1:{net.port + 50} {listen}; location / {{ proxy_pass {net.url(0)}; {location} }}"
    (net.root / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {} "
        f"http {{ access_log off; {folders} {settings} server {{ {server} }} }}"
    )
    net.spawn("nginx", "-p", net.root, "-c", "nginx.conf", "-e", "nginx.log")

    def listens():
        with socket.socket() as link:
            return link.connect_ex(("127.0.0.1", net.port + 50)) == 0

    until(listens, 30, "nginx")
    return f"http://127.0.0.1:{net.port + 50}"


async def flow(net, client, rate, seconds, timeout=60):
    """Funded fares with the default lifetime. Returns (start, end, outcome) of each."""
    began, keys = time.time(), {n: net.key(n) for n in range(10, 1000)}

    async def fare(n):
        sender, start = 10 + n % 990, time.time() - began
        [outcome] = await client.deliver([Transfer.new(net.spec, sender, 2, 5).sign(net.spec, keys[sender])], timeout)
        return start, time.time() - began, outcome

    tasks = []
    for n in range(int(rate * seconds)):
        await asyncio.sleep(began + n / rate - time.time())
        tasks.append(asyncio.create_task(fare(n)))
    return await asyncio.gather(*tasks)


def summary(fares):
    """The count of each outcome, the longest time with no certificate, and the longest wait."""
    ends = sorted([0, fares[-1][0], *(end for _, end, outcome in fares if name(outcome) == "Certified")])
    return (
        dict(collections.Counter(name(it[2]) for it in fares)),
        max(b - a for a, b in itertools.pairwise(ends)),
        max(end - start for start, end, _ in fares),
    )
