"""A server's side of the replay cache: it follows the versions and informs the workers."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

import msgspec

from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.protocol.errors import CutlayerError
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.quota import get_quota
from cutlayer.replay.sampling import ReadableBlock
from cutlayer.replay.shares import ShareTracker
from cutlayer.server.cache.erasure import Eraser
from cutlayer.server.cache.escrow import EscrowManager
from cutlayer.server.cache.health import HealthMonitor
from cutlayer.server.cache.local import LocalCache, LocalState
from cutlayer.server.cache.peers import CachePeers
from cutlayer.server.cache.repair import Repairer
from cutlayer.server.cache.replication import Replicator
from cutlayer.server.ipc.cache_host import CacheHost, ChangedClients, RowSource
from cutlayer.server.ipc.cache_messages import (
    KEY_RETENTION_SECONDS,
    CacheUpdate,
    ClientCache,
    DiscardRows,
    NodeInstruction,
    PlanUpdate,
    WorkerReport,
)
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.version import Version

CONFIRMATION_INTERVAL_SECONDS = 5.0
_RETRY_SECONDS = 0.1
_REPORT_DECODER = msgspec.msgpack.Decoder(WorkerReport)

logger = logging.getLogger(__name__)


class CacheService:
    """Implements `CacheListener`. Nothing here is on the commit path: a failed pass is repeated."""

    def __init__(self, host: CacheHost, cache_directory: Path) -> None:
        version = host.version
        self._host = host
        self._settings = host.settings
        self._local = LocalCache(cache_directory, host.index, version)
        self._peers = CachePeers(host, self._local)
        self._replicator = Replicator(host, self._peers, self._local)
        self._repairer = Repairer(self._peers, self._local)
        self._escrow = EscrowManager(self._peers, self._local)
        self._eraser = Eraser(self._peers, self._local, self._escrow)
        self._monitor = HealthMonitor(self._local)
        self._quota = get_quota(self._settings, version.clients)
        self._shares = ShareTracker(version.ledger)
        self._is_plan_stale = True
        self._observe_registry(version.clients)
        host.attach_listener(self)

    async def run(self) -> None:
        """Run until cancelled."""
        passes_and_intervals = (
            (self._eraser.erase_pending, 0.05),
            (self._replicator.spill_blocks, 0.1),
            (self._update_workers, 0.2),
            (self._repairer.recover_keys, 0.25),
            (self._repairer.fetch_blocks, 1.0),
            (self._repairer.verify_files, 1.0),
            (self._repairer.verify_initial_files, 0.25),
            (self._repairer.find_lost_blocks, 10.0),
            (self.expire_unlisted, 30.0),
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_majority())
            tasks.create_task(self._replicator.run())
            tasks.create_task(self._maintain_escrow_key())
            for run_pass, interval in passes_and_intervals:
                tasks.create_task(_repeat_pass(run_pass, interval))

    async def expire_unlisted(self) -> None:
        await self._local.expire_unlisted(self._escrow.rotate_key)

    def export_state(self) -> bytes:
        """Return the keys and queued blocks for a successor's `import_state`."""
        return msgspec.msgpack.encode((self._local.export_state(), self._monitor.health))

    def import_state(self, state: bytes) -> None:
        """Call this before `run`, after the predecessor's last write to the disk."""
        local_state, health = msgspec.msgpack.decode(state, type=tuple[LocalState, CacheHealth])
        self._local.import_state(local_state)
        self._monitor.health = health

    async def _maintain_escrow_key(self) -> None:
        while True:
            is_verified = await _try_pass(self._escrow.verify_key) and self._local.has_escrow_key
            await asyncio.sleep(CONFIRMATION_INTERVAL_SECONDS if is_verified else _RETRY_SECONDS)

    async def _watch_majority(self) -> None:
        """Drop the keys and plaintext when this server may be missing a tombstone."""
        while True:
            try:
                async with asyncio.timeout(KEY_RETENTION_SECONDS - CONFIRMATION_INTERVAL_SECONDS):
                    while not await _try_pass(self._peers.confirm_version):
                        await asyncio.sleep(_RETRY_SECONDS)
            except TimeoutError:
                logger.warning("no majority for %d s; holding no cache key", KEY_RETENTION_SECONDS)
                self._local.drop_keys()
                self._send_instruction(DiscardRows())
            else:
                await asyncio.sleep(CONFIRMATION_INTERVAL_SECONDS)

    def observe_version(self, version: Version, changed: ChangedClients) -> None:
        local = self._local
        previous, local.version = local.version, version
        self._is_plan_stale |= bool(changed.ledger or changed.clients)
        for client in changed.cache:
            local.changed_clients.add(client)
            if entry := previous.cache.get(client):
                local.free_evicted_rows(client, entry.retained_blocks)
        if self._settings != self._host.settings:
            self._settings = self._host.settings
            self._quota = get_quota(self._settings, version.clients)
            self._send_instruction(self._build_update(()))
        if clients := changed.clients:
            self._quota = get_quota(self._settings, version.clients)
            self._observe_registry(clients)
            self._send_changes()
        self._shares.observe_ledger(previous.ledger, version.ledger, changed.ledger)
        if self._shares.is_update_due:
            self._update_plan()

    def set_flushing(self, is_flushing: bool) -> None:
        if is_flushing:
            self._replicator.is_flushing.set()
        else:
            self._replicator.is_flushing.clear()
        self._send_instruction(self._build_update(()))

    def _observe_registry(self, clients: Iterable[str]) -> None:
        for client in clients:
            self._local.changed_clients.add(client)
            if self._local.has_left(client):
                self._local.client_states.pop(client, None)
                self._local.queue.remove_client(client)
                self._eraser.pending_clients.add(client)

    async def answer_peer(self, sender: int, payload: bytes) -> bytes:
        return await self._peers.answer_peer(payload)

    def handle_worker_report(self, payload: bytes, rows: RowSource) -> None:
        report = _REPORT_DECODER.decode(payload)
        if isinstance(report, NewBlock):
            with rows.consume_rows(report.offset, report.byte_count) as plaintext:
                self._replicator.add_block(report, plaintext)
        else:
            self._repairer.suspect_clients |= report.clients

    def start_worker(self, serial: int) -> None:
        self._send_instruction(self._build_update(self._local.version.clients), serial)
        self._send_instruction(PlanUpdate(self._shares.plan), serial)

    async def _update_workers(self) -> None:
        local = self._local
        self._send_changes()
        if self._is_plan_stale:
            self._update_plan()
        self._host.publish_health(self._monitor.update_health())
        self._host.update_gauges(
            {
                "cache_bytes": local.byte_count,
                "cache_complete": float(self._monitor.health.is_complete),
                "cache_keys": local.key_count,
                "cache_queued_bytes": local.queue.byte_count,
            }
        )

    def _update_plan(self) -> None:
        self._is_plan_stale = False
        records = self._local.version.clients.items()
        suspended = {client for client, record in records if record.state == "suspended"}
        self._shares.update_plan(self._local.version.ledger, suspended)
        self._send_instruction(PlanUpdate(self._shares.plan))

    def _send_changes(self) -> None:
        if clients := self._local.review_changed_clients():
            self._send_instruction(self._build_update(clients))

    def _send_instruction(self, message: NodeInstruction, serial: int | None = None) -> None:
        self._host.send_to_workers(msgspec.msgpack.encode(message), serial)

    def _build_update(self, clients: Iterable[str]) -> CacheUpdate:
        descriptions = {client: self._describe_client(client) for client in clients}
        is_flushing = self._replicator.is_flushing.is_set()
        return CacheUpdate(self._quota, self._local.queue.byte_count, descriptions, is_flushing)

    def _describe_client(self, client: str) -> ClientCache | None:
        local = self._local
        record, blocks = local.version.clients.get(client), local.get_blocks(client)
        if record and record.state != "active":
            return None
        entry = local.version.ledger.get(client, EMPTY_ENTRY)
        return ClientCache(
            readable_blocks=tuple(
                ReadableBlock(block, key.secret)
                for block in blocks
                if (key := local.get_key(client, block.key_id))
                and local.is_stored(client, block.block_id)
            ),
            block_count=len(blocks),
            listed_row_count=sum(block.row_count for block in blocks),
            queued_row_count=local.queue.count_rows(client),
            label_counts=entry.label_counts,
            fitted_offsets=entry.get_fitted_offsets(),
        )


async def _try_pass(run_pass: Callable[[], Awaitable[None]]) -> bool:
    with contextlib.suppress(CutlayerError):
        await run_pass()
        return True
    return False


async def _repeat_pass(run_pass: Callable[[], Awaitable[None]], interval: float) -> None:
    while True:
        is_complete = await _try_pass(run_pass)
        await asyncio.sleep(interval if is_complete else max(interval, 0.25))
