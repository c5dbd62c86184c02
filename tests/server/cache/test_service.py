"""Replication, key recovery and erasure under faults that a real cluster cannot time exactly."""

import asyncio
import functools
import random
import shutil
import time

import pytest
from msgspec.structs import replace

from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import LedgerEntry
from cutlayer.protocol.task import ReplaySettings
from cutlayer.replay import block_queue
from cutlayer.server.cache import local as cache_local
from cutlayer.server.cache import replication as cache_replication
from cutlayer.server.cache import service as cache_service
from cutlayer.server.node.control import erasure as erasure_api
from cutlayer.state.registry import SetClientState
from tests.server.cache_harness import ROW_SIZE, FakeCluster, wait_until
from tests.simulation.cache.environment import run_simulated


async def start_cluster(directory, server_count=3, client_names="ab", **settings):
    cluster = FakeCluster(directory, server_count, ReplaySettings(**settings), client_names)
    await asyncio.sleep(0.01)
    if server_count > 1:
        # A late commit of its first escrow key would bring a stale server up to date.
        await wait_until(lambda: len(cluster.version.escrow_keys) == server_count)
    return cluster


def stop_cluster(cluster):
    for node in cluster.nodes:
        assert not node.task.done(), node.task.exception()
        node.task.cancel()


@pytest.fixture
async def create_cluster(tmp_path):
    clusters = []

    async def create(*arguments, **options):
        clusters.append(await start_cluster(tmp_path, *arguments, **options))
        return clusters[0]

    yield create
    stop_cluster(clusters[0])


def use_simulation(test):
    """Run `test` in virtual time, with simulated disk threads."""

    @functools.wraps(test)
    def run_test(**fixtures):
        run_simulated(test(**fixtures), random.Random(0))

    return run_test


async def test_block_is_listed_only_after_a_majority_has_stored_it(create_cluster):
    cluster = await create_cluster(5)
    for node in cluster.nodes[2:]:
        node.answers_peers = False
    cluster.nodes[0].add_block("a")
    await wait_until(lambda: cluster.call_count >= 2)
    assert cluster.get_blocks("a") == ()
    cluster.nodes[2].answers_peers = True
    await cluster.wait_until_readable("a")


async def test_keys_created_at_once_are_both_valid_and_one_expires(create_cluster, monkeypatch):
    cluster = await create_cluster(max_samples_per_client=8)
    first, second, _ = cluster.nodes
    first.add_block("a", 1)
    second.add_block("a", 2)
    await cluster.wait_until_readable("a", 2)
    assert len(first.list_files("shares")) == 2
    first.add_block("a", 3)
    await wait_until(lambda: cluster.get_blocks("a")[0].step_id == 2)
    await wait_until(lambda: len(first.list_files("blocks")) == 2)

    await first.cache.expire_unlisted()
    assert len(first.list_files("shares")) == 2
    monkeypatch.setattr(cache_local, "UNLISTED_RETENTION_SECONDS", 0)
    await first.cache.expire_unlisted()
    assert (len(first.list_files("shares")), len(first.list_files("blocks"))) == (1, 2)


async def test_successive_disk_losses_keep_the_same_shares(create_cluster):
    cluster = await create_cluster()
    cluster.nodes[0].add_block("a")
    await cluster.wait_until_readable("a")
    for node in cluster.nodes:
        expected = [path.read_bytes() for path in node.list_files()]
        shutil.rmtree(node.data_directory)
        for each in cluster.nodes:
            each.restart()
        await cluster.wait_until_readable("a")
        assert [path.read_bytes() for path in node.list_files()] == expected


async def test_restart_recovers_all_keys_with_one_call_to_each_peer(create_cluster):
    names = [str(index) for index in range(20)]
    cluster = await create_cluster(client_names=names)
    for name in names:
        cluster.nodes[0].add_block(name)
    for name in names:
        await cluster.wait_until_readable(name)
    cluster.call_count = 0
    for node in cluster.nodes:
        node.restart()
    for name in names:
        await cluster.wait_until_readable(name)
    assert cluster.call_count == 3 * 2


