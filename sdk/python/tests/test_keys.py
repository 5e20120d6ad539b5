import os
from pathlib import Path

import pytest

from tollway import SecretKey


def test_a_saved_key_is_synced_with_its_folder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    key, path = SecretKey.generate(), tmp_path / "rider.key"
    key.save(path)
    assert synced == [path.stat().st_ino, tmp_path.stat().st_ino]
    assert SecretKey.load(path).public == key.public
