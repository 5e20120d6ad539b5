"""Cuts the power of a node that ran with power.c: writes that it had not synced are undone."""

import os
import random
import struct
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

NOTE = struct.Struct("<7Q")
WRITING, WRITTEN, WRITTEN_DURABLY, SYNCING, SYNCED, SETTLED, ALL_SETTLED = range(7)


@dataclass
class Write:
    size_before: int
    offset: int
    replaced: bytes  # with zeros beyond the file's end
    has_ended: bool = False
    is_durable: bool = False

    @property
    def end(self) -> int:
        return self.offset + len(self.replaced)


def notes_of(folder: str) -> Path:
    return Path(folder, "power-notes")


def environment(out: str, folder: str) -> dict[str, str]:
    """What a node needs in order to note its writes."""
    library = Path(out, "power.so").absolute()
    if not library.exists():
        source = Path(__file__).with_name("power.c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    return {**os.environ, "LD_PRELOAD": str(library), "POWER_NOTES": str(notes_of(folder))}


def read_writes(notes: bytes) -> dict[int, list[Write]]:
    """By inode, from each file's first write that is not durable."""
    files: dict[int, list[Write]] = defaultdict(list)
    covered: dict[int, list[Write]] = {}  # by ticket
    at = 0
    while at + NOTE.size <= len(notes):
        kind, ticket, inode, size, offset, length, replaced = NOTE.unpack_from(notes, at)
        if (at := at + NOTE.size + replaced) > len(notes):
            break
        writes = files[inode]
        while writes and writes[0].is_durable:
            writes.pop(0)
        if kind == WRITING:
            writes.append(Write(size, offset, notes[at - replaced : at].ljust(length, b"\0")))
            covered[ticket] = writes[-1:]
        elif kind == SYNCING:
            covered[ticket] = [write for write in writes if write.has_ended]
        elif kind == SETTLED:
            writes.clear()
        elif kind == ALL_SETTLED:
            files.clear()
        else:
            for write in covered.pop(ticket):
                write.has_ended = True
                write.is_durable |= kind != WRITTEN
    return files


def undo(path: Path, writes: list[Write], chance: float, draw: random.Random) -> int:
    """Returns how many writes were lost."""
    kept: list[Write] = []
    with path.open("r+b") as file:
        for write in reversed(writes):
            if write.is_durable or draw.random() > chance:
                kept.append(write)
                continue
            later = [it for it in kept if it.offset < write.end and write.offset < it.end]
            saved = [os.pread(file.fileno(), len(it.replaced), it.offset) for it in later]
            os.pwrite(file.fileno(), write.replaced, write.offset)
            for it, its_bytes in zip(later, saved, strict=True):
                os.pwrite(file.fileno(), its_bytes, it.offset)
        file.truncate(max([writes[0].size_before, *[it.end for it in kept]]))
    return len(writes) - len(kept)


def cut(folder: str, draw: random.Random) -> dict[str, int]:
    """The node must be dead. Loses all of its unsynced writes or half, and counts them by file."""
    notes = notes_of(folder)
    files = read_writes(notes.read_bytes()) if notes.exists() else {}
    notes.unlink(missing_ok=True)
    chance, lost = draw.choice([1, 1, 0.5]), {}
    for path in Path(folder).rglob("*"):
        writes = files.get(path.stat().st_ino, [])
        if path.is_file() and not all(write.is_durable for write in writes):
            lost[str(path.relative_to(folder))] = undo(path, writes, chance, draw)
    return lost
