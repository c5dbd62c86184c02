"""Brings a server's keys, shares and blocks back to what the version lists."""

import asyncio
import logging
import random
from collections import ChainMap, defaultdict

from cutlayer.protocol.cache_records import BlockRef, CacheCommand
from cutlayer.replay.block_store import is_block_intact
from cutlayer.replay.key_shares import combine_shares
from cutlayer.server.cache_local import LocalCache
from cutlayer.server.cache_messages import FetchBlock, FetchShares
from cutlayer.server.cache_peers import CachePeers

logger = logging.getLogger(__name__)


class Repairer:
    """Each method is one pass, which the node repeats. They raise CutlayerError.

    A block is unlisted as lost only after every server has answered that it cannot supply it.
    """

    def __init__(self, peers: CachePeers, local: LocalCache, bytes_per_second: float) -> None:
        self.suspect_clients: set[str] = set()
        self._peers = peers
        self._local = local
        self._bytes_per_second = bytes_per_second
        self._missing_block_ids: set[str] = set()
        self._scrub_queue: list[str] = []
        self._silent_indices: set[int] = set()

    async def recover_keys(self) -> None:
        """Rebuild all missing keys with one request to each server, and reissue missing shares."""
        local = self._local
        if not local.is_current:
            return
        owners = {
            block.key_id: client
            for client, block in local.list_incomplete_blocks()
            if not local.get_key(client, block.key_id)
        }
        if owners:
            await self._rebuild_keys(owners)
        for client, block in local.list_incomplete_blocks():
            key = local.get_key(client, block.key_id)
            if key and not local.is_stored(client, block.key_id):
                await local.store_key(client, key)

    async def fetch_blocks(self) -> None:
        """Fetch what the previous pass missed too. A newly listed block may still be in transit."""
        local = self._local
        missing = [
            (client, block)
            for client, block in local.list_incomplete_blocks()
            if not local.is_stored(client, block.block_id)
        ]
        previous_ids = self._missing_block_ids
        self._missing_block_ids = {block.block_id for _, block in missing}
        # One block of every client first, so that replay covers them all soon.
        missing.sort(key=lambda item: -local.get_blocks(item[0]).index(item[1]))
        for client, block in missing:
            if block.block_id in previous_ids and block in local.get_blocks(client):
                await self._fetch_block(client, block)

    async def verify_files(self) -> None:
        """Verify the clients that workers reported, and the next one in rotation."""
        self._scrub_queue = self._scrub_queue or list(self._local.version.cache)
        clients, self.suspect_clients = self.suspect_clients, set()
        if self._scrub_queue:
            clients.add(self._scrub_queue.pop())
        for client in clients:
            if damaged_ids := await self._local.verify_client(client):
                logger.warning("cache files %s of %r are missing or damaged", damaged_ids, client)

    async def _rebuild_keys(self, owners: dict[str, str]) -> None:
        server_count, request = self._peers.server_count, FetchShares(owners)
        calls = [asyncio.create_task(self._peers.call(i, request)) for i in range(server_count)]
        replies, missing = [], dict(owners)
        for call in asyncio.as_completed(calls):
            if reply := await call:
                replies.append(reply.shares)
            for key_id, client in list(missing.items()):
                shares = ChainMap(*(found.get(key_id, {}) for found in replies))
                if key := combine_shares(key_id, shares, server_count):
                    del missing[key_id]
                    if self._local.may_hold(client):
                        self._local.add_key(client, key)
                    await asyncio.sleep(0)  # Combining takes up to 3 ms.
        if len(replies) == server_count:
            lost = defaultdict(list)
            for client, block in self._local.list_incomplete_blocks():
                if block.key_id in missing:
                    lost[client].append(block.block_id)
            await asyncio.gather(*(self._unlist_blocks(*item) for item in lost.items()))

    async def _fetch_block(self, client: str, block: BlockRef) -> None:
        key = self._local.get_key(client, block.key_id)
        if key is None:
            return
        indices = random.sample(range(self._peers.server_count), self._peers.server_count)
        answer_count = 0
        for index in sorted(indices, key=lambda index: index in self._silent_indices):
            reply = await self._peers.call(index, FetchBlock(client, block))
            if reply is None:
                self._silent_indices.add(index)
                continue
            self._silent_indices.discard(index)
            answer_count += 1
            await asyncio.sleep(len(reply.content) / self._bytes_per_second)
            if is_block_intact(key.secret, block, reply.content):
                if self._local.may_hold(client):
                    await self._local.store_block(client, block, reply.content)
                return
        if answer_count == len(indices):
            # The others may have evicted rows in a version that this server has yet to see.
            await self._peers.confirm_version()
            if block in self._local.get_blocks(client):
                await self._unlist_blocks(client, [block.block_id])

    async def _unlist_blocks(self, client: str, block_ids: list[str]) -> None:
        logger.warning("no server can read cache blocks %s of %r; unlisting", block_ids, client)
        await self._peers.submit(CacheCommand(client, lost_block_ids=tuple(block_ids)))
