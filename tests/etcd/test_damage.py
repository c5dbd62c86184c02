"""Real etcd members that start without an error on a damaged database."""

import asyncio
import functools
import struct

import pytest
from msgspec.structs import replace

from cutlayer.etcd import disk_identity
from cutlayer.etcd import member as etcd_member
from cutlayer.etcd import process as etcd_process
from cutlayer.etcd.cluster import EtcdCluster
from cutlayer.etcd.contents import BARRIER_KEY, RECORD_KEY, encode_record
from cutlayer.etcd.gateway import EtcdError, EtcdGateway
from cutlayer.protocol.errors import OutcomeUnknownError
from tests.etcd_harness import INITIAL, EtcdHarness, make_record, swap_until_known, wait_until

PAGE_HEADER = struct.Struct("<QHHI")  # bbolt: page ID, flags, element count, overflow page count
LEAF_ELEMENT = struct.Struct("<IIII")  # flags, key offset, key size, value size
DAMAGED_KEY = RECORD_KEY.replace(b"record", b"recorf")
PREVIOUS, LATEST = make_record(19), make_record(20)


def rename_key(content):
    return content.replace(RECORD_KEY, DAMAGED_KEY)


def rename_key_of_latest_revision(content):
    *parts, rest = content.split(encode_record(LATEST))
    parts = [DAMAGED_KEY.join(part.rsplit(RECORD_KEY, 1)) for part in parts]
    return encode_record(LATEST).join([*parts, rest])


def drop_latest_revisions(content):
    """Leave a valid, shorter history, as a lost write of one page does."""
    damaged, (page_size,) = bytearray(content), struct.unpack_from("<I", content, 24)
    for page_offset in range(0, len(content), page_size):
        page_id, flags, count, overflow = PAGE_HEADER.unpack_from(content, page_offset)
        for index in reversed(range(count if flags == 2 else 0)):
            offset = page_offset + PAGE_HEADER.size + index * LEAF_ELEMENT.size
            _, key_offset, key_size, value_size = LEAF_ELEMENT.unpack_from(content, offset)
            if encode_record(LATEST) in content[offset + key_offset + key_size :][:value_size]:
                PAGE_HEADER.pack_into(damaged, page_offset, page_id, flags, index, overflow)
    return bytes(damaged)


@pytest.fixture
async def harness(tmp_path):
    """Three members that have committed LATEST. Member 0 is stopped."""
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.commit(LATEST.number)
        for index in (0, 1):
            await harness.wait_until_stored(index)
        await harness.kill(0)
        yield harness


@pytest.fixture
def skip_offline_check(monkeypatch):
    """As for damage that arrives in a Raft snapshot, or after etcd has started."""
    monkeypatch.setattr(disk_identity, "has_lost_swap", lambda *arguments: False)


def start_damaged_member(harness, damage, index=0):
    database = harness.get_database_file(index)
    database.write_bytes(damage(database.read_bytes()))
    harness.start(index)
    return harness.get_disk_id(index)


async def wait_until_serving(harness):
    async with asyncio.timeout(60):
        while True:
            try:
                return await harness.gateway.call(0, "kv/range", {"key": RECORD_KEY})
            except EtcdError:
                await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("damage", "stale_record"),
    [
        (rename_key, INITIAL),
        (rename_key_of_latest_revision, PREVIOUS),
        (drop_latest_revisions, PREVIOUS),
    ],
)
@pytest.mark.usefixtures("skip_offline_check")
async def test_damaged_member_decides_no_swap(harness, damage, stale_record):
    await harness.kill(2)
    disk_ids = [start_damaged_member(harness, damage), harness.get_disk_id(1)]
    await wait_until_serving(harness)
    other_record = replace(LATEST, digest=b"rival")
    for new in (stale_record, other_record):
        try:
            result = await harness.log.compare_and_swap(stale_record, new)
        except OutcomeUnknownError:
            result = None
        assert result in (None, LATEST)
    # One member against another is no evidence of which one is damaged.
    assert [harness.get_disk_id(index) for index in (0, 1)] == disk_ids
    assert harness.members[0].unavailable_reason

    harness.start(2)
    await wait_until(lambda: harness.get_disk_id(0) != disk_ids[0])
    await harness.wait_until_healthy()
    assert harness.get_disk_id(1) == disk_ids[1]
    await harness.kill(1)
    assert await swap_until_known(harness.log, stale_record, other_record) == LATEST


