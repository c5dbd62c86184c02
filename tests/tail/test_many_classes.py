"""The whole label term of an absent client with many classes fades."""

import pytest
import torch

from cutlayer.model.losses import CrossEntropyLoss
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses

CLASS_COUNT = 12
TEACHER_OUTPUTS = torch.tensor([[5.0, 2] + [0] * (CLASS_COUNT - 2)])


def compute_gradient(
    outputs, trained_count=11, owner_fade=1.0, is_stale=False, class_fade=0.0, max_count=2000
):
    """Return the gradient of a mix of classes 0 and 1, whose owner has `trained_count` classes."""
    outputs = outputs.clone().requires_grad_()
    targets, counts = torch.zeros(2, 1, CLASS_COUNT)
    targets[:, :2] = 0.5
    counts[:, :trained_count] = max_count // torch.arange(1, trained_count + 1)
    replay = ReplayBatch(
        None,
        TEACHER_OUTPUTS,
        targets,
        counts,
        None,
        is_teacher_stale=torch.tensor([is_stale]),
        owner_fades=torch.tensor([owner_fade]),
    )
    loss = CrossEntropyLoss(CLASS_COUNT, balance_labels=True)
    compute_replay_losses(loss, outputs, replay, torch.full((CLASS_COUNT,), class_fade)).backward()
    return outputs.grad[0]


@pytest.mark.parametrize(
    ("arguments", "expected_factor"),
    [({}, 0), ({"owner_fade": 0.25}, 0.75), ({"trained_count": 10}, 1), ({"is_stale": True}, 4)],
    ids=["absent", "recently_absent", "few_classes", "rolled_back_teacher"],
)
def test_label_term_fades_only_for_an_absent_owner_of_many_classes(arguments, expected_factor):
    original = compute_gradient(TEACHER_OUTPUTS, arguments.get("trained_count", 11), owner_fade=0.0)
    assert original.abs().max() > 0.1
    gradient = compute_gradient(TEACHER_OUTPUTS, **arguments)
    torch.testing.assert_close(gradient, expected_factor * original)


def test_row_that_is_given_a_class_that_its_owner_lacks_keeps_its_label_term():
    outputs = TEACHER_OUTPUTS.clone()
    outputs[:, -1] = 40
    assert compute_gradient(outputs)[-1] > 0.2


def test_neither_distillation_nor_the_bound_opposes_a_moderate_gain_in_confidence():
    assert compute_gradient(1.4 * TEACHER_OUTPUTS - 7, class_fade=1.0).abs().max() < 1e-5


@pytest.mark.parametrize(("scale", "expected_sign"), [(0, -1), (0.5, -1), (3, 1)])
def test_distillation_opposes_a_loss_or_a_large_gain_of_confidence(scale, expected_sign):
    assert expected_sign * compute_gradient(scale * TEACHER_OUTPUTS)[0] > 0.1


def test_owner_with_few_samples_keeps_its_label_term():
    original = compute_gradient(TEACHER_OUTPUTS, owner_fade=0.0, max_count=1000)
    torch.testing.assert_close(compute_gradient(TEACHER_OUTPUTS, max_count=1000), original)
