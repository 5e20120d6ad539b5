"""The binary Merkle tree over a batch's transfers and over a block's entries."""

from collections.abc import Sequence
from itertools import pairwise

from .errors import ProofError
from .wire import sha256


def root_from(width: int, leaves: Sequence[tuple[int, bytes]], siblings: Sequence[bytes]) -> bytes:
    """The root of a tree of `width` leaves, given some of them by place."""
    places = [place for place, _ in leaves]
    if not places or any(left >= right for left, right in pairwise([*places, width])):
        raise ProofError("the places do not ascend within the tree")
    known, unused = dict(leaves), list(reversed(siblings))

    def node(place: int) -> bytes:
        if place in known:
            return known[place]
        if not unused:
            raise ProofError("the Merkle path is too short")
        return unused.pop()

    def parent(place: int) -> bytes:
        is_odd_one_out = 2 * place + 1 == width
        return node(2 * place) if is_odd_one_out else sha256(node(2 * place), node(2 * place + 1))

    while width > 1:
        known = {place: parent(place) for place in dict.fromkeys(place // 2 for place in known)}
        width = (width + 1) // 2
    if unused:
        raise ProofError("the Merkle path is too long")
    return known[0]
