"""How a client's fitted offsets follow its labels."""

import pytest
import torch

from cutlayer.model.losses import MAX_FITTED_OFFSET, MultilabelLoss

LOSS = MultilabelLoss(True, finding_offsets=True)


def fit_rows(outputs, labels, batch_size=32, loss=LOSS, label_counts=()):
    offsets = ()
    for batch in zip(outputs.split(batch_size), labels.split(batch_size), strict=True):
        label_counts = loss.add_label_counts(label_counts, batch[1])
        offsets = loss.fit_offsets(offsets, *batch, label_counts)
    return offsets


@pytest.mark.parametrize(("batch_size", "class_weight"), [(1, 1), (32, 1), (512, 1), (32, 4)])
def test_offset_cancels_a_constant_error_of_the_tail(batch_size, class_weight):
    generator = torch.Generator().manual_seed(0)
    logits = 2 * torch.randn(4096, 1, generator=generator)
    labels = torch.bernoulli(logits.sigmoid(), generator=generator)
    loss = MultilabelLoss(True, [class_weight], finding_offsets=True)
    outputs = logits + loss.class_weights.log() + 3
    assert fit_rows(outputs, labels, batch_size, loss) == pytest.approx((-3,), abs=0.2)


def test_finding_without_positives_negatives_or_known_labels_has_no_offset():
    labels = torch.tensor([0.0, 1, -1]).repeat(256, 1)
    assert fit_rows(torch.tensor([30.0, -30, 5]).repeat(256, 1), labels) == (0, 0, 0)


def test_unknown_labels_do_not_move_a_trained_offset():
    assert fit_rows(torch.ones(32, 1), -torch.ones(32, 1), label_counts=(50, 50)) == (0,)


def test_offset_is_bounded_whatever_the_outputs():
    labels = (torch.arange(4096.0) % 2)[:, None]
    assert fit_rows(torch.full_like(labels, 1e30), labels) == (-MAX_FITTED_OFFSET,)


def test_offset_leaves_the_tail_no_gradient_after_a_change_of_prevalence():
    labels, counts, offsets = (torch.arange(32) < 24).float()[:, None], (500, 4500), ()
    outputs = torch.zeros(32, 1, requires_grad=True)
    for _ in range(200):
        offsets = LOSS.fit_offsets(offsets, outputs.detach(), labels, counts)
    LOSS.compute(LOSS.add_fitted_offsets(outputs, offsets), labels, torch.tensor(counts)).backward()
    assert outputs.grad.sum().abs() < 0.01


@pytest.mark.parametrize("positive_count", [0, 32])
def test_improbable_batch_of_one_label_does_not_move_the_offset(positive_count):
    labels = (torch.arange(32) < positive_count).float()[:, None]
    offsets = LOSS.fit_offsets((), 2 * labels - 1, labels, (500, 500))
    assert offsets == pytest.approx((0,), abs=1e-6)


def test_task_without_finding_offsets_keeps_but_ignores_them():
    loss, outputs = MultilabelLoss(True), torch.zeros(4, 1)
    assert loss.fit_offsets((2.0,), outputs, torch.ones(4, 1), (8, 8)) == (2.0,)
    assert torch.equal(loss.adjust_predictions(outputs, (8, 8), (2.0,)), outputs)


def test_class_weight_does_not_slow_the_offset_of_a_rare_finding():
    labels = (torch.arange(8192) % 200 == 0).float()[:, None]
    loss = MultilabelLoss(True, [20], finding_offsets=True)
    outputs = torch.zeros_like(labels) + loss.class_weights.log() - 2
    assert fit_rows(outputs, labels, loss=loss) == pytest.approx((2,), abs=0.3)
