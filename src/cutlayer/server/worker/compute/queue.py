"""Gives a worker's batches their turns on its replica, and keeps the replica up to date."""

import asyncio
import contextlib
import heapq
import itertools
import logging
import math
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import NamedTuple, TypeVar

import torch

from cutlayer.model.layout import FlatArray
from cutlayer.model.losses import LabelCounts
from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.records import InputScaling, Restore
from cutlayer.protocol.tensors import Batch
from cutlayer.server.ipc.shared_memory import WeightsRing
from cutlayer.server.ipc.worker_messages import Computed, NewVersion, WeightsRef
from cutlayer.server.worker.compute.runner import (
    MAX_BLOCKING_SECONDS,
    ComputeRunner,
    defer_cancellation,
)
from cutlayer.server.worker.compute.slot_pool import SlotPool
from cutlayer.server.worker.node_link import NodeLink, PendingRequest
from cutlayer.state.ledger import Step
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.replay_loss import ReplayBatch
from cutlayer.tail.replica import Replica, StepOutput

MIN_OVERDUE_SECONDS = 1.0
FIRST_OVERDUE_SECONDS = 10.0
OVERDUE_FACTOR = 4
IO_ITERATIONS_PER_COMPUTATION = 6
BACKGROUND_COST_FACTOR = 20
"""Requests pass a waiting teacher pass for this multiple of its expected duration."""

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)

_OVERDUE_MESSAGE = "not applied: this worker is computing an unexpectedly slow batch"


class _Waiter(NamedTuple):
    due_at: float
    arrival_index: int
    turn: asyncio.Future[bool]
    is_retryable: bool


