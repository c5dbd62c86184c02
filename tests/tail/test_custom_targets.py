"""Replay under a custom loss holds only the outputs that a row's labels trained."""

import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import CustomLoss
from cutlayer.replay.shares import MAX_WEIGHT
from cutlayer.tail.custom_targets import find_custom_targets
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses

OUTPUTS = torch.tensor([[4.0, -3, 0.5], [-2, 5, 1]])
LABELS = torch.tensor([[1.0, 0, -1], [1, -1, 0]])


def compute_masked_loss(outputs, labels):
    return functional.binary_cross_entropy_with_logits(
        outputs, labels.clamp(0), labels.ge(0).float()
    )


def compute_hinge_loss(outputs, labels):
    return (outputs.mul_(1 - 2 * labels).add(1).relu() * (labels >= 0)).mean()


def find_targets(function, labels=LABELS):
    return find_custom_targets(CustomLoss(function), OUTPUTS, labels, lambda outputs, _: outputs)


@pytest.mark.parametrize("function", [compute_masked_loss, compute_hinge_loss])
def test_targets_of_a_classifier_are_its_labels(function):
    assert torch.equal(find_targets(function), LABELS)


def test_targets_of_a_softmax_are_one_hot():
    targets = find_targets(functional.cross_entropy, torch.tensor([0, 2]))
    assert targets.tolist() == [[1, 0, 0], [0, 0, 1]]


def test_regression_has_a_direction_only_while_its_outputs_are_far_from_the_labels():
    assert (find_targets(functional.mse_loss, OUTPUTS + 0.1) == 0.5).all()
    assert (find_targets(functional.mse_loss, OUTPUTS + 100) == 1).all()


def test_loss_that_is_undefined_on_a_probe_gives_no_direction():
    assert find_targets(functional.binary_cross_entropy, LABELS.clamp(0)) is None
    assert (find_targets(lambda outputs, labels: (outputs + 4).sqrt().sum()) == 0.5).all()


@pytest.mark.parametrize(("change", "expected"), [(1, [0, 1, 1, 0]), (-1, [-1, 0, -1, 0])])
def test_replay_holds_neither_an_improved_output_nor_an_untrained_one(change, expected):
    outputs = torch.full((1, 4), float(change), requires_grad=True)
    targets = torch.tensor([[1, 0, 0.5, -1]])
    replay = ReplayBatch(None, torch.zeros(1, 4), targets, torch.empty(1, 0), None)
    compute_replay_losses(CustomLoss(None), outputs, replay).backward()
    assert outputs.grad.sign().tolist() == [expected]


@pytest.mark.xfail(reason="a custom loss has no label counts to show a lacked class", strict=True)
def test_class_that_a_client_never_has_is_free_to_rise():
    targets = find_targets(compute_masked_loss, torch.tensor([[1.0, 0, 0], [0, 1, 0]]))
    outputs = torch.full((2, 3), -2.0, requires_grad=True)
    replay = ReplayBatch(None, torch.full((2, 3), -9.0), targets, torch.empty(2, 0), None)
    compute_replay_losses(CustomLoss(None), outputs, replay).sum().backward()
    assert not outputs.grad[:, 2].any()


@pytest.mark.xfail(reason="a custom loss has no offsets and no replayed label term", strict=True)
def test_replay_cancels_a_joiners_negatives():
    """The joiner has no positives, and the tail cannot tell its rows from the owner's positives."""
    outputs = torch.zeros(2, 3, requires_grad=True)
    targets = find_targets(compute_masked_loss, torch.ones(2, 3))
    replay = ReplayBatch(None, torch.zeros(2, 3), targets, torch.empty(2, 0), None)
    replay_loss = compute_replay_losses(CustomLoss(None), outputs, replay).mean()
    (compute_masked_loss(outputs, torch.zeros(2, 3)) + MAX_WEIGHT * replay_loss).backward()
    assert outputs.grad.max() <= 0
