import pytest
import torch
from torch import nn
from torch.nn import functional

from cutlayer.tail.cpu.layers import Float32Layers
from cutlayer.tail.cpu.winograd import apply_convolution
from cutlayer.tail.segments import Segments


def create_integers(*shape):
    """Sparse multiples of 4, for which no transform and no product rounds."""
    return 4.0 * torch.randint(-1, 2, shape) * (torch.rand(shape) < 0.3)


@pytest.mark.parametrize("image_size", [(4, 4), (7, 5), (6, 9), (1, 2)])
@pytest.mark.parametrize("channel_counts", [(3, 5), (70, 2), (2, 130)])
@pytest.mark.parametrize("is_packed", [True, False])
def test_each_segment_gets_the_exact_convolution_and_gradients(
    image_size, channel_counts, is_packed
):
    torch.manual_seed(0)
    (input_count, output_count), row_counts = channel_counts, [1, 5, 3]
    inputs = create_integers(sum(row_counts), input_count, *image_size).requires_grad_()
    weight = create_integers(output_count, input_count, 3, 3).requires_grad_()
    expected = functional.conv2d(inputs, weight, padding=1)
    direction = create_integers(*expected.shape)
    segments = Segments(row_counts)
    packed = weight.detach().flatten(2).mT.bfloat16().contiguous().requires_grad_()
    operand = packed if is_packed else weight

    outputs = apply_convolution(inputs, operand, None, segments)
    leaves = inputs, segments.get_leaf(operand)
    input_gradient, stack = torch.autograd.grad(outputs, leaves, direction.to(operand.dtype))

    assert expected.any()
    assert torch.equal(outputs.float(), expected)
    assert torch.equal(input_gradient, functional.conv_transpose2d(direction, weight, padding=1))
    for rows, actual in zip(segments.list_row_ranges(len(inputs)), stack, strict=True):
        [gradient] = torch.autograd.grad(expected[rows], weight, direction[rows], retain_graph=True)
        assert torch.equal(
            actual.mT.float() if is_packed else actual.flatten(2), gradient.flatten(2)
        )


@pytest.mark.parametrize("row_count", [1, 16])
def test_float32_layer_allows_a_view_and_ignores_the_segments_of_an_earlier_pass(row_count):
    layer, inputs = nn.Conv2d(128, 128, 3, padding=1), torch.randn(row_count, 128, 4, 4)
    expected = layer(inputs).view(row_count, -1)
    Float32Layers(layer).segments = Segments([2, 3])
    with torch.no_grad():
        assert torch.allclose(layer(inputs).view(row_count, -1), expected, atol=1e-4)
