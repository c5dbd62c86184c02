"""A batch in a worker: upload, admission, computation and acknowledgement."""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import torch
from aiohttp import web

from cutlayer.protocol import api, errors
from cutlayer.protocol.records import Identity, InputScaling, LedgerEntry
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import (
    Batch,
    decode_batch,
    encode_gradient,
    encode_tensor,
    get_max_body_size,
    read_row_count,
)
from cutlayer.replay.admission import Selection
from cutlayer.server.ipc import worker_messages as messages
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.http.flow_control import Credit, FlowControl
from cutlayer.server.worker.http.release_service import ReleaseCall
from cutlayer.server.worker.http.uploads import Upload
from cutlayer.server.worker.label_monitor import LabelMonitor
from cutlayer.server.worker.node_link import NodeLink, PendingRequest
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.state.ledger import EMPTY_ENTRY, record_step
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.replica import Replica

MAX_PROGRESS_SILENCE_SECONDS = 0.5
"""A batch advances only while the node runs. After this silence its client gets no frames."""
MAX_WINDOW_ROW_COUNT = 384
MAX_WINDOW_BYTES = 128 << 20
MAX_WINDOW_SECONDS = 2.0
"""The window's steps are admitted, and a resend of one waits for it, so they must end soon."""
MIN_WINDOW_ROW_COUNT = 5

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Caller:
    """What a request's certificate and headers say of its client.

    Only a client that `applies_offsets` to releases and exports gets fitted offsets.
    With cross_entropy, `applies_softmax_offsets` says so.
    """

    identity: Identity
    receipt: str
    was_acknowledged: bool
    applies_offsets: bool = False
    applies_softmax_offsets: bool = False


@dataclass(eq=False)
class BatchJob:
    """A step, or a prediction if `step_id` is 0.

    `entry` is the client's ledger entry as it is once this step has committed. `cache_rows` enter
    the cache then.
    """

    caller: Caller
    step_id: int
    body_size: int
    credit: Credit
    upload: Upload
    request: PendingRequest
    started_at: float = field(default_factory=time.monotonic)
    computed_at: float = 0.0
    entry: LedgerEntry = EMPTY_ENTRY
    reference_scaling: InputScaling | None = None
    should_fit_offsets: bool = False
    should_track_shift: bool = False
    unshared_classes: tuple[int, ...] = ()
    has_trained: bool = False
    cache_rows: Selection | None = None
    loss: float = 0.0
    move_to: int | None = None
    release_call: ReleaseCall | None = None


