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

from cutlayer.protocol.errors import ConfigurationError, InvalidBatchError
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.tail import schedule
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.losses import LabelCounts, create_loss
from cutlayer.tail.model import FlatArray
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_loss

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class StepOutput:
    """`gradient` is that of the activations, never clipped. `label_counts` include the batch."""

    gradient: Tensor
    loss: float
    clipped: bool
    label_counts: LabelCounts


class Replica:
    """Two instances of the tail: one that takes local steps, and the committed one.

    Not thread-safe. All arguments and results are on the CPU, whatever `device` is.
    """

    def __init__(self, task: Task, task_directory: Path, device: str = "cpu") -> None:
        self._task = task
        self._device = _parse_device(device)
        self._loss = create_loss(task, task_directory)
        self._local = BoundModule(task, task_directory, self._device)
        self._committed = BoundModule(task, task_directory, self._device)
        self.layout = self._local.layout
        self._parameters = self._local.flat[: self.layout.parameter_count]
        self._local_learning_rate = task.merge.local_learning_rate

    def set_task(self, task: Task) -> None:
        """Use other tunable settings. The local learning rate follows at the next `rebase`."""
        self._task = task

    def rebase(
        self,
        training_weights: FlatArray,
        unmerged_slots: Sequence[FlatArray],
        merged_sample_count: int,
    ) -> None:
        """Continue from `training_weights` plus the local steps that they do not yet include."""
        settings = self._task.merge
        decay_factor = schedule.get_decay_factor(settings, merged_sample_count)
        self._local_learning_rate = settings.local_learning_rate * decay_factor
        self._local.load(training_weights)
        for slot in unmerged_slots:
            self._take_local_step(torch.from_numpy(slot[: self.layout.parameter_count]))

    def load_committed(self, weights: FlatArray) -> None:
        """Copy the weights that `recompute` and `predict` use."""
        self._committed.load(weights)

    def train(
        self,
        batch: Batch,
        label_counts: LabelCounts,
        slot: FlatArray,
        replay: ReplayBatch | None = None,
    ) -> StepOutput:
        """Compute a batch's gradients, overwrite `slot` (see Layout) and take the local step.

        Raises InvalidBatchError if the tail or the loss raises, or a result is not finite. The
        replica is then unchanged, and the content of `slot` is undefined.
        """
        settings, layout, local = self._task.merge, self.layout, self._local
        row_count = len(batch.activations)
        slot[layout.parameter_count :] = 0
        with local.preserve_buffers() as previous_buffers:
            gradient, loss, label_counts, parameter_gradients = self._compute_gradients(
                local, batch, label_counts, local.parameters
            )
            local.limit_running_statistics(previous_buffers)
            self._write_buffers(slot, previous_buffers, row_count)
            new_buffers = local.buffers.clone()
        slot_gradient = torch.from_numpy(slot[: layout.parameter_count])
        step = slot_gradient if self._parameters.is_cpu else torch.empty_like(self._parameters)
        _flatten_gradients(parameter_gradients, step)
        norm = _get_finite_norm("the tail's gradient", step)
        limit = schedule.get_gradient_limit(settings, row_count)
        batch_weight = schedule.get_batch_weight(settings, row_count)
        if (factor := batch_weight * (limit / norm if norm > limit else 1.0)) != 1:
            step *= factor
        if replay is not None:
            self._add_replay_gradient(step, replay)

        slot[layout.batch_weight_index] = batch_weight
        slot_gradient.copy_(step)  # Does nothing on the CPU, where they are one tensor.
        local.buffers.copy_(new_buffers)
        self._take_local_step(step)
        return StepOutput(gradient, loss, norm > limit, label_counts)

    def recompute(self, batch: Batch, label_counts: LabelCounts) -> StepOutput:
        """Return a duplicate's gradient on the committed weights, and change nothing.

        The batch was applied before, so `label_counts` are taken to include it already.
        """
        with self._committed.preserve_buffers():
            gradient, loss, label_counts, _ = self._compute_gradients(
                self._committed, batch, label_counts, [], is_counted=bool(label_counts)
            )
        return StepOutput(gradient, loss, False, label_counts)

    def predict(self, activations: Tensor) -> Tensor:
        """Return the committed tail's outputs in evaluation mode. Raises InvalidBatchError."""
        with self._committed.preserve_buffers(), torch.no_grad(), _reject_batch_on_error():
            outputs = self._committed.forward(activations, training=False)
            outputs = outputs.to("cpu", torch.float32, copy=True)
        _check_finite("the tail's output", outputs)
        return outputs

    def _compute_gradients(
        self,
        model: BoundModule,
        batch: Batch,
        label_counts: LabelCounts,
        parameters: Sequence[Tensor],
        is_counted: bool = False,
    ) -> tuple[Tensor, float, LabelCounts, Sequence[Tensor]]:
        """Return the activations' gradient, the loss, new label counts and parameter gradients."""
        if batch.labels is None:
            raise InvalidBatchError("labels is missing; a training step needs labels")
        if not is_counted:
            label_counts = self._loss.add_label_counts(label_counts, batch.labels)
        activations = batch.activations.detach().requires_grad_()
        with _reject_batch_on_error():
            loss = self._loss.compute(
                model.forward(activations, training=True),
                batch.labels.to(self._device),
                torch.tensor(label_counts, dtype=torch.float32, device=self._device),
            )
            loss_value = loss.item()
            gradient, *parameter_gradients = _differentiate(loss, [activations, *parameters])
        if not math.isfinite(loss_value):
            raise _create_overflow_error("the loss")
        _check_finite("the activations' gradient", gradient)
        return gradient, loss_value, label_counts, parameter_gradients

    def _add_replay_gradient(self, step: Tensor, replay: ReplayBatch) -> None:
        """Add the replayed rows' gradient, clipped by itself. Their failure costs only them.

        The pass runs in evaluation mode, as the teacher's did, so the rows of different clients
        share no normalization statistics.
        """
        local = self._local
        try:
            with local.preserve_buffers(), _reject_batch_on_error():
                outputs = local.forward(replay.activations, training=False)
                loss = compute_replay_loss(self._loss, outputs, replay)
                gradient = torch.empty_like(step)
                _flatten_gradients(_differentiate(loss, local.parameters), gradient)
            norm = _get_finite_norm("the replay gradient", gradient)
        except InvalidBatchError as error:
            logger.warning("skipped a replay batch: %s", error)
            return
        # Rows that stand for several live batches get the norm of that many independent ones.
        rows_per_batch = max(1.0, self._task.replay.ratio * schedule.REFERENCE_BATCH_SIZE)
        limit = self._task.merge.max_gradient_norm * math.sqrt(len(outputs) / rows_per_batch)
        step.add_(gradient, alpha=limit / norm if norm > limit else 1.0)

    def _write_buffers(self, slot: FlatArray, previous_buffers: Tensor, row_count: int) -> None:
        """Write the buffers that this batch changed, weighted by its row count."""
        layout = self.layout
        values = self._local.buffers.cpu().numpy()
        is_changed = values.view(np.int32) != previous_buffers.cpu().numpy().view(np.int32)
        for index, entry in enumerate(layout.buffers):
            span = slice(
                entry.span.start - layout.parameter_count, entry.span.stop - layout.parameter_count
            )
            if is_changed[span].any():
                _get_finite_norm(f"the buffer {entry.names[0]!r}", torch.from_numpy(values[span]))
                slot[entry.span] = values[span] * row_count
                slot[layout.buffer_weight_span.start + index] = row_count

    def _take_local_step(self, step: Tensor) -> None:
        self._parameters.sub_(step.to(self._device), alpha=self._local_learning_rate)


