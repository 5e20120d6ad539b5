"""A checked genesis: the one thing that a client has to trust."""

import json
import os
from collections.abc import Mapping
from dataclasses import asdict, dataclass, fields
from pathlib import Path
from typing import Any, Self

from . import _native
from ._engine import call, checked, dumps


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
    #: The protocol version.
    version: int = 1

    @classmethod
    def from_json(cls, rules: Any) -> Self:
        return cls(*(int(rules[field.name]) for field in fields(cls)))

    def to_json(self) -> object:
        rules = asdict(self) | {"fee": str(self.fee), "opening_fee": str(self.opening_fee)}
        return rules, rules.pop("version")


@dataclass(frozen=True, slots=True)
class Epoch:
    """A run of heights with one set of rules and validators."""

    number: int
    first_height: int
    rules: Rules
    identities: tuple[bytes, ...]
    #: f: how many validators may be faulty at once.
    faults: int

    @classmethod
    def from_json(cls, epoch: Any) -> Self:
        rules = Rules.from_json(epoch["rules"] | {"version": epoch["version"]})
        keys = map(bytes.fromhex, epoch["identities"])
        return cls(epoch["number"], epoch["first_height"], rules, tuple(keys), epoch["faults"])


class ChainSpec:
    """Threads and forked processes may share one."""

    def __init__(self, genesis: Mapping[str, Any]) -> None:
        """`genesis` is the parsed genesis.json. Get it from someone you trust, not from a node."""
        self._genesis = dumps(dict(genesis))
        self._held = os.getpid(), checked(_native.Network, self._genesis)
        self.id = bytes.fromhex(call("id", self.native))
        first = self.epochs[0]
        #: Those of genesis. Later epochs may have others.
        self.rules, self.identities, self.faults = first.rules, list(first.identities), first.faults

    @classmethod
    def load(cls, path: str | Path) -> Self:
        return cls(json.loads(Path(path).read_bytes()))

    @property
    def epochs(self) -> list[Epoch]:
        """Those that are known, from epoch 0. The last may not have begun."""
        return list(map(Epoch.from_json, call("epochs", self.native)))

    def epoch_at(self, height: int) -> Epoch:
        return next(epoch for epoch in reversed(self.epochs) if epoch.first_height <= height)

    def namespace(self, purpose: str) -> bytes:
        return purpose.encode() + self.id

    @property
    def native(self) -> _native.Network:
        """A forked process makes its own, since a thread of its parent may have held a lock."""
        process, network = self._held
        if process != os.getpid():
            self._held = _restored(self._genesis, call("saved_epochs", network))._held
        return self._held[1]

    def __reduce__(self) -> tuple[object, ...]:
        return _restored, (self._genesis, call("saved_epochs", self.native))


def add_epochs(spec: ChainSpec, epochs: Any) -> None:
    """Verifies the parsed epochs.json, or answer of `/v1/epochs`, and adds it to `spec`."""
    call("add_epochs", spec.native, epochs=epochs)


def _restored(genesis: str, epochs: Any) -> ChainSpec:
    spec = ChainSpec(json.loads(genesis))
    add_epochs(spec, epochs)
    return spec
