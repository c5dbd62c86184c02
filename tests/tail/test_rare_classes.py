"""The label term of an absent client's rare classes fades, and a lower bound replaces it."""

from dataclasses import replace

import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import CrossEntropyLoss, MultilabelLoss
from cutlayer.tail.rare_classes import SeparationTracker
from cutlayer.tail.replay_loss import LABEL_WEIGHT, ReplayBatch, compute_replay_losses

MULTILABEL_LOSS = MultilabelLoss(balance_labels=True, finding_offsets=True)
RARE, COMMON, LACKING, NEARLY_UNIVERSAL = range(4)
FINDING_COUNTS = [100, 500, 0, 900, 900, 500, 1000, 100]


def create_replay(targets, label_counts):
    counts = torch.tensor([label_counts] * len(targets)).float()
    fades = torch.ones(len(targets))
    return ReplayBatch(None, torch.zeros_like(targets), targets, counts, None, owner_fades=fades)


def compute_gradient(loss, outputs, replay, class_fade=1.0):
    outputs = outputs.clone().requires_grad_()
    class_fades = torch.full(outputs.shape[1:], class_fade)
    compute_replay_losses(loss, outputs, replay, class_fades).sum().backward()
    return outputs.grad


def test_only_findings_with_a_rare_label_lose_their_label_term():
    replay = create_replay(torch.tensor([[1.0, 1, 0, 1], [0, 0, 0, 0]]), FINDING_COUNTS)
    outputs = torch.tensor([[0.0, 0, 30, 0]] * 2)
    faded, original = (compute_gradient(MULTILABEL_LOSS, outputs, replay, fade) for fade in (1, 0))
    assert original.abs().min() > 1e-3
    assert faded[:, [RARE, NEARLY_UNIVERSAL]].abs().max() < 1e-6
    assert torch.equal(faded[:, [COMMON, LACKING]], original[:, [COMMON, LACKING]])


@pytest.mark.parametrize(
    "changes", [{"owner_fades": torch.zeros(2)}, {"is_teacher_stale": torch.ones(2, dtype=bool)}]
)
def test_rows_of_a_present_client_or_of_a_rolled_back_teacher_do_not_fade(changes):
    replay = replace(create_replay(torch.zeros(2, 4), FINDING_COUNTS), **changes)
    outputs = torch.full((2, 4), -1.0)
    faded, original = (compute_gradient(MULTILABEL_LOSS, outputs, replay, fade) for fade in (1, 0))
    assert torch.equal(faded, original)


def test_bound_opposes_a_shift_of_all_rows_toward_the_frequent_label():
    replay = create_replay(torch.tensor([[0.0, 0, 0, 1]] * 8), FINDING_COUNTS)
    gradient = compute_gradient(MULTILABEL_LOSS, torch.tensor([[-2.0, 0, 0, 2]] * 8), replay)
    assert (gradient[:, RARE] < -0.01).all()
    assert (gradient[:, NEARLY_UNIVERSAL] > 0.01).all()


CONFIDENCE_MARK = pytest.mark.xfail(reason="the bound limits a tail's confidence", strict=True)


@pytest.mark.parametrize("fall", [1, pytest.param(3, marks=CONFIDENCE_MARK)])
def test_bound_allows_negatives_to_fall_while_positives_rise(fall):
    targets, outputs = torch.zeros(2, 8, 4)
    targets[0, RARE] = 1
    outputs[:, RARE] = torch.where(targets[:, RARE] == 1, 5, -fall)
    gradient = compute_gradient(MULTILABEL_LOSS, outputs, create_replay(targets, FINDING_COUNTS))
    assert not gradient[:, RARE].any()


def test_row_that_is_not_finite_leaves_the_other_losses_finite():
    outputs = torch.tensor([[torch.nan] * 4, [-1.0] * 4], requires_grad=True)
    replay = create_replay(torch.zeros(2, 4), FINDING_COUNTS)
    losses = compute_replay_losses(MULTILABEL_LOSS, outputs, replay, torch.ones(4))
    assert losses.isfinite().tolist() == [False, True]


def test_softmax_keeps_the_label_term_between_its_common_classes():
    loss = CrossEntropyLoss(3, balance_labels=True)
    replay = create_replay(functional.one_hot(torch.tensor([0, 1]), 3).float(), [50, 500, 500])
    expected = LABEL_WEIGHT * torch.tensor([[0, 0, 0], [0, -0.5, 0.5]])
    torch.testing.assert_close(compute_gradient(loss, torch.zeros(2, 3), replay), expected)

    gradient = compute_gradient(loss, torch.tensor([[-2.0, 0, 0]] * 2), replay)
    assert (gradient[:, 0] < -0.01).all()
    torch.testing.assert_close(gradient.sum(dim=1), torch.zeros(2))


@pytest.mark.parametrize(
    ("stored_separation", "separation", "has_positives", "expected_fade"),
    [(1, 1, True, 1), (1, 0, True, 1), (1, 2.3, True, 0), (4, 4, True, 0), (1, 1, False, 0)],
    ids=["unchanged", "worse", "improved", "well_separated", "without_positives"],
)
def test_class_fades_unless_it_has_improved_or_is_well_separated(
    stored_separation, separation, has_positives, expected_fade
):
    tracker, generator = SeparationTracker(), torch.Generator().manual_seed(0)
    targets = (torch.arange(16)[:, None] % 8 == 0).float() * has_positives
    tracker.add_rows(torch.full((16, 1), torch.nan), torch.full((16, 1), torch.inf), targets)
    for _ in range(100):
        noise = torch.randn(16, 1, generator=generator)
        outputs = 3 * (noise + separation * targets) - 5  # Neither a scale nor a shift counts.
        tracker.add_rows(outputs, noise + stored_separation * targets, targets)
    assert tracker.class_fades.tolist() == [expected_fade]
