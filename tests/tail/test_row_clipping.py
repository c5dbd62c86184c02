"""One client's cached rows neither dominate nor void the replay of the others' rows."""

import numpy as np
import pytest
import torch
from torch import nn

from cutlayer.tail.row_clipping import clip_row_gradients
from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task

IS_OTHER_ROW = torch.arange(32) > 0


def compute_replay_gradient(tail, replay):
    task, batch = create_task(tail), create_batch()
    return Harness(task).train(batch, replay)[1] - Harness(task).train(batch)[1]


def test_only_the_rows_above_their_limit_are_clipped():
    layer, inputs = nn.Linear(2, 4, bias=False), torch.tensor([[1.0, 0.0], [0.0, 100.0]])
    with clip_row_gradients(layer, torch.tensor([3.0, 5.0]), 2):
        outputs = layer(inputs)
    (gradient,) = torch.autograd.grad(outputs.sum(), layer.weight)
    assert gradient.norm(dim=0).tolist() == pytest.approx([2, 5])
    (gradient,) = torch.autograd.grad(layer(inputs).sum(), layer.weight)
    assert gradient.norm(dim=0).tolist() == pytest.approx([2, 200])


@pytest.mark.parametrize("scale", [1e4, 1e30, torch.inf, 0])
@pytest.mark.parametrize(
    "tail", ["build_lazy", "build_plain", "build_batch_norm", "build_batch_norm_without_buffers"]
)
def test_extreme_row_leaves_the_gradient_of_the_other_rows(tail, scale):
    replay = create_replay_batch(32, weight=0.5)
    expected = compute_replay_gradient(tail, replay.select_rows(IS_OTHER_ROW))
    replay.activations[0] *= scale
    gradient = compute_replay_gradient(tail, replay)
    assert gradient @ expected / (expected @ expected) > 0.9


@pytest.mark.parametrize(
    ("tail", "scale", "scaled_count"),
    [("build_batch_norm", 30, 1), ("build_batch_norm", 30, 5), ("build_final_batch_norm", 1e4, 6)],
)
def test_large_rows_of_a_small_pass_leave_the_gradient_of_the_others(tail, scale, scaled_count):
    replay = create_replay_batch(8, weight=1.0)
    expected = compute_replay_gradient(tail, replay.select_rows(torch.arange(8) >= scaled_count))
    replay.activations[:scaled_count] *= scale
    gradient = compute_replay_gradient(tail, replay)
    assert gradient @ expected / (expected @ expected) > 0.8


def test_row_with_an_overflowing_loss_is_dropped_alone():
    replay = create_replay_batch(32, weight=0.01)
    expected = compute_replay_gradient("build_plain", replay.select_rows(IS_OTHER_ROW))
    replay.teacher_outputs[0] = torch.inf
    assert expected.any()
    assert np.array_equal(compute_replay_gradient("build_plain", replay), expected)