@pytest.mark.parametrize("damage", [rename_key, rename_key_of_latest_revision])
@pytest.mark.usefixtures("skip_offline_check")
async def test_damage_that_a_snapshot_copied_to_a_majority_is_not_confirmed(harness, damage):
    disk_id = harness.get_disk_id(2)
    await harness.kill(1, 2)
    for index in (0, 1):
        start_damaged_member(harness, damage, index)
    harness.start(2)
    await wait_until(
        lambda: all("to confirm" in m.unavailable_reason for m in harness.members.values())
    )
    with pytest.raises(OutcomeUnknownError):
        await harness.log.compare_and_swap(LATEST, LATEST)
    assert harness.get_disk_id(2) == disk_id


@pytest.mark.usefixtures("skip_offline_check")
async def test_comparison_that_a_peer_did_not_answer_is_repeated(harness, monkeypatch):
    call, failure_count = EtcdGateway.call, 0

    async def fail_first_reads(gateway, index, method, *arguments, **options):
        nonlocal failure_count
        is_comparison = gateway is harness.members[0]._gateway and method == "kv/range"
        if is_comparison and index != 0 and failure_count < 3:
            failure_count += 1
            raise EtcdError("timeout")
        return await call(gateway, index, method, *arguments, **options)

    monkeypatch.setattr(EtcdGateway, "call", fail_first_reads)
    disk_id = start_damaged_member(harness, rename_key)
    await harness.wait_until_healthy()
    assert harness.get_disk_id(0) != disk_id
    assert failure_count == 3


@pytest.mark.usefixtures("skip_offline_check")
async def test_member_is_replaced_after_its_revisions_were_compacted_on_the_peers(harness):
    await harness.commit(100)
    reply = await harness.gateway.call(1, "kv/range", {"key": RECORD_KEY}, timeout=30)
    request = {"revision": reply["header"]["revision"]}
    await harness.gateway.call(1, "kv/compaction", request, timeout=30)
    disk_id = start_damaged_member(harness, drop_latest_revisions)
    await harness.wait_until_healthy()
    assert harness.get_disk_id(0) != disk_id


async def test_shortened_history_is_not_copied_to_a_lagging_member(tmp_path, monkeypatch):
    flags = (*etcd_process._FIXED_FLAGS, "--snapshot-count=5")
    monkeypatch.setattr(etcd_process, "_FIXED_FLAGS", flags)
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.kill(2)
        await harness.commit(LATEST.number)
        await harness.wait_until_stored(0)
        intact_disk_id = harness.get_disk_id(1)
        await harness.kill(0, 1)

        # Only member 0 could win this election, and member 2 would need its snapshot.
        start_damaged_member(harness, drop_latest_revisions)
        harness.start(2)
        damaged = harness.members[0]
        await wait_until(
            lambda: damaged.is_verified or "lost a commit" in damaged.unavailable_reason
        )
        harness.start(1)
        await harness.wait_until_healthy()
        assert await swap_until_known(harness.log, LATEST, LATEST) == LATEST
        assert harness.get_disk_id(1) == intact_disk_id


async def test_offline_check_tells_damage_from_entries_that_are_not_yet_applied(harness):
    database = harness.get_database_file(0)
    wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
    intact = database.read_bytes()
    assert not disk_identity.has_lost_swap(database, wal_directory)
    for damage in (rename_key, rename_key_of_latest_revision, drop_latest_revisions):
        database.write_bytes(damage(intact))
        assert disk_identity.has_lost_swap(database, wal_directory)

    database.write_bytes(intact)
    harness.start(0)
    await harness.commit(200)  # Enough revisions for branch pages.
    await harness.wait_until_stored(0)
    await harness.kill(0)
    assert not disk_identity.has_lost_swap(database, wal_directory)
    database.write_bytes(intact)
    assert not disk_identity.has_lost_swap(database, wal_directory)


