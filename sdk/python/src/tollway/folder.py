"""A network's folder, as `tollway init` and `tollway devnet` write it."""

import json
from functools import cached_property
from pathlib import Path

from .access import Signer
from .chain_spec import ChainSpec
from .client import Client
from .epochs import add_epochs
from .keys import SecretKey
from .wire import sha256, u32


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
        return SecretKey(sha256(b"tollway/test-account", self._test_seed, u32(account)))

    @cached_property
    def _test_seed(self) -> bytes:
        return bytes.fromhex((self.path / "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY").read_text())
