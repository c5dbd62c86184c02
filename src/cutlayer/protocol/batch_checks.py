"""The checks of a batch's tensors, whatever their wire format. Each raises InvalidBatchError."""

import math

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.errors import BatchTooLargeError, InvalidBatchError
from cutlayer.protocol.task import TaskSettings

UNKNOWN_LABEL = -1.0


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
    values = labels.numpy() if labels.dtype != torch.bfloat16 else np.empty(0)
    if task.loss == "cross_entropy":
        _check_label_type(labels, (torch.int64,), (row_count,))
        invalid_values = values[(values < 0) | (values >= task.class_count)]
        expected_values = f"class indices from 0 to {task.class_count - 1}"
    elif task.loss == "multilabel":
        _check_label_type(labels, (torch.float32,), (row_count, task.class_count))
        invalid_values = values[(values != 0) & (values != 1) & (values != UNKNOWN_LABEL)]
        expected_values = "1, 0, or -1 for unknown"
    else:
        _check_label_type(labels, (torch.int64, torch.float32), (row_count, *labels.shape[1:]))
        if values[0].size > task.max_label_values:
            raise BatchTooLargeError(
                f"labels has {values[0].size} values per row; send at most max_label_values = "
                f"{task.max_label_values}"
            )
        invalid_values = values[~np.isfinite(values)]
        expected_values = "finite values"
    if invalid_values.size:
        raise InvalidBatchError(
            f"labels contains {invalid_values[0]}; the task expects {expected_values}"
        )


def _check_label_type(
    labels: Tensor, dtypes: tuple[torch.dtype, ...], shape: tuple[int, ...]
) -> None:
    if labels.dtype not in dtypes:
        expected_dtypes = " or ".join(map(str, dtypes))
        raise InvalidBatchError(
            f"labels has dtype {labels.dtype}; the task expects {expected_dtypes}"
        )
    if labels.shape != shape:
        raise InvalidBatchError(f"labels has shape {tuple(labels.shape)}; the task expects {shape}")