async def test_offline_check_ignores_a_swap_that_a_later_leader_overwrote(harness):
    harness.start(0)
    await harness.wait_until_healthy()
    await harness.move_leadership_to_first_member()
    await harness.kill(1, 2)
    with pytest.raises(OutcomeUnknownError):
        await harness.log.compare_and_swap(LATEST, make_record(LATEST.number + 1))
    await harness.kill(0)
    for indexes in ((1, 2), (0,)):
        harness.start(*indexes)
        await harness.wait_until_healthy()
    await harness.wait_until_stored(0)
    await harness.kill(0)
    wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
    assert not disk_identity.has_lost_swap(harness.get_database_file(0), wal_directory)


async def stop_and_check_first_member(harness):
    await harness.wait_until_stored(0)
    await harness.kill(0)
    wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
    return disk_identity.has_lost_swap(harness.get_database_file(0), wal_directory)


async def test_offline_check_ignores_a_swap_that_failed_before_its_record_was_written(harness):
    harness.start(0)
    future = make_record(LATEST.number + 1)
    assert await swap_until_known(harness.log, future, make_record(99)) == LATEST
    await harness.wait_until_healthy()
    await harness.commit()
    assert not await stop_and_check_first_member(harness)


async def test_offline_check_ignores_a_swap_that_a_snapshot_replaced(harness, monkeypatch):
    harness.start(0)
    await harness.wait_until_healthy()
    await harness.move_leadership_to_first_member()
    await harness.kill(1, 2)
    with pytest.raises(OutcomeUnknownError):
        await harness.log.compare_and_swap(LATEST, make_record(LATEST.number + 1))
    await harness.kill(0)
    flags = (*etcd_process._FIXED_FLAGS, "--snapshot-count=5")
    monkeypatch.setattr(etcd_process, "_FIXED_FLAGS", flags)
    for _ in range(2):  # A restarted member has no entries from before its last snapshot.
        await harness.kill(*harness.members)
        harness.start(1, 2)
        await harness.wait_until_healthy()
        for _ in range(40):
            await swap_until_known(harness.log, LATEST, LATEST)
    harness.start(0)
    await harness.wait_until_healthy()
    assert not await stop_and_check_first_member(harness)


async def test_offline_checks_across_wal_segments(harness):
    harness.start(0)
    await harness.wait_until_healthy()
    data_directory = harness.data_directories[0]
    wal_directory = disk_identity.get_wal_directory(data_directory)
    first_segment = disk_identity.find_last_segment(wal_directory)
    # The branch that is not taken fills the WAL, and leaves the database small.
    put = {"request_put": {"key": b"padding", "value": bytes(1_000_000)}}
    while disk_identity.find_last_segment(wal_directory) == first_segment:
        await harness.gateway.call(0, "kv/txn", {"failure": [put]}, timeout=60)
    await harness.wait_until_stored(0)
    tracker = harness.members[0].disk
    await wait_until(lambda: tracker.marker.watermark.segment > first_segment)
    await harness.kill(0)
    assert not disk_identity.find_etcd_fault(data_directory, tracker.marker)

    database = harness.get_database_file(0)
    intact = database.read_bytes()
    database.write_bytes(drop_latest_revisions(intact))
    assert "lost a commit" in disk_identity.find_etcd_fault(data_directory, tracker.marker)
    database.write_bytes(intact)
    (wal_directory / tracker.marker.watermark.segment).rename(data_directory / "segment")
    assert "lost synced records" in disk_identity.find_etcd_fault(data_directory, tracker.marker)
    (data_directory / "segment").rename(wal_directory / tracker.marker.watermark.segment)
    (wal_directory / first_segment).unlink()  # As etcd purges it after a snapshot.
    assert not disk_identity.find_etcd_fault(data_directory, tracker.marker)


async def test_offline_check_accepts_unknown_formats(harness):
    database = harness.get_database_file(0)
    wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
    damaged = drop_latest_revisions(database.read_bytes())
    for content in (
        damaged[:20] + struct.pack("=I", 3) + damaged[24:],  # bbolt's format version
        damaged.replace(b"consistent_index", b"consistent_other"),
    ):
        database.write_bytes(content)
        assert not disk_identity.has_lost_swap(database, wal_directory)
    database.write_bytes(damaged)
    assert disk_identity.has_lost_swap(database, wal_directory)


