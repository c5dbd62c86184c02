"""A block-level revert, which restores the marker together with its creation time."""

import asyncio
import os
import shlex
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from cutlayer.etcd import disk_identity
from cutlayer.etcd.disk_tracker import DiskTracker
from cutlayer.etcd.member import EtcdMember
from cutlayer.protocol.errors import OutcomeUnknownError
from tests.etcd_harness import RESTORE_METHODS, EtcdHarness, swap_until_known, wait_until

MOUNT_IDENTITY_SOURCE = """
import pathlib, sys
from cutlayer.etcd.disk_identity import get_mount_identity
print(get_mount_identity(pathlib.Path(sys.argv[1])))
"""


def simulate_reboot(harness, *indexes):
    for data_directory in (harness.data_directories[index] for index in indexes):
        marker = disk_identity.read_marker(data_directory / disk_identity.MARKER_NAME)
        disk_identity.write_marker(data_directory, replace(marker, mount_identity="earlier boot"))


def is_waiting_for_peer(member):
    return "to confirm that its volume was not reverted" in member.unavailable_reason


@pytest.fixture
async def harness(tmp_path):
    """Server 0 alone has the last record. 1 is reverted, and 2 is behind. All are stopped."""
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
        yield harness


async def test_reverted_volume_forms_no_quorum_with_a_stale_member(harness):
    simulate_reboot(harness, 1)
    harness.start(1, 2)
    member, disk_id = harness.members[1], harness.get_disk_id(1)
    await wait_until(lambda: member.is_ready or is_waiting_for_peer(member))
    with pytest.raises(OutcomeUnknownError):
        await harness.log.compare_and_swap(harness.record, harness.record)
    assert harness.find_process(1) is None
    harness.start(0)
    await harness.wait_until_healthy()
    assert harness.get_disk_id(1) != disk_id
    await harness.kill(0)
    await harness.commit()


@pytest.mark.xfail(strict=True, reason="the two servers equal those after a restart")
async def test_machine_that_is_reverted_with_its_memory_forms_no_quorum(harness):
    harness.start(1, 2)
    with pytest.raises(OutcomeUnknownError):
        await swap_until_known(harness.log, harness.record, harness.record)


async def test_bare_majority_restarts_after_a_power_loss_once_it_is_trusted(tmp_path):
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.commit()
        await harness.kill(0, 1, 2)
        simulate_reboot(harness, 0, 1)
        for _ in range(2):  # A restart does not end the wait.
            harness.start(0, 1)
            await wait_until(lambda: all(map(is_waiting_for_peer, harness.members.values())))
            await harness.kill(0, 1)
        for index in (0, 1):
            disk_identity.trust_disk(harness.data_directories[index])
        harness.start(0, 1)
        await harness.commit()


@pytest.mark.parametrize(("server_count", "returning_count"), [(2, 2), (3, 3), (4, 3), (5, 4)])
async def test_power_loss_needs_no_operator(tmp_path, server_count, returning_count):
    async with EtcdHarness(tmp_path, server_count) as harness:
        await harness.start_all()
        await harness.commit()
        await harness.kill(*harness.indexes)
        simulate_reboot(harness, *harness.indexes)
        harness.start(*range(returning_count))
        await harness.commit()
        await harness.wait_until_healthy()
        assert not any(member.disk.is_remounted for member in harness.members.values())


async def test_server_reboots_while_another_is_known_to_be_down(tmp_path):
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.kill(2)
        await wait_until(lambda: harness.members[0].disk.get_report(1).absent_indexes == {2})
        await harness.kill(1)
        simulate_reboot(harness, 1)
        harness.start(1)
        await harness.commit()


async def test_server_that_was_cut_off_is_no_witness_for_a_rebooted_one(tmp_path):
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await wait_until(lambda: not harness.members[0].disk.get_report(1).absent_indexes)
        await harness.kill(1, 2)
        simulate_reboot(harness, 1)
        harness.start(1)
        member = harness.members[1]
        await wait_until(lambda: member.is_ready or is_waiting_for_peer(member))
        assert not member.is_ready


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="mounts a loop device")
def test_mount_identity_changes_only_with_a_new_mount_of_the_device(tmp_path):
    image, directory = tmp_path / "image", tmp_path / "mount"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "4M"], check=True)
    report = shlex.join([sys.executable, "-c", MOUNT_IDENTITY_SOURCE, str(directory)])
    mount = shlex.join(["mount", "-o", "loop", str(image), str(directory)])
    script = f"{mount}; {report}; unshare -m {report}; umount {directory}; {mount}; {report}"
    output = subprocess.check_output(["unshare", "-m", "sh", "-ec", script], text=True)
    first, in_other_namespace, remounted = output.splitlines()
    assert first == in_other_namespace != remounted


async def test_returning_server_reports_the_rollback_until_it_is_wiped(harness):
    harness.start(1, 2)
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
        member = EtcdMember(directory, tmp_path / "data", "", harness.servers, query_peers)
        reports = {1: report}
        assert not await member._has_enough_reports()
        reports = {}
        await asyncio.sleep(6 * directory.config.failure_timeout_seconds)
        assert not await member._has_enough_reports()
        reports = {1: report}
        assert not await member._has_enough_reports()
