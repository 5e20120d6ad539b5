"""Ed25519 keys."""

import os
from pathlib import Path
from typing import Self

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .wire import framed

#: The curve is y² - x² = 1 + d x² y², over the integers modulo this prime.
_PRIME = 2**255 - 19
_D = -121665 * pow(121666, -1, _PRIME) % _PRIME


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public = bytes(self._key.verify_key)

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
            print(bytes(self._key).hex(), file=file, flush=True)
            os.fsync(file.fileno())
        folder = os.open(Path(path).parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def sign(self, namespace: bytes, message: bytes) -> bytes:
        return self._key.sign(framed(namespace, message)).signature

    def __repr__(self) -> str:
        return f"SecretKey(for {self.public.hex()})"


def is_weak(public_key: bytes) -> bool:
    """Whether it is no point of the curve, or one of small order, for which anyone can sign."""
    y = int.from_bytes(public_key, "little") % 2**255
    yy = y * y % _PRIME
    xx = (yy - 1) * pow(_D * yy + 1, -1, _PRIME) % _PRIME
    is_point = pow(xx, (_PRIME - 1) // 2, _PRIME) <= 1
    # These are the points of order 1 or 2, of order 4, and of order 8.
    return not is_point or xx == 0 or yy == 0 or (xx + yy) % _PRIME == 0


def is_signed(public_key: bytes, namespace: bytes, message: bytes, signature: bytes) -> bool:
    """Stricter than the ledger's rules, but only over signatures that no honest signer makes."""
    try:
        VerifyKey(public_key).verify(framed(namespace, message), signature)
    except BadSignatureError:
        return False
    return True
