"""Encrypts new blocks, copies them to every server at a bounded rate, and has them listed."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence

from msgspec.structs import replace

from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.quorum import get_majority
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.block_queue import MAX_MEMORY_BYTE_COUNT, QueuedBlock
from cutlayer.replay.block_store import encrypt_block, is_block_intact
from cutlayer.replay.escrow import seal_share
from cutlayer.replay.key_shares import SharedKey, create_key
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.cache.peers import CachePeers
from cutlayer.server.ipc.cache_host import CacheHost
from cutlayer.server.ipc.cache_messages import StoreBlock

MAX_PROOF_AGE_SECONDS = 2.0
"""A key is sent only if this server knew every tombstone at most this long ago."""
_RETRY_SECONDS = 0.5
_RATE_POLL_SECONDS = 1.0
_MAX_SENDING_COUNT = 16

logger = logging.getLogger(__name__)


class Replicator:
    """Every server receives every block, so each may admit 1/N of the replication rate.

    The rate does not apply while `is_flushing` is set.
    """

    def __init__(self, host: CacheHost, peers: CachePeers, local: LocalCache) -> None:
        self.is_flushing = asyncio.Event()
        self._queue = local.queue
        self._peers = peers
        self._local = local
        self._host = host
        self._has_work = asyncio.Event()
        self._sending_slots = asyncio.Semaphore(_MAX_SENDING_COUNT)

    def add_block(self, new: NewBlock, plaintext: memoryview) -> None:
        client, local = new.client, self._local
        local.changed_clients.add(client)
        if local.has_left(client):
            return
        if self._queue.memory_byte_count > MAX_MEMORY_BYTE_COUNT:
            logger.warning("dropped a cache block of %r: the disk is behind the queue", client)
            return
        key = self._select_key(client)
        block, content = encrypt_block(
            key, new.step_id, plaintext, new.row_count, new.replaced_block_id
        )
        block = replace(block, teacher_version=new.teacher_version)
        held_row_count = self._queue.count_rows(client)
        held_row_count += sum(listed.row_count for listed in local.get_blocks(client))
        self._queue.add_block(QueuedBlock(client, block, key, content, held_row_count))
        self._has_work.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._sending_slots.acquire()
                queued = await self._wait_for_block()
                queued.is_sending = True
                tasks.create_task(self._send_block(queued, tasks))
                await self._wait_for_rate(self._peers.server_count * queued.block.byte_count)

    async def spill_blocks(self) -> None:
        """Move the content of the blocks that exceed the queue's memory to this server's disk."""
        while queued := self._queue.find_surplus_block():
            await self._local.store_block(queued.client, queued.block, queued.content)
            self._queue.release_content(queued)

    async def _wait_for_block(self) -> QueuedBlock:
        """Return the next block, dropping those that newer rows of their clients have evicted."""
        while True:
            if queued := self._queue.find_next_block():
                entry = self._local.get_entry(queued.client)
                if queued.block.step_id > entry.evicted_step_id or queued.block.replaced_block_id:
                    return queued
                self._remove_block(queued)
            else:
                self._has_work.clear()
                await self._has_work.wait()

    async def _wait_for_rate(
        self, byte_count: int, earlier_calls: Sequence[asyncio.Task[int | None]] = ()
    ) -> None:
        """Wait as long as `byte_count` takes at the replication rate, which may change meanwhile.

        With `earlier_calls`, the wait also ends at the first poll that finds all of them done.
        """
        remaining_mib = byte_count / 2**20
        while not self.is_flushing.is_set():
            rate = self._host.settings.max_replication_mib_per_second
            interval_mib = min(remaining_mib, rate * _RATE_POLL_SECONDS)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval_mib / rate):
                    await self.is_flushing.wait()
            remaining_mib -= interval_mib
            if not remaining_mib or (earlier_calls and all(call.done() for call in earlier_calls)):
                return

    def _remove_block(self, queued: QueuedBlock) -> None:
        self._queue.remove_block(queued)
        self._local.changed_clients.add(queued.client)

    def _select_key(self, client: str) -> SharedKey:
        """Return the client's newest key, or a new one.

        Two servers may create one at the same time. Each block names its key, so both are valid,
        and the one that no new block uses expires with its last block.
        """
        for block in reversed(self._local.get_blocks(client)):
            if key := self._local.get_key(client, block.key_id):
                return key
        queued = self._queue.get_blocks(client)
        return queued[-1].key if queued else create_key(self._peers.server_count)

    async def _send_block(self, queued: QueuedBlock, tasks: asyncio.TaskGroup) -> None:
        """List the block, or else leave it in the queue for another attempt."""
        client, block = queued.client, queued.block
        with contextlib.suppress(CutlayerError):
            is_spilled = not queued.content
            content = queued.content or await self._local.read_block(client, block)
            is_damaged = is_spilled and not is_block_intact(queued.key.secret, block, content)
            if is_damaged or await self._list_block(queued, content, tasks):
                self._remove_block(queued)
        if block.block_id in self._queue:
            await asyncio.sleep(_RETRY_SECONDS)
        queued.is_sending = False
        self._sending_slots.release()
        self._has_work.set()

    async def _list_block(
        self, queued: QueuedBlock, content: bytes, tasks: asyncio.TaskGroup
    ) -> bool:
        """Commit the block with a sealed share for each server that has not confirmed its own.

        So a majority of the shares outlives any minority of the disks, whichever servers are down.
        """
        local = self._local
        escrow_keys, revision = local.version.escrow_keys, local.version.escrow_revision
        holders = await self._store_on_majority(queued, content, tasks)
        if not holders or not local.may_hold(queued.client):
            return False
        sealed_shares = tuple(
            seal_share(queued.key, index, escrow_key)
            for index, escrow_key in escrow_keys.items()
            if index not in holders
        )
        await self._peers.submit(
            CacheCommand(
                queued.client, queued.block, escrow_revision=revision, sealed_shares=sealed_shares
            )
        )
        is_listed = any(
            block.block_id == queued.block.block_id for block in local.get_blocks(queued.client)
        )
        return is_listed or local.version.escrow_revision == revision

    async def _store_on_majority(
        self, queued: QueuedBlock, content: bytes, tasks: asyncio.TaskGroup
    ) -> set[int]:
        """Return the first majority that has fsynced, if any. Other copies continue in `tasks`."""
        request = StoreBlock(queued.client, queued.block, queued.key, content)
        count = self._peers.server_count
        calls: list[asyncio.Task[int | None]] = []
        for rank in range(count):
            copy = self._store_copy((self._peers.index + rank) % count, request, tuple(calls))
            calls.append(tasks.create_task(copy))
        holders = set()
        for call in asyncio.as_completed(calls):
            if (index := await call) is not None:
                holders.add(index)
            if len(holders) == get_majority(count):
                return holders
        return set()

    async def _store_copy(
        self, index: int, request: StoreBlock, earlier_calls: Sequence[asyncio.Task[int | None]]
    ) -> int | None:
        """Return `index` if that server has fsynced the block and its share."""
        # All copies at once would hold up the event loop, and the deltas on this server's link.
        # Paced by a low rate alone, the first would expire as unlisted before a majority has one.
        await self._wait_for_rate(len(earlier_calls) * request.block.byte_count, earlier_calls)
        # Under load, the commit that listed the previous block is a recent enough proof.
        if time.monotonic() > self._local.proven_at + MAX_PROOF_AGE_SECONDS:
            try:
                await self._peers.confirm_version()
            except CutlayerError:
                return None
        is_stored = self._local.may_hold(request.client) and await self._peers.call(index, request)
        return index if is_stored else None
