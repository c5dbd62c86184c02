"""A worker's side of the replay cache: it collects rows into blocks, and draws rows to replay."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from torch.nn.utils.rnn import pad_sequence

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.input_scaling import scale_activations
from cutlayer.model.losses import UNDIRECTED_TARGET
from cutlayer.protocol.bfloat16 import Array, view_as_array, view_as_tensor
from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.records import LedgerEntry, Restore
from cutlayer.protocol.task import ReplaySettings, Task
from cutlayer.protocol.tensors import Batch
from cutlayer.replay import sampling, shares
from cutlayer.replay.admission import Demand, NewBlock, RowCollector, Selection
from cutlayer.replay.block_queue import REFRESH_BYTE_COUNT, is_block_accepted
from cutlayer.replay.block_store import TAG_SIZE, BlockStore
from cutlayer.replay.quota import get_quota, is_budget_binding
from cutlayer.replay.rows import Floats, RowCodec, Rows
from cutlayer.server.ipc.cache_messages import (
    CacheUpdate,
    ClientCache,
    NodeInstruction,
    PlanUpdate,
    UnreadableRows,
    WorkerReport,
)
from cutlayer.server.worker.cache_link import CacheLink
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.tail.replay_loss import ReplayBatch
from cutlayer.tail.replica import Replica

_POLL_SECONDS = 0.1
_SEAL_RETRY_SECONDS = 1.0
_ROW_COUNT_MULTIPLE = 8
"""oneDNN generates code for each new row count of a pass, so replay must add few of them."""
_PASS_WEIGHT = 256
"""A pass weighs as much as this many live rows. With more, its local step could overshoot."""
_FIXED_RATIO_ROW_COUNT = 32
"""A fixed ratio waits until this many rows are pending, as each pass has a fixed cost."""
_MEASURED_ROW_COUNT = 16
"""Each replay pass first scores this many held-out rows of absent clients."""
_RESEAL_BYTE_COUNT = 2 * REFRESH_BYTE_COUNT
"""Stale blocks fill the node's queue up to this length, so they take precedence over refreshes."""
_MAX_COMPRESSION_RATIO = 8
_INSTRUCTION_DECODER = msgspec.msgpack.Decoder(NodeInstruction)

logger = logging.getLogger(__name__)


