"""A worker's copy of the tail: forward and backward passes, and local steps."""

import itertools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from functools import partial, wraps
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from cutlayer.model.input_scaling import scale_activations
from cutlayer.model.label_shift import RecentCounts
from cutlayer.model.layout import FlatArray
from cutlayer.model.losses import BuiltinLoss, FittedOffsets, LabelCounts, create_loss
from cutlayer.model.normalization import find_extreme_rows, uses_batch_statistics
from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.protocol.errors import ConfigurationError, InvalidBatchError
from cutlayer.protocol.records import InputScaling
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.comparison import bind_verified_tail, format_problem
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.workspace import reserve_huge_pages
from cutlayer.tail.custom_targets import find_custom_targets
from cutlayer.tail.grouping import GroupLimits, find_group_limits
from cutlayer.tail.local_rates import LocalRateLimiter
from cutlayer.tail.local_step import create_local_optimizer
from cutlayer.tail.merge import MAX_GRADIENT, schedule
from cutlayer.tail.rare_classes import SeparationTracker, center_logits
from cutlayer.tail.regression import RegressionTracker, damp_correct_gradients
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from cutlayer.tail.row_clipping import clip_row_gradients, compute_row_limits

# A round divides its sum by the root of its weight, so no feasible round of such gradients
# reaches MAX_GRADIENT, which would void it.
MAX_MUON_GRADIENT_NORM = MAX_GRADIENT / 1e6
MAX_DUPLICATED_BYTES = 128 << 20

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


@dataclass(frozen=True)
class StepInput:
    """A live batch, and its client's state before it. See InputScaler for `reference_rms`.

    `recent_counts` is None if untracked. They shift a new step only with `should_fit_offsets`.
    """

    batch: Batch
    label_counts: LabelCounts = ()
    scaling: InputScaling | None = None
    reference_rms: float = 0.0
    fitted_offsets: FittedOffsets = ()
    should_fit_offsets: bool = False
    recent_counts: RecentCounts | None = None
    unshared_classes: tuple[int, ...] = ()


@dataclass(frozen=True)
class StepOutput:
    """`gradient` is that of the activations, never clipped, or None with `clinic.freeze_head`.

    Both counts, `scaling` and `fitted_offsets` include the batch. `outputs` are the tail's own,
    before the local step. They are None with a custom loss, which has `replay_targets` instead, if
    they can be derived.
    """

    gradient: Tensor | None
    loss: float
    clipped: bool
    label_counts: LabelCounts
    scaling: InputScaling | None
    outputs: Tensor | None = field(compare=False)
    replay_targets: Tensor | None = field(compare=False)
    fitted_offsets: FittedOffsets = ()
    recent_counts: RecentCounts = ()


@dataclass(frozen=True)
class GroupOutput:
    """An error is an InvalidBatchError or a torch.OutOfMemoryError. Its batch changed nothing."""

    steps: Sequence[StepOutput | Exception]
    replay_error: Exception | None = None


def _retry_in_float32(
    method: Callable[Concatenate["Replica", Arguments], Result],
) -> Callable[Concatenate["Replica", Arguments], Result]:
    """Reject a batch for an exception of a custom tail only if plain PyTorch raises one too.

    A branch that no probe reached may fail on bfloat16 or channels-last tensors, as `view` does.
    """

    @wraps(method)
    def run_method(
        replica: "Replica", /, *args: Arguments.args, **kwargs: Arguments.kwargs
    ) -> Result:
        local, committed = replica._local, replica.committed
        try:
            return method(replica, *args, **kwargs)
        except InvalidBatchError as error:
            if local.is_standard or local.is_plain or error.__cause__ is None:
                raise
        local.is_float32_forced = committed.is_float32_forced = True
        try:
            return method(replica, *args, **kwargs)
        finally:
            local.is_float32_forced = committed.is_float32_forced = False

    return run_method


