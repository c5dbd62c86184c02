"""What the replica makes of CUDA's error messages and defaults. No GPU is used."""

import pytest
import torch
from torch import nn

from cutlayer import InvalidBatchError
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.tail.bound_module import BoundModule
from tests.tail.harness import Harness, create_batch, create_task
from tests.tail.test_device_placement import emulated_device  # noqa: F401

CUBLAS_FAILURE = "CUDA error: CUBLAS_STATUS_EXECUTION_FAILED when calling `cublasSgemm(handle)`"


def train_with_error(monkeypatch, message):
    def raise_error(*_, **__):
        raise RuntimeError(message)

    harness = Harness(create_task())
    monkeypatch.setattr(BoundModule, "forward_group", raise_error)
    harness.train(create_batch())


@pytest.mark.parametrize(
    ("message", "is_batch_at_fault"),
    [
        ("CUDA error: CUBLAS_STATUS_ALLOC_FAILED when calling `cublasCreate(handle)`", False),
        (CUBLAS_FAILURE, False),
        ("cuDNN error: CUDNN_STATUS_NOT_INITIALIZED", False),
        ("cuFFT error: CUFFT_INTERNAL_ERROR", False),
        ("GET was unable to find an engine to execute this computation", False),
        ("CUDA driver error: out of memory", False),
        ("cuDNN error: CUDNN_STATUS_BAD_PARAM", True),
        ("mat1 and mat2 shapes cannot be multiplied", True),
    ],
)
def test_library_failure_is_not_attributed_to_the_batch(monkeypatch, message, is_batch_at_fault):
    with pytest.raises(InvalidBatchError if is_batch_at_fault else torch.OutOfMemoryError) as info:
        train_with_error(monkeypatch, message)
    assert message in str(info.value)


def test_library_failure_after_a_device_side_assertion_is_a_device_error(monkeypatch):
    def synchronize(index):
        raise torch.AcceleratorError(f"device-side assert on {index}")

    monkeypatch.setattr(torch.cuda, "device_count", lambda: 2)
    monkeypatch.setattr(torch.cuda, "memory_reserved", lambda index: index << 20)
    monkeypatch.setattr(torch.cuda, "synchronize", synchronize)
    with pytest.raises(torch.AcceleratorError, match="assert on 1"):
        train_with_error(monkeypatch, CUBLAS_FAILURE)


class RecurrentTail(nn.GRU):
    def __init__(self):
        super().__init__(4, 3, batch_first=True)

    def forward(self, activations):
        return super().forward(activations)[1][0]


@pytest.mark.parametrize("is_recurrent", [False, True])
def test_accelerator_uses_neither_tf32_nor_recurrent_cudnn_kernels(request, is_recurrent):
    recurrent_task = Task(TaskSettings(f"{__name__}:RecurrentTail", (5, 4), 3))
    device = request.getfixturevalue("emulated_device")
    with torch.backends.cudnn.flags(enabled=True, allow_tf32=True):
        Harness(recurrent_task if is_recurrent else create_task(), device)
        assert not torch.backends.cudnn.allow_tf32
        assert torch.backends.cudnn.enabled != is_recurrent