class ComputeQueue:
    """Turns go by arrival time plus expected cost, so small batches pass large ones briefly.

    A client that is `lag_row_count` rows behind its fair share passes that many rows.

    A computation `is_overdue` after OVERDUE_FACTOR times its expected duration. It continues, and
    other requests are refused, so that they fail over (journal/slow-batches.md).

    After a device-side assertion every CUDA call of a process fails. The batch that met the error
    is rejected, later ones are sent elsewhere, and `device_error` tells the worker to exit.
    """

    def __init__(
        self,
        replica: Replica,
        link: NodeLink,
        weights: WeightsRing,
        slots: FlatArray,
        runner: ComputeRunner,
    ) -> None:
        self.busy_since: float | None = None
        self.is_overdue = False
        self.device_error: Exception | None = None
        self.input_dtype = replica.input_dtype
        self._replica = replica
        self._link = link
        self._weights = weights
        self._slots = SlotPool(slots, self._submit_slot)
        self._base: NewVersion | None = None
        self._restores: tuple[Restore, ...] = ()
        self._committed: WeightsRef | None = None
        self._waiting: list[_Waiter] = []
        self._arrivals = itertools.count()
        self._is_taken = False
        self.seconds_per_row: float | None = None
        self._runner = runner
        link.on_step_end = self._release_slot

    async def train(
        self,
        request: PendingRequest,
        client: str,
        step_id: int,
        batch: Batch,
        label_counts: LabelCounts,
        scaling: InputScaling | None = None,
        reference_rms: float = 0.0,
        *,
        lag_row_count: int = 0,
    ) -> tuple[StepOutput, Step]:
        """Take the local step, and hand its gradient to the node."""
        row_count = len(batch.activations)

        def train(slot: FlatArray, accumulate: bool) -> StepOutput:
            nonlocal scaling
            scaling = self._replica.update_scaling(scaling, batch.activations, reference_rms)
            return self._replica.train(batch, label_counts, slot, accumulate, scaling)

        async with self._acquire_replica(row_count - lag_row_count, is_retryable=True):
            await self._rebase(row_count)
            request.raise_if_failed()
            with self._slots.lock_open_slot() as (slot, accumulate):
                output = None
                try:
                    with self._link.stage_times.measure("compute"):
                        compute = partial(train, slot, accumulate)
                        output = await self._run(row_count, compute, is_training=True)
                    request.raise_if_failed()
                except BaseException as error:
                    self._base = None
                    if output is not None or not isinstance(error, InvalidBatchError):
                        self._slots.has_replay = False  # The sum may include this step.
                    raise
                step = Step(
                    client=client,
                    step_id=step_id,
                    digest=batch.digest,
                    row_count=row_count,
                    label_counts=output.label_counts,
                    loss=output.loss,
                    clipped=output.clipped,
                    time=time.time(),
                    input_scaling=scaling,
                )
                self._slots.add_step(request.request_id, step)
            return output, step

    async def replay_rows(
        self, row_count: int, draw_replay_batch: Callable[[int], ReplayBatch | None]
    ) -> None:
        """Replay cached rows before any waiting batch. Their gradient joins the next step.

        Replay that trails the live batches makes the tail oscillate (journal/replay-shares.md).
        """

        @convert_allocation_failure()
        def replay_rows(slot: FlatArray, accumulate: bool) -> bool:
            replay = draw_replay_batch(row_count)
            return replay is not None and self._replica.replay_rows(replay, slot, accumulate)

        async with self._acquire_replica(-math.inf, is_retryable=False):
            await self._rebase(row_count)
            with self._slots.lock_open_slot() as (slot, accumulate):
                # If the slot's steps fail during the pass, the pool resets `has_replay`.
                self._slots.has_replay, is_written = True, False
                try:
                    is_written = await self._run(row_count, partial(replay_rows, slot, accumulate))
                finally:
                    self._slots.has_replay &= accumulate or is_written

    def discard_replay(self) -> None:
        """Drop a replay gradient that waits for the next step, or is being computed."""
        if self._slots.has_replay:
            self._slots.has_replay, self._base = False, None

    async def run_committed(
        self,
        row_count: int,
        compute: Callable[[Replica], ResultT],
        *,
        is_retryable: bool = False,
        lag_row_count: int = 0,
    ) -> tuple[ResultT, NewVersion]:
        """Call `compute` with the latest committed weights loaded, and return their version.

        With `is_retryable`, raises UnavailableError instead of waiting for an overdue computation.
        """
        async with self._acquire_replica(row_count - lag_row_count, is_retryable):
            while (version := self._link.version).weights != self._committed:
                self._committed = None
                if self._replica.has_one_instance:
                    self._base = None
                read = partial(self._weights.read, version.weights, self._replica.load_committed)
                if await self._run(row_count, read):
                    self._committed = version.weights
                else:
                    await self._link.wait_for_version_after(version)
            return await self._run(row_count, partial(compute, self._replica)), version

    def _submit_slot(self, computed: Computed) -> None:
        try:
            self._replica.flush_slot()
        except torch.AcceleratorError as error:
            self.device_error = error  # The worker exits, and its node withdraws the steps.
        else:
            self._link.send(computed)

    def _release_slot(self, request_id: int) -> None:
        if self._slots.remove_step(request_id):
            self._base = None

    async def _rebase(self, row_count: int) -> None:
        """Make the replica the latest version plus the local steps that are still unmerged."""
        while (version := self._link.version) is not self._base:
            if version.restores != self._restores:
                self._restores = version.restores
                self.discard_replay()  # It was computed on weights that are now rolled back.
            rebase = partial(
                self._replica.rebase,
                unmerged_slots=self._slots.list_unmerged_slots(),
                merged_sample_count=version.sample_count,
            )
            self._base = version
            if self._replica.has_one_instance:
                self._committed = None
            read = partial(self._weights.read, version.training_weights, rebase)
            try:
                if await self._run(row_count, read):
                    return
            except BaseException:
                self._base = None
                raise
            await self._link.wait_for_version_after(version)

    async def _run(
        self, row_count: int, compute: Callable[[], ResultT], is_training: bool = False
    ) -> ResultT:
        if self.device_error:
            raise UnavailableError("not applied: this worker's device has failed")
        started_at = self.busy_since = time.monotonic()
        estimate = self.seconds_per_row
        try:
            result = await self._watch_computation(compute, estimate and estimate * row_count)
        except torch.OutOfMemoryError as error:
            logger.error("%d rows did not fit the device; lower --workers: %s", row_count, error)
            raise UnavailableError(
                "not applied: this worker's device is out of memory, or a CUDA library failed"
            ) from None
        except torch.AcceleratorError as error:
            self.device_error = error
            raise InvalidBatchError(f"the device failed on this batch: {error!r}") from error
        finally:
            self.busy_since = None
        if is_training:
            observed = (time.monotonic() - started_at) / row_count
            if estimate is not None:
                # One outlier must not raise the limit by which the next one is overdue.
                observed = (3 * estimate + min(observed, OVERDUE_FACTOR * estimate)) / 4
            self.seconds_per_row = observed
        return result

    async def _watch_computation(
        self, compute: Callable[[], ResultT], expected_seconds: float | None
    ) -> ResultT:
        overdue_seconds, is_short = FIRST_OVERDUE_SECONDS, False
        if expected_seconds is not None:
            overdue_seconds = max(MIN_OVERDUE_SECONDS, OVERDUE_FACTOR * expected_seconds)
            is_short = expected_seconds < MAX_BLOCKING_SECONDS
        timer = asyncio.get_running_loop().call_later(overdue_seconds, self._refuse_waiters)
        try:
            return await defer_cancellation(self._runner.submit(compute, is_short=is_short))
        finally:
            timer.cancel()
            self.is_overdue = False

    def _refuse_waiters(self) -> None:
        logger.warning("a computation is overdue; refusing other batches until it ends")
        self.is_overdue = True
        for waiter in self._waiting:
            if waiter.is_retryable and not waiter.turn.done():
                waiter.turn.set_result(False)

    @contextlib.asynccontextmanager
    async def _acquire_replica(self, row_count: float, is_retryable: bool) -> AsyncIterator[None]:
        if self.is_overdue and is_retryable:
            raise UnavailableError(_OVERDUE_MESSAGE)
        with self._link.stage_times.measure("queue") if is_retryable else contextlib.nullcontext():
            if self._is_taken and not await self._wait_for_replica(row_count, is_retryable):
                raise UnavailableError(_OVERDUE_MESSAGE)
        self._is_taken = True
        try:
            yield
        finally:
            self._release_replica(IO_ITERATIONS_PER_COMPUTATION)

    async def _wait_for_replica(self, row_count: float, is_retryable: bool) -> bool:
        """Return False if the turn is refused."""
        turn: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        cost = row_count * self.seconds_per_row if self.seconds_per_row else 0.0
        due_at = time.monotonic() + cost * (1 if is_retryable else BACKGROUND_COST_FACTOR)
        heapq.heappush(self._waiting, _Waiter(due_at, next(self._arrivals), turn, is_retryable))
        try:
            return await turn
        except asyncio.CancelledError:
            if not turn.cancelled() and turn.result():
                self._release_replica(0)
            raise

    def _release_replica(self, iteration_count: int) -> None:
        """Let the event loop run first: replies and uploads each need several iterations."""
        if iteration_count:
            asyncio.get_running_loop().call_soon(self._release_replica, iteration_count - 1)
            return
        while self._waiting:
            if not (turn := heapq.heappop(self._waiting).turn).done():
                turn.set_result(True)
                return
        self._is_taken = False
