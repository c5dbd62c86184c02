"""Evictions yield to the other work of the cache's disk thread."""

import asyncio
import math
import threading

import pytest

from cutlayer.protocol.records import ServerAddress
from cutlayer.replay.block_store import encrypt_block
from cutlayer.replay.key_shares import create_key
from cutlayer.server.cache.local import LocalCache
from cutlayer.state.version import Version
from tests.server.cache_harness import wait_until

BLOCK_COUNT = 20


@pytest.mark.parametrize("stored_index", [0, BLOCK_COUNT - 1, BLOCK_COUNT])
async def test_write_precedes_pending_evictions_and_survives_them(
    tmp_path, monkeypatch, stored_index
):
    cache = LocalCache(tmp_path / "cache", 0, Version(0, b"", {}, (ServerAddress("host", 1),)))
    cache.mark_current(math.inf)
    key = create_key(1)
    blocks = [encrypt_block(key, step_id, bytes(16), 1) for step_id in range(BLOCK_COUNT + 1)]
    for block, content in blocks[:BLOCK_COUNT]:
        await cache.store_block("clinic", block, content)
    write_file, delete_file = cache.blocks.write_file, cache.blocks.delete_file
    is_write_queued, file_counts = threading.Event(), []

    def delete_file_later(path):
        is_write_queued.wait()
        delete_file(path)

    def count_and_write_file(*arguments):
        file_counts.append(len(cache.blocks.list_files()))
        write_file(*arguments)

    monkeypatch.setattr(cache.blocks, "delete_file", delete_file_later)
    monkeypatch.setattr(cache.blocks, "write_file", count_and_write_file)
    block, content = blocks[stored_index]
    asyncio.get_running_loop().call_soon(is_write_queued.set)
    cache.free_evicted_rows("clinic", [each for each, _ in blocks[:BLOCK_COUNT]])
    await cache.store_block("clinic", block, content)

    assert file_counts[0] >= BLOCK_COUNT - 2
    await wait_until(lambda: len(cache.blocks.list_files()) <= 1)
    assert await cache.read_block("clinic", block) == content
