"""Encrypts new blocks, copies them to every server at a bounded rate, and has them listed."""

import asyncio
import contextlib

from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.protocol.errors import CutlayerError
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.block_queue import BlockQueue, QueuedBlock
from cutlayer.replay.block_store import encrypt_block
from cutlayer.replay.key_shares import SharedKey, create_key, get_threshold
from cutlayer.server.cache_local import LocalCache
from cutlayer.server.cache_messages import StoreBlock
from cutlayer.server.cache_peers import CachePeers

_RETRY_SECONDS = 0.5
_MAX_SENDING_COUNT = 16


class Replicator:
    """Every server receives every block, so each may admit 1/N of `bytes_per_second`."""

    def __init__(self, peers: CachePeers, local: LocalCache, bytes_per_second: float) -> None:
        self.queue = BlockQueue()
        self._peers = peers
        self._local = local
        self._bytes_per_second = bytes_per_second / peers.server_count
        self._has_work = asyncio.Event()
        self._sending_slots = asyncio.Semaphore(_MAX_SENDING_COUNT)

    def add_block(self, new: NewBlock) -> None:
        client, local = new.client, self._local
        local.changed_clients.add(client)
        if local.has_left(client):
            return
        key = self._select_key(client)
        block, content = encrypt_block(key, new.step_id, new.plaintext, new.row_count)
        held_row_count = self.queue.count_rows(client)
        held_row_count += sum(listed.row_count for listed in local.get_blocks(client))
        self.queue.add_block(QueuedBlock(client, block, key, content, held_row_count))
        self._has_work.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._sending_slots.acquire()
                while (queued := self.queue.find_next_block()) is None:
                    self._has_work.clear()
                    await self._has_work.wait()
                queued.is_sending = True
                tasks.create_task(self._send_block(queued, tasks))
                await asyncio.sleep(queued.block.byte_count / self._bytes_per_second)

    def _select_key(self, client: str) -> SharedKey:
        """Return the client's newest key, or a new one.

        Two servers may create one at the same time. Each block names its key, so both are valid,
        and the one that no new block uses expires with its last block.
        """
        for block in reversed(self._local.get_blocks(client)):
            if key := self._local.get_key(client, block.key_id):
                return key
        queued = self.queue.get_blocks(client)
        return queued[-1].key if queued else create_key(self._peers.server_count)

    async def _send_block(self, queued: QueuedBlock, tasks: asyncio.TaskGroup) -> None:
        """List the block, or else leave it in the queue for another attempt."""
        with contextlib.suppress(CutlayerError):
            await self._peers.confirm_version()
            if self._local.may_hold(queued.client) and await self._store_on_majority(queued, tasks):
                await self._peers.submit(CacheCommand(queued.client, queued.block))
                self.queue.remove_block(queued)
                self._local.changed_clients.add(queued.client)
        if queued in self.queue.get_blocks(queued.client):
            await asyncio.sleep(_RETRY_SECONDS)
        queued.is_sending = False
        self._sending_slots.release()
        self._has_work.set()

    async def _store_on_majority(self, queued: QueuedBlock, tasks: asyncio.TaskGroup) -> bool:
        """Return as soon as a majority has fsynced. The other calls continue in `tasks`."""
        request = StoreBlock(queued.client, queued.block, queued.key, queued.content)
        indices = range(self._peers.server_count)
        calls = [tasks.create_task(self._peers.call(index, request)) for index in indices]
        stored_count = 0
        for call in asyncio.as_completed(calls):
            stored_count += await call is not None
            if stored_count == get_threshold(len(calls)):
                return True
        return False
