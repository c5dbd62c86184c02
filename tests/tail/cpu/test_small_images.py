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


def test_kernel_larger_than_its_image_gets_the_right_gradient():
    expected, actual = (
        create_harness(f"{__name__}:build_tail_with_small_image", precision)
        for precision in ("float32", "bfloat16")
    )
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
        lambda x, w, d: functional.conv_transpose2d(x, w, None, 1, 0, 0, 1, d),
    ],
)
def test_guard_finds_the_extent_of_the_kernel(convolve, dilation, is_needed):
    with torch.autocast("cpu"), SmallImageGuard() as guard:
        outputs = convolve(torch.ones(3, 3, 3, 3), torch.ones(3, 3, 3, 3), dilation)
    assert (guard.is_needed, outputs.dtype) == (is_needed, torch.bfloat16)
