"""The few parts of Borsh that the protocol uses, and its hash."""

import hashlib
from collections.abc import Callable, Sequence
from typing import Self, TypeVar

from .errors import MalformedError

T = TypeVar("T")


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def u16(value: int) -> bytes:
    return value.to_bytes(2, "little")


def u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def u64(value: int) -> bytes:
    return value.to_bytes(8, "little")


def sized(data: bytes) -> bytes:
    return u32(len(data)) + data


def vector(items: Sequence[T], encode: Callable[[T], bytes]) -> bytes:
    return u32(len(items)) + b"".join(map(encode, items))


def framed(namespace: bytes, message: bytes) -> bytes:
    """What a signature covers. Every namespace is under 128 bytes, so its varint is one byte."""
    return bytes([len(namespace)]) + namespace + message


class Reader:
    """Takes values off the front of some bytes. It never allocates more than it was given."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def take(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self._data):
            raise MalformedError("the bytes end too soon")
        return self._data[start : self.offset]

    def since(self, start: int) -> bytes:
        """What has been taken since the offset was `start`."""
        return self._data[start : self.offset]

    def hash(self) -> bytes:
        return self.take(32)

    def u16(self) -> int:
        return int.from_bytes(self.take(2), "little")

    def u32(self) -> int:
        return int.from_bytes(self.take(4), "little")

    def u64(self) -> int:
        return int.from_bytes(self.take(8), "little")

    def tag(self, variants: int) -> int:
        tag = self.take(1)[0]
        if tag >= variants:
            raise MalformedError(f"no variant has the tag {tag}")
        return tag

    def vector(self, read: Callable[["Reader"], T]) -> tuple[T, ...]:
        return tuple(read(self) for _ in range(self.u32()))

    def finish(self) -> None:
        if self.offset != len(self._data):
            raise MalformedError("bytes are left over")


class Decodable:
    @classmethod
    def read(cls, reader: Reader) -> Self:
        raise NotImplementedError

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """The value that `data` encodes, with nothing left over."""
        reader = Reader(data)
        value = cls.read(reader)
        reader.finish()
        return value