class WorkerCache:
    def __init__(
        self,
        task: Task,
        data_directory: Path,
        link: NodeLink,
        queue: ComputeQueue,
        replica: Replica,
        cache_link: CacheLink,
    ) -> None:
        output_shape = _find_output_shape(task, replica) if task.replay.ratio else None
        self._ratio = 0.0 if output_shape is None else task.replay.ratio
        self._settings = task.replay
        self._has_custom_loss = task.task.has_custom_loss
        self._plan = shares.ReplayPlan()
        self._replica = replica
        self._link = link
        self._queue = queue
        self._cache_link = cache_link
        self._generator = np.random.default_rng()
        self._codec = RowCodec(task.task, output_shape or (), replica.input_dtype == torch.bfloat16)
        self._uncompressed_row_size = self._codec.uncompressed_row_size + TAG_SIZE
        self._collector = RowCollector(self._codec, task.task.is_multilabel, self._generator)
        store = BlockStore(data_directory / "cache")
        self.sampler = sampling.ReplaySampler(self._codec, store, self._generator)
        self._clients: dict[str, ClientCache | None] = {}
        # Rows are collected, but not sealed, until the cache process sends the real quota.
        self._quota = get_quota(task.replay, {})
        self._has_update = asyncio.Event()
        self._is_flushing = self._is_drained = self._is_sealing = False
        self._queued_byte_count = 0
        self._pending_replay_row_count = 0.0
        self._pending_replay_weight = 0.0
        self._replay_tasks: set[asyncio.Task[None]] = set()
        self._restores: tuple[Restore, ...] = ()
        self._stale_blocks: dict[str, list[sampling.ReadableBlock]] = {}

    async def run(self, is_drained: Callable[[], bool]) -> None:
        """Run until the worker is drained, and has sent the rows that the quotas lack."""
        await self._has_update.wait()
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if clients := self.sampler.take_unreadable_clients():
                self._send_report(UnreadableRows(clients))
            self._is_drained = is_drained()
            if self._is_drained and not self.has_unsent_rows():
                return
            for client in self._collector.list_pending_clients(time.monotonic()):
                await self._collect_listed_positives(client)
                while taken := self._collector.take_block(
                    client, self._get_demand(client), time.monotonic()
                ):
                    self._is_sealing = True
                    await self._seal_block(client, *taken)
                    self._is_sealing = False
            if not self._is_flushing:
                await self._reseal_stale_block()

    def has_unsent_rows(self) -> bool:
        """Return whether this worker holds rows that a client's quota lacks."""
        return self._is_sealing or any(
            self._get_demand(client).missing_row_count
            for client in self._collector.list_pending_clients(time.monotonic())
        )

    async def _collect_listed_positives(self, client: str) -> None:
        blocks = (self._clients.get(client) or ClientCache()).readable_blocks
        listed_ids = {readable.block.block_id for readable in blocks}
        block_ids = self._collector.take_unsearched_block_ids(client, listed_ids)
        for readable in reversed(blocks):
            if readable.block.block_id in block_ids:
                rows = await asyncio.to_thread(self.sampler.read_rows, client, readable)
                if rows is not None:
                    self._collector.add_listed_positives(client, rows)

    def schedule_replay(self, client: str, live_row_count: float) -> None:
        """Count the rows of a live batch, and queue a replay pass if one is due."""
        if not self._ratio:
            return
        # A large batch weighs less than its rows, as in `schedule.get_batch_weight`.
        live_weight = min(live_row_count, math.sqrt(live_row_count * REFERENCE_BATCH_SIZE))
        if self._ratio == "auto":
            live_row_count = live_weight
            weight = self._plan.get_weight(client)
            ratio, live_rows_per_pass = shares.compute_ratio(weight), _PASS_WEIGHT / weight
        else:
            ratio, live_rows_per_pass = self._ratio, _FIXED_RATIO_ROW_COUNT / self._ratio
            # It sets only the number of rows, until a pass's weight would make its step overshoot.
            weight = self._plan.weight * min(1.0, _PASS_WEIGHT / live_rows_per_pass)
        self._queue.max_live_row_count = live_rows_per_pass
        self._pending_replay_row_count += ratio * live_row_count
        self._pending_replay_weight += weight * live_weight
        if self._pending_replay_row_count >= max(_ROW_COUNT_MULTIPLE, ratio * live_rows_per_pass):
            row_weight = self._pending_replay_weight / self._pending_replay_row_count
            row_count = int(self._pending_replay_row_count)
            row_count -= row_count % _ROW_COUNT_MULTIPLE
            self._pending_replay_row_count -= row_count
            self._pending_replay_weight -= row_count * row_weight
            task = asyncio.create_task(self._replay_rows(row_count, row_weight))
            self._replay_tasks.add(task)
            task.add_done_callback(self._replay_tasks.discard)

    async def _replay_rows(self, row_count: int, row_weight: float) -> None:
        try:
            await self._queue.replay_rows(row_count, partial(self._draw_replay_batch, row_weight))
        except (InvalidBatchError, UnavailableError) as error:
            logger.warning("skipped the replay of %d rows: %s", row_count, error)

    def _draw_replay_batch(self, row_weight: float, row_count: int) -> ReplayBatch | None:
        # The plan is stale while the cache process is down or hangs.
        draw_weights = self._plan.draw_weights | dict.fromkeys(self._link.inactive_clients, 0.0)
        self._measure_regression(draw_weights)
        return self._create_batch(self.sampler.draw_rows(row_count, draw_weights), row_weight)

    def _measure_regression(self, draw_weights: dict[str, float]) -> None:
        """Run only in a replay pass's turn, when the replica holds the local weights."""
        weights = {client: draw_weights.get(client, 0.0) for client in self._plan.absent_clients}
        batch = self._create_batch(self.sampler.draw_held_out_rows(_MEASURED_ROW_COUNT, weights), 0)
        if batch and batch.is_teacher_stale is not None and not batch.is_teacher_stale.all():
            try:
                self._replica.measure_regression(batch.select_rows(~batch.is_teacher_stale))
            except InvalidBatchError as error:
                logger.warning("skipped the held-out rows of absent clients: %s", error)

    def _create_batch(
        self, rows: sampling.ReplayRows | None, row_weight: float
    ) -> ReplayBatch | None:
        if rows is None:
            return None
        owners = [cache for owner in rows.owners if (cache := self._clients[owner])]
        if len(owners) < len(rows.owners):  # One left or was suspended while this thread read.
            return None
        offsets = [torch.tensor(owner.fitted_offsets) for owner in owners]
        fades = [self._plan.fades.get(owner, 0.0) for owner in rows.owners]
        return ReplayBatch(
            activations=view_as_tensor(rows.activations),
            teacher_outputs=torch.from_numpy(rows.teacher_outputs),
            targets=torch.from_numpy(rows.targets),
            owner_label_counts=torch.tensor([owner.label_counts for owner in owners]).float(),
            weights=torch.full((len(owners),), row_weight / REFERENCE_BATCH_SIZE),
            is_teacher_stale=torch.tensor(list(map(self.is_rolled_back, rows.teacher_versions))),
            owner_offsets=pad_sequence(offsets, batch_first=True)
            if any(map(len, offsets))
            else None,
            owner_fades=torch.tensor(fades) if any(fades) else None,
        )

    def select_rows(
        self,
        client: str,
        batch: Batch,
        entry: LedgerEntry,
        custom_targets: torch.Tensor | None = None,
    ) -> Selection | None:
        """Return the rows to cache once `batch` commits. The ledger entry `entry` includes it."""
        if not self._ratio or batch.labels is None:
            return None
        if entry.input_scaling and entry.input_scaling.mismatch_row_count:
            return None  # Oversized rows would displace the others' gradients in a replay pass.
        labels = batch.labels
        if self._has_custom_loss:
            labels = torch.full((len(labels), self._codec.target_count), UNDIRECTED_TARGET)
            # A tail may return further outputs in training, which are not cached.
            if custom_targets is not None and custom_targets.shape == labels.shape:
                labels = custom_targets
        return self._collector.select_rows(
            client,
            view_as_array(scale_activations(batch.activations, entry.input_scaling)),
            labels.numpy(),
            sample_count=entry.sample_count,
            demand=self._get_demand(client),
        )

    def add_committed_step(self, client: str, step_id: int, selection: Selection) -> None:
        demand = self._get_demand(client)
        self._collector.add_step(client, step_id, selection, demand=demand, now=time.monotonic())

    def get_readable_caches(self) -> dict[str, ClientCache]:
        return {name: each for name, each in self._clients.items() if each and each.readable_blocks}

    def set_settings(self, settings: ReplaySettings) -> None:
        """Follow the budget. A new `ratio` takes effect when the node replaces this worker."""
        self._settings = settings
        self._codec.compresses_rows = is_budget_binding(
            settings, self._quota, self._uncompressed_row_size
        )

    def handle_instruction(self, payload: bytes) -> None:
        instruction = _INSTRUCTION_DECODER.decode(payload)
        if isinstance(instruction, CacheUpdate):
            self._quota, self._queued_byte_count = instruction.quota, instruction.queued_byte_count
            self._is_flushing = instruction.is_flushing
            self.set_settings(self._settings)
            self._has_update.set()
            for client, cache in instruction.clients.items():
                previous, self._clients[client] = self._clients.get(client), cache
                blocks = cache.readable_blocks if cache else ()
                self.sampler.set_blocks(client, blocks)
                if previous and previous.readable_blocks and not blocks:
                    self._queue.discard_replay()  # The client has left or is suspended.
                self._update_stale_blocks(client)
                if cache is None:
                    self._collector.discard_client(client)
        elif isinstance(instruction, PlanUpdate):
            self._plan = instruction.plan
            self._replica.live_weight = self._plan.live_weight if self._ratio else 1.0
            self._replica.is_damping_enabled = bool(self._plan.absent_clients)
        else:
            for client in self._collector.list_clients():
                self._collector.discard_client(client)

    def reset_queued_counts(self) -> None:
        """A cache process's queue is lost if it crashes. Its successor reports the real counts."""
        for client, cache in self._clients.items():
            if cache:
                self._clients[client] = replace(cache, queued_row_count=0)

    def _get_demand(self, client: str) -> Demand:
        cache = self._clients.get(client, ClientCache())
        if cache is None:
            return Demand(0, 0, 0, False)
        row_sizes = [readable.block.row_size for readable in cache.readable_blocks]
        # The size of compressed rows is not known before a block is listed. A surplus is evicted.
        ratio = _MAX_COMPRESSION_RATIO if self._codec.is_compressing else 1
        row_size = max(row_sizes, default=self._uncompressed_row_size // ratio)
        row_limit = self._quota.get_row_limit(row_size)
        missing_count = max(0, row_limit - cache.listed_row_count - cache.queued_row_count)
        is_accepting = is_block_accepted(
            self._queued_byte_count, cache.queued_row_count, missing_count
        )
        if self._is_flushing or self._is_drained:
            # With a `block_count` of 0, a partial block is due after the shortest timeout.
            return Demand(row_limit, missing_count, 0, is_accepting and missing_count > 0)
        return Demand(row_limit, missing_count, cache.block_count, is_accepting)

    def is_rolled_back(self, version_number: int) -> bool:
        return any(each.has_rolled_back(version_number) for each in self._link.version.restores)

    def _update_stale_blocks(self, client: str) -> None:
        self._stale_blocks.pop(client, None)
        if self._restores and (cache := self._clients[client]):
            for readable in cache.readable_blocks:
                if self.is_rolled_back(readable.block.teacher_version):
                    self._stale_blocks.setdefault(client, []).append(readable)

    async def _reseal_stale_block(self) -> None:
        """Replace a block whose teacher was rolled back with the same rows under new outputs.

        Absent clients come first. Workers choose at random, and the first replacement is listed.
        """
        if self._restores != self._link.version.restores:
            self._restores = self._link.version.restores
            for client in self._clients:
                self._update_stale_blocks(client)
        if self._queued_byte_count > _RESEAL_BYTE_COUNT:
            return
        candidates = [
            (self._plan.draw_weights.get(client, 0.0), self._generator.random(), client)
            for client, blocks in self._stale_blocks.items()
            if blocks and (cache := self._clients[client]) and not cache.queued_row_count
        ]
        if candidates:
            *_, client = max(candidates)
            blocks = self._stale_blocks[client]
            # If the replacement is not listed, the client's next update adds the block again.
            stale = blocks.pop(self._generator.integers(len(blocks)))
            rows = await asyncio.to_thread(self.sampler.read_rows, client, stale)
            if rows is not None:
                await self._seal_block(client, stale.block.step_id, rows, stale.block.block_id)

    async def _seal_block(
        self, client: str, step_id: int, rows: Rows, replaced_block_id: str = ""
    ) -> None:
        """Add the committed tail's outputs, and hand the block to the cache process."""
        version_number = await self._add_committed_views(client, rows)
        if version_number is None:
            return
        if cache := self._clients.get(client, ClientCache()):
            queued_row_count = cache.queued_row_count + len(rows)
            self._clients[client] = replace(cache, queued_row_count=queued_row_count)
            content = self._codec.serialize_rows(rows)
            self._queued_byte_count += len(content)
            offset = self._cache_link.rows.append(content)
            self._send_report(
                NewBlock(
                    client,
                    step_id,
                    len(rows),
                    offset,
                    len(content),
                    version_number,
                    replaced_block_id,
                )
            )

    async def _add_committed_views(self, client: str, rows: Rows) -> int | None:
        """Return the version's number. An overloaded worker retries: no other has these rows.

        Each retry halves the rows of a pass, because a whole block may not fit the device.
        """
        pass_count = 1
        while self._clients.get(client, ClientCache()):
            try:
                add_views = partial(self._add_views, rows, pass_count)
                return (await self._queue.run_committed(len(rows), add_views))[1].number
            except UnavailableError as error:
                logger.warning("postponed a cache block of %r: %s", client, error)
                pass_count = max(1, min(2 * pass_count, len(rows) // 2))  # A tail may need 2 rows.
                await asyncio.sleep(_SEAL_RETRY_SECONDS)
            except InvalidBatchError as error:
                logger.warning("skipped a cache block of %r: %s", client, error)
                break
        return None

    def _add_views(self, rows: Rows, pass_count: int, replica: Replica) -> None:
        def predict(activations: Array) -> Floats:
            batches = view_as_tensor(activations).tensor_split(pass_count)
            outputs = torch.cat([replica.predict(each, is_teacher=True) for each in batches])
            if outputs.shape != rows["outputs"][:, 0].shape:
                raise InvalidBatchError(f"the tail's outputs have shape {tuple(outputs.shape)}")
            return outputs.numpy()

        self._codec.add_views(rows, predict, self._generator)

    def _send_report(self, report: WorkerReport) -> None:
        self._cache_link.send(msgspec.msgpack.encode(report))


def _find_output_shape(task: Task, replica: Replica) -> tuple[int, ...] | None:
    """Return the shape of a row's outputs. Under a custom loss only the tail knows it."""
    if not task.task.has_custom_loss:
        return (task.task.class_count,)
    try:
        outputs = replica.predict(torch.rand(3, *task.task.activation_shape))
    except InvalidBatchError as error:
        logger.warning("replay is off: %s", error)
        return None
    if outputs.shape[:1] != (3,):
        logger.warning("replay is off: 3 rows gave outputs of shape %s", tuple(outputs.shape))
        return None
    return tuple(outputs.shape[1:])
