"""A network's folder, as `tollway init` and `tollway devnet` write it."""

import hashlib
import json
from functools import cached_property
from pathlib import Path

from .access import Signer
from .chain_spec import ChainSpec, add_epochs
from .client import Client
from .keys import SecretKey


class Folder:
    def __init__(self, path: str | Path) -> None:
        self.path = Path(path)
        self.spec = ChainSpec.load(self.path / "genesis.json")
        if (epochs := self.path / "epochs.json").exists():
            add_epochs(self.spec, json.loads(epochs.read_bytes()))
        nodes = json.loads((self.path / "cluster.json").read_bytes())["nodes"]
        self.urls: list[str] = [node["api"] for node in nodes]

    def client(self, signer: Signer | None = None) -> Client:
        """Without `signer` it uses the folder's credential, if the network is private."""
        credential = self.path / "credential.json"
        if signer is None and credential.exists():
            signer = Signer.load(credential)
        return Client(self.spec, self.urls, signer)

    def test_key(self, account: int) -> SecretKey:
        """The key of one of a test network's first accounts."""
        named = b"tollway/test-account" + self._test_seed + account.to_bytes(4, "little")
        return SecretKey(hashlib.sha256(named).digest())

    @cached_property
    def _test_seed(self) -> bytes:
        return bytes.fromhex((self.path / "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY").read_text())
