"""Who a client says it is, to a private network."""

import json
from pathlib import Path
from typing import Any, Self

from ._engine import call
from .chain_spec import ChainSpec
from .keys import Key, SecretKey


class Credential:
    """What the holder of one key may read. `tollway credential issue` writes it."""

    def __init__(self, fields: Any) -> None:
        self._fields = call("check_credential", credential=fields)
        grant = self._fields["grant"]
        self.name: str = grant["name"]
        self.holder = bytes.fromhex(grant["holder"])
        #: Each is `ledger`, `metrics`, `account:7`, `account:100-199` or `weight:5`.
        self.scopes: tuple[str, ...] = tuple(grant["scopes"])
        self.expires_at: int = grant["expires_at"]

    @classmethod
    def parse(cls, fields: Any) -> Self:
        return cls(fields)

    def to_json(self) -> object:
        return self._fields


class Signer:
    """Signs the tokens that requests carry. The key itself is never sent.

    It may read the accounts that have this key, and what the credential's scopes name.
    """

    def __init__(self, key: Key, credential: Credential | None = None) -> None:
        if credential and credential.holder != key.public:
            raise ValueError("the key is not that of the credential's holder")
        self._key = key
        self._credential = credential

    @classmethod
    def load(cls, credential: str | Path) -> Self:
        """Reads a credential's file, and its holder's key, which is beside it and ends in .key."""
        path = Path(credential)
        key = SecretKey.load(path.with_suffix(".key"))
        return cls(key, Credential(json.loads(path.read_bytes())))

    def token(self, spec: ChainSpec, url: str, expires_at: int | None = None) -> str:
        """What follows `Bearer` in a request to `url`. By default it lasts about five minutes."""
        signer = self._with_secret()
        return str(call("token", spec.native, signer=signer, url=url, expires_at=expires_at))

    def _with_secret(self) -> object:
        credential = self._credential and self._credential.to_json()
        return {"key": self._key._field, "credential": credential}
