"""Decides whether a server holds its part of the cache, so that another disk may be replaced."""

import math
import time

from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.server.cache_local import LocalCache

TRANSIT_SECONDS = 5.0
"""A block is listed when a majority has it, so the other copies may arrive this much later."""


class HealthMonitor:
    """A server that has just started, or has lost the majority, gets no `TRANSIT_SECONDS`."""

    def __init__(self, local: LocalCache) -> None:
        self.health = CacheHealth()
        self._local = local
        self._missing_since: dict[str, float] = {}

    def update_health(self) -> CacheHealth:
        """Call this after `LocalCache.review_changed_clients`."""
        local, now = self._local, time.monotonic()
        first_missed_at = now if self.health.is_complete or self._missing_since else -math.inf
        missing = [
            (client, block)
            for client, block in local.list_incomplete_blocks()
            if not local.holdings[client].stored_ids.issuperset((block.block_id, block.key_id))
        ]
        missing_since = {
            block.block_id: self._missing_since.get(block.block_id, first_missed_at)
            for _, block in missing
        }
        overdue = [
            item for item in missing if missing_since[item[1].block_id] < now - TRANSIT_SECONDS
        ]
        is_member = local.is_current and local.has_escrow_key
        self._missing_since = missing_since if is_member else {}
        self.health = CacheHealth(
            is_complete=is_member and not overdue and not local.unverified_clients,
            missing_byte_count=sum(block.byte_count for _, block in overdue),
            incomplete_clients=frozenset(client for client, _ in overdue),
        )
        return self.health
