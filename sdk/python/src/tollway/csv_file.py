"""Files of payments, read as `tollway pay --batch` reads its own."""

from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Any, Literal

from ._engine import call


def read_csv(
    path: str | PathLike[str],
    columns: Mapping[str, Literal["id", "number", "money"]],
    ids: Literal["text", "integers", "bracketed"] = "text",
) -> dict[int, tuple[Any, ...]]:
    """Each row's values in the order of `columns`, by its line. An id is text, and the rest `int`.

    The file may be as a spreadsheet saved it. It is read exactly or not at all: `MalformedError`
    has the line, its cause and what to write instead. `ids` is as `--ids` of `pay --batch`.
    """
    rows = call("read_csv", bytes=Path(path).read_bytes(), columns=list(columns.items()), ids=ids)
    types = [str if kind == "id" else int for kind in columns.values()]
    return {
        line: tuple(convert(value) for convert, value in zip(types, values, strict=True))
        for line, values in rows
    }
