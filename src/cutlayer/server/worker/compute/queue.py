"""Gives a worker's batches their turns on its replica, and keeps the replica up to date."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import torch
from msgspec import UNSET

from cutlayer.model.label_shift import RecentCounts
from cutlayer.model.layout import FlatArray
from cutlayer.model.losses import FittedOffsets, LabelCounts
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
from cutlayer.server.worker.compute.scheduler import ReplicaScheduler
from cutlayer.server.worker.compute.slot_pool import SlotPool
from cutlayer.server.worker.node_link import NodeLink, PendingRequest
from cutlayer.state.ledger import Step
from cutlayer.tail.allocation import (
    convert_allocation_failure,
    is_caused_by_input,
    is_lasting_failure,
)
from cutlayer.tail.replay_loss import ReplayBatch
from cutlayer.tail.replica import GroupOutput, Replica, StepInput, StepOutput

MIN_OVERDUE_SECONDS = 1.0
FIRST_OVERDUE_SECONDS = 10.0
FIRST_OVERDUE_SECONDS_PER_ROW = 1.0
OVERDUE_FACTOR = 4
OVERDUE_RECHECK_SECONDS = 0.25
MIN_CPU_SHARE = 0.02
"""A late computation that gets this share of a core counts as waiting for a busy CPU."""
MAX_GROUP_ROW_COUNT = 256
MAX_GROUP_SECONDS = 0.5
"""The expected duration of a shared pass, for which its first batch waits as well."""
MAX_FAILED_LOAD_COUNT = 5
BACKGROUND_COST_FACTOR = 20
"""Requests pass a waiting teacher pass for this multiple of its expected duration."""

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)

_DEVICE_MESSAGE = "not applied: this worker's device has failed"


@dataclass(eq=False)
class _QueuedStep:
    row_count: int
    request: PendingRequest
    client: str
    step_id: int
    inputs: StepInput
    result: asyncio.Future[tuple[StepOutput, Step]] = field(default_factory=asyncio.Future)
    queued_at: float = field(default_factory=time.monotonic)


@dataclass(eq=False)
class _QueuedReplay:
    row_count: int
    draw_batch: Callable[[int], ReplayBatch | None]


_Member = _QueuedStep | _QueuedReplay


class ComputeQueue:
    """Turns go by the `finish_tag` that FlowControl gives each batch.

    A step or replay batch that gets its turn computes the next waiting ones in the same pass. It
    never waits for more to arrive. Replay follows a pass, so
    `max_live_row_count` bounds how far it trails. `max_fair_row_count` keeps passes so short that
    clients with small batches get their share.

    A computation `is_overdue` after OVERDUE_FACTOR times its expected duration, unless it is only
    short of CPU time. It continues, and other requests are refused, so that they fail over.

    After a device-side assertion every CUDA call of a process fails. A batch that met the error
    alone is rejected, others are sent elsewhere, and `device_error` tells the worker to exit.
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
        self.device_error: Exception | None = None
        self.max_live_row_count = self.max_fair_row_count = math.inf
        self.input_dtype = replica.input_dtype
        self._replica = replica
        self._link = link
        self._weights = weights
        self._slots = SlotPool(slots, self._submit_slot)
        self._base: NewVersion | None = None
        self._restores: tuple[Restore, ...] = ()
        self._committed: WeightsRef | None = None
        self._scheduler = ReplicaScheduler[_Member]()
        self.seconds_per_row: float | None = None
        self.load_seconds = 0.0  # Of the latest load of committed weights.
        self._runner = runner
        link.on_step_end = self._release_slot

    @property
    def is_overdue(self) -> bool:
        return self._scheduler.is_overdue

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
        fitted_offsets: FittedOffsets = (),
        should_fit_offsets: bool = False,
        recent_counts: RecentCounts | None = None,
        unshared_classes: tuple[int, ...] = (),
        finish_tag: float = 0.0,
    ) -> tuple[StepOutput, Step]:
        """Take the local step, and hand its gradient to the node."""
        row_count = len(batch.activations)
        inputs = StepInput(
            batch,
            label_counts,
            scaling,
            reference_rms,
            fitted_offsets,
            should_fit_offsets,
            recent_counts,
            unshared_classes,
        )
        queued = _QueuedStep(row_count, request, client, step_id, inputs)
        try:
            await self._compute_member(queued, finish_tag)
            return await defer_cancellation(queued.result)
        finally:
            del queued.result  # Its exception's traceback holds `queued`.

    async def replay_rows(
        self, row_count: int, draw_replay_batch: Callable[[int], ReplayBatch | None]
    ) -> None:
        """Replay cached rows before any waiting batch. Their gradient joins the next step.

        Replay that trails the live batches makes the tail oscillate.
        """
        await self._compute_member(_QueuedReplay(row_count, draw_replay_batch), -math.inf)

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
        finish_tag: float = 0.0,
    ) -> tuple[ResultT, NewVersion]:
        """Call `compute` with the latest committed weights loaded, and return their version.

        With `is_retryable`, raises UnavailableError instead of waiting for an overdue computation.
        """
        queued_at = time.monotonic()
        if is_retryable:
            await self._scheduler.acquire(finish_tag, is_retryable)
            self._link.stage_times.seconds["queue"].append(time.monotonic() - queued_at)
        else:
            seconds = BACKGROUND_COST_FACTOR * row_count * (self.seconds_per_row or 0.0)
            await self._scheduler.acquire(math.inf, is_retryable, max_wait_seconds=seconds)
        try:
            failure_count = 0
            while (version := self._link.version).weights != self._committed:
                self._committed = None
                if self._replica.has_one_instance:
                    self._base = None
                read = partial(self._weights.read, version.weights, self._replica.load_committed)
                started_at = time.monotonic()
                if await self._run_computation(row_count, read):
                    self._committed = version.weights
                    self.load_seconds = time.monotonic() - started_at
                    break  # Newer versions may keep arriving during each load.
                await self._wait_for_new_weights(version, failure_count := failure_count + 1)
            return await self._run_computation(row_count, partial(compute, self._replica)), version
        finally:
            self._scheduler.release()

    async def _compute_member(self, member: _Member, tag: float) -> None:
        """Compute `member` and those behind it, unless an earlier caller takes it into its pass."""
        if await self._scheduler.acquire(tag, isinstance(member, _QueuedStep), member):
            try:
                await self._rebase_replica(member.row_count)
                await self._compute_group(
                    self._scheduler.take_group(member, self._is_group_allowed)
                )
            finally:
                self._scheduler.release()

    def _is_group_allowed(self, group: list[_Member]) -> bool:
        """Replayed rows weigh several times as much, so a local step takes one batch of them."""
        row_count = sum(member.row_count for member in group)
        replays = [member for member in group if isinstance(member, _QueuedReplay)]
        live_row_count = row_count - sum(replay.row_count for replay in replays)
        return (
            self._replica.should_group_batches
            # A step that arrived during the rebase may have been admitted on a newer version.
            and self._base is self._link.version
            and len(group) <= self._replica.group_limits.max_size
            and len(replays) <= 1
            and live_row_count <= min(self.max_live_row_count, self.max_fair_row_count)
            and row_count <= MAX_GROUP_ROW_COUNT
            and row_count * (self.seconds_per_row or math.inf) <= MAX_GROUP_SECONDS
        )

    async def _compute_group(self, group: list[_Member]) -> None:
        """Add the group's gradients to the open slot, and set the result of each of its steps."""
        steps = _remove_failed_steps([each for each in group if isinstance(each, _QueuedStep)])
        replay = next((each for each in group if isinstance(each, _QueuedReplay)), None)
        row_count = sum(each.row_count for each in (*steps, replay) if each)

        @convert_allocation_failure()
        def train_group(slot: FlatArray, accumulate: bool) -> tuple[GroupOutput, bool]:
            rows = replay.draw_batch(replay.row_count) if replay else None
            inputs = [step.inputs for step in steps]
            output = self._replica.train_group(inputs, rows, slot, accumulate)
            return output, rows is not None and not output.replay_error

        with self._slots.lock_open_slot() as (slot, accumulate):
            # If the slot's steps fail during the pass, the pool resets `has_replay`.
            self._slots.has_replay |= replay is not None
            started_at = time.monotonic()
            try:
                compute = partial(train_group, slot, accumulate)
                output, has_replay = await self._run_computation(
                    row_count, compute, is_training=bool(steps)
                )
                if any(step.request.error for step in steps):
                    raise UnavailableError("not applied: a step of the same pass was withdrawn")
            except Exception as error:
                self._base, self._slots.has_replay = None, False  # The sum may include the steps.
                is_ambiguous = self.device_error and len(group) > 1
                for step in _remove_failed_steps(steps):
                    step.result.set_exception(
                        UnavailableError(_DEVICE_MESSAGE) if is_ambiguous else error
                    )
                if not steps:
                    raise
                return
            self._slots.has_replay &= accumulate or has_replay
            if output.replay_error:
                logger.warning("skipped a replay batch: %s", output.replay_error)
            self._record_stages(steps, started_at)
            for step, outcome in zip(steps, output.steps, strict=True):
                self._record_step(step, outcome)

    def _record_stages(self, steps: list[_QueuedStep], started_at: float) -> None:
        """A step's computation is its rows' share of the pass, and the rest is a wait.

        Otherwise a busy server, whose passes are larger, would appear to have slower cores.
        """
        stage_seconds, now = self._link.stage_times.seconds, time.monotonic()
        row_count = sum(step.row_count for step in steps)
        for step in steps:
            compute_seconds = (now - started_at) * step.row_count / row_count
            stage_seconds["compute"].append(compute_seconds)
            stage_seconds["queue"].append(now - step.queued_at - compute_seconds)

    def _record_step(self, queued: _QueuedStep, output: StepOutput | Exception) -> None:
        if isinstance(output, torch.OutOfMemoryError):
            output = self._report_lack_of_memory(queued.row_count, output)
        if isinstance(output, Exception):
            self._base = None
            queued.result.set_exception(output)
            return
        step = Step(
            client=queued.client,
            step_id=queued.step_id,
            digest=queued.inputs.batch.digest,
            row_count=queued.row_count,
            label_counts=output.label_counts,
            loss=output.loss,
            clipped=output.clipped,
            time=time.time(),
            input_scaling=output.scaling,
            fitted_offsets=output.fitted_offsets or UNSET,
            recent_counts=output.recent_counts or UNSET,
        )
        self._slots.add_step(queued.request.request_id, step)
        queued.result.set_result((output, step))

    def _submit_slot(self, computed: Computed) -> None:
        try:
            self._replica.flush_slot()
        except torch.AcceleratorError as error:
            self.device_error = error
        if not self.device_error:  # Otherwise the worker exits, and its node withdraws the steps.
            self._link.send(computed)

    def _release_slot(self, request_id: int) -> None:
        if self._slots.remove_step(request_id):
            self._base = None

    async def _rebase_replica(self, row_count: int) -> None:
        """Make the replica the latest version plus the local steps that are still unmerged."""
        failure_count = 0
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
                if await self._run_computation(row_count, read):
                    return
            except BaseException:
                self._base = None
                raise
            self._base = None
            await self._wait_for_new_weights(version, failure_count := failure_count + 1)

    async def _wait_for_new_weights(self, overwritten: NewVersion, failure_count: int) -> None:
        """A worker that loads more slowly than versions commit must send its clients elsewhere."""
        if failure_count >= MAX_FAILED_LOAD_COUNT:
            self._scheduler.refuse_waiters()
            self._scheduler.is_overdue = False
            raise UnavailableError(
                "not applied: new versions replace the weights faster than this worker loads them"
            )
        await self._link.wait_for_version_after(overwritten)

    async def _run_computation(
        self, row_count: int, compute: Callable[[], ResultT], is_training: bool = False
    ) -> ResultT:
        if self.device_error:
            raise UnavailableError(_DEVICE_MESSAGE)
        started_at = self.busy_since = time.monotonic()
        estimate = self.seconds_per_row
        try:
            result = await self._watch_computation(compute, row_count)
        except torch.OutOfMemoryError as error:
            raise self._report_lack_of_memory(row_count, error) from None
        except torch.AcceleratorError as error:
            self.device_error = error
            if not is_caused_by_input(error):
                raise UnavailableError(_DEVICE_MESSAGE) from error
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

    async def _watch_computation(self, compute: Callable[[], ResultT], row_count: int) -> ResultT:
        overdue_seconds = max(FIRST_OVERDUE_SECONDS, FIRST_OVERDUE_SECONDS_PER_ROW * row_count)
        is_short = False
        if self.seconds_per_row is not None:
            expected_seconds = self.seconds_per_row * row_count
            overdue_seconds = max(MIN_OVERDUE_SECONDS, OVERDUE_FACTOR * expected_seconds)
            is_short = expected_seconds < MAX_BLOCKING_SECONDS
        loop, start_cpu_seconds = asyncio.get_running_loop(), self._runner.get_cpu_seconds()
        timer: asyncio.TimerHandle

        def check_progress(previous_cpu_seconds: float, interval: float) -> None:
            nonlocal timer
            cpu_seconds = self._runner.get_cpu_seconds()
            is_running = cpu_seconds - previous_cpu_seconds >= MIN_CPU_SHARE * interval
            if is_running and cpu_seconds - start_cpu_seconds < overdue_seconds:
                interval = OVERDUE_RECHECK_SECONDS
                timer = loop.call_later(interval, check_progress, cpu_seconds, interval)
            else:
                self._refuse_waiters()

        timer = loop.call_later(overdue_seconds, check_progress, start_cpu_seconds, overdue_seconds)
        try:
            return await defer_cancellation(self._runner.submit(compute, is_short=is_short))
        finally:
            timer.cancel()
            self._scheduler.is_overdue = False

    def _report_lack_of_memory(
        self, row_count: int, error: torch.OutOfMemoryError
    ) -> UnavailableError:
        logger.error("%d rows did not fit the device; lower --workers: %s", row_count, error)
        if is_lasting_failure(error):
            self.device_error = error
        return UnavailableError(
            "not applied: this worker's device is out of memory, or a CUDA library failed"
        )

    def _refuse_waiters(self) -> None:
        logger.warning("a computation is overdue; refusing other batches until it ends")
        self._scheduler.refuse_waiters()


def _remove_failed_steps(steps: list[_QueuedStep]) -> list[_QueuedStep]:
    """Give each step that the node has failed its own error, and return the others."""
    for step in steps:
        if step.request.error:
            step.result.set_exception(step.request.error.error.to_error())
    return [step for step in steps if not step.request.error]
