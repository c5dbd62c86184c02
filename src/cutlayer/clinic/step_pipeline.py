"""Runs a head on batches and sends them as consecutive pending steps."""

import contextlib
import math
import sys
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator

from torch import Tensor, nn
from torch.jit import ScriptModule

from cutlayer.client.client import Client
from cutlayer.client.steps.pending_step import AsyncPendingStep
from cutlayer.client.steps.sender import SendMode
from cutlayer.clinic.classifier import run_head
from cutlayer.clinic.models import lock_head
from cutlayer.clinic.running_statistics import BufferSnapshot
from cutlayer.protocol.errors import (
    BatchTooLargeError,
    CutlayerError,
    StepConflictError,
    StepExpiredError,
)
from cutlayer.protocol.task import ClinicSettings
from cutlayer.system.runtime import raise_heap_thresholds
from cutlayer.transport.background_loop import LoopCall
from cutlayer.transport.blocking import wait_for_result

_LATENCY_SAMPLE_COUNT = 3
_MOMENTUM = 0.9
_WARMUP_STEP_COUNT = 20
_STANDARD_LAYER_PACKAGES = ("torch.nn.modules.", "torchvision.models.", "cutlayer.")

_Submission = tuple[Tensor, Tensor, LoopCall[AsyncPendingStep]]
_Steps = Generator[tuple[Tensor, Tensor, AsyncPendingStep]]


class WeightPredictor:
    """Most of Adam's next update is its momentum, and so a repetition of the last update."""

    def __init__(self, head: nn.Module) -> None:
        self._head = head
        self._previous_weights: dict[str, Tensor] = {}

    def predict_weights(self) -> dict[str, Tensor]:
        """Return the weights expected after the next update. Call it once per update.

        They are copies, so a backward pass through them stays valid after that update. A
        parameter that several layers share has a name in each of them.
        """
        weights = {}
        for name, parameter in self._head.named_parameters():
            current = parameter.detach().clone()
            last_update = current - self._previous_weights.get(name, current)
            weights[parameter] = parameter + _MOMENTUM * last_update
            self._previous_weights[name] = current
        return {
            name: weights[parameter]
            for prefix, layer in self._head.named_modules()
            for name, parameter in layer.named_parameters(prefix, False, remove_duplicate=False)
        }


class StepPipeline:
    """With overlap, batch k+1 is computed and sent before gradient k is applied.

    It then uses a prediction of the head's next weights. Overlap is on with `overlap_steps`, and
    while gradients keep taking longer than `overlap_above_seconds`.
    """

    def __init__(self, client: Client, head: nn.Module, settings: ClinicSettings) -> None:
        raise_heap_thresholds()
        self.wait_seconds = 0.0
        self.first_failed_id = sys.maxsize
        self._next_step_id = 1
        self._max_row_count = 0
        self._client = client
        self._head = head
        self._settings = settings
        # The buffers before each forward pass whose step has no answer yet.
        self._snapshots: deque[BufferSnapshot] = deque()
        self._latencies = deque([0.0], maxlen=_LATENCY_SAMPLE_COUNT)
        # TorchScript, and layers that recompute in the backward pass, cannot use copied weights.
        self._has_standard_layers = all(
            type(layer).__module__.startswith(_STANDARD_LAYER_PACKAGES) for layer in head.modules()
        )

    def run_steps(
        self,
        batches: Iterable[tuple[Tensor, Tensor]],
        first_step_id: int,
        record_digest: Callable[[bytes], None] | None = None,
    ) -> _Steps:
        """Yield the activations, the labels and the gradient of each step, and then flush.

        It ends early if another process has used a step ID, or if the operator has lowered
        `max_batch_size`. After the end, every yielded step before `first_failed_id` is
        acknowledged. `record_digest` precedes each upload. If it raises or is closed, the head's
        buffers are as before the first batch without an answer. Images beyond a batch's labels
        pass through the head, and are not sent.
        """
        self.wait_seconds, self.first_failed_id = 0.0, sys.maxsize
        self._next_step_id, self._max_row_count = first_step_id, 0
        submissions: deque[_Submission] = deque()
        predictor = WeightPredictor(self._head)
        try:
            for step_id, (images, labels) in enumerate(batches, first_step_id):
                self._max_row_count = max(self._max_row_count, len(labels))
                overlaps = self._should_overlap()
                if not overlaps:
                    yield from self._receive_gradients(submissions, 0)
                    predictor = WeightPredictor(self._head)
                with lock_head(self._head):
                    weights = predictor.predict_weights() if overlaps else None
                    self._snapshots.append(snapshot := BufferSnapshot(self._head))
                    activations = run_head(self._head, images, weights)
                    snapshot.undo_nonfinite_pass(activations)
                if len(labels) < len(images):
                    activations = activations[: len(labels)]
                mode = SendMode.PENDING if step_id == first_step_id else SendMode.PIPELINED
                future = self._client.start_submission(
                    activations, labels, step_id, mode, record_digest
                )
                submissions.append((activations, labels, future))
                yield from self._receive_gradients(submissions, int(overlaps))
                if self.first_failed_id <= step_id:
                    break
            yield from self._receive_gradients(submissions, 0)
            with self._record_wait():
                self._client.flush(math.inf)
        finally:
            for *_, future in reversed(submissions):
                future.cancel()
            if self._snapshots:
                with lock_head(self._head):
                    self._snapshots[0].restore_buffers()
                self._snapshots.clear()

    def _should_overlap(self) -> bool:
        if isinstance(self._head, ScriptModule):
            return False
        is_slow = min(self._latencies) > self._settings.overlap_above_seconds
        # A new head's first updates are large and unpredictable.
        is_safe = self._has_standard_layers and self._next_step_id > _WARMUP_STEP_COUNT
        return self._settings.overlap_steps or (is_slow and is_safe)

    def _receive_gradients(self, submissions: deque[_Submission], remaining_count: int) -> _Steps:
        while len(submissions) > remaining_count:
            (activations, labels, future), step = submissions.popleft(), None
            with self._record_wait():
                step = wait_for_result(future)
            self._snapshots.popleft()
            if step:
                self._latencies.append(step.gradient_seconds)
                self._next_step_id = step.step_id + 1
                yield activations, labels, step

    @contextlib.contextmanager
    def _record_wait(self) -> Iterator[None]:
        """Add to `wait_seconds`, and turn a recoverable error into `first_failed_id`."""
        started_at = time.monotonic()
        try:
            yield
        except CutlayerError as error:
            if not self._is_recoverable(error):
                raise
            failed_ids = (self._next_step_id, *error.unapplied_step_ids, *error.unknown_step_ids)
            self.first_failed_id = min(self.first_failed_id, *failed_ids)
        self.wait_seconds += time.monotonic() - started_at

    def _is_recoverable(self, error: CutlayerError) -> bool:
        """Return whether new batches from the ledger's position avoid `error`."""
        if isinstance(error, StepConflictError | StepExpiredError):
            return True
        # The refusal of a resent step is the cause of an OutcomeUnknownError.
        return any(isinstance(each, BatchTooLargeError) for each in (error, error.__cause__)) and (
            self._max_row_count > self._client.get_session(timeout=math.inf).task.max_batch_size
        )
