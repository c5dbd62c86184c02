import shutil
from unittest.mock import Mock

import pytest

from cutlayer.storage.releases import ReleaseStore


def test_release_that_would_fill_the_disk_is_not_written(tmp_path, monkeypatch):
    store, content = ReleaseStore(tmp_path), bytes(1 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: Mock(free=2 << 20))
    with pytest.raises(OSError, match="2,097,152 bytes are free"):
        store.write_file("digest", content)
    assert store.list_files() == []
    monkeypatch.setattr(shutil, "disk_usage", lambda path: Mock(free=20 << 20))
    store.write_file("digest", content)
    assert store.list_files() == [store.directory / "digest"]
