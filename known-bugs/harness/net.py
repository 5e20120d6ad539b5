"""A network of real nodes on 127.0.0.1, in a temporary folder. With KEEP=1 the folder stays."""

import functools
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

import tollway

from .scenario import CHECKOUT, report, require, until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def main(scenario):
    """`scenario(net, control)` returns whether its bug showed, and what it saw."""
    report(scenario, Net(Path(os.environ["TOLLWAY_PROGRAM"]), int(os.environ["BASE_PORT"])))


def call(url, body=None, method=None, headers=None, timeout=20):
    """The status and the JSON or text, or (0, {}) with no answer."""
    data = body and json.dumps(body, separators=(",", ":")).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json", **(headers or {})}, method=method)
    try:
        try:
            answer = OPENER.open(request, timeout=timeout)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        text = answer.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, {}
    return answer.status, json.loads(text) if text.startswith("{") else text


class Net:
    """Node i listens for peers on `port + 2i`, and for clients on the next. A script may use 100 ports."""

    def __init__(self, program, port):
        self.tollway, self.port = program.resolve(), port
        self.node_command = [self.tollway, "node"]
        self.procs, self.others = {}, []
        self.root = Path(tempfile.mkdtemp(prefix="tollway-"))
        self.dir = self.root / "net"
        self.genesis = self.dir / "genesis.json"
        self.env = {key: value for key, value in os.environ.items() if not re.search("(?i)^TOLLWAY_|^AWS_|_proxy$", key)}
        self.env["XDG_STATE_HOME"] = str(self.root / "state")

    def close(self):
        self.kill(*self.procs)
        for process in self.others:
            process.kill()
            process.wait()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    # Commands

    def run(self, *words, program=None, env=None, timeout=150):
        """The finished command, with all that it printed as one line in `text`."""
        command = [program or self.tollway, *map(str, words)]
        done = subprocess.run(
            command, cwd=self.root, env=self.env | (env or {}), text=True, stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout
        )
        done.text = " ".join((done.stdout + done.stderr).split())
        return done

    def must(self, *words, **options):
        done = self.run(*words, **options)
        require(done.returncode == 0, f"`{' '.join(map(str, words))}` exited with {done.returncode}: {done.text}")
        return done

    def json(self, *words):
        return json.loads(self.must(*words, "--json").stdout)

    def spawn(self, *command, **options):
        """Starts a process that lasts no longer than the network."""
        self.others.append(subprocess.Popen([*map(str, command)], cwd=self.root, env=self.env, text=True, **options))
        return self.others[-1]

    def init(self, validators=4, followers=0, *more, interval=100, accounts=100):
        self.nodes = range(validators + followers)
        sizes = ["--validators", validators, "--followers", followers] + (["--accounts", accounts] if accounts else [])
        self.must("init", "--dir", self.dir, "--base-port", self.port, "--burn-us", 0, "--block-interval-ms", interval, *sizes, *more)

    def launch(self, *words, **options):
        """Makes a test network as `init` does, and waits until all its nodes are ready."""
        self.init(*words, **options)
        self.start(*self.nodes)
        self.ready(*self.nodes)

    def change(self, *words):
        return self.must("change", "--dir", self.dir, *words)

    # Files

    def folder(self, i):
        return self.dir / f"node-{i}"

    def log(self, i):
        return (self.root / f"node-{i}.log").read_text(errors="replace")

    def configure(self, i, pattern, replacement, count=0):
        path = self.folder(i) / "node.toml"
        text, found = re.subn(pattern, replacement, path.read_text(), count=count, flags=re.M)
        assert found, f"node.toml has no {pattern}"
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").replace(path)

    def set(self, i, setting, value):
        """Sets the first line of that name in node.toml, which may be a comment."""
        self.configure(i, rf"^(# )?{setting} = .*$", f"{setting} = {value}", count=1)

    def wipe(self, i, *folders):
        for name in folders or ["data"]:
            shutil.rmtree(self.folder(i) / name, ignore_errors=True)

    def preload(self, source):
        """Builds a C file of the checkout, and returns the environment that puts it under a process."""
        library = self.root / f"{Path(source).stem}.so"
        self.must("-O2", "-w", "-shared", "-fPIC", "-o", library, CHECKOUT / source, "-ldl", program="cc")
        return {"LD_PRELOAD": str(library)}

    # Processes

    def shorten_segments(self, heights=64):
        """Runs the real node inside the rig, which can seal history long before 1,024 blocks have passed."""
        self.node_command = [self.tollway.with_name("tollway-rig"), "node", "--segment-heights", str(heights)]

    def start(self, *nodes, env=None, under=(), user=None):
        for i in nodes:
            command = [*under, *self.node_command, "--until-stdin-closes", "--threads", "2", "--dir", self.folder(i)]
            with open(self.root / f"node-{i}.log", "a") as log:
                self.procs[i] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=self.env | (env or {}), user=user
                )

    def kill(self, *nodes, how=signal.SIGKILL):
        procs = [self.procs.pop(i) for i in nodes if i in self.procs]
        for process in procs:
            process.send_signal(how)
        for process in procs:
            process.wait()
            process.stdin.close()

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def relay(self):
        """Sends every link between nodes through a relay, for `cut`. Call it before they start."""

        def via(i, j):
            return self.port + 30 + i * len(self.nodes) + j

        for i in self.nodes:
            self.configure(
                i, r'^address = "127.0.0.1:(\d+)"', lambda found, i=i: f'address = "127.0.0.1:{via(i, (int(found[1]) - self.port) // 2)}"'
            )
        self.relayer = self.spawn(sys.executable, CHECKOUT / "blackbox/relay.py", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.tell_relay([[via(i, j), i, j, self.port + 2 * j] for i in self.nodes for j in self.nodes])

    def tell_relay(self, message):
        print(json.dumps(message), file=self.relayer.stdin, flush=True)
        self.relayer.stdout.readline()

    def cut(self, node, others):
        self.tell_relay({"cuts": [pair for other in others for pair in ((node, other), (other, node))], "delay": 0})

    # The API

    def url(self, i):
        return f"http://127.0.0.1:{self.port + 2 * i + 1}"

    def urls(self, *nodes):
        return [self.url(i) for i in nodes]

    def ask(self, i, path, body=None, **options):
        return call(self.url(i) + path, body, **options)

    def get(self, i, path, body=None):
        """An answer without which the script cannot go on."""
        code, answer = self.ask(i, path, body)
        require(code == 200, f"node {i} answered {path} with {code}: {answer}")
        return answer

    def metric(self, i, name):
        found = re.search(rf"(?m)^tollway_{name} (\S+)", self.get(i, "/metrics"))
        return float(found[1]) if found else 0

    def status(self, i):
        return self.ask(i, "/v1/status", timeout=5)[1]

    def height(self, i):
        return self.status(i).get("ordered_height", 0)

    def brief(self, *nodes):
        statuses = {i: self.status(i) for i in nodes or sorted(self.procs)}
        return "; ".join(f"node {i}: block {it.get('ordered_height')}, {it.get('activity')}" for i, it in statuses.items())

    def is_ready(self, i):
        code, status = self.ask(i, "/v1/ready", timeout=5)
        return code == 200 and status["activity"] in ("voting", "following")

    def ready(self, *nodes):
        require(until(lambda: all(map(self.is_ready, nodes)), 90), f"not ready: {self.brief(*nodes)}")

    def lanes_open(self, *validators):
        until(lambda: all(self.status(i).get("lane_open") for i in validators), 60, "the lanes to open")

    # The Python client

    @functools.cached_property
    def sdk(self):
        return tollway.Folder(self.dir)

    @functools.cached_property
    def spec(self):
        return self.sdk.spec

    def key(self, account):
        return self.sdk.test_key(account)

    def client(self):
        return self.sdk.client()
