import errno
import os
from unittest.mock import DEFAULT, Mock

import pytest

from cutlayer.system import files
from cutlayer.system.files import write_atomically


def test_full_disk_names_the_file_and_keeps_its_content(tmp_path, monkeypatch):
    path = tmp_path / "head"
    write_atomically(path, b"old")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(OSError, match=r"No space left: .*head"):
        write_atomically(path, b"new")
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"old")


def test_locked_file_is_replaced_once_it_is_released(tmp_path, monkeypatch):
    path, error = tmp_path / "head", PermissionError(errno.EACCES, "Access is denied")
    replace = Mock(wraps=os.replace, side_effect=[error, error, DEFAULT, error])
    monkeypatch.setattr(os, "replace", replace)
    write_atomically(path, b"first")
    monkeypatch.setattr(files, "LOCKED_FILE_TIMEOUT_SECONDS", 0)
    with pytest.raises(PermissionError, match="head"):
        write_atomically(path, b"second")
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"first")


def test_a_symbolic_link_is_kept_and_its_target_is_written(tmp_path):
    link, target = tmp_path / "backup", tmp_path / "other-volume" / "backup"
    target.parent.mkdir()
    link.symlink_to(target)
    for content in (b"first", b"second"):
        write_atomically(link, content)
        assert (link.is_symlink(), target.read_bytes()) == (True, content)


def test_directory_that_cannot_be_synced_is_no_error_unless_its_disk_fails(tmp_path, monkeypatch):
    errors = [None, OSError(errno.EINVAL, "Invalid argument"), None, OSError(errno.EIO, "I/O")]
    monkeypatch.setattr(os, "fsync", Mock(side_effect=errors))
    write_atomically(tmp_path / "backup", b"content")
    assert (tmp_path / "backup").read_bytes() == b"content"
    with pytest.raises(OSError, match="I/O"):
        write_atomically(tmp_path / "backup", b"content")
