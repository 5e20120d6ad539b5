"""Who a client says it is, to a private network."""

import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import httpx

from . import limits
from .chain_spec import ChainSpec
from .errors import MalformedError
from .keys import SecretKey
from .wire import sized, u32, u64, vector


@dataclass(frozen=True, slots=True)
class Credential:
    """What the holder of one key may read. `tollway credential issue` writes it."""

    name: str
    holder: bytes
    #: Each is `ledger`, `metrics`, `account:7`, `account:100-199` or `weight:5`.
    scopes: tuple[str, ...]
    expires_at: int
    issuer: bytes
    signature: bytes

    @classmethod
    def parse(cls, fields: Any) -> Self:
        try:
            grant = fields["grant"]
            credential = cls(
                name=grant["name"],
                holder=bytes.fromhex(grant["holder"]),
                scopes=tuple(grant["scopes"]),
                expires_at=grant["expires_at"],
                issuer=bytes.fromhex(fields["issuer"]),
                signature=bytes.fromhex(fields["signature"]),
            )
            credential.encode()
        except (KeyError, TypeError, ValueError, AttributeError, OverflowError) as error:
            raise MalformedError(f"it is not a credential: {error!r}") from error
        return credential

    def encode(self) -> bytes:
        grant = sized(self.name.encode()) + self.holder + vector(self.scopes, _encode_scope)
        return grant + u64(self.expires_at) + self.issuer + self.signature


class Signer:
    """Signs the tokens that requests carry. The key itself is never sent.

    It may read the accounts that have this key, and what the credential's scopes name.
    """

    def __init__(self, key: SecretKey, credential: Credential | None = None) -> None:
        if credential and credential.holder != key.public:
            raise ValueError("the key is not that of the credential's holder")
        self._key = key
        self._credential = credential
        self.may_see_proofs = credential is not None and "ledger" in credential.scopes

    @classmethod
    def load(cls, credential: str | Path) -> Self:
        """Reads a credential's file, and its holder's key, which is beside it and ends in .key."""
        path = Path(credential)
        key = SecretKey.load(path.with_suffix(".key"))
        return cls(key, Credential.parse(json.loads(path.read_bytes())))

    def token(self, spec: ChainSpec, url: str, expires_at: int | None = None) -> str:
        """What follows `Bearer` in a request to `url`. By default it lasts about five minutes."""
        if expires_at is None:
            # Rounded, so that a node sees one token for a while, and checks it once.
            renewed_at = int(time.time()) // limits.TOKEN_REUSE * limits.TOKEN_REUSE
            expires_at = 1000 * (renewed_at + limits.TOKEN_REUSE + limits.TOKEN_CLOCK_TOLERANCE)
        dialled = httpx.URL(url)
        origin = dialled.raw_scheme + b"://" + dialled.netloc
        credential = b"\x01" + self._credential.encode() if self._credential else b"\x00"
        claim = self._key.public + sized(origin) + u64(expires_at) + credential
        return (claim + self._key.sign(spec.namespace("token"), claim)).hex()


def _encode_scope(scope: str) -> bytes:
    match scope.split(":"):
        case ["account", numbers]:
            first, _, last = numbers.partition("-")
            return b"\x00" + u32(int(first)) + u32(int(last or first))
        case ["ledger"]:
            return b"\x01"
        case ["metrics"]:
            return b"\x02"
        case ["weight", weight] if 1 <= int(weight) <= 255:
            return bytes([3, int(weight)])
    raise ValueError(f"`{scope}` is no scope")
