"""A custom loss on class logits is replayed like a built-in one."""

from functools import partial

import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import CustomLoss
from cutlayer.tail.custom_targets import find_custom_targets
from cutlayer.tail.logit_loss import recognize_logit_loss
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from tests.tail.test_custom_targets import compute_hinge_loss, compute_masked_loss

compute_binary_loss = functional.binary_cross_entropy_with_logits


def compute_focal_loss(outputs, labels):
    losses = compute_binary_loss(outputs, labels, reduction="none")
    return ((1 - (-losses).exp()) ** 2 * losses).sum()


def recognize_function(function, class_count=3):
    return recognize_logit_loss(CustomLoss(function), class_count)


@pytest.mark.parametrize(
    ("function", "labels", "expected"),
    [
        (compute_masked_loss, [[1.0, 0, -1]], [1, 0, 0, 0, 1, 0]),
        (compute_hinge_loss, [[1.0, 0, 0.3]], [1, 0, 0, 0, 1, 0]),
        (compute_focal_loss, [[1.0] * 6], [0] * 6),
        (functional.cross_entropy, [2, 2, -100], [0, 0, 2]),
        (partial(functional.cross_entropy, label_smoothing=0.1), [0], [1, 0, 0]),
    ],
)
def test_loss_on_logits_counts_its_hard_labels(function, labels, expected):
    assert recognize_function(function).count_labels(torch.tensor(labels)) == expected


@pytest.mark.parametrize(
    "function",
    [
        functional.mse_loss,
        functional.smooth_l1_loss,
        functional.poisson_nll_loss,
        functional.binary_cross_entropy,
        functional.nll_loss,
        lambda outputs, labels: functional.binary_cross_entropy(outputs.clamp(0.01, 0.99), labels),
        lambda outputs, labels: -(outputs * labels).sum() / (outputs + labels).sum(),
        lambda outputs, labels: functional.cross_entropy(16 * outputs, labels),
        lambda outputs, labels: functional.cross_entropy(outputs + torch.arange(3), labels),
    ],
)
def test_loss_on_other_outputs_is_not_recognized(function):
    assert type(recognize_function(function)) is CustomLoss


def test_soft_label_is_held_and_a_masked_one_is_not():
    loss, labels = recognize_function(compute_masked_loss), torch.tensor([[1, 0.8, -1]])
    targets = find_custom_targets(loss, torch.zeros(1, 3), labels, lambda outputs, _: outputs)
    assert targets.tolist() == [[1, 0.5, -1]]


def compute_replay_gradient(loss, output, stored_output, targets, label_counts=()):
    targets, counts = torch.tensor([targets]).float(), torch.tensor([label_counts]).float()
    outputs = torch.full_like(targets, output, requires_grad=True)
    replay = ReplayBatch(None, torch.full_like(targets, stored_output), targets, counts, None)
    return torch.autograd.grad(compute_replay_losses(loss, outputs, replay), outputs)[0][0]


def test_class_that_the_owner_lacks_is_free_to_rise():
    loss = recognize_function(compute_masked_loss)
    gradient = compute_replay_gradient(loss, -2, -9, [1, 0, 0], [5, 5, 0, 5, 5, 10])
    assert gradient.sign().tolist() == [-1, 1, 0]


def test_label_term_has_the_positive_weight_of_the_function():
    loss = recognize_function(partial(compute_binary_loss, pos_weight=torch.tensor(7)))
    gradient = compute_replay_gradient(loss, 0, 0, [1, 0, 0])
    assert gradient[0] / gradient[1] == pytest.approx(-7)


@pytest.mark.parametrize("function", [compute_masked_loss, functional.cross_entropy])
def test_outputs_of_another_shape_keep_the_squared_distance(function):
    losses, targets = (recognize_function(function), CustomLoss(function)), [1, 0] * 3
    torch.testing.assert_close(*(compute_replay_gradient(each, -2, -9, targets) for each in losses))


def test_row_without_labels_is_held_in_both_directions_until_it_saturates():
    loss = recognize_function(compute_masked_loss)
    rise, fall, saturated_rise = (
        compute_replay_gradient(loss, *outputs, [0.5] * 3)[0]
        for outputs in ((1, 0), (-1, 0), (-8, -9))
    )
    assert rise == pytest.approx(-fall) and rise > 10 * saturated_rise > 0
