"""Decides whether a server holds its part of the cache, so that another disk may be replaced."""

import time
from collections.abc import Mapping

from cutlayer.protocol.cache_records import BlockRef, CacheEntry, CacheHealth
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY
from cutlayer.server.cache.local import LocalCache

TRANSIT_SECONDS = 5.0
"""A block is listed when a majority has it, so the other copies may arrive this much later."""


class HealthMonitor:
    """`TRANSIT_SECONDS` do not apply to the initial entries.

    Those are what was listed when this server first had a majority and a committed escrow key.
    """

    def __init__(self, local: LocalCache) -> None:
        self.health = CacheHealth()
        self._local = local
        self._missing_since: dict[str, float] = {}
        self._initial_entries: Mapping[str, CacheEntry] | None = None

    def update_health(self) -> CacheHealth:
        """Call this after `LocalCache.review_changed_clients`."""
        local, now = self._local, time.monotonic()
        is_member = local.is_current and local.has_escrow_key
        if not is_member:
            self._initial_entries = None
        elif self.health.is_complete:
            self._initial_entries = {}
        elif self._initial_entries is None:
            self._initial_entries = local.version.cache
        incomplete = local.list_incomplete_blocks()
        clients = {client for client, _ in incomplete}
        missing = [
            (client, block)
            for client, block in incomplete
            if not local.client_states[client].stored_ids.issuperset((block.block_id, block.key_id))
        ]
        self._missing_since = {
            block.block_id: self._missing_since.get(block.block_id, now) for _, block in missing
        }
        overdue = [item for item in missing if self._is_overdue(*item, now)]
        is_repaired = not overdue and not local.unverified_clients
        disk_failure = local.get_disk_failure()
        self.health = CacheHealth(
            is_complete=is_member and is_repaired and not disk_failure,
            missing_byte_count=sum(block.byte_count for _, block in overdue),
            incomplete_clients=frozenset(client for client, _ in overdue),
            disk_failure=disk_failure,
            can_replay=is_member and all(self._can_replay(each, now) for each in clients),
        )
        return self.health

    def _can_replay(self, client: str, now: float) -> bool:
        """Return whether `client` is inactive, or has a block that is readable or in transit."""
        local, record = self._local, self._local.version.clients.get(client)
        return (record is not None and record.state != "active") or any(
            (local.get_key(client, block.key_id) and local.is_stored(client, block.block_id))
            or (block.block_id in self._missing_since and not self._is_overdue(client, block, now))
            for block in local.get_blocks(client)
        )

    def _is_overdue(self, client: str, block: BlockRef, now: float) -> bool:
        initial_entry = (self._initial_entries or {}).get(client, EMPTY_CACHE_ENTRY)
        is_initial = any(each.block_id == block.block_id for each in initial_entry.blocks)
        return is_initial or now > self._missing_since[block.block_id] + TRANSIT_SECONDS
