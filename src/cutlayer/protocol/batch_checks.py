"""The checks of a batch's tensors, whatever their wire format. Each raises InvalidBatchError."""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.errors import BatchTooLargeError, InvalidBatchError
from cutlayer.protocol.task import TaskSettings

UNKNOWN_LABEL = -1.0


class LabelFormat(NamedTuple):
    """A custom loss also accepts any other `row_shape`, and any finite values."""

    dtypes: tuple[torch.dtype, ...]
    row_shape: tuple[int, ...]
    value_range: range
    description: str


def get_label_format(task: TaskSettings) -> LabelFormat:
    count = task.class_count
    if task.has_custom_loss:
        return LabelFormat((torch.int64, torch.float32), (), range(count), "finite values")
    if task.is_multilabel:
        return LabelFormat((torch.float32,), (count,), range(-1, 2), "1, 0, or -1 for unknown")
    return LabelFormat((torch.int64,), (), range(count), f"class indices from 0 to {count - 1}")


def check_shape(shape: tuple[int, ...], task: TaskSettings) -> None:
    if not shape or shape[0] < 1:
        raise InvalidBatchError(f"activations has shape {shape}; send at least one row")
    if shape[1:] != task.activation_shape:
        expected_shape = ", ".join(map(str, task.activation_shape))
        raise InvalidBatchError(
            f"activations has shape {shape}; the task expects (N, {expected_shape})"
        )
    if shape[0] > task.max_batch_size:
        raise BatchTooLargeError(
            f"activations has {shape[0]} rows; send at most max_batch_size = {task.max_batch_size}"
        )


def check_argument(name: str, value: object, dtypes: tuple[torch.dtype, ...]) -> None:
    if not isinstance(value, Tensor):
        raise InvalidBatchError(f"{name} has type {type(value).__name__}; pass a torch.Tensor")
    if value.layout != torch.strided or value.is_nested or value.is_meta:
        raise InvalidBatchError(f"{name} is a sparse, nested or meta tensor; pass a dense one")
    if value.dtype not in dtypes:
        expected_dtypes = " or ".join(map(str, dtypes))
        raise InvalidBatchError(f"{name} has dtype {value.dtype}; convert it to {expected_dtypes}")
    if value.dim() == 0 or value.numel() == 0:
        raise InvalidBatchError(f"{name} has shape {tuple(value.shape)}; pass at least one row")


def check_magnitude(activations: Tensor, task: TaskSettings) -> None:
    minimum, maximum = map(float, activations.aminmax())
    if not (math.isfinite(minimum) and math.isfinite(maximum)):
        raise InvalidBatchError("activations contains NaN or infinity; send finite values only")
    if (magnitude := max(-minimum, maximum)) > task.max_activation:
        raise InvalidBatchError(
            f"activations has a value of magnitude {magnitude:.3g}, above max_activation = "
            f"{task.max_activation:.3g}; normalize the head's output"
        )


def check_labels(labels: Tensor, row_count: int, task: TaskSettings) -> None:
    dtypes, row_shape, value_range, description = get_label_format(task)
    if labels.dtype not in dtypes:
        expected = " or ".join(map(str, dtypes))
        raise InvalidBatchError(f"labels has dtype {labels.dtype}; the task expects {expected}")
    values = labels.numpy()
    shape = (row_count, *(values.shape[1:] if task.has_custom_loss else row_shape))
    if values.shape != shape:
        raise InvalidBatchError(f"labels has shape {values.shape}; the task expects {shape}")
    is_valid = np.isfinite(values)
    if not task.has_custom_loss:
        is_valid &= values == values.round().clip(value_range[0], value_range[-1])
    elif values[0].size > task.max_label_values:
        raise BatchTooLargeError(
            f"labels has {values[0].size} values per row; send at most max_label_values = "
            f"{task.max_label_values}"
        )
    if (invalid := values[~is_valid]).size:
        raise InvalidBatchError(f"labels contains {invalid[0]}; the task expects {description}")
