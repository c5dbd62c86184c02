"""Live gradients are damped in the outputs that regress on absent clients' held-out rows."""

from dataclasses import replace

import numpy as np
import pytest
import torch

from cutlayer.model.losses import CrossEntropyLoss, MultilabelLoss
from cutlayer.tail.regression import RegressionTracker, damp_correct_gradients
from tests.tail.harness import CLASS_COUNT, Harness, create_batch, create_replay_batch, create_task


def add_gains(tracker, gains, target=1.0, update_count=32):
    """Add rows whose probabilities have moved from 0.5 by `gains`."""
    stored = torch.full((16, len(gains)), 0.5)
    for _ in range(update_count):
        tracker.add_rows(stored + torch.tensor(gains), stored, torch.full_like(stored, target))


@pytest.mark.parametrize(("target", "expected"), [(1, [1, 0, 0]), (0, [0, 0, 1])])
def test_only_an_output_that_moves_away_from_its_label_is_damped(target, expected):
    tracker = RegressionTracker()
    add_gains(tracker, [-0.04, 0.0, 0.04], target)
    assert tracker.damping.tolist() == expected


@pytest.mark.parametrize("target", [-1, 0.5])
def test_unknown_and_mixed_targets_cause_no_damping(target):
    tracker = RegressionTracker()
    add_gains(tracker, [-0.3, 0.3], target)
    assert tracker.damping is None


def test_fall_from_a_peak_is_damped_until_the_output_recovers():
    tracker = RegressionTracker()
    add_gains(tracker, [0.2])
    assert tracker.damping is None
    add_gains(tracker, [0.16])
    assert tracker.damping.tolist() == [1]
    add_gains(tracker, [0.21])
    assert tracker.damping is None


def test_damping_of_an_output_ends_when_no_rows_have_its_label():
    tracker = RegressionTracker()
    add_gains(tracker, [-0.04])
    add_gains(tracker, [0.0], target=-1, update_count=10_000)
    assert tracker.damping.item() < 0.01


def compute_gradients(loss, logits, labels, damping):
    """Return the plain and the damped gradient."""
    outputs = torch.tensor(logits, requires_grad=True)
    counts = torch.tensor(loss.count_labels(labels)).float()
    damped = damp_correct_gradients(loss, outputs, labels, counts, torch.tensor(damping))
    values = [loss.compute(each, labels, counts) for each in (outputs, damped)]
    return [torch.autograd.grad(value, outputs)[0] for value in values]


def test_misclassified_finding_keeps_its_gradient():
    logits, labels = [[1.0, 1], [-2, -2], [1, 1]], torch.tensor([[1.0, 1], [0, 0], [0, 0]])
    loss = MultilabelLoss(False)
    plain, damped = compute_gradients(loss, logits, labels, [0.75, 0])
    torch.testing.assert_close(damped, plain * torch.tensor([[0.25, 1], [0.25, 1], [1, 1]]))


@pytest.mark.parametrize(
    ("loss", "labels"),
    [(MultilabelLoss(False), [[1.0, 0, 0], [0, 1, 0]]), (CrossEntropyLoss(3, False), [0, 1])],
)
def test_row_that_is_wrongly_given_a_class_that_its_client_lacks_keeps_its_gradient(loss, labels):
    plain, damped = compute_gradients(loss, [[-1.0, -1, 3]] * 2, torch.tensor(labels), [0.0, 0, 1])
    torch.testing.assert_close(damped, plain)


def test_softmax_gradient_is_damped_between_regressed_classes_that_are_ranked_correctly():
    logits, labels = [[2.0, 1, 0], [1, 2, 0], [0, 1, 2]], torch.tensor([0, 0, 2])
    plain, damped = compute_gradients(CrossEntropyLoss(3, False), logits, labels, [1.0, 1, 0])
    torch.testing.assert_close(damped[0], plain[0, 2] * torch.tensor([-1, 0, 1]))
    torch.testing.assert_close(damped[1:], plain[1:])


@pytest.mark.parametrize(
    ("loss", "label_counts"),
    [(CrossEntropyLoss(3, False), [5, 5, 0]), (MultilabelLoss(False), [5, 5, 0, 5, 5, 10])],
)
def test_rise_of_a_class_that_the_owner_lacks_is_no_regression(loss, label_counts):
    outputs = torch.tensor([[1.0, 0, -9], [1, 0, 9]])
    torch.testing.assert_close(*loss.compute_probabilities(outputs, torch.tensor([label_counts])))


def train_after_regression(task, is_enabled):
    """Return the step's output and the tail's gradient."""
    harness, rows = Harness(task), create_replay_batch(64)
    targets = torch.eye(CLASS_COUNT)[torch.arange(64) % CLASS_COUNT]
    harness.replica.measure_regression(replace(rows, teacher_outputs=9 * targets, targets=targets))
    harness.replica.is_damping_enabled = is_enabled
    output, slot = harness.train(create_batch(64))
    return output, slot[: harness.layout.parameter_count]


def test_head_gets_the_exact_gradient_while_the_tails_is_damped():
    plain_output, plain_gradient = train_after_regression(create_task(), is_enabled=False)
    output, gradient = train_after_regression(create_task(), is_enabled=True)
    assert output.loss == plain_output.loss
    torch.testing.assert_close(output.gradient, plain_output.gradient)
    assert not np.allclose(gradient, plain_gradient, atol=1e-4)


def test_custom_loss_is_not_damped():
    task = create_task(loss="torch.nn.functional:cross_entropy")
    np.testing.assert_array_equal(
        *(train_after_regression(task, each)[1] for each in (False, True))
    )
