"""Real etcd members under disk faults. `harness.commit()` fails if an earlier record was lost."""

import asyncio
import math
import random
import shutil
import socket
import time

import pytest
from msgspec.structs import replace

from cutlayer.etcd import disk_identity
from cutlayer.etcd import log as etcd_log
from cutlayer.etcd import member as etcd_member
from cutlayer.etcd import process as etcd_process
from cutlayer.etcd.cluster import EtcdCluster
from cutlayer.etcd.contents import encode_record
from cutlayer.etcd.gateway import EtcdError
from cutlayer.etcd.process import EtcdExit
from cutlayer.etcd.wal import advance_watermark
from cutlayer.protocol.errors import ConfigurationError, OutcomeUnknownError
from tests.etcd_harness import RESTORE_METHODS, EtcdHarness, swap_until_known, wait_until


@pytest.fixture
async def harness(tmp_path):
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.commit()
        yield harness


async def wait_for_marker_write(harness, index):
    """Commit until the server's marker covers everything that was committed before the call."""
    disk = harness.members[index].disk
    wal_directory = disk_identity.get_wal_directory(harness.data_directories[index])
    # A watermark omits the last frame, which is smaller than 1 KiB.
    wal_size = advance_watermark(wal_directory, disk.marker.watermark).size + 1024
    last_count = disk.marker.write_count + 2
    # A write for the record's watermark raises `write_count` without advancing that of the WAL.
    while disk.marker.write_count < last_count or disk.marker.watermark.size <= wal_size:
        await harness.commit()
        await asyncio.sleep(0.05)


async def wait_until_replaced(harness, index, old_disk_id):
    await wait_until(lambda: harness.get_disk_id(index) != old_disk_id)
    await harness.wait_until_healthy()


async def commit_on_two_members_and_stop(harness, copy):
    """Leave the last record on servers 0 and 1 only, and an older state of server 1 in `copy`."""
    await harness.kill(2)
    harness.find_process(1).suspend()
    shutil.copytree(harness.data_directories[1], copy)
    harness.find_process(1).resume()
    await wait_for_marker_write(harness, 1)
    await harness.kill(0, 1)


def truncate_wal(copy, data_directory):
    """Cut the WAL off at a frame boundary, which etcd itself does not notice."""
    (old_segment,) = disk_identity.get_wal_directory(copy).glob("*.wal")
    shutil.copyfile(old_segment, disk_identity.get_wal_directory(data_directory) / old_segment.name)


DISK_LOSSES = {
    "wipe": lambda copy, data_directory: shutil.rmtree(data_directory),
    "cp": RESTORE_METHODS["cp"],
    "in place": RESTORE_METHODS["in place"],
    "truncated WAL": truncate_wal,
}


@pytest.mark.parametrize("loss", DISK_LOSSES)
async def test_lost_disk_forms_no_quorum_with_a_stale_member(harness, tmp_path, monkeypatch, loss):
    await commit_on_two_members_and_stop(harness, tmp_path / "copy")
    DISK_LOSSES[loss](tmp_path / "copy", harness.data_directories[1])
    harness.start(1, 2)
    await wait_until(lambda: "no quorum" in harness.members[1].unavailable_reason)
    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknownError):
        patch.setattr(etcd_log, "SWAP_TIMEOUT_SECONDS", 0.3)
        await harness.log.compare_and_swap(harness.record, harness.record)
    assert not harness.members[1].is_ready
    assert harness.find_process(1) is None
    assert (harness.data_directories[1] / "etcd").exists() == (loss != "wipe")

    harness.start(0)
    await harness.wait_until_healthy()
    await harness.kill(0)
    await harness.commit()


async def test_the_same_schedule_loses_the_record_if_the_copy_votes(harness, tmp_path):
    await commit_on_two_members_and_stop(harness, tmp_path / "copy")
    RESTORE_METHODS["cp"](tmp_path / "copy", harness.data_directories[1])
    disk_identity.trust_disk(harness.data_directories[1])
    harness.start(1, 2)
    record = await swap_until_known(harness.log, harness.record, harness.record)
    assert record.number < harness.record.number