class Replica:
    """Two instances of the tail: one that takes local steps, and the committed one.

    To save memory, a large tail on a CPU `has_one_instance`. Then `rebase` and `load_committed`
    undo each other.

    With `precision = "auto"`, predictions and duplicates use float32, so that all servers agree.

    Not thread-safe. All arguments and results are on the CPU, whatever `device` is. A lack of
    memory raises torch.OutOfMemoryError on every device.

    `problem` says how the tail differs from its export on weights near `initial_state`, if it does.
    """

    def __init__(
        self,
        task: Task,
        task_directory: Path,
        device: str = "cpu",
        initial_state: Mapping[str, Tensor] | None = None,
    ) -> None:
        self._device = _parse_device(device)
        self._predicts_in_float32 = task.task.precision != "bfloat16"
        self._task_directory = task_directory
        self.live_weight = 1.0  # See ReplayPlan. It takes effect at the next `rebase`.
        self._merge_weight = 1.0
        self.is_damping_enabled = False  # See `ReplayPlan.absent_clients`.
        self._regression = RegressionTracker()
        self._separation = SeparationTracker()
        self.should_group_batches = False
        reserve_huge_pages()
        self._local, self._mismatch = bind_verified_tail(
            task, task_directory, self._device, initial_state
        )
        self.set_task(task)  # After the tail's seeded import, since the loss can share its file.
        flat = self._local.flat
        self.has_one_instance = flat.is_cpu and flat.nbytes > MAX_DUPLICATED_BYTES
        self.committed = self._local
        if not self.has_one_instance:
            self.committed = BoundModule(task, task_directory, self._device, self._local.is_plain)
        self.layout = self._local.layout
        self.input_dtype = self._local.input_dtype
        self.group_limits = GroupLimits()
        if task.merge.rule != "mean":  # Its replicas are defined by one step for each batch.
            self.group_limits = find_group_limits(self._local, task.task.activation_shape)
        self._local_rate = task.merge.local_learning_rate
        self._rate_limiter = LocalRateLimiter()
        self._optimizer = create_local_optimizer(self._local, self._local_rate)

    @property
    def problem(self) -> str:
        return self._mismatch or format_problem(self._task, self._local.problem)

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
        self._merge_weight = schedule.get_merge_weight(
            self._task.merge, merged_sample_count, self.live_weight
        )
        local_rate = schedule.compute_learning_rates(
            self._task.merge,
            merged_sample_count,
            task=self._task.task,
            has_trained_statistics=self._local.input_scaler.has_trained_statistics(),
        ).local
        # It falls as the merge's rate does. Otherwise the steps of heavy replay overshoot.
        self._local_rate = local_rate * math.sqrt(self._merge_weight)
        self.should_group_batches = schedule.should_group_batches(
            self._task.merge, merged_sample_count
        )
        factors = map(self._rate_limiter.get_slot_factor, unmerged_slots)
        self._optimizer.repeat_steps(unmerged_slots, [self._local_rate * each for each in factors])

    def load_committed(self, weights: FlatArray) -> None:
        """Copy the weights that `recompute` and `predict` use."""
        self.committed.load(weights)

    @convert_allocation_failure()
    def update_scaling(
        self, scaling: InputScaling | None, activations: Tensor, reference_rms: float = 0.0
    ) -> InputScaling | None:
        """Return the `scaling` with which to train on `activations` (see InputScaler)."""
        with reject_batch_on_error():
            return self._local.input_scaler.update_scaling(scaling, activations, reference_rms)

    def train_group(
        self,
        steps: Sequence[StepInput],
        replay: ReplayBatch | None,
        slot: FlatArray,
        accumulate: bool = False,
    ) -> GroupOutput:
        """Compute gradients, overwrite `slot` (see Layout) with their sum and take the local step.

        With `accumulate`, add to `slot` instead. The batches share one pass if `group_limits`
        allow it, and each is clipped by itself. If that pass fails, each gets its own, so that an
        invalid batch fails alone. If all fail, `slot` is unchanged.

        Call `flush_slot` before another process reads `slot`, or a step uses another slot.
        """
        size, limits = len(steps) + bool(replay), self.group_limits
        if size == 1 or (1 < size <= limits.max_size and (limits.allows_replay or not replay)):
            try:
                scaled_steps = list(map(self._scale_step, steps))
                return GroupOutput(self._run_pass(scaled_steps, replay, slot, accumulate))
            except (InvalidBatchError, torch.OutOfMemoryError) as error:
                if size == 1:
                    copy = type(error)(str(error))  # Its traceback would hold the pass's tensors.
                    return GroupOutput([], copy) if replay else GroupOutput([copy])
        if replay:
            replay_error = self.train_group([], replay, slot, accumulate).replay_error
            output = self.train_group(steps, None, slot, accumulate or not replay_error)
            return GroupOutput(output.steps, replay_error)
        outputs: list[StepOutput | Exception] = []
        for step in steps:
            outputs += self.train_group([step], None, slot, accumulate).steps
            accumulate |= isinstance(outputs[-1], StepOutput)
        return GroupOutput(outputs)

    def train(
        self,
        batch: Batch,
        label_counts: LabelCounts,
        slot: FlatArray,
        accumulate: bool = False,
        scaling: InputScaling | None = None,
    ) -> StepOutput:
        """Like `train_group`, for one batch with a fixed `scaling`. Raises the batch's error."""
        return self._run_pass([StepInput(batch, label_counts, scaling)], None, slot, accumulate)[0]

    def flush_slot(self) -> None:
        """Complete the latest step's slot. Only a step must not run at the same time."""
        self._optimizer.flush_slot()

    @_retry_in_float32
    @convert_allocation_failure()
    def recompute(
        self,
        batch: Batch,
        label_counts: LabelCounts,
        scaling: InputScaling | None = None,
        fitted_offsets: FittedOffsets = (),
        recent_counts: RecentCounts = (),
    ) -> StepOutput:
        """Return a duplicate's gradient on the committed weights, and change nothing.

        The batch was applied before, so both counts are taken to include it already.
        """
        # A constraint may write only weights that training has moved out of its range.
        with self.committed.preserve_buffers(copies_all_parameters=True):
            step = StepInput(
                batch,
                label_counts,
                scaling,
                fitted_offsets=fitted_offsets,
                recent_counts=recent_counts,
            )
            return self._compute_gradients([step], None, is_duplicate=True)[0][0]

    @_retry_in_float32
    @convert_allocation_failure()
    def predict(
        self,
        activations: Tensor,
        scaling: InputScaling | None = None,
        label_counts: LabelCounts = (),
        fitted_offsets: FittedOffsets = (),
        *,
        is_teacher: bool = False,
    ) -> Tensor:
        """Return the committed tail's outputs in evaluation mode. Raises InvalidBatchError."""
        activations = scale_activations(activations, scaling)
        in_float32 = self._predicts_in_float32 and not is_teacher
        with self.committed.preserve_buffers(), torch.no_grad(), reject_batch_on_error():
            outputs = self.committed.forward(activations, training=False, in_float32=in_float32)
            outputs = outputs.to("cpu", torch.float32, copy=True)
        check_finite("the tail's output", outputs)
        return self._loss.adjust_predictions(outputs, label_counts, fitted_offsets)

    @_retry_in_float32
    @convert_allocation_failure()
    def measure_regression(self, rows: ReplayBatch) -> None:
        """Score absent clients' held-out `rows` on the local weights. Raises InvalidBatchError."""
        if not isinstance(self._loss, BuiltinLoss):
            return
        with self._local.preserve_buffers(), torch.no_grad(), reject_batch_on_error():
            outputs = self._local.forward(rows.activations, training=False).to("cpu", torch.float32)
            loss, counts = self._loss, rows.owner_label_counts
            logits, stored_logits = (
                center_logits(loss, rows.add_owner_offsets(loss, each), counts)
                for each in (outputs, rows.teacher_outputs)
            )
            self._separation.add_rows(logits, stored_logits, rows.targets)
            probabilities, stored_probabilities = (
                loss.compute_probabilities(each, counts) for each in (logits, stored_logits)
            )
            self._regression.add_rows(probabilities, stored_probabilities, rows.targets)

    def _scale_step(self, step: StepInput) -> StepInput:
        scaling = self.update_scaling(step.scaling, step.batch.activations, step.reference_rms)
        return replace(step, scaling=scaling)

    @_retry_in_float32
    @convert_allocation_failure()
    def _run_pass(
        self,
        steps: Sequence[StepInput],
        replay: ReplayBatch | None,
        slot: FlatArray,
        accumulate: bool,
    ) -> list[StepOutput]:
        """Raises InvalidBatchError, and changes nothing, unless all results are finite."""
        settings, layout, local = self._task.merge, self.layout, self._local
        if len(slot) < layout.slot_size:
            raise ValueError(f"slot has {len(slot)} values; the tail needs {layout.slot_size}")
        row_counts = [len(step.batch.activations) for step in steps]
        buffers = local.buffers.clone()
        damping = self._regression.damping if self.is_damping_enabled and steps else None
        exact_outputs = None
        if damping is not None and not self._task.clinic.freeze_head:
            # A head gets the gradient of its whole loss, which takes a pass of its own.
            with local.preserve_buffers():
                exact_outputs, _ = self._compute_gradients(steps, None)
        with local.preserve_buffers():
            outputs, stacks = self._compute_gradients(steps, replay, damping=damping)
            outputs = exact_outputs or outputs
            slot_suffix = self._collect_buffers(buffers, sum(row_counts))
        gradients = self._optimizer.collect_gradients(stacks, len(steps) + bool(replay))
        norms, factors = list(gradients.norms), []
        batch_weights = [schedule.get_batch_weight(settings, each) for each in row_counts]
        replay_weight = replay.weights.sum().item() if replay else 0.0
        if replay:
            # Rows that weigh as much as several batches get the norm of as many independent ones.
            limit = settings.max_gradient_norm * math.sqrt(replay_weight)
            factors.append(self._get_clip_factor("the replay gradient", norms.pop(0), limit))
        for index, (row_count, norm) in enumerate(zip(row_counts, norms, strict=True)):
            limit = schedule.get_gradient_limit(settings, row_count)
            clip_factor = self._get_clip_factor("the tail's gradient", norm, limit)
            factors.append(batch_weights[index] * clip_factor)
            slot_suffix[-1] += schedule.get_round_weight(settings, row_count, self._merge_weight)
            outputs[index] = replace(outputs[index], clipped=clip_factor < 1)

        weights = np.array(factors, np.float32) * schedule.get_group_factor(settings, row_counts)
        rate_factor = self._rate_limiter.add_pass(batch_weights, replay_weight, slot, accumulate)
        self._optimizer.learning_rate = self._local_rate * rate_factor
        self._optimizer.take_step(gradients, weights, slot, accumulate)
        if not accumulate:
            slot[layout.parameter_count :] = 0
        slot[layout.parameter_count : layout.slot_size] += slot_suffix
        local.buffers.copy_(buffers)
        return outputs

    def _compute_gradients(
        self,
        steps: Sequence[StepInput],
        replay: ReplayBatch | None,
        is_duplicate: bool = False,
        damping: Tensor | None = None,
    ) -> tuple[list[StepOutput], list[Tensor]]:
        """Return the steps' outputs, and the parameters' gradients for `replay` and each step."""
        model = self.committed if is_duplicate else self._local
        in_float32 = is_duplicate and self._predicts_in_float32
        needs_gradient = not self._task.clinic.freeze_head
        inputs, batches, labels, label_counts, recent_counts = [], [], [], [], []
        for step in steps:
            activations, counts = step.batch.activations, step.label_counts
            if step.batch.labels is None:
                raise InvalidBatchError("labels is missing; a training step needs labels")
            if not (is_duplicate and counts):
                counts = self._loss.add_label_counts(counts, step.batch.labels)
            recent = step.recent_counts
            if recent is not None and not is_duplicate:
                recent = self._loss.add_recent_counts(recent, step.batch.labels, counts)
            recent_counts.append(recent or ())
            activations = activations.float() if in_float32 else activations
            inputs.append(activations.detach().requires_grad_(needs_gradient))
            batches.append(scale_activations(inputs[-1], step.scaling))
            labels.append(step.batch.labels.to(self._device))
            label_counts.append(counts)
        with reject_batch_on_error(), ExitStack() as hooks:
            if replay:
                activations, weights = self._prepare_replay(replay)
                batches.insert(0, activations)
                limits = self._task.merge.max_gradient_norm * compute_row_limits(weights)
                hooks.enter_context(
                    clip_row_gradients(model.module, limits, sum(map(len, batches)))
                )
            # Replay alone runs in evaluation mode, as the teacher's pass did.
            outputs, segments = model.forward_group(
                batches, training=bool(steps), in_float32=in_float32
            )
            hooks.close()
            replay_losses = []
            if replay:
                row_losses = compute_replay_losses(
                    self._loss, outputs.pop(0), replay, self._separation.class_fades
                )
                if not (is_finite := row_losses.isfinite().cpu()).all():
                    if not is_finite.any():
                        raise _create_overflow_error("the replay loss")
                    finite_rows = replay.select_rows(is_finite)
                    return self._compute_gradients(steps, finite_rows, damping=damping)
                replay_losses.append(torch.dot(weights, row_losses))
            offsets = [step.fitted_offsets for step in steps]
            tail_outputs = outputs
            outputs = list(map(self._loss.add_fitted_offsets, outputs, offsets))
            if not is_duplicate:
                reset_windows = self._loss.reset_mispredicted_windows
                recent_counts = list(
                    map(reset_windows, outputs, labels, recent_counts, label_counts)
                )
            shift_counts = [
                recent if step.should_fit_offsets or is_duplicate else ()
                for step, recent in zip(steps, recent_counts, strict=True)
            ]
            outputs = list(
                map(self._loss.add_label_shifts, outputs, labels, shift_counts, label_counts)
            )
            count_tensors = [
                torch.tensor(counts, dtype=torch.float32, device=self._device)
                for counts in label_counts
            ]
            targets = {
                index: find_custom_targets(
                    self._loss, each, labels[index], model.concatenate_outputs
                )
                for index, each in enumerate(outputs)
                if self._task.task.has_custom_loss and self._task.replay.ratio and not is_duplicate
            }
            if damping is not None and isinstance(self._loss, BuiltinLoss):
                damp_gradients = partial(damp_correct_gradients, self._loss, damping=damping)
                outputs = list(map(damp_gradients, outputs, labels, count_tensors))
            losses = list(map(self._loss.compute, outputs, labels, count_tensors))
            gradients, stacks = model.differentiate(
                losses + replay_losses, inputs * needs_gradient, None if is_duplicate else segments
            )
            loss_values = [loss.item() for loss in losses]
        if not all(map(math.isfinite, loss_values)):
            raise _create_overflow_error("the loss")
        for gradient in gradients:
            check_finite("the activations' gradient", gradient)
        # A reply to a slow client must not hold the whole group's memory.
        gradients = [
            each.clone() if each.untyped_storage().nbytes() > each.nbytes else each
            for each in gradients
        ]
        outputs = [] if self._task.task.has_custom_loss else tail_outputs
        outputs = [each.detach().to("cpu", torch.float32, copy=True) for each in outputs]
        columns = itertools.zip_longest(steps, gradients, loss_values, label_counts, outputs)
        return [
            StepOutput(
                gradient,
                loss,
                False,
                counts,
                step.scaling,
                output,
                targets.get(index),
                self._fit_offsets(step, output, counts, recent_counts[index]),
                recent_counts[index],
            )
            for index, (step, gradient, loss, counts, output) in enumerate(columns)
        ], stacks

    def _fit_offsets(
        self,
        step: StepInput,
        outputs: Tensor | None,
        label_counts: LabelCounts,
        recent_counts: RecentCounts,
    ) -> FittedOffsets:
        if not step.should_fit_offsets or outputs is None or step.batch.labels is None:
            return step.fitted_offsets
        return self._loss.fit_offsets(
            step.fitted_offsets,
            outputs,
            step.batch.labels,
            label_counts,
            recent_counts,
            step.unshared_classes,
        )

    def _prepare_replay(self, replay: ReplayBatch) -> tuple[Tensor, Tensor]:
        """Return activations and row weights with which no extreme row affects the others."""
        activations, weights = replay.activations, replay.weights
        if uses_batch_statistics(self._local.module):
            # The largest rows would otherwise determine the statistics of all.
            activations = functional.rms_norm(activations, list(activations.shape[1:])).nan_to_num()
        if self._local.input_scaler.graph.norm_names:
            weights = weights * ~find_extreme_rows(activations)
        return activations, weights.to(self._device)

    def _collect_buffers(self, previous: Tensor, row_count: int) -> FlatArray:
        """Write the buffers to keep to `previous`. Return the part of a slot after the parameters.

        That part holds the merged buffers that differ from `previous`, weighted by `row_count`.
        """
        layout, offset = self.layout, self.layout.parameter_count
        slot_suffix = np.zeros(layout.slot_size - offset, np.float32)
        for index, entry in enumerate(layout.buffers):
            if not row_count or entry.names[0] not in self._local.merged_buffer_names:
                continue
            span = slice(entry.span.start - offset, entry.span.stop - offset)
            values = self._local.buffers[span]
            if not torch.equal(values, previous[span]):
                if not torch.dot(values, values).isfinite():
                    raise _create_overflow_error(f"the buffer {entry.names[0]!r}")
                previous[span] = values
                slot_suffix[span] = values.cpu().numpy() * row_count
                slot_suffix[layout.buffer_weight_span.start - offset + index] = row_count
        return slot_suffix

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
def reject_batch_on_error() -> Iterator[None]:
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


def check_finite(name: str, tensor: Tensor) -> None:
    if not kernels.is_finite(view_as_array(tensor).ravel("K")):
        raise _create_overflow_error(name)
