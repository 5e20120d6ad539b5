"""An Ed25519 signer whose signatures differ each time. As a command, it takes a seed."""

import hashlib
import os
import sys

from tollway import SecretKey

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


def scalar(seed: bytes) -> int:
    """That of the seed's public key."""
    return int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (2**254 - 8) | 2**254


def sign(seed: bytes, messages: list[bytes]) -> list[bytes]:
    signatures, public = [], SecretKey(seed).public
    for message in messages:
        nonce = os.urandom(32)
        point = SecretKey(nonce).public
        challenge = int.from_bytes(hashlib.sha512(point + public + message).digest(), "little")
        proof = (scalar(nonce) + challenge * scalar(seed)) % GROUP_ORDER
        signatures.append(point + proof.to_bytes(32, "little"))
    return signatures


if __name__ == "__main__":
    for signature in sign(bytes.fromhex(sys.argv[1]), list(map(bytes.fromhex, sys.stdin))):
        print(signature.hex())
