import pytest
import torch
from torch.nn import functional

from cutlayer.tail.cpu.functions import convert_to_channels_last
from cutlayer.tail.cpu.winograd import WinogradConvolution
from cutlayer.tail.segments import Segments


def create_integers(*shape):
    """Sparse multiples of 4, for which no transform and no product rounds."""
    return 4.0 * torch.randint(-1, 2, shape) * (torch.rand(shape) < 0.3)


@pytest.mark.parametrize("image_size", [(4, 4), (7, 5), (6, 9), (1, 2)])
@pytest.mark.parametrize("channel_counts", [(3, 5), (70, 2), (2, 130)])
def test_each_segment_gets_the_exact_convolution_and_gradients(image_size, channel_counts):
    torch.manual_seed(0)
    (input_count, output_count), row_counts = channel_counts, [1, 5, 3]
    inputs = create_integers(sum(row_counts), input_count, *image_size).requires_grad_()
    weight = create_integers(output_count, input_count, 3, 3).requires_grad_()
    expected = functional.conv2d(inputs, weight, padding=1)
    direction = create_integers(*expected.shape)
    segments = Segments(row_counts)
    leaf = segments.get_leaf(weight.flatten(2).mT.bfloat16().contiguous())

    outputs = WinogradConvolution.apply(convert_to_channels_last(inputs), leaf, None, segments)
    input_gradient, stack = torch.autograd.grad(outputs, [inputs, leaf], direction.bfloat16())

    assert expected.any()
    assert torch.equal(outputs.float(), expected)
    assert torch.equal(input_gradient, functional.conv_transpose2d(direction, weight, padding=1))
    for rows, packed in zip(segments.list_row_ranges(len(inputs)), stack, strict=True):
        [gradient] = torch.autograd.grad(expected[rows], weight, direction[rows], retain_graph=True)
        assert torch.equal(packed.mT.float(), gradient.flatten(2))
