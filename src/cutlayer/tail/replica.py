"""A worker's copy of the tail: forward and backward passes, and local steps."""

import logging
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.input_scaling import scale_activations
from cutlayer.model.layout import FlatArray
from cutlayer.model.losses import LabelCounts, create_loss
from cutlayer.model.normalization import find_extreme_rows, uses_batch_statistics
from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.protocol.errors import ConfigurationError, InvalidBatchError
from cutlayer.protocol.records import InputScaling
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.local_step import Gradient, create_local_optimizer
from cutlayer.tail.merge import MAX_GRADIENT, schedule
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from cutlayer.tail.row_clipping import clip_row_gradients

# A round divides its sum by the root of its weight, so no feasible round of such gradients
# reaches MAX_GRADIENT, which would void it.
MAX_MUON_GRADIENT_NORM = MAX_GRADIENT / 1e6
MAX_DUPLICATED_BYTES = 128 << 20

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class StepOutput:
    """`gradient` is that of the activations, never clipped, or None with `clinic.freeze_head`.

    `label_counts` include the batch.
    """

    gradient: Tensor | None
    loss: float
    clipped: bool
    label_counts: LabelCounts


class Replica:
    """Two instances of the tail: one that takes local steps, and the committed one.

    To save memory, a large tail on a CPU `has_one_instance`. Then `rebase` and `load_committed`
    undo each other.

    With `precision = "auto"`, predictions and duplicates use float32, so that all servers agree.

    Not thread-safe. All arguments and results are on the CPU, whatever `device` is. A lack of
    memory raises torch.OutOfMemoryError on every device.
    """

    def __init__(self, task: Task, task_directory: Path, device: str = "cpu") -> None:
        self._device = _parse_device(device)
        self._is_auto_precision = task.task.precision == "auto"
        self._task_directory = task_directory
        self.set_task(task)
        self.live_weight = 1.0  # See ReplayPlan. It takes effect at the next `rebase`.
        self._merge_weight = 1.0
        self._local = BoundModule(task, task_directory, self._device)
        flat = self._local.flat
        self.has_one_instance = flat.is_cpu and flat.nbytes > MAX_DUPLICATED_BYTES
        self._committed = (
            self._local
            if self.has_one_instance
            else BoundModule(task, task_directory, self._device)
        )
        self.layout = self._local.layout
        self.input_dtype = self._local.input_dtype
        self._optimizer = create_local_optimizer(self._local, task.merge.local_learning_rate)

    def set_task(self, task: Task) -> None:
        """Use other tunable settings. The local learning rate follows at the next `rebase`."""
        self._task = task
        self._loss = create_loss(task, self._task_directory)

    @convert_allocation_failure()
    def rebase(
        self,
        training_weights: FlatArray,
        unmerged_slots: Sequence[FlatArray],
        merged_sample_count: int,
    ) -> None:
        """Continue from `training_weights` plus the local steps that they do not yet include."""
        self._local.load(training_weights)
        self._optimizer.learning_rate = schedule.compute_learning_rates(
            self._task.merge,
            merged_sample_count,
            task=self._task.task,
            has_trained_statistics=self._local.input_scaler.has_trained_statistics(),
        ).local
        self._merge_weight = schedule.get_merge_weight(
            self._task.merge, merged_sample_count, self.live_weight
        )
        for slot in unmerged_slots:
            self._optimizer.repeat_steps(slot)

    def load_committed(self, weights: FlatArray) -> None:
        """Copy the weights that `recompute` and `predict` use."""
        self._committed.load(weights)

    @convert_allocation_failure()
    def update_scaling(
        self, scaling: InputScaling | None, activations: Tensor, reference_rms: float = 0.0
    ) -> InputScaling | None:
        """Return the `scaling` with which to train on `activations` (see InputScaler)."""
        with _reject_batch_on_error():
            return self._local.input_scaler.update_scaling(scaling, activations, reference_rms)

    @convert_allocation_failure()
    def train(
        self,
        batch: Batch,
        label_counts: LabelCounts,
        slot: FlatArray,
        accumulate: bool = False,
        scaling: InputScaling | None = None,
    ) -> StepOutput:
        """Compute a batch's gradients, overwrite `slot` (see Layout) and take the local step.

        With `accumulate`, add to `slot` instead. Raises InvalidBatchError if the tail or the loss
        raises, or a result is not finite. The replica and an accumulated slot are then unchanged.
        Call `flush_slot` before another process reads `slot`, or a step uses another slot.
        """
        settings, layout, local = self._task.merge, self.layout, self._local
        row_count = len(batch.activations)
        previous_buffers = local.buffers.clone()
        with local.preserve_buffers():
            gradient, loss, label_counts, parameter_gradients = self._compute_gradients(
                local, batch, label_counts, scaling
            )
            new_buffers, slot_suffix = self._collect_buffers(previous_buffers, row_count)
        step = self._optimizer.collect_gradient(parameter_gradients)
        limit = schedule.get_gradient_limit(settings, row_count)
        clip_factor = self._get_clip_factor("the tail's gradient", step.norm, limit)
        batch_weight = schedule.get_batch_weight(settings, row_count)
        slot_suffix[-1] = batch_weight * self._merge_weight

        self._take_step(step, batch_weight * clip_factor, slot, accumulate)
        slot[layout.parameter_count : layout.slot_size] += slot_suffix
        local.buffers.copy_(new_buffers)
        return StepOutput(gradient, loss, clip_factor < 1, label_counts)

    @convert_allocation_failure()
    def replay_rows(self, replay: ReplayBatch, slot: FlatArray, accumulate: bool) -> bool:
        """Like `train`, for cached rows. If they fail, change nothing and return False.

        The pass runs in evaluation mode, as the teacher's did. Each row is clipped before their sum
        is, so that one client's rows cannot use up the limit of the sum.
        """
        # Rows that weigh as much as several live batches get the norm of as many independent ones.
        limit = self._task.merge.max_gradient_norm * math.sqrt(replay.weights.sum())
        try:
            with self._local.preserve_buffers(), _reject_batch_on_error():
                loss = self._compute_replay_loss(replay)
                gradients = self._local.differentiate(loss, [], with_parameters=True)
            step = self._optimizer.collect_gradient(gradients)
            clip_factor = self._get_clip_factor("the replay gradient", step.norm, limit)
        except InvalidBatchError as error:
            logger.warning("skipped a replay batch: %s", error)
            return False
        self._take_step(step, clip_factor, slot, accumulate)
        return True

    def flush_slot(self) -> None:
        """Complete the latest step's slot. Only a step must not run at the same time."""
        self._optimizer.flush_slot()

    @convert_allocation_failure()
    def recompute(
        self, batch: Batch, label_counts: LabelCounts, scaling: InputScaling | None = None
    ) -> StepOutput:
        """Return a duplicate's gradient on the committed weights, and change nothing.

        The batch was applied before, so `label_counts` are taken to include it already.
        """
        with self._committed.preserve_buffers():
            gradient, loss, label_counts, _ = self._compute_gradients(
                self._committed, batch, label_counts, scaling, is_duplicate=True
            )
        return StepOutput(gradient, loss, False, label_counts)

    @convert_allocation_failure()
    def predict(
        self,
        activations: Tensor,
        scaling: InputScaling | None = None,
        label_counts: LabelCounts = (),
        *,
        is_teacher: bool = False,
    ) -> Tensor:
        """Return the committed tail's outputs in evaluation mode. Raises InvalidBatchError."""
        activations = scale_activations(activations, scaling)
        in_float32 = self._is_auto_precision and not is_teacher
        with self._committed.preserve_buffers(), torch.no_grad(), _reject_batch_on_error():
            outputs = self._committed.forward(activations, training=False, in_float32=in_float32)
            outputs = outputs.to("cpu", torch.float32, copy=True)
        _check_finite("the tail's output", outputs)
        return self._loss.adjust_predictions(outputs, label_counts)

    def _compute_gradients(
        self,
        model: BoundModule,
        batch: Batch,
        label_counts: LabelCounts,
        scaling: InputScaling | None,
        is_duplicate: bool = False,
    ) -> tuple[Tensor | None, float, LabelCounts, Sequence[Tensor]]:
        """Return the activations' gradient, the loss, new label counts and parameter gradients."""
        if batch.labels is None:
            raise InvalidBatchError("labels is missing; a training step needs labels")
        if not (is_duplicate and label_counts):
            label_counts = self._loss.add_label_counts(label_counts, batch.labels)
        in_float32 = is_duplicate and self._is_auto_precision
        activations = (batch.activations.float() if in_float32 else batch.activations).detach()
        inputs = [] if self._task.clinic.freeze_head else [activations.requires_grad_()]
        with _reject_batch_on_error():
            loss = self._loss.compute(
                model.forward(
                    scale_activations(activations, scaling), training=True, in_float32=in_float32
                ),
                batch.labels.to(self._device),
                torch.tensor(label_counts, dtype=torch.float32, device=self._device),
            )
            loss_value = loss.item()
            gradients = model.differentiate(loss, inputs, with_parameters=not is_duplicate)
        if not math.isfinite(loss_value):
            raise _create_overflow_error("the loss")
        gradient = gradients.pop(0) if inputs else None
        if gradient is not None:
            _check_finite("the activations' gradient", gradient)
        return gradient, loss_value, label_counts, gradients

    def _take_step(self, step: Gradient, factor: float, slot: FlatArray, accumulate: bool) -> None:
        if len(slot) < self.layout.slot_size:
            raise ValueError(f"slot has {len(slot)} values; the tail needs {self.layout.slot_size}")
        self._optimizer.take_step(step, factor, slot, accumulate)
        if not accumulate:
            slot[self.layout.parameter_count :] = 0

    def _compute_replay_loss(self, replay: ReplayBatch) -> Tensor:
        """Return the weighted sum of the rows' losses, without the rows that overflow."""
        local, activations = self._local, replay.activations
        if uses_batch_statistics(local.module):
            # The largest rows would otherwise determine the statistics of all.
            activations = functional.rms_norm(activations, list(activations.shape[1:])).nan_to_num()
        weights = replay.weights
        if local.input_scaler.graph.norm_names:
            weights = weights * ~find_extreme_rows(activations)
        weights = weights.to(self._device)
        row_limit = self._task.merge.max_gradient_norm * math.sqrt(REFERENCE_BATCH_SIZE)
        with clip_row_gradients(local.module, weights * row_limit):
            outputs = local.forward(activations, training=False)
        losses = compute_replay_losses(self._loss, outputs, replay)
        is_finite = losses.isfinite().cpu()
        if is_finite.all():
            return torch.dot(weights, losses)
        if not is_finite.any():
            raise _create_overflow_error("the replay loss")
        return self._compute_replay_loss(replay.select_rows(is_finite))

    def _collect_buffers(self, previous: Tensor, row_count: int) -> tuple[Tensor, FlatArray]:
        """Return the buffers to keep, and the part of a slot that follows the parameters.

        That part holds the merged buffers that differ from `previous`, weighted by `row_count`.
        """
        layout, offset = self.layout, self.layout.parameter_count
        slot_suffix = np.zeros(layout.slot_size - offset, np.float32)
        for index, entry in enumerate(layout.buffers):
            if entry.names[0] not in self._local.merged_buffer_names:
                continue
            span = slice(entry.span.start - offset, entry.span.stop - offset)
            values = self._local.buffers[span]
            if not torch.equal(values, previous[span]):
                if not torch.dot(values, values).isfinite():
                    raise _create_overflow_error(f"the buffer {entry.names[0]!r}")
                previous[span] = values
                slot_suffix[span] = values.cpu().numpy() * row_count
                slot_suffix[layout.buffer_weight_span.start - offset + index] = row_count
        return previous, slot_suffix

    def _get_clip_factor(self, name: str, norm: float, limit: float) -> float:
        """Return the factor that clips `gradient`. Raises if a merge could overflow even then."""
        if not math.isfinite(norm):
            raise _create_overflow_error(name)
        if self._task.merge.is_adaptive and min(norm, limit) > MAX_MUON_GRADIENT_NORM:
            raise InvalidBatchError(
                f"{name} has norm {norm:.3g}, and the limit is {MAX_MUON_GRADIENT_NORM:.0e}; check "
                "the scale of the activations and labels, or lower max_gradient_norm"
            )
        return limit / norm if norm > limit else 1.0


def _parse_device(name: str) -> torch.device:
    try:
        return torch.empty(0, device=name).device
    except (RuntimeError, AssertionError, ImportError) as error:
        raise ConfigurationError(f'device is {name!r}: {error}; use "cpu"') from error


@contextmanager
def _reject_batch_on_error() -> Iterator[None]:
    try:
        with convert_allocation_failure():
            yield
    except (torch.AcceleratorError, torch.OutOfMemoryError):
        raise  # These concern the device, which the caller must know.
    except Exception as error:
        raise InvalidBatchError(f"the tail or its loss failed on this batch: {error!r}") from error


def _create_overflow_error(name: str) -> InvalidBatchError:
    return InvalidBatchError(
        f"{name} is not finite for this batch; check the scale of its activations and labels"
    )


def _check_finite(name: str, tensor: Tensor) -> None:
    if tensor.dtype == torch.bfloat16:
        # An infinity or a NaN has all exponent bits set. This is ten times as fast as `isfinite`.
        bits = view_as_array(tensor)
        is_finite = bits.view(np.int16).max() < 0x7F80 and bits.max() < 0xFF80
    else:
        is_finite = np.isfinite(tensor.numpy()).all()
    if not is_finite:
        raise _create_overflow_error(name)
