"""Damaged proofs raise only the package's own errors, and prove nothing new.

The inputs are the same in each run, unless `FUZZ_SEED` or `FUZZ_CASES` is set.
"""

import os
import random
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import pytest
from test_vectors import SPEC, VECTORS, signed

from tollway import (
    Absence,
    BalanceProof,
    Certificate,
    ForkProof,
    ReceiptProof,
    TollwayError,
)

SEED = int(os.environ.get("FUZZ_SEED", 0))
CASES = int(os.environ.get("FUZZ_CASES", 300))


def certified(_: Any, data: bytes) -> object:
    certificate = Certificate.decode(data)
    return certificate.verify(SPEC), certificate.transfers


def absent(case: Any, data: bytes) -> object:
    return Absence.decode(data).verify(SPEC, list(map(signed, case["transfers"])))


#: What each kind of proof claims, if it holds.
CLAIMS: dict[str, Callable[[Any, bytes], object]] = {
    "certificates": certified,
    "absences": absent,
    "balances": lambda case, data: BalanceProof.decode(data).verify(SPEC, case["account"]),
    "receipts": lambda _, data: ReceiptProof.decode(data).verify(SPEC),
    "forks": lambda _, data: ForkProof.decode(data).verify(SPEC),
}


def damaged(sound: bytes) -> Iterator[bytes]:
    """With up to three edits each."""
    chance = random.Random(SEED)
    for _ in range(CASES):
        data = bytearray(sound)
        for _ in range(chance.randint(1, 3)):
            at, length = chance.randrange(len(data) + 1), chance.choice([1, 2, 4, 8, 32])
            source = chance.randrange(len(sound))
            old, new = chance.choice(
                [
                    (1, bytes(byte ^ 1 << chance.randrange(8) for byte in data[at : at + 1])),
                    (1, bytes([chance.randrange(4)])),
                    (length, bytes(length)),
                    (length, b"\xff" * length),
                    (length, sound[source : source + length]),
                    (length, b""),
                    (0, chance.randbytes(length)),
                    (len(data), b""),
                ]
            )
            data[at : at + old] = new
        yield bytes(data)


@pytest.mark.parametrize("kind", CLAIMS)
def test_a_damaged_proof_fails_or_proves_the_same(kind: str) -> None:
    sound = [case for case in VECTORS[kind] if case["result"] is not None]
    assert sound
    for case in sound:
        encoding = bytes.fromhex(case["encoding"])
        truth = CLAIMS[kind](case, encoding)
        for data in damaged(encoding):
            with suppress(TollwayError):
                assert CLAIMS[kind](case, data) == truth, data.hex()