@pytest.mark.parametrize("predates_watermark", [False, True])
async def test_peers_notice_a_rollback_that_keeps_the_file_identity(
    harness, tmp_path, predates_watermark
):
    disk_id = harness.get_disk_id(1)
    await harness.kill(1)
    copy = shutil.copytree(harness.data_directories[1], tmp_path / "copy")
    if predates_watermark:
        marker = disk_identity.read_marker(copy / disk_identity.MARKER_NAME)
        disk_identity.write_marker(copy, replace(marker, watermark=disk_identity.WalWatermark()))
    harness.start(1)
    await wait_for_marker_write(harness, 1)
    write_count = harness.members[1].disk.get_report(1).stamp.write_count

    def is_remembered():
        stamp = harness.members[0].disk.get_report(1).remembered_stamp
        return stamp and stamp.write_count >= write_count

    await wait_until(is_remembered)
    await harness.kill(1)
    RESTORE_METHODS["cp"](copy, harness.data_directories[1])
    disk_identity.trust_disk(harness.data_directories[1])  # As a block-level snapshot would look.
    harness.start(1)
    await wait_until(lambda: "remembers a later state" in harness.members[1].unavailable_reason)
    await wait_until_replaced(harness, 1, disk_id)


async def test_majority_restarts_after_a_move_and_after_a_trusted_copy(harness, tmp_path):
    disk_ids = [harness.get_disk_id(index) for index in (0, 1)]
    await harness.kill(0, 1, 2)
    directories = harness.data_directories
    directories[0] = directories[0].rename(tmp_path / "moved")
    directories[1] = shutil.copytree(directories[1], tmp_path / "copied")
    harness.start(0, 1)
    await wait_until(lambda: "it is a copy" in harness.members[1].unavailable_reason)
    await harness.kill(1)
    disk_identity.trust_disk(directories[1])
    harness.start(1)
    await harness.commit()
    assert [harness.get_disk_id(index) for index in (0, 1)] == disk_ids


def overwrite_database(harness, member_directory):
    path = member_directory / "snap" / "db"
    path.write_bytes(random.Random(0).randbytes(path.stat().st_size))


def flip_bit_in_wal(harness, member_directory):
    with next(member_directory.glob("wal/*.wal")).open("r+b") as file:
        file.seek(300)
        byte = file.read(1)[0]
        file.seek(300)
        file.write(bytes([byte ^ 1]))


def change_value_in_database(harness, member_directory):
    path, value = member_directory / "snap" / "db", encode_record(harness.record)
    assert value in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))


@pytest.mark.parametrize("damage", [overwrite_database, flip_bit_in_wal, change_value_in_database])
async def test_damaged_member_is_replaced(harness, damage):
    disk_id = harness.get_disk_id(0)
    await wait_for_marker_write(harness, 0)
    member_directory = harness.data_directories[0] / "etcd" / "member"
    await harness.wait_until_stored(0)
    await harness.kill(0)
    damage(harness, member_directory)
    harness.start(0)
    await wait_until_replaced(harness, 0, disk_id)
    await harness.kill(1)
    await harness.commit()


async def test_removed_member_rejoins(harness):
    disk_id = harness.get_disk_id(0)
    await harness.kill(0)
    await harness.commit()
    await EtcdCluster(harness.gateway, 0).remove_own_members(1)
    harness.start(0)
    await wait_until_replaced(harness, 0, disk_id)
    await harness.kill(1)
    await harness.commit()


