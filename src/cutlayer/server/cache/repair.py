"""Brings a server's keys, shares and blocks back to what the version lists."""

import asyncio
import contextlib
import logging
import random
from collections import ChainMap, defaultdict
from collections.abc import Iterator

from cutlayer.protocol.cache_records import BlockRef, CacheCommand
from cutlayer.protocol.errors import CutlayerError
from cutlayer.replay.block_store import is_block_intact
from cutlayer.replay.key_shares import combine_shares
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.cache.peers import CachePeers
from cutlayer.server.ipc.cache_messages import FetchBlock, FetchShares

FETCH_WINDOW = 4
"""Blocks in flight. Repair has no rate limit: a busy link or peer slows it by its latency."""

logger = logging.getLogger(__name__)


class Repairer:
    """Each method is one pass, which the node repeats. They raise CutlayerError.

    An error of one file does not end a pass, since that file would come first in the next one too.

    A block is marked as lost only after every server has answered that it cannot supply it. Its
    remaining files are kept, and it is listed again if the missing ones return.
    """

    def __init__(self, peers: CachePeers, local: LocalCache) -> None:
        self.suspect_clients: set[str] = set()
        self._peers = peers
        self._local = local
        self._missing_block_ids: set[str] = set()
        self._scrub_queue: list[str] = []
        self._silent_indices: set[int] = set()

    async def recover_keys(self) -> None:
        """Rebuild all missing keys with one request to each server, and reissue missing shares."""
        local = self._local
        if not local.is_current:
            return
        revision, blocks = local.version.escrow_revision, local.list_incomplete_blocks()
        lost_key_ids = await self._rebuild_keys(blocks)
        lost = defaultdict(list)
        for client, block in blocks:
            key = local.get_key(client, block.key_id)
            if key and not local.is_stored(client, block.key_id):
                with contextlib.suppress(CutlayerError):
                    await local.store_key(client, key)
            elif not key and block.key_id in lost_key_ids:
                lost[client].append(block)
        await asyncio.gather(*(self._mark_lost(*item, revision) for item in lost.items()))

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
        pending = (item for item in missing if item[1].block_id in previous_ids)
        await asyncio.gather(*(self._fetch_pending(pending) for _ in range(FETCH_WINDOW)))

    async def verify_files(self) -> None:
        """Verify the clients that workers reported, and the next one in rotation."""
        self._scrub_queue = self._scrub_queue or list(self._local.version.cache)
        clients, self.suspect_clients = self.suspect_clients, set()
        if self._scrub_queue:
            clients.add(self._scrub_queue.pop())
        for client in sorted(clients):
            with contextlib.suppress(CutlayerError):
                await self._verify_client(client)

    async def verify_initial_files(self) -> None:
        """Verify the blocks found at the start, since a crash may have left one half written."""
        for client in sorted(self._local.unverified_clients):
            if self._local.has_all_keys(client):
                with contextlib.suppress(CutlayerError):
                    await self._verify_client(client)
                    self._local.unverified_clients.discard(client)

    async def find_lost_blocks(self) -> None:
        """List the lost blocks again that this server can read."""
        local = self._local
        if not local.is_current:
            return
        revision, entries = local.version.escrow_revision, local.version.cache.items()
        lost = [(client, block) for client, entry in entries for block in entry.lost_blocks]
        await self._rebuild_keys(lost)
        found = defaultdict(list)
        for client, block in lost:
            if key := local.get_key(client, block.key_id):
                with contextlib.suppress(CutlayerError):
                    await local.store_key(client, key)
                    if is_block_intact(key.secret, block, await local.read_block(client, block)):
                        found[client].append(block.block_id)
        commands = [
            CacheCommand(client, found_block_ids=tuple(block_ids), escrow_revision=revision)
            for client, block_ids in found.items()
        ]
        await asyncio.gather(*map(self._peers.submit, commands))

    async def _verify_client(self, client: str) -> None:
        if damaged_ids := await self._local.verify_client(client):
            logger.warning("cache files %s of %r are missing or damaged", damaged_ids, client)

    async def _rebuild_keys(self, blocks: list[tuple[str, BlockRef]]) -> set[str]:
        """Return the IDs of the keys that the shares of all servers together do not rebuild."""
        local, server_count = self._local, self._peers.server_count
        missing = {
            block.key_id: client
            for client, block in blocks
            if not local.get_key(client, block.key_id)
        }
        if not missing:
            return set()
        request, replies = FetchShares(dict(missing)), []
        async with asyncio.TaskGroup() as tasks:
            calls = [tasks.create_task(self._peers.call(i, request)) for i in range(server_count)]
            for call in asyncio.as_completed(calls):
                if reply := await call:
                    replies.append(reply)
                for key_id, client in list(missing.items()):
                    shares = ChainMap(*(each.shares.get(key_id, {}) for each in replies))
                    if key := combine_shares(key_id, shares, server_count):
                        del missing[key_id]
                        if local.may_hold(client):
                            local.add_key(client, key)
                        await asyncio.sleep(0)  # Combining takes up to 3 ms.
        return set(missing) if sum(reply.is_final for reply in replies) == server_count else set()

    async def _fetch_pending(self, pending: Iterator[tuple[str, BlockRef]]) -> None:
        for client, block in pending:
            is_stored = self._local.is_stored(client, block.block_id)
            if not is_stored and block in self._local.get_blocks(client):
                with contextlib.suppress(CutlayerError):
                    await self._fetch_block(client, block)

    async def _fetch_block(self, client: str, block: BlockRef) -> None:
        key = self._local.get_key(client, block.key_id)
        if key is None:
            return
        indices = random.sample(range(self._peers.server_count), self._peers.server_count)
        revision, final_count = self._local.version.escrow_revision, 0
        for index in sorted(indices, key=lambda index: index in self._silent_indices):
            reply = await self._peers.call(index, FetchBlock(client, block))
            if reply is None:
                self._silent_indices.add(index)
                continue
            self._silent_indices.discard(index)
            final_count += reply.is_final
            if is_block_intact(key.secret, block, reply.content):
                if self._local.may_hold(client):
                    await self._local.store_block(client, block, reply.content)
                return
        if final_count == len(indices):
            # The others may have evicted rows in a version that this server has yet to see.
            await self._peers.confirm_version()
            await self._mark_lost(client, [block], revision)

    async def _mark_lost(self, client: str, blocks: list[BlockRef], revision: int) -> None:
        listed = self._local.get_blocks(client)
        if block_ids := tuple(block.block_id for block in blocks if block in listed):
            logger.warning("no server can read cache blocks %s of %r", block_ids, client)
            command = CacheCommand(client, lost_block_ids=block_ids, escrow_revision=revision)
            await self._peers.submit(command)
