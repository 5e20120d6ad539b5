"""A block's header, and the summary of a state that it carries."""

from dataclasses import dataclass
from typing import Any, Self


@dataclass(frozen=True, slots=True)
class StateSummary:
    height: int
    accounts: int


@dataclass(frozen=True, slots=True)
class Header:
    height: int
    view: int
    parent: bytes
    time_ms: int
    transfers: int
    carried: StateSummary
    _hash: bytes

    @classmethod
    def from_json(cls, header: Any) -> Self:
        return cls(
            height=header["height"],
            view=header["view"],
            parent=bytes.fromhex(header["parent"]),
            time_ms=header["time_ms"],
            transfers=header["transfers"],
            carried=StateSummary(header["carried"]["height"], header["carried"]["accounts"]),
            _hash=bytes.fromhex(header["hash"]),
        )

    def hash(self) -> bytes:
        return self._hash
