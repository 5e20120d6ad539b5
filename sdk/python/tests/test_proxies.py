"""The client on a private network behind Debian's nginx and HAProxy, with their defaults."""

import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import anyio
import pytest
from program import free_ports, running_nodes

from tollway import Certified, Client, Folder, RefusedError, Signer, Transfer

pytestmark = pytest.mark.anyio


def nginx(folder: Path, port: int, nodes: list[str]) -> list[str]:
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    (folder / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;"
        + "".join(f"{kind}_temp_path {kind};" for kind in kinds)
        + f"upstream nodes {{ {''.join(f'server {node};' for node in nodes)} }}"
        + f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; }} }} }}"
    )
    return ["nginx", "-p", str(folder), "-c", "nginx.conf", "-e", "stderr"]


def haproxy(folder: Path, port: int, nodes: list[str]) -> list[str]:
    (folder / "haproxy.cfg").write_text(
        "global\nmaxconn 200\nnbthread 1\nlisten api\nmode http\nbalance roundrobin\n"
        f"timeout connect 1m\ntimeout client 1m\ntimeout server 1m\nbind 127.0.0.1:{port}\n"
        + "".join(f"server n{number} {node}\n" for number, node in enumerate(nodes))
    )
    return ["haproxy", "-db", "-f", str(folder / "haproxy.cfg")]


@pytest.mark.parametrize("proxy", [nginx, haproxy])
async def test_an_owner_pays_and_reads_through_one_balancer(
    tmp_path: Path, proxy: Callable[[Path, int, list[str]], list[str]]
) -> None:
    with running_nodes(tmp_path / "network", "--private", "--accounts", "9", "--burn-us", "0"):
        folder, port = Folder(tmp_path / "network"), free_ports(1)
        url = f"http://127.0.0.1:{port}"
        for config in folder.path.glob("node-*/node.toml"):
            listed = re.sub("(?m)^origins = .*", f'origins = ["{url}"]', config.read_text())
            config.write_text(listed)
        command = proxy(tmp_path, port, [node.removeprefix("http://") for node in folder.urls])
        # Debian puts both where only root's PATH looks.
        with subprocess.Popen(command, env={"PATH": os.environ["PATH"] + ":/usr/sbin"}) as process:
            try:
                await pay_and_read(folder, url)
            finally:
                process.kill()


async def pay_and_read(folder: Folder, url: str) -> None:
    key = folder.test_key(1)
    signed = Transfer.new(folder.spec, 1, 2, 99).sign(folder.spec, key)
    async with Client(folder.spec, [url], Signer(key)) as client:
        [outcome] = await client.deliver([signed])
        assert isinstance(outcome, Certified)
        assert (await client.receipt(signed)).position == outcome.position
        # A node takes a few seconds to see that its origins have changed.
        with anyio.fail_after(60):
            while True:
                try:
                    account = await client.balance(1, outcome.position.height)
                    break
                except RefusedError as refusal:
                    assert "access.origins" in str(refusal)
        assert account.balance == 1_000_000 - 100
