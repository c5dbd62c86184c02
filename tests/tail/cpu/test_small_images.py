import pytest
import torch
from torch import nn
from torch.nn import functional

from cutlayer.tail.cpu.small_images import SmallImageGuard
from tests.tail.harness import create_batch
from tests.tail.test_grouping import create_harness


def build_tail_with_small_image():
    return nn.Sequential(
        *(nn.Conv2d(4, 128, 3, stride=3), nn.Conv2d(128, 128, 7, padding="same")),
        *(nn.Flatten(), nn.Linear(512, 3)),
    )


def build_tail_with_one_output_column():
    return nn.Sequential(
        *(nn.Conv2d(4, 16, 1, padding=1), nn.GELU()),
        *(nn.Conv2d(16, 16, (1, 8), (1, 8), "valid"), nn.Flatten(), nn.Linear(128, 3)),
    )


@pytest.mark.parametrize("name", ["small_image", "one_output_column"])
def test_image_that_is_small_for_its_kernel_gets_the_right_gradient(name):
    expected, actual = (
        create_harness(f"{__name__}:build_tail_with_{name}", precision)
        for precision in ("float32", "bfloat16")
    )
    assert actual.replica.committed.is_bfloat16
    expected_slot, slot = (each.train(create_batch())[1] for each in (expected, actual))
    for entry in actual.layout.parameters:
        values, expected_values = (torch.tensor(each[entry.span]) for each in (slot, expected_slot))
        assert values.dist(expected_values) < 0.03 * expected_values.norm()


@pytest.mark.parametrize(("dilation", "is_needed"), [(1, False), (2, True)])
@pytest.mark.parametrize(
    "convolve",
    [
        lambda x, w, d: functional.conv1d(x[0], weight=w[0], padding=2, dilation=d),
        lambda x, w, d: torch.ops.aten.conv2d.default(x, w, None, [1, 1], [2, 2], [1, d]),
    ],
)
def test_guard_finds_the_extent_of_the_kernel(convolve, dilation, is_needed):
    with torch.autocast("cpu"), SmallImageGuard() as guard:
        outputs = convolve(torch.ones(3, 3, 3, 3), torch.ones(3, 3, 3, 3), dilation)
    assert (guard.is_needed, outputs.dtype) == (is_needed, torch.bfloat16)


@pytest.mark.parametrize(
    ("size", "kernel_size", "options", "is_needed"),
    [
        (14, 3, {"stride": 2, "padding": 1}, False),
        (14, 1, {"stride": 2}, False),
        (16, 4, {"stride": 4}, False),
        (7, 7, {"padding": 3}, False),
        (8, 8, {"stride": 8}, True),
        (3, 3, {"stride": 2, "padding": 1}, True),
        (14, 7, {"stride": 7, "padding": 3}, True),
        (14, 3, {"stride": 2, "dilation": 2}, True),
        (7, 1, {"padding": 1}, True),
    ],
)
def test_guard_admits_only_regular_geometries(size, kernel_size, options, is_needed):
    weight = torch.ones(2, 2, kernel_size, kernel_size)
    with torch.autocast("cpu"), SmallImageGuard() as guard:
        functional.conv2d(torch.ones(1, 2, size, size), weight, **options)
    assert guard.is_needed == is_needed


@pytest.mark.parametrize("convolve", [functional.conv_transpose2d, functional.conv3d])
def test_transposed_and_three_dimensional_convolutions_use_float32(convolve):
    weight = torch.ones(2, 2, *[1] * (3 if convolve is functional.conv3d else 2))
    with torch.autocast("cpu"), SmallImageGuard() as guard:
        outputs = convolve(torch.ones(2, 2, 4, 4), weight)
    assert (guard.is_needed, outputs.dtype) == (True, torch.bfloat16)


def test_layer_norm_sums_the_gradients_of_many_tokens():
    layer, tokens = nn.LayerNorm(16), torch.rand(32, 64, 16).bfloat16()
    with torch.autocast("cpu"), SmallImageGuard():
        outputs = layer(tokens)
    outputs.sum().backward()
    assert outputs.dtype == torch.bfloat16
    assert torch.equal(layer.bias.grad, torch.full((16,), 32.0 * 64))


def test_group_norm_of_a_constant_channels_last_input_has_gradients():
    layer, images = nn.GroupNorm(2, 8), torch.rand(4, 6, 6, 8).permute(0, 3, 1, 2)
    with torch.autocast("cpu"), SmallImageGuard() as guard:
        outputs = layer(images)
    assert guard.is_needed
    outputs.sum().backward()
    assert torch.equal(layer.bias.grad, torch.full((8,), 4.0 * 36))
