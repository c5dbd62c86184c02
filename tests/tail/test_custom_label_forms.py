"""Replay holds a client's outputs under a custom loss, whatever the form of its labels."""

import pytest
import torch

from cutlayer.tail.custom_targets import find_custom_targets
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from tests.tail.harness import CLASS_COUNT, Harness, create_batch, create_task

ONE_HOT = torch.eye(CLASS_COUNT)


@pytest.mark.parametrize(
    ("name", "labels"),
    [
        ("cross_entropy", torch.arange(CLASS_COUNT)),
        ("cross_entropy", ONE_HOT),
        ("cross_entropy", 0.9 * ONE_HOT + 0.1 / CLASS_COUNT),
        ("binary_cross_entropy_with_logits", 0.9 * ONE_HOT + 0.05),
        ("soft_margin_loss", 2 * ONE_HOT - 1),
    ],
    ids=["indices", "one_hot", "soft", "smoothed", "signed"],
)
def test_every_output_is_pulled_back_to_its_stored_value(name, labels):
    """No stored output exceeds its label. As after an upgrade, the replica saw only one row."""
    harness = Harness(create_task(loss=f"torch.nn.functional:{name}"))
    output, _ = harness.train(create_batch(1, labels=labels[:1]))
    label_counts = torch.tensor([output.label_counts] * CLASS_COUNT).float()
    loss, stored_outputs = harness.replica._loss, 2 * ONE_HOT - 1
    targets = find_custom_targets(loss, stored_outputs, labels, lambda outputs, _: outputs)
    outputs = (stored_outputs / 4).requires_grad_()
    replay = ReplayBatch(None, stored_outputs, targets, label_counts, None)
    compute_replay_losses(loss, outputs, replay).sum().backward()
    assert torch.equal(outputs.grad.sign(), -stored_outputs.sign())


def test_custom_loss_has_no_label_counts_because_older_workers_fail_on_them():
    harness = Harness(create_task(loss="torch.nn.functional:cross_entropy"))
    assert harness.train(create_batch())[0].label_counts == ()


@pytest.mark.xfail(reason="a row's three probes can all exceed its soft label", strict=True)
def test_softmax_output_above_its_soft_label_is_held_in_both_directions():
    loss = Harness(create_task(loss="torch.nn.functional:cross_entropy")).replica._loss
    one_hot = ONE_HOT.repeat(32, 1)
    labels = 0.7 * one_hot + 0.3 / CLASS_COUNT
    targets = find_custom_targets(loss, 5 * one_hot, labels, lambda outputs, _: outputs)
    assert (targets[one_hot == 1] > 0).all()
