"""Ed25519 keys."""

import hashlib
import os
from pathlib import Path
from typing import Self

from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .wire import framed

#: The curve is y² - x² = 1 + d x² y², over the integers modulo this prime.
_PRIME = 2**255 - 19
_D = -121665 * pow(121666, -1, _PRIME) % _PRIME
#: The order of the base point, and the encoding of the neutral one.
_ORDER = 2**252 + 27742317777372353535851937790883648493
_NEUTRAL = (1).to_bytes(32, "little")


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
    """By the ZIP-215 rules, as nodes check it. They pass on a liar's signatures that meet those."""
    signed = framed(namespace, message)
    try:
        VerifyKey(public_key).verify(signed, signature)
    except BadSignatureError:
        return _holds_with_cofactor(public_key, signed, signature)
    return True


def _holds_with_cofactor(public_key: bytes, signed: bytes, signature: bytes) -> bool:
    """Whether 8 S B = 8 R + 8 k A. libsodium refuses points that have a part of small order."""
    commitment, s = signature[:32], int.from_bytes(signature[32:], "little")
    k = int.from_bytes(hashlib.sha512(commitment + public_key + signed).digest(), "little")
    eight_r, eight_a = _times_eight(commitment), _times_eight(public_key)
    if s >= _ORDER or eight_r is None or eight_a is None:
        return False
    base = bindings.crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))
    return _times(8 * s, base) == bindings.crypto_core_ed25519_add(eight_r, _times(k, eight_a))


def _times_eight(encoding: bytes) -> bytes | None:
    """None if it is no point. Its y need not be reduced, nor the sign of a zero x be clear."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    xx = (y * y - 1) * pow(_D * y * y + 1, -1, _PRIME) % _PRIME
    if xx == 0:
        return _NEUTRAL
    if pow(xx, (_PRIME - 1) // 2, _PRIME) != 1:
        return None
    point = (sign * 2**255 + y % _PRIME).to_bytes(32, "little")
    for _ in range(3):
        point = bindings.crypto_core_ed25519_add(point, point)
    return point


def _times(scalar: int, point: bytes) -> bytes:
    """For a point with no part of small order. libsodium refuses to give the neutral one."""
    if scalar % _ORDER == 0 or point == _NEUTRAL:
        return _NEUTRAL
    return bindings.crypto_scalarmult_ed25519_noclamp(
        (scalar % _ORDER).to_bytes(32, "little"), point
    )
