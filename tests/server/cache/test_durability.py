"""What survives lost disks, and what the status says about the rest (P10)."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from cutlayer.protocol.cache_records import BlockRef, CacheCommand, CacheHealth
from cutlayer.protocol.task import ReplaySettings
from cutlayer.server.node.control.cache_status import find_exposed_clients, list_cache_warnings
from cutlayer.state.registry import SetClientState
from tests.server.cache_harness import FakeCluster, commit_command, wait_until


@pytest.fixture
async def cluster(tmp_path):
    """Three healthy servers with one block of client a."""
    cluster = FakeCluster(tmp_path, 3, ReplaySettings(max_samples_per_client=8), "ab")
    cluster.nodes[0].add_block("a", 5)
    await cluster.wait_until_readable("a")
    await wait_until(lambda: all(node.health.is_complete for node in cluster.nodes))
    yield cluster
    for node in cluster.nodes:
        assert not node.task.done(), node.task.exception()
        node.task.cancel()


async def stop_nodes(nodes):
    for node in nodes:
        node.task.cancel()
    await asyncio.wait([node.task for node in nodes])
    for node in nodes:
        node.cache._local._disk_thread.shutdown()


async def test_key_created_while_a_server_is_down_survives_another_lost_disk(cluster):
    first, _, third = cluster.nodes
    third.is_connected = False
    first.add_block("b")
    await cluster.wait_until_readable("b")
    await stop_nodes(cluster.nodes)
    shutil.rmtree(first.data_directory)
    third.is_connected = True
    for node in cluster.nodes:
        node.start()
    await cluster.wait_until_readable("b")


async def test_server_is_not_healthy_until_it_has_fetched_its_blocks(cluster):
    first, *others = cluster.nodes
    await stop_nodes([first])
    shutil.rmtree(first.data_directory)
    for node in others:
        node.answers_peers = False
    first.start()
    byte_count = cluster.version.cache["a"].byte_count
    await wait_until(lambda: first.health == CacheHealth(False, byte_count, frozenset("a")))
    reports = {node.index: node.health for node in cluster.nodes}
    repairing, exposed = list_cache_warnings(cluster.version, reports)
    assert "server 0 (host:0) is repairing" in repairing
    assert [node.health.can_replay for node in cluster.nodes] == [False, True, True]
    assert "1 client(s) ('a') may not survive" in exposed
    others[0].answers_peers = True
    await wait_until(lambda: first.health.is_complete and first.health.can_replay)
    assert len(first.list_files()) == 2


async def test_server_that_is_down_exposes_clients_only_without_an_escrow_key(cluster):
    reports = dict.fromkeys((0, 1), CacheHealth(is_complete=True))
    assert find_exposed_clients(cluster.version, reports) == set()
    escrow_keys = {index: cluster.version.escrow_keys[index] for index in reports}
    assert find_exposed_clients(replace(cluster.version, escrow_keys=escrow_keys), reports) == {"a"}


async def test_loss_is_reported_and_undone_when_the_disks_return(cluster):
    async def swap_disks():
        await stop_nodes(cluster.nodes)
        for node in cluster.nodes[:2]:
            suffix = "" if node.data_directory.suffix else ".empty"
            node.data_directory = node.data_directory.with_suffix(suffix)
        for node in cluster.nodes:
            node.start()

    await swap_disks()
    await wait_until(lambda: not cluster.get_blocks("a"))
    (warning,) = list_cache_warnings(cluster.version, {})
    assert "4 cached samples of 1 client(s) ('a') are lost" in warning
    await swap_disks()
    await cluster.wait_until_readable("a")
    assert list(list_cache_warnings(cluster.version, {})) == []


async def test_lost_rows_count_against_the_quota_and_are_evicted_first(cluster):
    version, (block,) = cluster.version, cluster.get_blocks("a")
    for command, expected_counts in [
        (CacheCommand("a", lost_block_ids=(block.block_id,)), (0, 4)),
        (CacheCommand("a", BlockRef("older", "key", 1, 7, 700)), (7, 1)),
        (SetClientState("a", "left", 1.0), (0, 0)),
    ]:
        version = commit_command(version, command, cluster.policy)
        entry = version.cache.get("a")
        assert ((entry.row_count, entry.lost_row_count) if entry else (0, 0)) == expected_counts
