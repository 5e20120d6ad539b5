"""A block's header, and the summary of a state that it carries."""

from dataclasses import dataclass
from typing import Self

from .wire import Decodable, Reader, sha256, u16, u32, u64


@dataclass(frozen=True, slots=True)
class StateSummary(Decodable):
    height: int
    accounts: int
    balances_root: bytes
    keys_root: bytes
    openings: bytes
    burn: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.u64(), reader.u32(), *(reader.hash() for _ in range(4)))

    def encode(self) -> bytes:
        hashes = self.balances_root + self.keys_root + self.openings + self.burn
        return u64(self.height) + u32(self.accounts) + hashes


@dataclass(frozen=True, slots=True)
class Header(Decodable):
    height: int
    view: int
    parent: bytes
    time_ms: int
    transfers: int
    entries: int
    entries_root: bytes
    lanes: int
    lanes_root: bytes
    carried: StateSummary

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            height=reader.u64(),
            view=reader.u64(),
            parent=reader.hash(),
            time_ms=reader.u64(),
            transfers=reader.u32(),
            entries=reader.u32(),
            entries_root=reader.hash(),
            lanes=reader.u16(),
            lanes_root=reader.hash(),
            carried=StateSummary.read(reader),
        )

    def encode(self) -> bytes:
        origin = u64(self.height) + u64(self.view) + self.parent + u64(self.time_ms)
        contents = u32(self.transfers) + u32(self.entries) + self.entries_root
        return origin + contents + u16(self.lanes) + self.lanes_root + self.carried.encode()

    def hash(self) -> bytes:
        return sha256(b"tollway/header", self.encode())
