"""Ed25519 keys."""

import os
from functools import cached_property
from pathlib import Path
from typing import Self

from ._engine import call


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError(f"a seed must be 32 bytes, and is {len(seed)}")
        self._seed = seed.hex()

    @cached_property
    def public(self) -> bytes:
        return bytes.fromhex(call("public_key", key=self._seed))

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Reads a file such as `tollway new-key` writes."""
        return cls(bytes.fromhex(Path(path).read_text()))

    def save(self, path: str | Path) -> None:
        """Writes a new file that only its owner can read. It never replaces one."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            print(self._seed, file=file, flush=True)
            os.fsync(file.fileno())
        folder = os.open(Path(path).parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def sign(self, namespace: bytes, message: bytes) -> bytes:
        signature = call("sign_message", key=self._seed, namespace=namespace, message=message)
        return bytes.fromhex(signature)

    def __repr__(self) -> str:
        return f"SecretKey(for {self.public.hex()})"
