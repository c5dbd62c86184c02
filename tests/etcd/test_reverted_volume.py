"""A block-level revert, which restores the marker together with its creation time."""

import asyncio
import shutil

import pytest

from cutlayer.deployment.generations import GenerationTable
from cutlayer.etcd import disk_identity
from cutlayer.etcd.disk_tracker import DiskTracker
from cutlayer.etcd.member import EtcdMember
from cutlayer.protocol.errors import OutcomeUnknownError
from tests.etcd_harness import RESTORE_METHODS, EtcdHarness, swap_until_known, wait_until


@pytest.fixture
async def harness(tmp_path):
    """Server 0 alone has the last record, and is stopped. 1 is reverted, and 2 is behind."""
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.commit()
        await harness.wait_until_stored(1)
        await harness.kill(1, 2)
        snapshot = shutil.copytree(harness.data_directories[1], tmp_path / "snapshot")
        harness.start(1)
        await harness.commit()
        write_count, tracker = harness.members[1].disk.marker.write_count, harness.members[0].disk
        await wait_until(lambda: tracker.marker.peer_stamps[1].write_count >= write_count)
        await harness.kill(0, 1)
        RESTORE_METHODS["cp"](snapshot, harness.data_directories[1])
        disk_identity.trust_disk(harness.data_directories[1])
        harness.start(1, 2)
        yield harness


@pytest.mark.xfail(strict=True, reason="the two disks equal those after a power loss")
async def test_reverted_volume_forms_no_quorum_with_a_stale_member(harness):
    with pytest.raises(OutcomeUnknownError):
        await swap_until_known(harness.log, harness.record, harness.record)


async def test_returning_server_reports_the_rollback_until_it_is_wiped(harness):
    harness.record = await swap_until_known(harness.log, harness.record, harness.record)
    marker = disk_identity.read_marker(harness.data_directories[0] / disk_identity.MARKER_NAME)
    while harness.members[1].disk.marker.write_count <= marker.peer_stamps[1].write_count:
        await harness.commit()
    await harness.commit(5)
    database = harness.get_database_file(0).read_bytes()
    for _ in range(2):  # The second time, no peer is running.
        harness.start(0)
        await wait_until(
            lambda: harness.members[0].is_ready or "revert" in harness.members[0].unavailable_reason
        )
        assert "server 1 has voted on a reverted disk" in harness.members[0].unavailable_reason
        await harness.kill(*harness.members)
    assert harness.get_database_file(0).read_bytes() == database
    harness.wipe(0)
    await harness.start_all()
    await harness.commit()


@pytest.mark.parametrize("start_times", [(1 << 60, 1 << 61, 1 << 62), (1 << 62, 0, 1 << 60)])
async def test_restarts_are_no_rollback_with_any_clock(tmp_path, monkeypatch, start_times):
    reports = []
    for start_time in start_times:
        monkeypatch.setattr("time.time_ns", lambda start_time=start_time: start_time)
        tracker = DiskTracker(tmp_path / "1", "server 1")
        await tracker.record_etcd_start()
        reports.append(tracker.get_report(0))
        await tracker.update_marker(state="member")
        reports.append(tracker.get_report(0))
    peer = DiskTracker(tmp_path / "0", "server 0")
    for report in reports:
        peer.remember_stamp(1, report.stamp)
        assert not peer.has_voted_after_rollback(1, reports[-1])


async def test_report_timeout_restarts_when_the_majority_returns(tmp_path):
    async def query_peers():
        return reports

    async with EtcdHarness(tmp_path, 3) as harness:
        directory, report = harness.directories[0], DiskTracker(tmp_path, "server 1").get_report(0)
        member = EtcdMember(
            directory,
            tmp_path / "data",
            "",
            harness.servers,
            query_peers,
            GenerationTable(tmp_path),
        )
        reports = {1: report}
        assert not await member._has_enough_reports()
        reports = {}
        await asyncio.sleep(6 * directory.config.failure_timeout_seconds)
        assert not await member._has_enough_reports()
        reports = {1: report}
        assert not await member._has_enough_reports()
