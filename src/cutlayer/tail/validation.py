"""Checks that a task can predict and train, by running what a worker would on a dummy batch."""

import contextlib
import inspect
import logging
import math
import warnings
from collections.abc import Iterator, Mapping
from pathlib import Path

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cutlayer.model.layer_graph import TAIL_INPUT
from cutlayer.model.layout import build_seeded_tail
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import Task, TaskSettings, import_function
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.comparison import bind_verified_tail, format_problem
from cutlayer.tail.late_caches import LateCacheDetector, find_scheduled_counts
from cutlayer.tail.segments import Segments

ROW_COUNT = 3
COUNTED_PASS_COUNT = 128
"""A tail that counts its passes runs this many, and then those of `find_scheduled_counts`."""
_ONE_ROW_STAGE = "on a batch of one row"

logger = logging.getLogger(__name__)


def validate_task(task: Task, task_directory: Path, state: Mapping[str, Tensor]) -> None:
    """Raise ConfigurationError if the tail with `state`, or the loss, cannot serve a batch."""
    settings = task.task
    row_count = min(ROW_COUNT, settings.max_batch_size)
    generator = torch.Generator().manual_seed(0)
    activations = torch.rand(row_count, *settings.activation_shape, generator=generator)
    with report_tail_failure(settings, "to load"):
        tail, problem = bind_verified_tail(task, task_directory, torch.device("cpu"), state)
        tail.load(tail.layout.flatten_state(state))
    with report_tail_failure(settings, "to predict"), torch.no_grad(), tail.preserve_buffers():
        predictions = tail.forward(activations, training=False).clone()
    with report_tail_failure(settings, "in training mode"):
        for _ in range(COUNTED_PASS_COUNT):
            if tail.problem or not tail.cache_detector:
                break
            with tail.preserve_buffers():
                tail.forward(activations, training=True)
        tail.reset_counters()
        outputs = tail.forward(activations.requires_grad_(), training=True)
    tensors = [leaf for leaf in tree_leaves(outputs) if isinstance(leaf, Tensor)]
    labels = None
    if settings.has_custom_loss:
        labels = _check_custom_loss(settings, task_directory, outputs, predictions, row_count)
        if task.replay.ratio and predictions.shape[:1] != (row_count,):
            logger.warning(
                "replay is off: %d rows gave outputs of shape %s",
                *(row_count, tuple(predictions.shape)),
            )
    else:
        _check_logits(settings, predictions, row_count, "evaluation")
        _check_logits(settings, outputs, row_count, "training")
    with report_tail_failure(settings, "in its backward pass"):
        tail.differentiate([tensor.sum() for tensor in tensors], [activations], Segments())
    if problem := problem or format_problem(task, tail.problem):
        raise ConfigurationError(problem)
    with report_tail_failure(settings, "in training mode"):
        cause = _follow_counts(task, task_directory, state, tail, activations.detach())
    if cause:
        raise ConfigurationError(format_problem(task, cause))
    try:
        _check_one_row(settings, task_directory, tail, activations, labels)
    except ConfigurationError as error:
        logger.warning("the servers will reject each batch of one row, because %s", error)
    _warn_of_leading_normalization(tail)


@contextlib.contextmanager
def report_tail_failure(settings: TaskSettings, stage: str) -> Iterator[None]:
    """Turn an exception of the user's tail into a ConfigurationError that names `stage`."""
    try:
        yield
    except Exception as error:
        raise ConfigurationError(
            f"tail {settings.tail!r} fails {stage} with activation_shape "
            f"{list(settings.activation_shape)}: {type(error).__name__}: {error}"
        ) from error


def _follow_counts(
    task: Task, task_directory: Path, state: Mapping[str, Tensor], tail: BoundModule, rows: Tensor
) -> str:
    """Describe what later counts schedule. No pass of `tail` advances one in the `state_dict`."""
    names = {
        each for each in tail.merged_buffer_names if each in state and state[each].numel() == 1
    }
    counters = names.union(tail.cache_detector.counters if tail.cache_detector else ())
    if not counters:
        return ""
    module = build_seeded_tail(task, task_directory)
    module.load_state_dict(state)
    module.train()
    for name in tail.frozen_names:
        module.get_submodule(name).training = False
    detector = LateCacheDetector(module, counters, rows)
    for _ in range(COUNTED_PASS_COUNT if names else 0):
        detector.run_pass()
    detector.run_scheduled_passes(find_scheduled_counts(module, task.task.tail.partition(":")[0]))
    return detector.problem