def _parse_device(name: str) -> torch.device:
    try:
        return torch.empty(0, device=name).device
    except (RuntimeError, AssertionError, ImportError) as error:
        raise ConfigurationError(f'device is {name!r}: {error}; use "cpu"') from error


def _differentiate(loss: Tensor, inputs: Sequence[Tensor]) -> list[Tensor]:
    """Return dense gradients, which are zero for inputs that `loss` does not depend on."""
    if not (loss.requires_grad and inputs):
        return [torch.zeros_like(tensor) for tensor in inputs]
    gradients = torch.autograd.grad(loss, inputs, materialize_grads=True)
    return [gradient.to_dense() for gradient in gradients]


def _flatten_gradients(gradients: Sequence[Tensor], output: Tensor) -> None:
    if gradients:
        torch.cat([gradient.reshape(-1) for gradient in gradients], out=output)


@contextmanager
def _reject_batch_on_error() -> Iterator[None]:
    try:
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
    if not np.isfinite(tensor.numpy()).all():
        raise _create_overflow_error(name)


def _get_finite_norm(name: str, vector: Tensor) -> float:
    """Return the L2 norm. It is finite only below 2e19, so sums of such vectors are finite too."""
    norm = math.sqrt(torch.dot(vector, vector).item())
    if not math.isfinite(norm):
        raise _create_overflow_error(name)
    return norm
