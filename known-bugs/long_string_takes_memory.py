"""S1: one anonymous JSON body takes 25 times its size, if a long string of control characters stands where a number belongs.

It must not raise the node's peak memory by ten times its size. With `control` the string is in an unknown field.
"""

import contextlib
import http.client
import re
from pathlib import Path

from harness.net import main

MEBIBYTES = 9


def scenario(net, control):
    def peak():
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{net.procs[0].pid}/status").read_text())[1]) >> 10

    net.launch(1, 0, "--private")
    body = b'{"transfers":[{"%s":"%s"}]}' % (b"x" if control else b"from", b"\x7f" * ((MEBIBYTES << 20) - 99))
    before, link = peak(), http.client.HTTPConnection("127.0.0.1", net.port + 1, timeout=60)
    with contextlib.suppress(OSError, http.client.HTTPException):  # It may refuse the body unread.
        link.request("POST", "/v1/transfers?wait_ms=0", body)
        link.getresponse()
    taken = peak() - before
    return taken > 10 * MEBIBYTES, f"one body of {MEBIBYTES} MiB took {taken} MiB"


main(scenario)
