"""The marker file that tells a server's own disk from an empty, copied or damaged one.

Every write creates a new file that contains its own creation time. A copy has another creation
time, and old content written over the current file names an earlier one. A rename, a reboot,
`chown` and a clock jump change neither.
"""

import contextlib
import ctypes
import os
import secrets
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import filelock
import msgspec

from cutlayer.etcd.database import RecordWatermark, has_lost_swap
from cutlayer.etcd.wal import WalWatermark, find_last_segment, verify_watermark
from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.system.files import sync_directory, sync_tree

FORMAT_VERSION = 1
MARKER_NAME = "disk-marker"
_SYNCED_NAME = "synced"

DiskState = Literal["empty", "founding", "joining", "member"]

_AT_EMPTY_PATH = 0x1000
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")  # stx_mask, stx_btime.tv_sec, stx_btime.tv_nsec
_LIBC = ctypes.CDLL(None)


class DiskStamp(msgspec.Struct, frozen=True):
    """A point in one disk's history. `write_count` never decreases for a `disk_id`."""

    disk_id: str
    write_count: int


class DiskMarker(msgspec.Struct, frozen=True):
    """What a server knows about its disk.

    `initial_member_ids` are the disk IDs, by server index, that formed the cluster.
    `fault` says why the etcd data must never be started again, and is empty for an intact disk.
    `skipped_counts` are open intervals of write counts that this disk's history does not contain.
    `peer_rollback` says why the other servers may lack commits that this disk has, or is empty.
    """

    server_name: str
    disk_id: str
    write_count: int = 0
    state: DiskState = "empty"
    initial_member_ids: tuple[str, ...] = msgspec.field(default=(), name="founders")
    fault: str = ""
    watermark: WalWatermark = WalWatermark()
    peer_stamps: dict[int, DiskStamp] = {}
    file_identity: str = ""
    skipped_counts: tuple[tuple[int, int], ...] = ()
    peer_rollback: str = ""
    record_watermark: RecordWatermark = RecordWatermark()


@contextlib.contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    """Exclude every other process that calls this. Raises ConfigurationError."""
    try:
        with filelock.FileLock(data_directory / "lock", timeout=2):
            yield
    except filelock.Timeout:
        raise ConfigurationError(f"another server is using {data_directory}") from None


def generate_disk_id() -> str:
    return secrets.token_hex(8)


def get_etcd_directory(data_directory: Path) -> Path:
    return data_directory / "etcd"


def get_wal_directory(data_directory: Path) -> Path:
    return get_etcd_directory(data_directory) / "member" / "wal"


def inspect_disk(data_directory: Path, server_name: str) -> DiskMarker:
    """Return the marker, with `fault` set if the disk may have lost acknowledged writes."""
    path = data_directory / MARKER_NAME
    marker = read_marker(path)
    if marker is None or marker.state == "empty":
        # A copy of an empty disk may predate votes, so it cannot keep its disk ID.
        if marker is None or marker.file_identity != _get_file_identity(path):
            marker = DiskMarker(server_name, generate_disk_id())
        if not find_last_segment(get_wal_directory(data_directory)):
            return marker
        return msgspec.structs.replace(
            marker, state="member", fault=f"its file {MARKER_NAME} is missing or damaged"
        )
    require_same_server(data_directory, marker.server_name, server_name)
    if marker.file_identity != _get_file_identity(path):
        return msgspec.structs.replace(marker, fault=marker.fault or "it is a copy")
    return marker


def require_same_server(data_directory: Path, owner_name: str, server_name: str) -> None:
    if owner_name != server_name:
        raise ConfigurationError(
            f"the data directory {data_directory} belongs to {owner_name}, not to "
            f"{server_name}; pass this server's own --data-dir, or an empty one"
        )


def find_etcd_fault(data_directory: Path, marker: DiskMarker) -> str:
    """Return why etcd must not start on its data, or "". etcd must not be running."""
    wal_directory = get_wal_directory(data_directory)
    if marker.state != "founding" and not find_last_segment(wal_directory):
        return "etcd's write-ahead log is missing"
    if not verify_watermark(wal_directory, marker.watermark):
        return "etcd's write-ahead log has lost synced records"
    if has_lost_swap(
        wal_directory.with_name("snap") / "db", wal_directory, marker.record_watermark
    ):
        return "etcd's database has lost a commit that it had applied"
    return ""


def write_marker(data_directory: Path, marker: DiskMarker) -> None:
    """Replace the marker durably. Calls must not overlap."""
    temporary_path = data_directory / f".{MARKER_NAME}.tmp"
    temporary_path.unlink(missing_ok=True)
    with temporary_path.open("xb") as file:
        marker = msgspec.structs.replace(marker, file_identity=_get_file_identity(temporary_path))
        file.write(encode_checked(msgspec.json.encode(marker), FORMAT_VERSION))
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(data_directory / MARKER_NAME)
    sync_directory(data_directory)


def trust_disk(data_directory: Path) -> None:
    """Accept a copy of a stopped server's data directory as the original."""
    marker = read_marker(data_directory / MARKER_NAME)
    if marker is None:
        raise ConfigurationError(
            f"{data_directory} has no valid file {MARKER_NAME}; "
            "pass the complete data directory of a server of a replicated cluster"
        )
    if fault := find_etcd_fault(data_directory, marker):
        raise ConfigurationError(f"{data_directory} cannot be trusted: {fault}")
    sync_copied_directory(data_directory)
    write_marker(data_directory, msgspec.structs.replace(marker, fault="", peer_rollback=""))


def sync_copied_directory(data_directory: Path) -> None:
    """Make every file durable, unless an earlier call has done so for this copy.

    A server takes the files that it finds for synced, and `cp` and `mv` do not sync them.
    """
    path = data_directory / _SYNCED_NAME
    if not path.exists() or path.read_bytes() != _get_file_identity(path).encode():
        sync_tree(data_directory)
        path.unlink(missing_ok=True)  # `trust-disk` may have run as another user.
        path.touch()
        path.write_text(_get_file_identity(path))


def read_marker(path: Path) -> DiskMarker | None:
    """Return None if the file is missing or fails its checksum."""
    content = decode_checked(path.read_bytes(), FORMAT_VERSION, path) if path.exists() else None
    return None if content is None else msgspec.json.decode(content, type=DiskMarker)


def _get_file_identity(path: Path) -> str:
    """Return the creation time, or the inode number on a file system that records none."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    with path.open("rb") as file:
        _LIBC.statx(file.fileno(), b"", _AT_EMPTY_PATH, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    if mask & _STATX_BTIME and seconds:
        return f"created {seconds}.{nanoseconds:09}"
    return f"inode {path.stat().st_ino}"
