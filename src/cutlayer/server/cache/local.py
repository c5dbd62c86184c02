"""The keys, shares and blocks that one server holds."""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from cutlayer.protocol.cache_records import BlockRef, CacheEntry, EscrowKey, SealedShare
from cutlayer.protocol.errors import UnavailableError
from cutlayer.replay.block_queue import BlockQueue, QueuedBlock
from cutlayer.replay.block_store import BlockStore, is_block_intact
from cutlayer.replay.escrow import ESCROW_OWNER, open_share
from cutlayer.replay.key_shares import SharedKey, ShareStore
from cutlayer.replay.owned_files import get_owner_tag
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY
from cutlayer.server.ipc.cache_messages import KEY_RETENTION_SECONDS
from cutlayer.state.version import Version
from cutlayer.system.files import sync_directory

UNLISTED_RETENTION_SECONDS = 120.0
DISK_FAILURE_RETENTION_SECONDS = 15.0
"""A failed operation is retried sooner, so an error is reported for as long as it lasts."""
_ESCROW_TAG = get_owner_tag(ESCROW_OWNER)

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


@dataclass
class ClientCacheState:
    """One client's keys in memory, and the IDs of its shares and blocks on the disk."""

    keys: dict[str, SharedKey] = field(default_factory=dict)
    stored_ids: set[str] = field(default_factory=set)


@dataclass
class LocalState:
    """What one process hands to its successor on the same machine. It contains keys."""

    client_states: dict[str, ClientCacheState]
    queued_blocks: list[QueuedBlock]
    proven_at: float
    has_escrow_key: bool
    unlisted_since: dict[str, float]
    unverified_clients: set[str]
    initial_block_ids: set[str]


