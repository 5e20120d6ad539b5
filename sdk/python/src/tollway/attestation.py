"""An owner's balance on a private network, on the signed word of f + 1 validators."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from typing import Self

from . import limits
from .chain_spec import ChainSpec
from .endpoints import Endpoints
from .errors import ProofError, RefusedError, TollwayError
from .keys import is_signed
from .node import SHAPE_ERRORS, Node
from .wire import Decodable, Reader, u32, u64, vector


@dataclass(frozen=True, slots=True)
class Attestation(Decodable):
    """One validator's signed statement of what an account held. It may be a lie."""

    validator: int
    #: Each is a height, and the balance after that block.
    balances: tuple[tuple[int, int], ...]
    signature: bytes

    def verify(self, spec: ChainSpec, account: int) -> None:
        message = u32(account) + vector(self.balances, lambda held: u64(held[0]) + u64(held[1]))
        if self.validator >= len(spec.identities) or not is_signed(
            spec.identities[self.validator], spec.namespace("balance"), message, self.signature
        ):
            raise ProofError("the statement is not signed by the validator that it names")

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u16(), reader.vector(lambda it: (it.u64(), it.u64())), reader.take(64))


async def agreed_balance(
    spec: ChainSpec, endpoints: Endpoints, account: int, min_height: int
) -> tuple[int, int, int]:
    """A balance and its height, and what one node says is spendable.

    Asks each node again and again, so the caller must bound the time. Raises `RefusedError` if
    every node denies access.
    """
    signers: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
    deniers: set[Node] = set()

    async def ask(node: Node, delay: float) -> tuple[int, int, int]:
        wanted = min_height
        while True:
            await asyncio.sleep(delay)
            delay = endpoints.interval
            try:
                answer = await node.get(f"accounts/{account}/attestation", {"min_height": wanted})
                attestation = Attestation.decode(bytes.fromhex(answer["attestation"]))
                attestation.verify(spec, account)
                spendable = int(answer["account"]["spendable"])
            except RefusedError as refusal:
                if refusal.code.denies_access:
                    deniers.add(node)
                    if len(deniers) == len(endpoints.nodes):
                        raise
                wanted = min_height
                continue
            except (TollwayError, TimeoutError, *SHAPE_ERRORS):
                wanted = min_height
                continue
            deniers.discard(node)
            for height, balance in sorted(attestation.balances[-limits.ATTESTED_MAX :])[::-1]:
                signers[height, balance].add(attestation.validator)
                if height >= min_height and len(signers[height, balance]) > spec.faults:
                    return balance, height, spendable
                # The next block is waited for, so that no height is missed where blocks are quick.
                wanted = max(wanted, height + 1)
            # A balancer may deal a new connection to another validator.
            node.change_connection()
            delay = endpoints.interval / 8

    # The first 2f + 1 validators include f + 1 that answer.
    askers = [
        asyncio.create_task(ask(node, 0 if number <= 2 * spec.faults else endpoints.interval))
        for number, node in enumerate(endpoints.nodes)
    ]
    try:
        done, _ = await asyncio.wait(askers, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for asker in askers:
            asker.cancel()
        await asyncio.gather(*askers, return_exceptions=True)
