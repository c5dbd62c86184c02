"""Delays a graceful stop until the cache rows that it would discard are listed.

Unlisted rows and their keys exist only in memory, and a listing needs a majority. So a server
flushes its rows when it stops, and also when its majority depends on peers that are stopping.
Those peers wait for it.
"""

import asyncio
import logging
import time

from cutlayer.protocol.quorum import get_majority
from cutlayer.server.node.replication.commit_driver import CommitDriver
from cutlayer.server.node.supervision.worker_pool import WorkerPool

STALL_SECONDS = 10.0
MAX_FLUSH_SECONDS = 120.0
_POLL_SECONDS = 0.05
_EMPTY_REPORT_COUNT = 3
"""A block that a worker has sent appears in one of the cache process's next reports."""
_STOPPING_GAUGE = "stopping"
_UNLISTED_GAUGE = "cache_has_unlisted_rows"
_QUEUE_GAUGE = "cache_queued_bytes"

logger = logging.getLogger(__name__)


class CacheFlush:
    def __init__(self, driver: CommitDriver, pool: WorkerPool, gauges: dict[str, float]) -> None:
        self._driver = driver
        self._pool = pool
        self._gauges = gauges
        self._empty_report_count = 0

    def is_due(self) -> bool:
        return bool(self._gauges.get(_STOPPING_GAUGE)) or bool(self._list_dependent_servers())

    def observe_report(self) -> None:
        """Call this after each update of the gauges by the cache process."""
        has_rows = self._gauges[_QUEUE_GAUGE] or any(
            worker.has_unsent_rows for worker in self._pool.workers.values()
        )
        self._set_empty_report_count(0 if has_rows else self._empty_report_count + 1)

    async def wait_until_listed(self) -> None:
        """Give up after MAX_FLUSH_SECONDS, or once no queue has changed for STALL_SECONDS."""
        self._gauges[_STOPPING_GAUGE] = 1.0
        self._set_empty_report_count(0)
        started_at = progress_at = time.monotonic()
        previous: list[float] = []
        while queue_sizes := [
            gauges.get(_QUEUE_GAUGE, 0.0)
            for gauges in self._list_dependent_servers() or [self._gauges]
            if gauges.get(_UNLISTED_GAUGE)
        ]:
            now = time.monotonic()
            if queue_sizes != previous:
                previous, progress_at = queue_sizes, now
            if now > min(progress_at + STALL_SECONDS, started_at + MAX_FLUSH_SECONDS):
                logger.warning(
                    "stopping although the cache is not flushed; %.1f MiB are queued",
                    sum(queue_sizes) / 2**20,
                )
                return
            await asyncio.sleep(_POLL_SECONDS)

    def _set_empty_report_count(self, count: int) -> None:
        self._empty_report_count = count
        self._gauges[_UNLISTED_GAUGE] = float(count < _EMPTY_REPORT_COUNT)

    def _list_dependent_servers(self) -> list[dict[str, float]]:
        """Return the gauges of this server and its voting peers, if a stop ends their majority."""
        status = self._driver.get_status()
        heartbeats = [status.heartbeats[peer] for peer in status.connected_peers]
        servers = [self._gauges, *(each.gauges for each in heartbeats if each.voting)]
        running_count = sum(not gauges.get(_STOPPING_GAUGE) for gauges in servers)
        majority = get_majority(len(self._driver.version.servers))
        return servers if running_count < majority <= len(servers) else []
