"""Reads, by docs/wire.md, the vectors that wire.py has no use for.

vectors.py docs/vectors.json        also runs wire.py's own test
"""

import hashlib
import json
import struct
import sys
from pathlib import Path
from typing import Any

import wire

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE = bytes.fromhex("58" + "66" * 31)

Point = tuple[int, int]


def decompress(data: bytes) -> Point:
    is_odd, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(square, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != square:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    wire.need(x * x % PRIME == square, "no point")
    return (x if x % 2 == is_odd else -x % PRIME), y % PRIME


def add(first: Point, second: Point) -> Point:
    (a, b), (c, d) = first, second
    product = CURVE_D * a * b * c * d
    x, y = (
        (a * d + b * c) * pow(1 + product, -1, PRIME),
        (b * d + a * c) * pow(1 - product, -1, PRIME),
    )
    return x % PRIME, y % PRIME


def times(scalar: int, point: Point) -> Point:
    total = (0, 1)
    for bit in f"{scalar:b}":
        total = add(add(total, total), point) if bit == "1" else add(total, total)
    return total


def need_signed(key: bytes, message: bytes, signature: bytes) -> None:
    """By the ZIP-215 rules, which are wider than libsodium's."""
    commitment, response = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(hashlib.sha512(commitment + key + message).digest(), "little")
    expected = add(decompress(commitment), times(challenge % ORDER, decompress(key)))
    holds = times(8 * response, decompress(BASE)) == times(8, expected)
    wire.need(response < ORDER and holds, "signature")


def signatures(_net: Any, case: Any, reader: Any) -> bool:
    message = wire.frame(case["namespace"].encode(), case["message"].encode())
    need_signed(bytes.fromhex(case["public_key"]), message, reader.take(64))
    return True


def freshness(net: Any, case: Any, reader: Any) -> int:
    header, count, number = net.finality(reader), reader.u32(), reader.u32()
    nonce = wire.H(b"tollway/nonce", bytes.fromhex(case["nonce"]))
    challenge = wire.merkle_root(count, [(number, nonce)], reader.vec(reader.hash))
    heights = reader.vec(lambda: (reader.u16(), reader.u64(), reader.take(64)))
    signers = [validator for validator, _, _ in heights]
    wire.need(signers == sorted(set(signers)) and len(signers) >= net.n - net.f, "signers")
    for validator, voted, signature in heights:
        wire.need(validator < net.n and voted <= header.height, "a signed height")
        message = wire.frame(b"height" + net.id, challenge + struct.pack("<Q", voted))
        need_signed(net.identities[validator], message, signature)
    return int(header.height)


def attestations(net: Any, _case: Any, reader: Any) -> Any:
    """Every case is asked of account 7."""
    validator, balances = reader.u16(), reader.vec(lambda: [reader.u64(), str(reader.u64())])
    wire.need(validator < net.n, "signer")
    message = wire.frame(b"balance" + net.id, struct.pack("<I", 7) + reader.b[2 : reader.i])
    need_signed(net.identities[validator], message, reader.take(64))
    return balances


def check_lanes(net: Any, lanes: Any) -> None:
    tips = []
    for identity, text in zip(net.identities, lanes["last_batches"], strict=True):
        batch = bytes.fromhex(text or "")
        if batch:
            assert batch[:32] == identity
            need_signed(identity, wire.frame(b"batch" + net.id, batch[:-64]), batch[-64:])
        number = struct.pack("<Q", int.from_bytes(batch[32:40], "little") + 1)
        tips.append(number + wire.H(b"tollway/batch", batch[:-64]) if batch else bytes(40))
    assert [tip.hex() for tip in tips] == lanes["tips"]
    header = wire.Reader(bytes.fromhex(lanes["header"])).header()
    leaves = list(enumerate(map(wire.H, tips)))
    assert wire.merkle_root(header.lanes, leaves, []) == header.lanes_root


def main(path: str) -> None:
    wire.self_test(path)
    vectors = json.loads(Path(path).read_text())
    net = wire.Network(vectors["genesis"])
    for verify in (signatures, freshness, attestations):
        for case in vectors[verify.__name__]:
            reader = wire.Reader(bytes.fromhex(case["encoding"]))
            try:
                result = verify(net, case, reader)
                reader.end()
            except wire.Bad:
                result = None
            assert result == case["result"], (verify.__name__, case["name"], result)
    check_lanes(net, vectors["lanes"])
    transfers = [wire.json_tx(case["json"]) for case in vectors["transfers"]]
    assert net.submission(transfers).hex() == vectors["submission"]


if __name__ == "__main__":
    main(sys.argv[1])