class BatchService:
    """Call `open_job`, `compute_tensors` and `wait_for_commit` in turn, and always `close_job`."""

    def __init__(
        self,
        settings: TaskSettings,
        link: NodeLink,
        queue: ComputeQueue,
        cache: WorkerCache,
        label_monitor: LabelMonitor,
    ) -> None:
        self._label_monitor = label_monitor
        self._link = link
        self._queue = queue
        self._cache = cache
        self._flow = FlowControl(self._get_window_size)
        self._uncomputed_jobs: set[BatchJob] = set()
        self._load = messages.Load()
        self._unreported_clients: set[str] = set()
        self.set_limits(settings)

    def set_limits(self, settings: TaskSettings) -> None:
        self._settings = settings
        self.max_body_size = get_max_body_size(settings)
        self._row_size = 4 * math.prod(settings.activation_shape)
        self._max_window_size = min(MAX_WINDOW_ROW_COUNT, MAX_WINDOW_BYTES // self._row_size)

    def take_report(self) -> messages.Alive:
        clients, self._unreported_clients = self._unreported_clients, set()
        load, self._load = self._load, messages.Load()
        load.queued_clients = {
            job.caller.identity.name for job in self._uncomputed_jobs if not job.upload.is_reading
        }
        stage_seconds = self._link.stage_times.take_all()
        return messages.Alive(
            self._link.request_count, stage_seconds, self._queue.is_overdue, clients, load
        )

    def refuse_waiting_jobs(self) -> None:
        """End each wait for credit that can lead to no answer. Call this periodically."""
        self._flow.move_slow_transfers()
        for job in self._uncomputed_jobs:
            if reason := self._link.unavailable_reason or job.upload.content.exception():
                self._flow.refuse_waiter(job.credit, str(reason) or "the connection was lost")

    def record_caller(self, caller: Caller) -> None:
        """TLS decrypts a batch before any check. The node replaces this worker if it was late."""
        self._unreported_clients.add(caller.identity.name)

    async def verify_caller(self, caller: Caller) -> None:
        """Raise unless `caller` is active. Afterwards this worker has the latest settings."""
        request = self._link.open_request()
        try:
            self._link.send(
                messages.AdmissionRequest(
                    request.request_id, caller.identity, 0, b"", caller.receipt, row_count=1
                )
            )
            await request.receive(messages.Admitted)
        finally:
            self._link.close_request(request)

    def has_advanced_since(self, job: BatchJob, started_at: float) -> bool:
        is_node_running = self._link.silence_seconds < MAX_PROGRESS_SILENCE_SECONDS
        return is_node_running and not job.upload.has_stalled_since(started_at)

    def open_job(
        self, caller: Caller, step_id: int, body_size: int, request: web.BaseRequest
    ) -> BatchJob:
        identity = caller.identity
        credit = self._flow.open_credit(identity.name, body_size, identity.key_fingerprint)
        if request.transport:
            credit.abort_connection = request.transport.abort
        upload = Upload(request.content, is_contended=lambda: credit.pool.upload_waiters)
        return BatchJob(caller, step_id, body_size, credit, upload, self._link.open_request())

    def mark_answered(self, job: BatchJob) -> None:
        """The reply is sent, so only the job's rows for the cache remain in memory."""
        if job.computed_at:
            job.credit.transfer_seconds += time.monotonic() - job.computed_at
        self._flow.mark_answered(job.credit, _count_cache_bytes(job))

    def close_job(self, job: BatchJob) -> None:
        job.cache_rows = None
        self.mark_answered(job)
        self._link.close_request(job.request)

    async def compute_tensors(
        self, job: BatchJob, previous: BatchJob | None = None
    ) -> tuple[Sequence[memoryview], messages.NewVersion]:
        """Read the batch, and return its encoded gradient or outputs, and a committed version.

        `previous` is the preceding step of the same stream, which may still be pending.
        """
        self._uncomputed_jobs.add(job)
        try:
            with _report_lack_of_memory(errors.UnavailableError, "not applied"):
                batch = await self._read_batch(job)
            parts, version = await self._compute_batch(job, batch, previous)
        finally:
            self._uncomputed_jobs.remove(job)
        job.computed_at = time.monotonic()
        self._record_demand(job)
        self._flow.release_rows(job.credit, sum(map(len, parts)) + _count_cache_bytes(job))
        return parts, version

    async def _read_batch(self, job: BatchJob) -> Batch:
        await self._validate_batch(job, partial(self._check_body_size, job.body_size))
        await self._flow.reserve_body(job.credit, self._row_size)
        granted_at = time.monotonic()
        try:
            body = await job.upload.read_body(job.body_size)
        finally:
            upload_seconds = job.credit.transfer_seconds = time.monotonic() - granted_at
        labeled = job.step_id > 0 or bool(job.release_call and job.release_call.label_counts)
        row_count = await self._validate_batch(job, partial(read_row_count, body, labeled=labeled))
        await self._flow.reserve_rows(job.credit, row_count)
        self._queue.max_fair_row_count = self._flow.get_max_pass_size()
        stage_seconds = self._link.stage_times.seconds
        stage_seconds["upload"].append(upload_seconds)
        stage_seconds["credit"].append(time.monotonic() - job.started_at - upload_seconds)
        dtype = self._queue.input_dtype if job.step_id else torch.float32
        return await self._validate_batch(
            job, partial(decode_batch, body, labeled=labeled, dtype=dtype)
        )

    async def _compute_batch(
        self, job: BatchJob, batch: Batch, previous: BatchJob | None
    ) -> tuple[Sequence[memoryview], messages.NewVersion]:
        checked_settings = self._settings
        self._link.send(
            messages.AdmissionRequest(
                request_id=job.request.request_id,
                identity=job.caller.identity,
                step_id=job.step_id,
                digest=batch.digest,
                receipt=job.caller.receipt,
                row_count=len(batch.activations),
                was_acknowledged=job.caller.was_acknowledged,
                previous_request_id=previous.request.request_id if previous else None,
                waited_seconds=time.monotonic() - job.started_at - job.credit.transfer_seconds,
            )
        )
        with self._link.stage_times.measure("admission"):
            admitted = await job.request.receive(messages.Admitted)
        if self._settings != checked_settings:
            if admitted.is_new:
                self._link.send(messages.Abandoned(job.request.request_id))
            raise errors.UnavailableError("not applied: the task's settings have just changed")
        job.entry, job.move_to = admitted.entry, admitted.move_to
        job.reference_scaling = admitted.reference_scaling
        caller, is_multilabel = job.caller, self._settings.is_multilabel
        applies_offsets = (
            caller.applies_offsets if is_multilabel else caller.applies_softmax_offsets
        )
        job.should_fit_offsets = admitted.can_store_offsets and applies_offsets
        job.should_track_shift = admitted.can_store_recent_counts
        job.unshared_classes = admitted.unshared_classes
        with _report_lack_of_memory(errors.OutcomeUnknownError, "outcome unknown"):
            if admitted.is_new:
                return await self._train_batch(job, batch, previous), self._link.version
            return await self._compute_on_committed_weights(job, batch)

    async def wait_for_commit(self, job: BatchJob) -> messages.NewVersion | None:
        """Return the first version with the step, or None if the job trained nothing."""
        if not job.has_trained:
            return None
        version = await job.request.receive(messages.NewVersion)
        stage_seconds, now = self._link.stage_times.seconds, time.monotonic()
        stage_seconds["commit"].append(now - job.computed_at)
        stage_seconds["step"].append(now - job.started_at)
        if job.cache_rows is not None:
            self._cache.add_committed_step(job.caller.identity.name, job.step_id, job.cache_rows)
        return version

    async def _validate_batch(
        self, job: BatchJob, check_batch: Callable[[TaskSettings], ResultT]
    ) -> ResultT:
        """A rejection is final, so it needs settings that are at least as new as the request."""
        with contextlib.suppress(errors.InvalidBatchError):
            return check_batch(self._settings)
        await self.verify_caller(job.caller)
        return check_batch(self._settings)

    def _check_body_size(self, body_size: int, settings: TaskSettings) -> None:
        if body_size > self.max_body_size:
            raise errors.BatchTooLargeError(
                f"the body has {body_size} bytes; send at most {self.max_body_size}, "
                f"which holds max_batch_size = {settings.max_batch_size} rows"
            )

    def _get_window_size(self) -> int:
        row_count = int(MAX_WINDOW_SECONDS / (self._queue.seconds_per_row or math.inf))
        return max(MIN_WINDOW_ROW_COUNT, min(row_count, self._max_window_size))

    def _record_demand(self, job: BatchJob) -> None:
        """Scale the rows by how much faster their client would be if it never waited."""
        credit = job.credit
        previous_at = credit.account.computed_at or job.started_at
        compute_seconds = credit.row_count * (self._queue.seconds_per_row or math.inf)
        pause_seconds = max(0.0, job.started_at - previous_at)
        active_seconds = pause_seconds + credit.transfer_seconds + compute_seconds
        slowdown = max(1.0, (job.computed_at - previous_at) / active_seconds)
        self._load.row_count += credit.row_count
        self._load.demanded_row_count += slowdown * credit.row_count

    async def _train_batch(
        self, job: BatchJob, batch: Batch, previous: BatchJob | None
    ) -> Sequence[memoryview]:
        try:
            if previous:
                # Another process may have used the failed step's ID, and this one must not follow.
                previous.request.raise_if_failed()
                job.entry = max(job.entry, previous.entry, key=lambda entry: entry.step_id)
            output, step = await self._queue.train(
                job.request,
                job.caller.identity.name,
                job.step_id,
                batch,
                job.entry.label_counts,
                job.entry.input_scaling,
                job.reference_scaling.expected_rms if job.reference_scaling else 0.0,
                fitted_offsets=job.entry.get_fitted_offsets(),
                should_fit_offsets=job.should_fit_offsets,
                unshared_classes=job.unshared_classes,
                recent_counts=(job.entry.recent_counts or ()) if job.should_track_shift else None,
                finish_tag=job.credit.finish_tag,
            )
        except BaseException:
            self._link.send(messages.Abandoned(job.request.request_id))
            raise
        job.has_trained, job.loss, job.computed_at = True, output.loss, time.monotonic()
        job.entry = record_step(job.entry, step, self._link.version.batch_count)
        self._label_monitor.add_batch(job.caller.identity.name, batch, output)
        self._cache.schedule_replay(job.caller.identity.name, len(batch.activations))
        job.cache_rows = self._cache.select_rows(
            job.caller.identity.name, batch, job.entry, output.replay_targets
        )
        self._link.stage_times.seconds["gradient"].append(job.computed_at - job.started_at)
        return encode_gradient(output.gradient, batch)

    async def _compute_on_committed_weights(
        self, job: BatchJob, batch: Batch
    ) -> tuple[Sequence[memoryview], messages.NewVersion]:
        row_count, finish_tag = len(batch.activations), job.credit.finish_tag
        if job.release_call:
            run_pass = await job.release_call.prepare_pass(batch)
            (parts, job.loss), version = await self._queue.run_committed(
                row_count, run_pass, is_retryable=True, finish_tag=finish_tag
            )
            return parts, version
        scaling = job.entry.input_scaling if job.entry.step_id else job.reference_scaling
        if not job.step_id:
            predict = partial(
                Replica.predict,
                activations=batch.activations,
                scaling=scaling,
                label_counts=job.entry.label_counts,
                fitted_offsets=job.entry.get_fitted_offsets(),
            )
            outputs, version = await self._queue.run_committed(
                row_count, predict, is_retryable=True, finish_tag=finish_tag
            )
            return encode_tensor("outputs", outputs, "float32"), version
        recompute = partial(
            Replica.recompute,
            batch=batch,
            label_counts=job.entry.label_counts,
            scaling=scaling,
            fitted_offsets=job.entry.get_fitted_offsets(),
            recent_counts=(job.entry.recent_counts or ()) if job.should_fit_offsets else (),
        )
        output, version = await self._queue.run_committed(
            row_count, recompute, is_retryable=True, finish_tag=finish_tag
        )
        job.loss = output.loss
        return encode_gradient(output.gradient, batch), version


def _count_cache_bytes(job: BatchJob) -> int:
    return sum(row.nbytes for row in job.cache_rows.rows) if job.cache_rows else 0


def create_result(job: BatchJob, version: messages.NewVersion) -> api.BatchResult:
    return api.BatchResult(
        step_id=job.step_id,
        version=version.number,
        receipt=version.receipt,
        loss=job.loss,
        duplicate=job.step_id > 0 and not job.has_trained,
        last_step_id=job.entry.step_id,
        move_to=job.move_to,
        servers_revision=version.servers_revision,
    )


@contextlib.contextmanager
def _report_lack_of_memory(error_type: type[errors.CutlayerError], outcome: str) -> Iterator[None]:
    """Log a failed allocation, and raise an error on which the client sends the batch again."""
    try:
        with convert_allocation_failure():
            yield
    except torch.OutOfMemoryError as error:
        logger.error("a batch did not fit in memory; lower --workers or max_batch_size: %s", error)
        raise error_type(f"{outcome}: this worker is out of memory") from None
