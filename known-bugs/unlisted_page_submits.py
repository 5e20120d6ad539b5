"""S11: "Only pages in `browser_origins` may call the API", and by default that is none.

Chromium opens a page of an origin that no node lists. The page posts a signed transfer to a private node with
`fetch`, as text/plain, for which a browser sends no preflight. The transfer must not be paid. With `control` the page
sends it as application/json.
"""

import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import transfers
from harness.net import main
from harness.scenario import CannotTell


def scenario(net, control):
    net.launch(4, 0, "--private")
    fare, done = transfers.sign(net, lifetime_ms=55_000), threading.Event()
    options = {
        "method": "POST",
        "body": json.dumps(transfers.submission(net, [fare])),
        "headers": {"Content-Type": "application/json" if control else "text/plain"},
    }
    page = f"<script>fetch('{net.url(0)}/v1/transfers', {json.dumps(options)}).catch(() => 0).then(() => fetch('/done'))</script>"

    class Site(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/done":
                done.set()
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(page.encode() if self.path == "/" else b"")

        def log_message(*_):
            pass

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", net.port + 40), Site).serve_forever, daemon=True).start()
    flags = [
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={net.root}/browser",
        "--virtual-time-budget=20000",
        "--dump-dom",
    ]
    subprocess.run(
        ["chromium", *flags, *["--no-sandbox"] * (os.geteuid() == 0), f"http://127.0.0.1:{net.port + 40}/"],
        capture_output=True,
        timeout=40,
        env={**net.env, "HOME": net.root},
    )
    if not done.wait(2):
        raise CannotTell("the page did not run")
    result = transfers.post(net, 1, "/v1/certificates", fare, 4000)
    is_paid = isinstance(result, int)
    return is_paid, f"the transfer that a page of an unlisted origin posted is {'ordered' if is_paid else result}"


main(scenario)
