"""O14: `backup` to a working S3 server fails for passing or needless reasons.

By default the server answers 503 SlowDown for 8 s. With `idle` it answers one upload with 400 RequestTimeout, which
S3's clients retry. With `roots` the machine has no certificate authorities, and the endpoint is plain http. With
`stall` one upload gets no answer, and the run has 100 s to try again. `control` leaves the fault out.
"""

import os
import subprocess
import time

from harness.net import main
from harness.s3 import INDEX, S3, error
from harness.scenario import WORDS


async def scenario(net, control):
    net.launch(interval=500, accounts=1000)
    s3, times = S3(net.port + 50), []
    mode = "none" if control else next((it for it in WORDS if it in ("idle", "roots", "stall")), "throttle")

    def hook(method, key, *_):
        if method == "PUT" and key != INDEX:
            times.append(time.time())
            if mode == "throttle" and times[-1] - times[0] < 8:
                return *error(503, "SlowDown"), {"Retry-After": 8}
            if mode == "idle" and len(times) == 1:
                return error(400, "RequestTimeout")
            if mode == "stall" and len(times) == 1:
                time.sleep(110)

    s3.hook = hook
    os.mkdir(empty := f"{net.root}/empty")
    try:
        done = s3.run(net, "backup", 3, {"SSL_CERT_FILE": os.devnull, "SSL_CERT_DIR": empty} if mode == "roots" else {}, timeout=100)
    except subprocess.TimeoutExpired:
        return True, f"after 100 s it is still waiting, and has tried {len(times)} upload(s)"
    return (
        done.returncode != 0,
        f"{len(times)} uploads tried in {times[-1] - times[0] if times else 0:.1f} s, exit {done.returncode}: {done.text}",
    )


main(scenario)
