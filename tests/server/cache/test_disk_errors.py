"""An error of the cache's disk is reported, and one damaged file does not hold up the others."""

import errno
import os

import pytest

from cutlayer.protocol.task import ReplaySettings
from cutlayer.replay.block_store import BlockStore
from cutlayer.replay.key_shares import ShareStore
from cutlayer.replay.owned_files import get_owner_tag
from cutlayer.server.cache import local as cache_local
from cutlayer.server.node.control.cache_status import list_cache_warnings
from cutlayer.state.registry import SetClientState
from tests.server.cache_harness import FakeCluster, wait_until


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_local, "DISK_FAILURE_RETENTION_SECONDS", 1.0)
    cluster = FakeCluster(tmp_path, 1, ReplaySettings(), "abc")
    (node,) = cluster.nodes
    await wait_until(lambda: node.health.is_complete)
    yield cluster
    assert not node.task.done(), node.task.exception()
    node.task.cancel()


def is_erased(cluster, client):
    return client in cluster.version.cache and cluster.version.cache[client].erasures


def get_warnings(cluster):
    return "\n".join(list_cache_warnings(cluster.version, {0: cluster.nodes[0].health}))


async def test_full_disk_is_reported_until_the_block_is_stored(cluster, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (node,) = cluster.nodes
    with monkeypatch.context() as patch:
        patch.setattr(BlockStore, "write_file", fail_write)
        node.add_block("a")
        await wait_until(lambda: "No space left on device" in get_warnings(cluster))
        assert not node.health.is_complete
    await cluster.wait_until_readable("a")
    await wait_until(lambda: node.health.is_complete and not get_warnings(cluster))


async def test_share_that_cannot_be_destroyed_blocks_no_other_erasure(cluster, monkeypatch):
    delete_file = ShareStore.delete_file

    def fail_or_delete(store, path):
        if path.name.startswith(get_owner_tag("a")):
            raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG), str(path))
        delete_file(store, path)

    (node,) = cluster.nodes
    for client in "abc":
        node.add_block(client)
        await cluster.wait_until_readable(client)
    with monkeypatch.context() as patch:
        patch.setattr(ShareStore, "delete_file", fail_or_delete)
        for client in "abc":
            cluster.commit(SetClientState(client, "left", 0.0))
        await wait_until(lambda: all(is_erased(cluster, client) for client in "bc"))
        (share_file,) = node.list_files()
        await wait_until(lambda: str(share_file) in get_warnings(cluster))
        assert not is_erased(cluster, "a")
    await wait_until(lambda: is_erased(cluster, "a"))
    assert node.list_files() == []