async def test_port_in_use_a_kill_and_a_hang_discard_nothing(harness, monkeypatch):
    disk_id = harness.get_disk_id(0)
    await harness.kill(0)
    monkeypatch.setattr(etcd_member, "_CRASH_LIMIT", 1)
    with socket.create_server(("127.0.0.1", harness.servers[0].etcd_peer_port)):
        harness.start(0)
        await wait_until(lambda: "address already in use" in harness.members[0].unavailable_reason)
    await harness.wait_until_healthy()
    harness.find_process(0).kill()
    await wait_until(lambda: "exited with code -9" in harness.members[0].unavailable_reason)
    monkeypatch.setattr(etcd_member, "_STALL_TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr(etcd_member, "_PROBE_INTERVAL_SECONDS", 0.05)
    await harness.wait_until_healthy()
    hung_process = harness.find_process(0)
    hung_process.suspend()
    await wait_until(lambda: not hung_process.is_running())
    await harness.wait_until_healthy()
    assert harness.get_disk_id(0) == disk_id


async def test_hung_member_is_restarted_when_the_quorum_needs_it(harness, monkeypatch):
    monkeypatch.setattr(etcd_member, "_STALL_TIMEOUT_SECONDS", 2)
    hung_process, other_process = harness.find_process(0), harness.find_process(1)
    disk_id = harness.get_disk_id(0)
    await harness.kill(2)
    hung_process.suspend()
    await wait_until(lambda: not hung_process.is_running())
    await harness.commit()
    assert harness.get_disk_id(0) == disk_id
    assert other_process.is_running()


def fail_own_probes(harness, monkeypatch, peer_commit_limit):
    """Fail member 0's own writes until it has seen `peer_commit_limit` commits of its peers."""
    cluster, peer_commits = harness.members[0]._cluster, []
    commit_barrier, find_quorum_peer = cluster.commit_barrier, cluster.find_quorum_peer

    async def commit_or_fail(index):
        if index == 0 and len(peer_commits) < peer_commit_limit:
            raise EtcdError("timeout")
        return await commit_barrier(index)

    async def record_peer_commit():
        peer_commits.append(await find_quorum_peer())
        return peer_commits[-1]

    monkeypatch.setattr(cluster, "commit_barrier", commit_or_fail)
    monkeypatch.setattr(cluster, "find_quorum_peer", record_peer_commit)
    return peer_commits


@pytest.mark.parametrize("peer_commit_limit", [1, 2, math.inf])
async def test_member_is_restarted_only_if_it_fails_after_the_quorum_returned(
    harness, monkeypatch, peer_commit_limit
):
    monkeypatch.setattr(etcd_member, "_STALL_TIMEOUT_SECONDS", 0.5)
    member, process = harness.members[0], harness.find_process(0)
    member.is_verified = False
    await wait_until(lambda: member.is_verified)  # This probe has used the shorter timeout.
    peer_commits = fail_own_probes(harness, monkeypatch, peer_commit_limit)
    await wait_until(lambda: peer_commits and (member.is_verified or not process.is_running()))
    assert process.is_running() == math.isfinite(peer_commit_limit)


async def test_member_that_hangs_before_its_first_commit_is_restarted(harness, monkeypatch):
    monkeypatch.setattr(etcd_member, "_STALL_TIMEOUT_SECONDS", 0.5)
    disk_id = harness.get_disk_id(0)
    await harness.kill(1)
    await harness.kill(2)
    harness.find_process(0).kill()
    await wait_until(lambda: "exited with code -9" in harness.members[0].unavailable_reason)
    await wait_until(lambda: "commits nothing" in harness.members[0].unavailable_reason)
    process = harness.find_process(0)
    await asyncio.sleep(6)
    assert process.is_running(), "a member that only waits for a quorum was restarted"
    process.suspend()
    harness.start(1)
    await wait_until(lambda: not process.is_running())
    await harness.commit()
    assert harness.get_disk_id(0) == disk_id


async def test_member_with_a_slow_disk_transfers_the_leadership(harness, monkeypatch):
    write_marker = disk_identity.write_marker

    def write_marker_slowly(data_directory, marker):
        time.sleep(0.25 * (data_directory == harness.data_directories[0]))
        write_marker(data_directory, marker)

    await harness.move_leadership_to_first_member()
    monkeypatch.setattr(disk_identity, "write_marker", write_marker_slowly)
    async with asyncio.timeout(60):
        while not harness.members[0].disk.is_slow or await harness.is_leader(0):
            await harness.commit()


def test_full_disk_is_no_damage():
    assert not EtcdExit(
        1, "failed to save Raft hard state: no space left on device"
    ).suggests_damage
    assert EtcdExit(2, "panic: invalid page type").suggests_damage


async def test_two_of_five_wiped_and_one_of_them_at_a_new_address(tmp_path):
    async with EtcdHarness(tmp_path, 5) as harness:
        await harness.start_all()
        await harness.commit()
        await harness.kill(*harness.indexes)
        harness.wipe(0)
        harness.wipe(3)
        harness.servers[3] = harness.reserve_address()
        await harness.start_all()
        members = await EtcdCluster(harness.gateway, 0).list_members(0)
        assert sorted(member.index for member in members) == [0, 1, 2, 3, 4]
        await harness.kill(1, 2)
        await harness.commit()


async def test_new_cluster_waits_for_every_server_and_survives_crashes(tmp_path):
    generator = random.Random(0)
    async with EtcdHarness(tmp_path, 3) as harness:
        harness.start(0, 1)
        await wait_until(lambda: str(harness.servers[2]) in harness.members[0].unavailable_reason)
        assert harness.find_process(0) is None
        harness.start(2)
        for _ in range(12):
            await asyncio.sleep(generator.uniform(0, 0.1))
            index = generator.choice(harness.indexes)
            await harness.kill(index)
            harness.start(index)
        await harness.wait_until_healthy()
        await harness.commit()


async def test_initial_members_start_after_the_first_one_answers(tmp_path, monkeypatch):
    """Members that start together wait 1 s for each other, in turn."""

    async def run_etcd(arguments, proxy_variables):
        if "--name=0" in arguments:
            await wait_until(lambda: harness.members[2].disk.get_report(0).state == "founding")
            await asyncio.sleep(1)
        else:
            probe = harness.gateway.probe_peer_port(0, 30)
            probe_errors.extend(await asyncio.gather(probe, return_exceptions=True))
        return await etcd_process.run_etcd(arguments, proxy_variables)

    probe_errors = []
    monkeypatch.setattr(etcd_member, "run_etcd", run_etcd)
    monkeypatch.setattr("cutlayer.etcd.cluster._FIRST_MEMBER_TIMEOUT_SECONDS", 600)
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
    assert probe_errors == [None, None]


async def test_new_cluster_forms_if_the_first_member_never_starts(tmp_path, monkeypatch):
    async def run_etcd(arguments, proxy_variables):
        if "--name=0" in arguments:
            await asyncio.Future()
        return await etcd_process.run_etcd(arguments, proxy_variables)

    monkeypatch.setattr(etcd_member, "run_etcd", run_etcd)
    monkeypatch.setattr("cutlayer.etcd.cluster._FIRST_MEMBER_TIMEOUT_SECONDS", 0.2)
    async with EtcdHarness(tmp_path, 3) as harness:
        harness.start(0, 1, 2)
        await wait_until(lambda: harness.members[1].is_ready and harness.members[2].is_ready)


async def test_initial_members_killed_before_their_first_entry_start_again(tmp_path, monkeypatch):
    async def create_wal_header(arguments, proxy_variables):
        wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
        wal_directory.mkdir(parents=True)
        (wal_directory / f"{0:016}-{0:016}.wal").write_bytes(((8).to_bytes(8, "little") * 2) * 3)
        monkeypatch.undo()
        return EtcdExit(-9, "")

    monkeypatch.setattr(etcd_member, "run_etcd", create_wal_header)
    async with EtcdHarness(tmp_path, 2) as harness:
        await harness.start_all()
        await harness.commit()


async def test_wiped_majority_forms_no_new_cluster(harness):
    await harness.kill(0, 1, 2)
    harness.wipe(0)
    harness.wipe(1)
    harness.start(0, 1, 2)
    await wait_until(
        lambda: all("no quorum" in harness.members[i].unavailable_reason for i in (0, 1))
    )
    assert harness.members[0].disk.get_report(0).state == "empty"
    assert harness.find_process(0) is None


async def test_writes_resume_after_the_quota_is_reached(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_process, "QUOTA_BYTES", 4 << 20)
    async with EtcdHarness(tmp_path, 2) as harness:
        await harness.start_all()
        async with asyncio.timeout(60):
            while True:
                try:
                    await harness.gateway.call(0, "kv/put", {"key": b"k", "value": bytes(500_000)})
                except EtcdError as error:
                    if "space exceeded" in str(error):
                        break
        await harness.commit()


async def test_missing_binary_is_named(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    async with EtcdHarness(tmp_path, 3) as harness:
        with pytest.raises(ConfigurationError, match="apt-get install etcd-server"):
            harness.start(0)


async def test_member_waits_for_a_late_report_of_a_rollback(harness, monkeypatch):
    """Server 2 alone remembers a later state of server 0's disk, and misses the first queries."""
    monkeypatch.setattr(etcd_member, "_REPORT_TIMEOUT_FACTOR", 1000, raising=False)
    await harness.kill(0)
    harness.start(0)
    member = harness.members[0]
    query_peers, was_ready, disk_id = member._query_peers, [], harness.get_disk_id(0)
    harness.members[2].disk.remember_stamp(0, disk_identity.DiskStamp(disk_id, 1 << 40))

    async def query_with_distant_peer():
        was_ready.append(member.is_ready)
        reports = await query_peers()
        return reports if len(was_ready) > 3 else {1: reports[1]}

    member._query_peers = query_with_distant_peer
    await wait_until_replaced(harness, 0, disk_id)
    assert not any(was_ready[:4])
    await harness.commit()