@pytest.mark.parametrize("last_request", ["refused swap", "end of the alarm", "barrier"])
async def test_offline_check_ignores_a_swap_that_an_alarm_refused(
    tmp_path, monkeypatch, last_request
):
    async def keep_alarm(cluster):
        pass

    monkeypatch.setattr(EtcdCluster, "reclaim_space", keep_alarm)
    monkeypatch.setattr(etcd_member, "_PROBE_INTERVAL_SECONDS", 300)
    # etcd 3.4 stores the index of a refused entry only when it takes a snapshot.
    flags = (*etcd_process._FIXED_FLAGS, "--snapshot-count=1")
    monkeypatch.setattr(etcd_process, "_FIXED_FLAGS", flags)
    async with EtcdHarness(tmp_path, 2) as harness:
        await harness.start_all()
        await harness.commit(LATEST.number)
        call = functools.partial(harness.gateway.call, 0, timeout=30)
        member_id = (await call("maintenance/status", {}))["header"]["member_id"]
        alarm = {"memberID": member_id, "alarm": "NOSPACE"}
        await call("maintenance/alarm", {**alarm, "action": "ACTIVATE"})
        # The alarm refuses only the transactions of an unverified member, which also put a nonce.
        harness.members[0].is_verified = False
        with pytest.raises(OutcomeUnknownError, match="space exceeded"):
            await harness.log.compare_and_swap(LATEST, make_record(99))
        if last_request != "refused swap":
            await call("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})
        if last_request == "barrier":
            await harness.wait_until_stored(0)
        await call("maintenance/defragment", {})  # This commits the open bbolt transaction.
        await harness.kill(0, 1)
        wal_directory = disk_identity.get_wal_directory(harness.data_directories[0])
        assert not disk_identity.has_lost_swap(harness.get_database_file(0), wal_directory)
        monkeypatch.undo()
        await harness.start_all()
        await harness.commit()


@pytest.mark.parametrize(
    ("cause", "is_marker_current"),
    [
        ("snapshot", True),
        ("alarm", True),
        pytest.param(
            "snapshot", False, marks=pytest.mark.xfail(strict=True, reason="the marker lags by 1 s")
        ),
    ],
)
async def test_offline_check_finds_a_lost_swap_that_the_wal_cannot_prove(
    tmp_path, monkeypatch, cause, is_marker_current
):
    flags = (*etcd_process._FIXED_FLAGS, "--snapshot-count=5")
    monkeypatch.setattr(etcd_process, "_FIXED_FLAGS", flags)
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        if cause == "snapshot":
            await harness.kill(0)
            await harness.commit(LATEST.number)
            for _ in range(20):
                await harness.gateway.call(1, "kv/put", {"key": BARRIER_KEY}, timeout=30)
            await harness.kill(1, 2)  # A restarted member has no entries before its last snapshot.
            await harness.start_all()
        else:
            await harness.commit(LATEST.number)
            call = functools.partial(harness.gateway.call, 0, timeout=30)
            member_id = (await call("maintenance/status", {}))["header"]["member_id"]
            for action in ("ACTIVATE", "DEACTIVATE"):
                alarm = {"memberID": member_id, "alarm": "NOSPACE", "action": action}
                await call("maintenance/alarm", alarm)
        reply = await harness.gateway.call(0, "kv/range", {"key": RECORD_KEY}, timeout=30)
        tracker, revision = harness.members[0].disk, int(reply["kvs"][0]["mod_revision"])
        await wait_until(lambda: tracker.marker.record_watermark.revision == revision)
        for _ in range(2):  # The second call proves a commit past the watermark's raft index.
            await harness.wait_until_stored(0)
        await harness.kill(0)
        data_directory, database = harness.data_directories[0], harness.get_database_file(0)
        assert not disk_identity.find_etcd_fault(data_directory, tracker.marker)
        database.write_bytes(drop_latest_revisions(database.read_bytes()))
        wal_directory = disk_identity.get_wal_directory(data_directory)
        assert not disk_identity.has_lost_swap(database, wal_directory)
        marker = tracker.marker
        if not is_marker_current:
            marker = replace(marker, record_watermark=disk_identity.RecordWatermark())
        assert "lost a commit" in disk_identity.find_etcd_fault(data_directory, marker)
        harness.start(0)
        await wait_until(lambda: harness.get_disk_id(0) != tracker.marker.disk_id)
        await harness.wait_until_healthy()
        await harness.kill(0)
        harness.start(0)
        disk_id = harness.get_disk_id(0)
        await harness.wait_until_healthy()
        assert harness.get_disk_id(0) == disk_id