@pytest.mark.parametrize("kind", ["shares", "blocks"])
async def test_block_is_unlisted_only_when_every_server_lacks_it(create_cluster, kind):
    cluster = await create_cluster()
    cluster.nodes[0].add_block("a")
    await cluster.wait_until_readable("a")
    cluster.nodes[2].is_connected = False
    cluster.call_count = 0
    for node in cluster.nodes:
        node.list_files(kind)[0].unlink()
        node.restart()
    await wait_until(lambda: cluster.call_count >= 6)
    assert cluster.get_blocks("a")
    cluster.nodes[2].is_connected = True
    await wait_until(lambda: not cluster.get_blocks("a"))
    cluster.nodes[0].add_block("a", 2)
    await cluster.wait_until_readable("a")


@use_simulation
async def test_server_without_a_majority_drops_its_keys(tmp_path):
    cluster = await start_cluster(tmp_path)
    node = cluster.nodes[0]
    node.add_block("a")
    await cluster.wait_until_readable("a")
    node.is_connected = False
    node.add_block("b")
    assert node.gauges["cache_keys"] == 1
    assert not node.has_discarded_rows
    await asyncio.sleep(cache_service.KEY_RETENTION_SECONDS + 1)
    assert node.has_discarded_rows
    assert node.gauges["cache_keys"] == node.gauges["cache_queued_bytes"] == 0
    assert node.count_readable_blocks("a") == 0
    await asyncio.sleep(2 * cache_service.KEY_RETENTION_SECONDS)
    node.is_connected = True
    await cluster.wait_until_readable("a")
    stop_cluster(cluster)


async def test_leave_on_four_servers_needs_three_erasures(create_cluster, monkeypatch):
    monkeypatch.setattr(erasure_api, "_CONFIRMATION_SECONDS", 0.2)
    cluster = await create_cluster(4)
    first, _, third, fourth = cluster.nodes
    first.add_block("a")
    await cluster.wait_until_readable("a")
    third.is_connected = fourth.is_connected = False
    with pytest.raises(OutcomeUnknownError, match="host:2, host:3"):
        await first.send_admin_request("remove", "a")
    assert (await first.send_admin_request("audit", "a")).unrecoverable_at is None
    third.is_connected = True
    third.publish()
    await wait_until(lambda: len(cluster.version.cache["a"].erasures) == 3)
    report = await first.send_admin_request("remove", "a")
    assert report.pending_servers == ("host:3",)
    assert [len(node.list_files()) for node in cluster.nodes] == [0, 0, 0, 2]


async def test_blocks_in_flight_during_a_leave_are_erased_too(create_cluster):
    cluster = await create_cluster()
    for step_id in range(1, 30):
        cluster.nodes[step_id % 3].add_block("a", step_id)
    await wait_until(lambda: cluster.get_blocks("a"))
    await cluster.nodes[0].send_admin_request("remove", "a")
    for node in cluster.nodes:
        node.add_block("a", 99)
        node.add_block("b", node.index + 1)
    await cluster.wait_until_readable("b", 3)
    await cluster.nodes[0].send_admin_request("remove", "b")
    await wait_until(lambda: len(cluster.version.cache["b"].erasures) == 3)
    assert [node.list_files() for node in cluster.nodes] == [[], [], []]


async def test_suspended_client_keeps_its_blocks_but_is_not_replayed(create_cluster):
    cluster = await create_cluster()
    cluster.nodes[0].add_block("a")
    await cluster.wait_until_readable("a")
    cluster.commit(SetClientState("a", "suspended", 1.0))
    assert [node.worker_view["a"] for node in cluster.nodes] == [None] * 3
    cluster.commit(SetClientState("a", "active", 2.0))
    await cluster.wait_until_readable("a")


async def test_replication_keeps_to_its_rate(create_cluster):
    bytes_per_second = 3 * 10 * 4 * ROW_SIZE  # Under 10 blocks a second for each server.
    cluster = await create_cluster(max_replication_mib_per_second=bytes_per_second / 2**20)
    started_at = time.monotonic()
    for step_id in range(1, 7):
        cluster.nodes[0].add_block("a", step_id)
    await wait_until(lambda: len(cluster.get_blocks("a")) == 6)
    assert time.monotonic() - started_at > 0.5


