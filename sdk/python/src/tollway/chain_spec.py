"""A checked genesis: the one thing that a client has to trust."""

import json
import re
from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Any, Self

from . import limits, votes
from .errors import MalformedError, ProofError
from .header import StateSummary
from .wire import sha256, sized, u16, u32, u64, vector


@dataclass(frozen=True, slots=True)
class Rules:
    k: int
    block_interval_ms: int
    clock_tolerance_ms: int
    lifetime_max_ms: int
    fee: int
    opening_fee: int
    burn_us: int
    burn_rounds: int
    block_transfers_max: int
    block_batches_max: int
    block_transfers_floor: int
    lanes_transfers_max: int
    #: The protocol version. Genesis has it at the end of its name.
    version: int = 1

    @property
    def batch_lifetime_ms(self) -> int:
        intervals = limits.BATCH_LIFETIME_INTERVALS * self.block_interval_ms
        return max(intervals, limits.BATCH_LIFETIME_MIN_MS)

    def encode(self) -> bytes:
        *wide, transfers_max, batches_max, transfers_floor, lanes_transfers_max, _ = astuple(self)
        narrow = transfers_max, batches_max, transfers_floor, lanes_transfers_max
        return b"".join([*map(u64, wide), *map(u32, narrow)])


@dataclass(frozen=True, slots=True)
class Epoch:
    """A run of heights with one set of rules."""

    number: int
    first_height: int
    #: The hash of the signed change that began it. Epoch 0 has none.
    change: bytes | None
    rules: Rules
    #: By validator: its operator's key, if it has appointed one.
    operators: tuple[bytes | None, ...]


class ChainSpec:
    def __init__(self, genesis: Mapping[str, Any]) -> None:
        """`genesis` is the parsed genesis.json. Get it from someone you trust, not from a node."""
        if genesis.get("version") != limits.PROTOCOL_VERSION:
            raise MalformedError(f"genesis is not of protocol version {limits.PROTOCOL_VERSION}")
        #: Those of genesis. Later epochs may have other fees.
        self.rules = Rules(
            **{name: int(value) for name, value in genesis["rules"].items()},
            version=_first_version(genesis["name"]),
        )
        validators = [
            [bytes.fromhex(validator[part]) for part in ("identity", "vote_key", "possession")]
            for validator in genesis["validators"]
        ]
        #: By validator number.
        self.identities = [identity for identity, _, _ in validators]
        self._vote_keys = [votes.proven_key(*validator) for validator in sorted(validators)]
        if not len(set(self.identities)) == len(set(self._vote_keys)) == len(validators) > 0:
            raise MalformedError("genesis has no validators, or two that share a key")
        #: f: how many validators may be faulty at once.
        self.faults = (len(validators) - 1) // 3

        state = genesis["state"]
        roots = (state[name] for name in ("balances_root", "keys_root", "openings", "burn"))
        self.id = sha256(
            b"tollway/genesis",
            u16(genesis["version"]),
            sized(genesis["name"].encode()),
            self.rules.encode(),
            vector(validators, b"".join),
            bytes.fromhex(genesis["account_keys"]),
            u64(int(genesis["supply"])),
            StateSummary(state["height"], state["accounts"], *map(bytes.fromhex, roots)).encode(),
        )
        self._proved: OrderedDict[bytes, bytes] = OrderedDict()
        #: By number. It only grows.
        self._epochs = {0: Epoch(0, 0, None, self.rules, (None,) * len(validators))}
        #: The highest block whose finality has been verified.
        self.proved_height = 0

    @classmethod
    def load(cls, path: str | Path) -> Self:
        return cls(json.loads(Path(path).read_bytes()))

    @property
    def epochs(self) -> list[Epoch]:
        """Those that are known, from epoch 0. The last may not have begun."""
        return list(self._epochs.values())

    def epoch_at(self, height: int) -> Epoch:
        return next(epoch for epoch in reversed(self.epochs) if epoch.first_height <= height)

    def add_epoch(self, epoch: Epoch) -> None:
        """Only for one that has been verified: see `add_epochs`."""
        if self._epochs.setdefault(epoch.number, epoch) != epoch:
            raise ProofError(f"another change is known to begin epoch {epoch.number}")

    def namespace(self, purpose: str) -> bytes:
        return purpose.encode() + self.id

    def check_finalized(self, header_hash: bytes, finalization: bytes) -> None:
        if self._proved.get(header_hash) == finalization:
            return
        keys, namespace = self._vote_keys, self.namespace("vote")
        if votes.finalized(finalization, namespace, keys, len(keys) - self.faults) != header_hash:
            raise ProofError("the headers do not lead to the finalized block")
        self._proved[header_hash] = finalization
        if len(self._proved) > limits.REMEMBERED_BLOCKS:
            # In one step, since threads may share a spec.
            self._proved.popitem(last=False)

    def known_finalization(self, header_hash: bytes) -> bytes | None:
        """One that was checked lately. In place of another, it makes a proof cheap to check."""
        return self._proved.get(header_hash)


def _first_version(name: str) -> int:
    found = re.search(r"; tollway-version=([1-9][0-9]{0,4})\Z", name)
    return int(found[1]) if found and int(found[1]) < 1 << 16 else 1