class LocalCache:
    """Every write and deletion runs on one thread, in the order in which it was decided.

    Only evictions yield to later work, and a write of the same block cancels them.
    A write is decided only while `version` is recent and shows no tombstone, and an erasure only
    after it shows one. So nothing of a client is written after its erasure. A refused write and
    a disk error raise UnavailableError.

    `byte_count` and `key_count` are the totals as of each client's last review.
    `has_escrow_key` is set once the committed escrow key is known to be this disk's.
    """

    def __init__(self, directory: Path, server_index: int, version: Version) -> None:
        self.version = version
        self.blocks = BlockStore(directory)
        self.shares = ShareStore(directory, server_index)
        self.client_states: defaultdict[str, ClientCacheState] = defaultdict(ClientCacheState)
        self.changed_clients: set[str] = set()
        self.queue = BlockQueue()
        self.byte_count = 0
        self.key_count = 0
        self.proven_at = -math.inf
        self.has_escrow_key = False
        self.unverified_clients: set[str] = set()
        self._counts: dict[str, tuple[int, int]] = {}
        self._server_index = server_index
        self._incomplete_clients: set[str] = set()
        self._unlisted_since: dict[str, float] = {}
        self._evictions: dict[str, tuple[str, BlockRef | None]] = {}
        self._disk_failure, self._disk_failed_at = "", -math.inf
        self._disk_thread = ThreadPoolExecutor(1, "cache-disk")
        self.blocks.prepare_directory()
        self.shares.prepare_directory()
        # Trusted until a read fails, so that replay resumes as soon as the keys are back.
        self._initial_block_ids = {block_id for _, block_id, _ in self.blocks.list_files()}

    @property
    def is_current(self) -> bool:
        return time.monotonic() < self.proven_at + KEY_RETENTION_SECONDS

    @property
    def escrow_key(self) -> EscrowKey:
        return self.version.escrow_keys.get(self._server_index, EscrowKey())

    def get_disk_failure(self) -> str:
        is_recent = time.monotonic() < self._disk_failed_at + DISK_FAILURE_RETENTION_SECONDS
        return self._disk_failure if is_recent else ""

    def mark_current(self, proven_at: float) -> None:
        """Record that `version` includes every commit made before `proven_at`."""
        self.proven_at = max(self.proven_at, proven_at)
        if self._initial_block_ids:
            for client, block in self.list_retained_blocks():
                if block.block_id in self._initial_block_ids and block in self.get_blocks(client):
                    self.client_states[client].stored_ids.add(block.block_id)
                    self.changed_clients.add(client)
                    self.unverified_clients.add(client)
            self._initial_block_ids.clear()

    def export_state(self) -> LocalState:
        """Return the state without the keys that this server may no longer hold."""
        clients = [client for client in self.version.clients if self.may_hold(client)]
        return LocalState(
            client_states={
                client: ClientCacheState(cached.keys if self.is_current else {}, cached.stored_ids)
                for client, cached in self.client_states.items()
                if not self.has_left(client)
            },
            queued_blocks=[each for client in clients for each in self.queue.get_blocks(client)],
            proven_at=self.proven_at,
            has_escrow_key=self.has_escrow_key,
            unlisted_since=self._unlisted_since,
            unverified_clients=self.unverified_clients,
            initial_block_ids=self._initial_block_ids,
        )

    def import_state(self, state: LocalState) -> None:
        for client, cached in state.client_states.items():
            if not self.has_left(client):
                self.client_states[client] = cached
        for queued in state.queued_blocks:
            if not self.has_left(queued.client):
                queued.is_sending = False
                self.queue.add_block(queued)
        self.proven_at, self.has_escrow_key = state.proven_at, state.has_escrow_key
        self._unlisted_since, self._initial_block_ids = (
            state.unlisted_since,
            state.initial_block_ids,
        )
        self.unverified_clients = state.unverified_clients
        self.changed_clients.update(self.version.clients)

    def has_left(self, client: str) -> bool:
        record = self.version.clients.get(client)
        return record is not None and record.state == "left"

    def may_hold(self, client: str) -> bool:
        return self.is_current and not self.has_left(client)

    def get_entry(self, client: str) -> CacheEntry:
        return self.version.cache.get(client, EMPTY_CACHE_ENTRY)

    def get_blocks(self, client: str) -> tuple[BlockRef, ...]:
        return self.get_entry(client).blocks

    def list_retained_blocks(self) -> Iterator[tuple[str, BlockRef]]:
        for client, entry in self.version.cache.items():
            for block in entry.retained_blocks:
                yield client, block

    def has_all_keys(self, client: str) -> bool:
        return all(self.get_key(client, block.key_id) for block in self.get_blocks(client))

    def get_key(self, client: str, key_id: str) -> SharedKey | None:
        return self.client_states[client].keys.get(key_id)

    def is_stored(self, client: str, item_id: str) -> bool:
        return item_id in self.client_states[client].stored_ids

    def list_incomplete_blocks(self) -> list[tuple[str, BlockRef]]:
        """Return the blocks of the clients that lacked a key, share or block when last reviewed."""
        clients = sorted(self._incomplete_clients)
        return [(client, block) for client in clients for block in self.get_blocks(client)]

    def review_changed_clients(self) -> set[str]:
        """Empty and return `changed_clients`, so that no periodic pass need scan every block."""
        clients, self.changed_clients = self.changed_clients, set()
        for client in clients:
            cached, blocks = self.client_states[client], self.get_blocks(client)
            byte_count = sum(
                block.byte_count for block in blocks if block.block_id in cached.stored_ids
            )
            previous_byte_count, previous_key_count = self._counts.get(client, (0, 0))
            self._counts[client] = (byte_count, len(cached.keys))
            self.byte_count += byte_count - previous_byte_count
            self.key_count += len(cached.keys) - previous_key_count
            self._incomplete_clients.discard(client)
            for block in blocks:
                if block.key_id not in cached.keys or not cached.stored_ids.issuperset(
                    (block.key_id, block.block_id)
                ):
                    self._incomplete_clients.add(client)
        return clients

    def add_key(self, client: str, key: SharedKey) -> None:
        """Hold a key in memory."""
        self._prepare_write(client, key.key_id)
        self.client_states[client].keys[key.key_id] = key
        self.changed_clients.add(client)

    def drop_keys(self) -> None:
        """Forget every key, and the queued blocks, which carry theirs."""
        for client in self.version.clients:
            self.queue.remove_client(client)
        for cached in self.client_states.values():
            cached.keys.clear()
        self.changed_clients.update(self.client_states)

    async def store_key(self, client: str, key: SharedKey) -> None:
        """Hold a key, and fsync this server's share of it."""
        self.add_key(client, key)
        cached = self.client_states[client]
        if key.key_id not in cached.stored_ids:
            await self._run_on_disk_thread(lambda: self.shares.write_share(client, key))
            cached.stored_ids.add(key.key_id)
            self.changed_clients.add(client)

    async def store_block(self, client: str, block: BlockRef, content: bytes) -> None:
        """Fsync a block."""
        self._prepare_write(client, block.block_id)
        cached = self.client_states[client]
        if block.block_id not in cached.stored_ids:
            self._evictions.pop(block.block_id, None)
            await self._run_on_disk_thread(
                lambda: self.blocks.write_file(client, block.block_id, content)
            )
            cached.stored_ids.add(block.block_id)
            self.changed_clients.add(client)

    async def read_block(self, client: str, block: BlockRef) -> bytes:
        return await self._run_on_disk_thread(lambda: self.blocks.read_block(client, block))

    async def read_shares(self, owners: dict[str, str]) -> dict[str, dict[int, bytes]]:
        """Return the shares that this server knows of each key, from memory or else the disk."""
        shares, unknown = {}, {}
        for key_id, client in owners.items():
            if key := self.get_key(client, key_id):
                shares[key_id] = key.shares
            else:
                unknown[key_id] = client

        def read_files() -> None:
            for key_id, client in unknown.items():
                share = self.shares.read_share(client, key_id)
                for sealed in self.get_entry(client).sealed_shares:
                    if not share and sealed.key_id == key_id:
                        share = self._open_share(sealed)
                if share:
                    shares[key_id] = {self._server_index: share}

        await self._run_on_disk_thread(read_files)
        return {key_id: found for key_id, found in shares.items() if self.may_hold(owners[key_id])}

    async def list_escrow_keys(self) -> dict[str, bool]:
        """Return the ID of each private escrow key on the disk, and whether it is intact."""

        def read_files() -> dict[str, bool]:
            return {
                item_id: bool(self.shares.read_share(ESCROW_OWNER, item_id))
                for owner_tag, item_id, _ in self.shares.list_files()
                if owner_tag == _ESCROW_TAG
            }

        return await self._run_on_disk_thread(read_files)

    async def store_escrow_key(self, escrow_id: str, private_key: bytes) -> None:
        await self._run_on_disk_thread(
            lambda: self.shares.write_secret(ESCROW_OWNER, escrow_id, private_key)
        )

    async def retire_escrow_keys(self) -> None:
        """Fsync the shares that are sealed to this server, and destroy its earlier private keys."""
        cache, current_id = self.version.cache, self.escrow_key.escrow_id

        def store_shares() -> None:
            stored_ids = {item_id for _, item_id, _ in self.shares.list_files()}
            for client, entry in cache.items():
                for sealed in entry.sealed_shares:
                    if (
                        sealed.escrow_id in stored_ids
                        and not self.shares.read_share(client, sealed.key_id)
                        and (share := self._open_share(sealed))
                    ):
                        self.shares.write_secret(client, sealed.key_id, share)

        await self._run_on_disk_thread(store_shares)
        if await self._delete_files(lambda tag, item: tag == _ESCROW_TAG and item != current_id):
            raise UnavailableError("an earlier escrow key could not be destroyed")

    async def verify_client(self, client: str) -> list[str]:
        """Read a client's files, mark the missing and damaged ones, and return their IDs."""
        cached = self.client_states[client]
        blocks = [
            block for block in self.get_entry(client).retained_blocks if block.key_id in cached.keys
        ]
        keys, stored_ids = dict(cached.keys), set(cached.stored_ids)
        damaged_ids: list[str] = []

        def read_files() -> None:
            damaged_ids.extend(key for key in keys if not self.shares.read_share(client, key))
            for block in blocks:
                self.blocks.truncate_block(client, block)
                content = self.blocks.read_block(client, block)
                if not is_block_intact(keys[block.key_id].secret, block, content):
                    damaged_ids.append(block.block_id)

        await self._run_on_disk_thread(read_files)
        cached.stored_ids.difference_update(stored_ids.intersection(damaged_ids))
        self.changed_clients.add(client)
        return [item_id for item_id in damaged_ids if item_id in stored_ids]

    def free_evicted_rows(self, client: str, previous_blocks: Iterable[BlockRef]) -> None:
        """Delete or truncate what `version` no longer lists. `expire_unlisted` is the fallback."""
        listed = {block.block_id: block for block in self.get_entry(client).retained_blocks}
        for previous in previous_blocks:
            block = listed.get(previous.block_id)
            if block is None:
                self.client_states[client].stored_ids.discard(previous.block_id)
            if block != previous:
                self._evictions[previous.block_id] = (client, block)
                if len(self._evictions) == 1:
                    self._schedule_eviction()

    def _schedule_eviction(self) -> None:
        """Queue one at a time. Thousands would delay peers' calls and erasures past timeouts."""
        if self._evictions:
            with contextlib.suppress(RuntimeError):  # The process is exiting.
                future = self._disk_thread.submit(self._evict_block)
                future.add_done_callback(lambda _: self._schedule_eviction())

    def _evict_block(self) -> None:
        with contextlib.suppress(KeyError):  # A write has cancelled the last eviction.
            block_id, (client, remainder) = self._evictions.popitem()
            if remainder:
                self.blocks.truncate_block(client, remainder)
            else:
                self.blocks.delete_file(Path(self.blocks.get_path(client, block_id)))

    async def erase_clients(self, clients: Iterable[str]) -> set[str]:
        """Durably destroy every share and block of clients that have left, listed or not.

        Return the clients of which no file remains.
        """
        owners = {get_owner_tag(client): client for client in clients}
        failed_tags = await self._delete_files(lambda owner_tag, _: owner_tag in owners)
        return {client for owner_tag, client in owners.items() if owner_tag not in failed_tags}

    async def expire_unlisted(self, revoke_replies: Callable[[], Awaitable[None]]) -> None:
        """Destroy the keys and blocks that have been neither listed nor written for a while.

        After `revoke_replies`, no listing may commit that counts on an earlier write to this disk.
        """
        client_states = list(self.client_states.values())

        def find_unlisted_ids() -> set[str]:
            files = self.shares.list_files() + self.blocks.list_files()
            item_ids = {item_id for owner_tag, item_id, _ in files if owner_tag != _ESCROW_TAG}
            for cached in client_states:
                item_ids.update(cached.keys, cached.stored_ids)
            return self._select_unlisted_ids(item_ids)

        item_ids = await self._run_on_disk_thread(find_unlisted_ids)
        if not self.is_current:
            return
        now = time.monotonic()
        self._unlisted_since = {item: self._unlisted_since.get(item, now) for item in item_ids}
        deadline = now - UNLISTED_RETENTION_SECONDS
        expired_ids = {item for item, since in self._unlisted_since.items() if since <= deadline}
        if expired_ids:
            await revoke_replies()
            # Some may have been written again, or listed, in the meantime.
            expired_ids = self._select_unlisted_ids(expired_ids & self._unlisted_since.keys())
            for client, cached in self.client_states.items():
                cached.stored_ids = cached.stored_ids - expired_ids
                for key_id in expired_ids.intersection(cached.keys):
                    del cached.keys[key_id]
                    self.changed_clients.add(client)
            await self._delete_files(lambda _, item_id: item_id in expired_ids)

    def _select_unlisted_ids(self, item_ids: set[str]) -> set[str]:
        item_ids = item_ids.copy()
        for _, block in self.list_retained_blocks():
            item_ids.difference_update((block.block_id, block.key_id))
        return {item_id for item_id in item_ids if item_id not in self.queue}

    def _open_share(self, sealed: SealedShare) -> bytes | None:
        private_key = self.shares.read_share(ESCROW_OWNER, sealed.escrow_id)
        return private_key and open_share(sealed, private_key)

    def _prepare_write(self, client: str, item_id: str) -> None:
        if not self.may_hold(client):
            raise UnavailableError(f"client {client!r} has left, or this server has no majority")
        self._unlisted_since.pop(item_id, None)

    async def _delete_files(self, is_selected: Callable[[str, str], bool]) -> set[str]:
        """Delete every selected file that can be, and return the owner tags of the others."""
        errors: dict[str, OSError] = {}

        def delete_files() -> None:
            for store in (self.shares, self.blocks):
                store.prepare_directory()
                for owner_tag, item_id, name in store.list_files():
                    if is_selected(owner_tag, item_id):
                        try:
                            store.delete_file(store.directory / name)
                        except OSError as error:
                            errors[owner_tag] = error
                sync_directory(store.directory)

        await self._run_on_disk_thread(delete_files)
        for error in errors.values():
            self._record_disk_failure(error)
        return set(errors)

    def _record_disk_failure(self, error: OSError) -> None:
        if not self.get_disk_failure():
            logger.error("the cache's disk failed: %s", error)
        self._disk_failure, self._disk_failed_at = str(error), time.monotonic()

    async def _run_on_disk_thread(self, function: Callable[[], ResultT]) -> ResultT:
        try:
            return await asyncio.wrap_future(self._disk_thread.submit(function))
        except OSError as error:
            self._record_disk_failure(error)
            raise UnavailableError(f"the cache's disk failed: {error}") from error