@use_simulation
async def test_raised_rate_shortens_the_wait_in_progress(tmp_path):
    low_rate = 4 * ROW_SIZE / 2**20 / 60  # Over 60 s for each copy of a block.
    cluster = await start_cluster(tmp_path, max_replication_mib_per_second=low_rate)
    for client in "ab":
        cluster.nodes[0].add_block(client)
    await asyncio.sleep(100)
    assert cluster.get_blocks("b") == ()
    cluster.settings = ReplaySettings()
    await asyncio.sleep(3)
    assert len(cluster.get_blocks("b")) == 1
    stop_cluster(cluster)


@pytest.mark.parametrize("server_count", [3, 9])
@use_simulation
async def test_low_rate_lists_a_block_before_its_first_copy_expires(tmp_path, server_count):
    copy_seconds = 2 * cache_local.UNLISTED_RETENTION_SECONDS / (server_count // 2)
    low_rate = 4 * ROW_SIZE / 2**20 / copy_seconds
    cluster = await start_cluster(tmp_path, server_count, max_replication_mib_per_second=low_rate)
    for client in "ab":
        cluster.nodes[0].add_block(client)
    await asyncio.sleep(server_count * copy_seconds)
    assert [len(cluster.get_blocks(client)) for client in "ab"] == [1, 0]
    stop_cluster(cluster)


async def test_consecutive_blocks_need_no_read_of_the_commit_log(create_cluster):
    cluster = await create_cluster()
    cluster.read_count = 0
    for step_id in range(1, 21):
        cluster.nodes[0].add_block("a", step_id)
    await cluster.wait_until_readable("a", 20)
    assert cluster.read_count < 10


async def test_stale_server_sends_no_key_of_a_client_that_has_left(create_cluster, monkeypatch):
    monkeypatch.setattr(cache_replication, "MAX_PROOF_AGE_SECONDS", 0)
    cluster = await create_cluster()
    node = cluster.nodes[0]
    node.is_connected = False
    cluster.commit(SetClientState("a", "left", 1.0))
    node.is_connected = True
    assert node.version.clients["a"].state == "active"
    node.add_block("a")
    # Each erasure rotates an escrow key, which would void the copies of a block in transit.
    await wait_until(lambda: not erasure_api.build_report(cluster.version, "a").pending_servers)
    node.add_block("b")
    await cluster.wait_until_readable("b")
    # A peer that sees b's listing before its copy may also request that block or its shares.
    requests = cluster.peer_requests
    assert [each["client"] for each in requests if each["type"] == "StoreBlock"] == ["b", "b"]
    for request in requests:
        assert {request.get("client"), *request.get("owners", {}).values()} - {None} == {"b"}


async def test_server_that_commits_but_cannot_read_confirms_an_erasure(create_cluster):
    async def fail_read():
        raise UnavailableError("not applied: the commit log did not answer")

    cluster = await create_cluster()
    cluster.nodes[1].read_version = fail_read
    cluster.nodes[2].is_connected = False
    generation = cluster.version.escrow_keys[1].generation
    cluster.commit(SetClientState("a", "left", 1.0))
    await wait_until(lambda: cluster.version.find_erasure_time("a"))
    key = cluster.version.escrow_keys[1]
    assert key.generation == generation + 1
    assert list(await cluster.nodes[1].cache._local.list_escrow_keys()) == [key.escrow_id]


async def test_blocks_beyond_the_queues_memory_wait_on_the_disk(create_cluster, monkeypatch):
    monkeypatch.setattr(block_queue, "CONGESTION_BYTE_COUNT", 10 * ROW_SIZE)
    monkeypatch.setattr(cache_local, "UNLISTED_RETENTION_SECONDS", 0)
    names = [str(index) for index in range(30)]
    cluster = await create_cluster(client_names=names)
    node, *others = cluster.nodes
    local = node.cache._local
    for other in others:
        other.answers_peers = False
    for name in names:
        node.add_block(name)
    await wait_until(lambda: local.queue.memory_byte_count <= 10 * ROW_SIZE)
    await node.cache.expire_unlisted()
    assert len(node.list_files("blocks")) >= 28
    for other in others:
        other.answers_peers = True
    for name in names:
        await cluster.wait_until_readable(name)
    assert local.queue.byte_count == local.queue.memory_byte_count == 0


async def test_spilled_block_whose_file_is_lost_is_never_listed(create_cluster, monkeypatch):
    monkeypatch.setattr(block_queue, "CONGESTION_BYTE_COUNT", 0)
    cluster = await create_cluster()
    node, *others = cluster.nodes
    queue = node.cache._local.queue
    for other in others:
        other.answers_peers = False
    node.add_block("a")
    await wait_until(lambda: queue.memory_byte_count == 0)
    node.list_files("blocks")[0].unlink()
    await wait_until(lambda: queue.byte_count == 0)
    assert cluster.get_blocks("a") == ()


async def test_queue_keeps_its_memory_limit_while_the_disk_is_behind(create_cluster, monkeypatch):
    monkeypatch.setattr(cache_replication, "MAX_MEMORY_BYTE_COUNT", 20 * ROW_SIZE)
    cluster = await create_cluster()
    node = cluster.nodes[0]
    for step_id in range(1, 30):
        node.add_block("a", step_id)
    assert len(node.cache._local.queue.get_blocks("a")) == 5


async def test_workers_learn_which_clients_are_absent(create_cluster):
    cluster = await create_cluster(1)
    (node,) = cluster.nodes

    def list_absent_clients():
        return [client for client, weight in node.draw_weights.items() if weight > 0.4]

    for sample_counts, expected_clients in [((2000, 50_000), ["a"]), ((9000, 50_000), ["b"])]:
        ledger = {
            client: LedgerEntry(sample_count=count)
            for client, count in zip("ab", sample_counts, strict=True)
        }
        cluster.version = replace(cluster.version, number=cluster.version.number + 1, ledger=ledger)
        node.publish()
        await wait_until(lambda expected=expected_clients: list_absent_clients() == expected)


async def test_gauges_follow_a_block_and_its_erasure(create_cluster):
    cluster = await create_cluster(1)
    (node,) = cluster.nodes
    node.add_block("a")
    await cluster.wait_until_readable("a")
    byte_count = cluster.get_blocks("a")[0].byte_count
    await wait_until(lambda: node.gauges["cache_bytes"] == byte_count)
    assert node.gauges["cache_keys"] == 1
    await node.send_admin_request("remove", "a")
    await wait_until(lambda: node.gauges["cache_bytes"] == node.gauges["cache_keys"] == 0)


async def test_reset_label_window_updates_the_plan_without_delay(create_cluster):
    cluster = await create_cluster(1)
    (node,) = cluster.nodes
    entry = LedgerEntry(label_counts=(232, 1800), sample_count=2032, recent_counts=(0, 0, 32, 0))
    number = cluster.version.number + 1
    cluster.version = replace(cluster.version, number=number, ledger={"a": entry})
    node.publish()
    assert list(node.draw_weights) == ["a"]


async def test_merged_rows_update_the_plan_before_the_periodic_update(create_cluster):
    cluster = await create_cluster(1)
    (node,) = cluster.nodes

    def publish_counts(**sample_counts):
        """Return the workers' draw weights. The event loop does not run in between."""
        ledger = {name: LedgerEntry(sample_count=count) for name, count in sample_counts.items()}
        cluster.version = replace(cluster.version, number=cluster.version.number + 1, ledger=ledger)
        node.publish()
        return node.draw_weights

    assert list(publish_counts(a=2048)) == ["a"]
    assert list(publish_counts(a=2048, b=224)) == ["a"]
    draw_weights = publish_counts(a=2048, b=256)
    assert list(draw_weights) == ["a", "b"]
    assert publish_counts(a=2048, b=384) == draw_weights
    assert publish_counts(a=2176, b=384) != draw_weights


async def test_periodic_update_sends_absent_clients_after_few_rows(create_cluster):
    cluster = await create_cluster(1)
    (node,) = cluster.nodes
    ledger = {"a": LedgerEntry(step_id=64, sample_count=2048, batch_index=64)}
    for joiner in {}, {"b": LedgerEntry(step_id=32, sample_count=128, batch_index=96)}:
        number = cluster.version.number + 1
        cluster.version = replace(cluster.version, number=number, ledger=ledger | joiner)
        node.publish()
    assert not node.absent_clients
    await wait_until(lambda: node.absent_clients == {"a"})
