"""The binary Merkle tree over a batch's transfers and over a block's entries."""

from collections.abc import Sequence
from itertools import pairwise

from .errors import ProofError
from .wire import sha256


def root_from(width: int, leaves: Sequence[tuple[int, bytes]], siblings: Sequence[bytes]) -> bytes:
    """The root of a tree of `width` leaves, given some of them by index."""
    indexes = [index for index, _ in leaves]
    if not indexes or any(left >= right for left, right in pairwise([*indexes, width])):
        raise ProofError("the indexes do not ascend within the tree")
    known, unused = dict(leaves), list(reversed(siblings))

    def node(index: int) -> bytes:
        if index in known:
            return known[index]
        if not unused:
            raise ProofError("the Merkle path is too short")
        return unused.pop()

    def parent(index: int) -> bytes:
        is_odd_one_out = 2 * index + 1 == width
        return node(2 * index) if is_odd_one_out else sha256(node(2 * index), node(2 * index + 1))

    while width > 1:
        known = {index: parent(index) for index in dict.fromkeys(index // 2 for index in known)}
        width = (width + 1) // 2
    if unused:
        raise ProofError("the Merkle path is too long")
    return known[0]
