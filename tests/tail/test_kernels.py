import copy

import pytest
import torch
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from torch import nn

from cutlayer.reference.model import build_tail
from cutlayer.tail.kernels import operations
from cutlayer.tail.kernels.layers import install_kernels

CHANNEL_COUNTS = st.sampled_from([32, 33, 64, 79, 130])


def create_pairs(minimum, maximum):
    return st.tuples(st.integers(minimum, maximum), st.integers(minimum, maximum))


def assert_matches_pytorch(module, inputs):
    """Compare outputs and all gradients with those of the unchanged module in float64."""
    expected_module = copy.deepcopy(module).double()
    install_kernels(module)
    results = []
    for candidate, dtype in ((module, torch.float32), (expected_module, torch.float64)):
        leaf = inputs.detach().to(dtype).requires_grad_(inputs.requires_grad)
        outputs = candidate(leaf)
        multipliers = torch.randn(outputs.shape, generator=torch.Generator().manual_seed(1))
        leaves = [tensor for tensor in (leaf, *candidate.parameters()) if tensor.requires_grad]
        results.append([outputs, *torch.autograd.grad((outputs * multipliers).sum(), leaves)])
    assert results[0][0].is_contiguous()
    for actual, expected in zip(*results, strict=True):
        assert actual.shape == expected.shape
        assert (actual - expected).abs().max() <= 2e-5 * expected.abs().max()
    return results[0][0]


@settings(max_examples=120, deadline=None, derandomize=True)
@given(
    channels=st.tuples(CHANNEL_COUNTS, CHANNEL_COUNTS),
    window=st.tuples(
        create_pairs(1, 3), create_pairs(1, 3), create_pairs(0, 3), create_pairs(1, 2)
    ),
    size=create_pairs(1, 13),
    row_count=st.integers(1, 9),
    has_bias=st.booleans(),
    frozen_name=st.sampled_from([None, "inputs", "weight"]),
)
def test_convolution_matches_pytorch(channels, window, size, row_count, has_bias, frozen_name):
    kernel_size, _, padding, dilation = window
    assume(all(size[i] + 2 * padding[i] > dilation[i] * (kernel_size[i] - 1) for i in (0, 1)))
    torch.manual_seed(0)
    layer = nn.Conv2d(*channels, *window, bias=has_bias)
    layer.weight.requires_grad_(frozen_name != "weight")
    inputs = torch.randn(row_count, *size, channels[0]).permute(0, 3, 1, 2)
    outputs = assert_matches_pytorch(layer, inputs.requires_grad_(frozen_name != "inputs"))
    assert outputs.grad_fn.name() == "_ConvolutionBackward"


@settings(max_examples=40, deadline=None, derandomize=True)
@given(CHANNEL_COUNTS, CHANNEL_COUNTS, st.integers(1, 70), st.booleans())
def test_linear_layer_matches_pytorch(input_count, output_count, row_count, has_bias):
    torch.manual_seed(0)
    inputs = torch.randn(row_count, 2 * input_count)[:, ::2].requires_grad_()
    outputs = assert_matches_pytorch(nn.Linear(input_count, output_count, has_bias), inputs)
    assert outputs.grad_fn.name() == "_LinearBackward"


@pytest.mark.parametrize("row_count", [1, 7, 32])
def test_reference_tail_matches_pytorch(row_count):
    torch.manual_seed(0)
    assert_matches_pytorch(build_tail(), torch.rand(row_count, 64, 16, 16, requires_grad=True))


@pytest.mark.parametrize(
    ("layer", "shape"),
    [
        (nn.Conv2d(64, 64, 3, groups=2), (2, 64, 5, 5)),
        (nn.Conv2d(32, 32, 3, padding=1, padding_mode="reflect"), (2, 32, 5, 5)),
        (nn.Conv2d(32, 32, 3, padding="same"), (2, 32, 5, 5)),
        (nn.Conv2d(32, 32, 3), (32, 32, 5)),
        (nn.Linear(32, 32), (2, 32, 32)),
    ],
)
def test_other_layers_and_inputs_use_pytorch(layer, shape):
    assert_matches_pytorch(layer, torch.randn(shape, requires_grad=True))


@pytest.mark.parametrize(
    "inputs", [torch.ones(1, 31, 5, 5), torch.ones(1, 32, 2, 5), torch.ones(1, 32, 5, 5).half()]
)
def test_mismatched_inputs_never_reach_the_kernels(inputs):
    layer = nn.Conv2d(32, 32, 3)
    install_kernels(layer)
    with pytest.raises(RuntimeError):
        layer(inputs)


def test_non_finite_sample_affects_no_other_sample():
    tail, inputs = build_tail(), torch.rand(5, 64, 16, 16)
    install_kernels(tail)
    expected_outputs = tail(inputs)
    inputs[2] = torch.nan
    outputs = tail(inputs)
    assert outputs[2].isnan().all()
    assert torch.equal(outputs[[0, 1, 3, 4]], expected_outputs[[0, 1, 3, 4]])


def test_second_derivative_names_the_setting_that_allows_it():
    layer, inputs = nn.Linear(32, 32), torch.ones(1, 32, requires_grad=True)
    install_kernels(layer)
    with pytest.raises(RuntimeError, match="generated_kernels = false"):
        torch.autograd.grad(layer(inputs).sum(), inputs, create_graph=True)


@settings(max_examples=60, deadline=None, derandomize=True)
@given(st.integers(1, 3), st.integers(1, 50), st.integers(1, 50))
def test_transpose_is_exact(matrix_count, row_count, column_count):
    matrices = torch.randn(matrix_count, row_count, column_count)
    assert torch.equal(operations.transpose_matrices(matrices), matrices.mT)
