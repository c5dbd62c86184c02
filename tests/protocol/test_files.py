import errno
import os
from unittest.mock import Mock

import pytest

from cutlayer.protocol.files import write_atomically


def test_full_disk_names_the_file_and_keeps_its_content(tmp_path, monkeypatch):
    path = tmp_path / "head"
    write_atomically(path, b"old")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(OSError, match=r"No space left: .*head"):
        write_atomically(path, b"new")
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"old")
