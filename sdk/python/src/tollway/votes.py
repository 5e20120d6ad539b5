"""BLS12-381 signatures, and the consensus engine's encoding of a quorum's votes."""

from collections.abc import Sequence

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .errors import MalformedError, ProofError
from .wire import Reader, framed

_VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_VARINT_BYTES_MAX = 10


def proven_key(identity: bytes, vote_key: bytes, possession: bytes) -> G2Point:
    """A validator's vote key. Without the proof, one key could cancel others in a sum."""
    try:
        key = G2Point.from_compressed_bytes(vote_key)
    except ValueError as error:
        raise ProofError("a vote key is not a point of the group") from error
    if not _holds(
        key, _POSSESSION_TAG, framed(b"tollway/possession" + identity, vote_key), possession
    ):
        raise ProofError("a validator has no valid proof that it holds its vote key")
    return key


def finalized(finalization: bytes, namespace: bytes, keys: Sequence[G2Point], quorum: int) -> bytes:
    """The hash of the header that a quorum finalized. `keys` are in the order of identities."""
    reader = Reader(finalization)
    for _ in ("epoch", "view", "parent's view"):
        if all(reader.take(1)[0] & 0x80 for _ in range(_VARINT_BYTES_MAX)):
            raise MalformedError("a varint is too long")
    header_hash = reader.hash()
    proposal = finalization[: reader.offset]
    validators = int.from_bytes(reader.take(8), "big")
    signers = int.from_bytes(reader.take((len(keys) + 7) // 8), "little")
    signature = reader.take(48)
    reader.finish()

    if validators != len(keys) or signers >> validators or signers.bit_count() < quorum:
        raise ProofError("the finalization does not name a quorum of this network's validators")
    key = sum((key for bit, key in enumerate(keys) if signers >> bit & 1), G2Point.identity())
    if not _holds(key, _VOTE_TAG, framed(namespace + b"_FINALIZE", proposal), signature):
        raise ProofError("the finalization is not signed by the validators that it names")
    return header_hash


def _holds(key: G2Point, tag: bytes, message: bytes, signature: bytes) -> bool:
    try:
        point = G1Point.from_compressed_bytes(signature)
    except ValueError:
        return False
    hashed = G1Point.hash_to_curve(message, tag)
    return key != G2Point.identity() and GT.pairing_check([point, hashed], [-G2Point(), key])