def _check_one_row(
    settings: TaskSettings,
    task_directory: Path,
    tail: BoundModule,
    activations: Tensor,
    labels: Tensor | None,
) -> None:
    for mode in ("training",) if settings.has_custom_loss else ("evaluation", "training"):
        stage = f"{_ONE_ROW_STAGE}, in {mode} mode"
        with report_tail_failure(settings, stage), tail.preserve_buffers():
            outputs = tail.forward(activations[:1], training=mode == "training")
        if not settings.has_custom_loss:
            _check_logits(settings, outputs, 1, mode)
        elif labels is not None:
            _check_one_row_loss(settings, task_directory, outputs, labels[:1])


def _warn_of_leading_normalization(tail: BoundModule) -> None:
    """In plain PyTorch, such a layer would even out the scales of the head's channels."""
    graph = tail.input_scaler.graph
    names = [name for name in graph.norm_names if graph.sources[name] == {TAIL_INPUT}]
    if names and not tail.input_scaler.has_trained_statistics():
        logger.warning(
            "the tail's layer %r gets the activations directly, but its statistics are frozen, so "
            "it does not standardize them. Channels whose scales differ by orders of magnitude "
            "can stay at chance; move this layer to the end of the head",
            names[0],
        )


def _check_logits(settings: TaskSettings, outputs: object, row_count: int, mode: str) -> None:
    expected_shape = (row_count, settings.class_count)
    if not isinstance(outputs, Tensor):
        actual = f"a {type(outputs).__name__}"
    elif outputs.shape != expected_shape or not outputs.is_floating_point():
        actual = f"{outputs.dtype} of shape {tuple(outputs.shape)}"
    elif not outputs.isfinite().all():
        actual = "NaN or infinity"
    else:
        return
    raise ConfigurationError(
        f"tail {settings.tail!r} returns {actual} for {row_count} rows in {mode} mode; loss "
        f"{settings.loss!r} with class_count {settings.class_count} expects one tensor of finite "
        f"logits of shape {expected_shape}"
    )


def _check_custom_loss(
    settings: TaskSettings,
    task_directory: Path,
    outputs: object,
    predictions: Tensor,
    row_count: int,
) -> Tensor | None:
    """Check the signature, and the result for the usual labels. The loss may expect others.

    Return the labels with which the loss is finite, if there are any.
    """
    function = import_function("loss", settings.loss, task_directory)

    def create_error(reason: str) -> ConfigurationError:
        return ConfigurationError(
            f"loss is {settings.loss!r}, which {reason}; name a function that takes (outputs, "
            'labels) and returns a scalar tensor, such as "torch.nn.functional:mse_loss"'
        )

    if inspect.isclass(function):
        raise create_error("is a class")
    if inspect.isfunction(function):
        try:
            inspect.signature(function).bind(outputs, None)
        except TypeError as error:
            raise create_error(f"cannot take two arguments ({error})") from error
    for labels in (torch.zeros(row_count, dtype=torch.int64), torch.zeros_like(predictions)):
        try:
            with warnings.catch_warnings(action="ignore"):
                loss = function(outputs, labels)
        except Exception:
            continue
        if not isinstance(loss, Tensor):
            raise create_error(f"returns a {type(loss).__name__}")
        if loss.numel() != 1:
            raise create_error(f"returns shape {tuple(loss.shape)}")
        return labels if loss.isfinite() and labels.shape[:1] == (row_count,) else None
    return None


def _check_one_row_loss(
    settings: TaskSettings, task_directory: Path, outputs: object, labels: Tensor
) -> None:
    function = import_function("loss", settings.loss, task_directory)
    try:
        with warnings.catch_warnings(action="ignore"):
            if not math.isfinite(loss := function(outputs, labels).item()):
                raise ValueError(f"the result is {loss}")
    except Exception as error:
        raise ConfigurationError(
            f"loss {settings.loss!r} fails {_ONE_ROW_STAGE}: {type(error).__name__}: {error}. Give "
            "each `squeeze` in the tail and the loss its `dim`, and omit a term that needs two "
            "rows if `len(labels)` is 1"
        ) from error
