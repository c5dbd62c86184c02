"""Keeps a running server's disk marker current, and remembers the stamps of its peers' disks."""

import asyncio
import time
from pathlib import Path

import msgspec

from cutlayer.etcd import disk_identity
from cutlayer.etcd import wal as etcd_wal
from cutlayer.etcd.disk_identity import DiskStamp, DiskState

_MARKER_INTERVAL_SECONDS = 0.25
_SLOW_WRITE_SECONDS = 0.2
_SLOW_WRITE_COUNT = 3
_MIN_SKIPPED_COUNT = 1 << 28  # Two years of marker writes.
_MAX_SKIPPED_INTERVALS = 64


class DiskReport(msgspec.Struct, frozen=True):
    """A server's durable state, and the latest stamp that it remembers of the asking server."""

    stamp: DiskStamp
    state: DiskState
    initial_member_ids: tuple[str, ...]
    remembered_stamp: DiskStamp | None
    skipped_counts: tuple[tuple[int, int], ...] = ()


class DiskTracker:
    """`marker` is the last one that is durable. Each write raises OSError if the disk fails."""

    def __init__(self, data_directory: Path, server_name: str) -> None:
        data_directory.mkdir(parents=True, exist_ok=True)
        self.marker = disk_identity.inspect_disk(data_directory, server_name)
        self._data_directory = data_directory
        self._wal_directory = disk_identity.get_wal_directory(data_directory)
        self._peer_stamps = dict(self.marker.peer_stamps)
        self._slow_write_count = 0
        self._may_be_reverted = self.marker.state != "empty"
        self._marker_lock = asyncio.Lock()
        disk_identity.write_marker(data_directory, self.marker)

    @property
    def is_slow(self) -> bool:
        """A member with a slow disk should not lead etcd: every swap waits for the leader."""
        return self._slow_write_count >= _SLOW_WRITE_COUNT

    def get_report(self, asking_index: int) -> DiskReport:
        marker, remembered_stamp = self.marker, self._peer_stamps.get(asking_index)
        return DiskReport(
            self._get_stamp(),
            marker.state,
            marker.initial_member_ids,
            remembered_stamp,
            marker.skipped_counts,
        )

    def remember_stamp(self, index: int, stamp: DiskStamp) -> None:
        """Keep the latest stamp of server `index`. The next write of the marker stores it."""
        if not _is_later(self._peer_stamps.get(index), stamp):
            self._peer_stamps[index] = stamp

    def is_rolled_back(self, report: DiskReport) -> bool:
        """Return whether a peer's `report` remembers a later state of this disk."""
        return _is_later(report.remembered_stamp, self._get_stamp())

    def has_voted_after_rollback(self, index: int, report: DiskReport) -> bool:
        """Return whether server `index` has started etcd without a state that it once reported."""
        stamp = self._peer_stamps.get(index)
        return (
            stamp is not None
            and stamp.disk_id == report.stamp.disk_id
            and any(start < stamp.write_count < end for start, end in report.skipped_counts)
        )

    async def record_etcd_start(self) -> None:
        """Skip the write counts that this disk may have used before an undetected revert.

        The wall clock only makes the interval cover the skips of the reverted runs. A wrong clock
        cannot put a count of the disk's real history into it.
        """
        if not self._may_be_reverted:
            return await self.update_marker()
        self._may_be_reverted = False
        start = self.marker.write_count
        end = max(time.time_ns(), start + _MIN_SKIPPED_COUNT)
        skipped_counts = (*self.marker.skipped_counts, (start, end))[-_MAX_SKIPPED_INTERVALS:]
        await self.update_marker(write_count=end, skipped_counts=skipped_counts)

    async def track_wal(self) -> None:
        """Make every copy of the marker out of date as soon as etcd has written after it."""
        while not self.marker.fault:
            await asyncio.sleep(_MARKER_INTERVAL_SECONDS)
            started_at = time.monotonic()
            watermark = await asyncio.to_thread(
                etcd_wal.advance_watermark, self._wal_directory, self.marker.watermark
            )
            if watermark != self.marker.watermark:
                await self.update_marker(watermark=watermark)
                is_slow = time.monotonic() - started_at > _SLOW_WRITE_SECONDS
                self._slow_write_count = self._slow_write_count + 1 if is_slow else 0

    async def update_marker(self, **changes: object) -> None:
        """Write the marker, and only then let reports show it. Cancellation does not interrupt."""

        async def write() -> None:
            async with self._marker_lock:
                marker = msgspec.structs.replace(
                    self.marker,
                    write_count=self.marker.write_count + 1,
                    peer_stamps=dict(self._peer_stamps),
                )
                marker = msgspec.structs.replace(marker, **changes)
                await asyncio.to_thread(disk_identity.write_marker, self._data_directory, marker)
                self.marker = marker

        task = asyncio.create_task(write())
        try:
            await asyncio.shield(task)
        finally:
            await task

    def _get_stamp(self) -> DiskStamp:
        return DiskStamp(self.marker.disk_id, self.marker.write_count)


def _is_later(stamp: DiskStamp | None, other: DiskStamp) -> bool:
    return (
        stamp is not None
        and stamp.disk_id == other.disk_id
        and stamp.write_count > other.write_count
    )
