"""The operations on separate batches, against one pass of PyTorch for each batch."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.tail.cpu import convolution, kernels, workspace
from cutlayer.tail.cpu.chains import ChainBuilder
from cutlayer.tail.cpu.functions import run_operations
from cutlayer.tail.cpu.layers import Bfloat16Layers
from cutlayer.tail.segments import Segments

ROW_COUNTS = (2, 9, 1)
CONVOLUTIONS = [
    {"kernel_size": 3, "stride": 2, "padding": 1},
    {"kernel_size": 3, "padding": 1, "bias": False},
    {"kernel_size": 1, "stride": 3},
    {"kernel_size": (2, 3), "stride": (3, 1), "padding": (0, 4), "dilation": (1, 2)},
    {"kernel_size": (7, 5)},
]


def build_tail(options):
    torch.manual_seed(0)
    layers = [nn.Conv2d(6, 8, **options), nn.GroupNorm(2, 8), nn.Conv2d(8, 4, 1), nn.Flatten()]
    feature_count = nn.Sequential(*layers)(torch.zeros(1, 6, 7, 5)).shape[1]
    return nn.Sequential(*layers, nn.Linear(feature_count, 3))


def create_batches():
    """The first needs no gradient, as replayed rows do not, and the last is channels-last."""
    batches = [torch.randn(row_count, 6, 7, 5).bfloat16().float() for row_count in ROW_COUNTS]
    batches[-1] = batches[-1].contiguous(memory_format=torch.channels_last)
    return [batch.requires_grad_(index > 0) for index, batch in enumerate(batches)]


def assert_gradients_match(plain, module, builder, batches, outputs, tolerance):
    packed_weights = getattr(builder, "packed_weights", {})
    leaves = [
        builder.segments.stacks[packed_weights.get(each, each)] for each in module.parameters()
    ]
    direction = torch.randn(outputs.shape)
    gradients = torch.autograd.grad(outputs.float(), [*leaves, *batches[1:]], direction)
    for index, (batch, rows) in enumerate(zip(batches, direction.split(ROW_COUNTS), strict=True)):
        actual = [
            stack[index].mT if stack.dtype == torch.bfloat16 else stack[index]
            for stack in gradients[: len(leaves)]
        ]
        expected_leaves = list(plain.parameters())
        if index:
            actual.append(gradients[len(leaves) + index - 1])
            expected_leaves.append(batch)
        expected = torch.autograd.grad(plain(batch), expected_leaves, rows)
        for value, expected_value in zip(actual, expected, strict=True):
            error = (value.reshape(expected_value.shape) - expected_value).norm()
            assert error <= tolerance * expected_value.norm()


@pytest.mark.parametrize("options", CONVOLUTIONS)
@pytest.mark.parametrize("library", ["MKL", "oneDNN", "bfloat16"])
def test_each_batch_gets_its_own_gradients(options, library, monkeypatch):
    monkeypatch.setattr(convolution, "PATCHES_PER_PRODUCT", 50)
    monkeypatch.setattr(workspace, "_USES_ONEDNN", library == "oneDNN" and workspace._USES_ONEDNN)
    plain = build_tail(options)
    module, batches = copy.deepcopy(plain), create_batches()
    builder = (Bfloat16Layers if library == "bfloat16" else ChainBuilder)(module)
    if library == "bfloat16":
        builder.pack_weights()
    builder.segments = Segments(ROW_COUNTS)
    operations, remaining_layers = builder.find_leading_chain(batches)
    assert not remaining_layers
    outputs = run_operations(operations, *(batch.to(builder.dtype) for batch in batches))
    tolerance = 0.05 if library == "bfloat16" else 1e-4
    expected = plain(torch.cat(batches))
    assert (outputs - expected).norm() <= tolerance * expected.norm()
    assert_gradients_match(plain, module, builder, batches, outputs, tolerance)


def test_pointwise_convolution_keeps_the_batches_gradients_apart():
    torch.manual_seed(0)
    plain = nn.Conv2d(6, 8, 1)
    module, batches = copy.deepcopy(plain), create_batches()
    layers = Bfloat16Layers(module)
    layers.pack_weights()
    layers.segments = Segments(ROW_COUNTS)
    with torch.autocast("cpu"):
        outputs = module(torch.cat(batches))
    assert_gradients_match(plain, module, layers, batches, outputs, 0.01)


def test_chain_that_ends_in_images_does_not_lead():
    module = nn.Sequential(nn.Conv2d(6, 8, 3), nn.ReLU(), nn.MaxPool2d(2), nn.Flatten())
    assert ChainBuilder(module).find_leading_chain(create_batches()) is None


def test_hook_on_the_tail_prevents_a_leading_chain():
    module = build_tail(CONVOLUTIONS[0])
    builder = ChainBuilder(module)
    module.register_forward_pre_hook(lambda _, inputs: 2 * inputs[0])
    assert builder.find_leading_chain(create_batches()) is None


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("index", [0, 500, 1000])
def test_is_finite_finds_one_value(dtype, value, index):
    values = torch.full((1001,), -torch.finfo(dtype).max, dtype=dtype)
    assert kernels.is_finite(view_as_array(values))
    values[index] = value
    assert not kernels.is_finite(view_as_array(values))
