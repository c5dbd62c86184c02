"""Copies of a data directory are detected, and nothing else is taken for one."""

import os
import shutil
import struct

import pytest
from click.testing import CliRunner

from cutlayer.cli.main import main
from cutlayer.etcd import disk_identity
from cutlayer.etcd.disk_identity import MARKER_NAME, DiskMarker, inspect_disk, write_marker
from cutlayer.etcd.wal import WalWatermark, advance_watermark, verify_watermark
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError
from tests.etcd_harness import RESTORE_METHODS, wait_for_next_creation_time

SERVER_NAME = "server 0"
MARKER = DiskMarker(SERVER_NAME, "disk", state="member")


def encode_frames(*sizes):
    return b"".join(
        struct.pack("<Q", size | (0x80 | -size % 8) << 56 if size % 8 else size)
        + (b"r" * size).ljust(size + -size % 8, b"\0")
        for size in sizes
    )


@pytest.fixture
def data_directory(tmp_path):
    wal_directory = disk_identity.get_wal_directory(tmp_path / "data")
    wal_directory.mkdir(parents=True)
    (wal_directory / "0-0.wal").write_bytes(encode_frames(13, 16, 5) + bytes(64))
    write_marker(tmp_path / "data", MARKER)
    wait_for_next_creation_time()
    return tmp_path / "data"


@pytest.mark.parametrize("method", RESTORE_METHODS)
@pytest.mark.parametrize("write_count", [1, 2])
def test_restored_copy_is_detected(data_directory, tmp_path, method, write_count):
    shutil.copytree(data_directory, tmp_path / "copy")
    for _ in range(write_count):  # Two writes bring the old inode number back on ext4.
        write_marker(data_directory, MARKER)
    RESTORE_METHODS[method](tmp_path / "copy", data_directory)
    assert inspect_disk(data_directory, SERVER_NAME).fault == "it is a copy"


def test_rename_and_metadata_changes_are_no_restore(data_directory, tmp_path):
    moved = data_directory.rename(tmp_path / "moved")
    os.utime(moved / MARKER_NAME, (0, 0))
    (moved / MARKER_NAME).chmod(0o660)
    os.link(moved / MARKER_NAME, tmp_path / "hard-link")
    (moved / f".{MARKER_NAME}.tmp").write_bytes(b"a write that a power loss interrupted")
    marker = inspect_disk(moved, SERVER_NAME)
    assert (marker.disk_id, marker.fault) == ("disk", "")


@pytest.mark.parametrize("content", [b"", b"damaged marker"])
def test_etcd_data_without_a_valid_marker_is_not_empty(data_directory, content):
    (data_directory / MARKER_NAME).write_bytes(content)
    marker = inspect_disk(data_directory, SERVER_NAME)
    assert marker.state != "empty"
    assert "missing or damaged" in marker.fault


def test_copy_of_an_empty_disk_gets_its_own_id(tmp_path):
    (tmp_path / "data").mkdir()
    marker = inspect_disk(tmp_path / "data", SERVER_NAME)
    write_marker(tmp_path / "data", marker)
    wait_for_next_creation_time()
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    assert inspect_disk(tmp_path / "data", SERVER_NAME).disk_id == marker.disk_id
    assert inspect_disk(tmp_path / "copy", SERVER_NAME).disk_id != marker.disk_id


def test_disk_of_another_server_or_release_is_refused(data_directory, monkeypatch):
    with pytest.raises(ConfigurationError, match="belongs to server 0, not to server 1"):
        inspect_disk(data_directory, "server 1")
    monkeypatch.setattr(disk_identity, "FORMAT_VERSION", 2)
    with pytest.raises(FormatVersionError):
        inspect_disk(data_directory, SERVER_NAME)


def test_trust_disk_accepts_only_a_complete_copy(data_directory, tmp_path):
    copy = shutil.copytree(data_directory, tmp_path / "copy")
    arguments = ["trust-disk", str(tmp_path), "--data-dir", str(copy)]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    assert inspect_disk(copy, SERVER_NAME).fault == ""
    shutil.rmtree(copy / "etcd")
    assert "write-ahead log is missing" in CliRunner().invoke(main, arguments).output


def test_watermark_covers_complete_frames_and_notices_their_loss(data_directory):
    wal_directory = disk_identity.get_wal_directory(data_directory)
    watermark = advance_watermark(wal_directory, WalWatermark())
    assert watermark.size == len(encode_frames(13, 16))
    (wal_directory / "0-0.wal").write_bytes(encode_frames(13, 16, 5, 40, 8))
    assert verify_watermark(wal_directory, watermark)
    watermark = advance_watermark(wal_directory, watermark)
    assert watermark.size == len(encode_frames(13, 16, 5, 40))
    assert verify_watermark(wal_directory, watermark)
    (wal_directory / "0-0.wal").write_bytes(encode_frames(13, 16, 5) + bytes(64))
    assert not verify_watermark(wal_directory, watermark)
    (wal_directory / "0-0.wal").rename(wal_directory / "1-9.wal")  # etcd purges old segments.
    assert verify_watermark(wal_directory, watermark)
    assert not verify_watermark(wal_directory, WalWatermark("2-12.wal"))


def test_trust_disk_syncs_every_file_of_each_copy_once(data_directory, tmp_path, monkeypatch):
    (data_directory / "releases").mkdir()
    (data_directory / "releases/digest").write_bytes(b"weights")
    disk_identity.sync_copied_directory(data_directory)
    wait_for_next_creation_time()
    copy = shutil.copytree(data_directory, tmp_path / "copy")
    expected_inodes = {path.stat().st_ino for path in (tmp_path, copy, *copy.rglob("*"))}
    synced_inodes = set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_inodes.add(os.stat(descriptor).st_ino)
    )
    disk_identity.trust_disk(copy)
    assert synced_inodes >= expected_inodes
    synced_inodes.clear()
    disk_identity.sync_copied_directory(copy)
    assert not synced_inodes
