import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import CrossEntropyLoss, MultilabelLoss
from cutlayer.protocol.scores import PairedCounts
from cutlayer.tail.evaluation import LabeledRows


def test_a_shift_of_all_logits_that_auroc_hides_loses_sensitivity():
    targets = torch.tensor([[1.0, 0], [1, -1], [0, 1], [0, 0]])
    rows = LabeledRows(MultilabelLoss(balance_labels=False), targets, (5, 5, 5, 5))
    baseline = 2 * targets - 1

    assert rows.count_changes(baseline, baseline - 2) == {
        "sensitivity": PairedCounts(3, 3, 3, 0),
        "specificity": PairedCounts(4, 4, 0, 0),
    }


@pytest.mark.parametrize("has_offsets", [True, False])
def test_findings_are_decided_at_the_clients_own_prevalence(has_offsets):
    loss = MultilabelLoss(balance_labels=True, finding_offsets=has_offsets)
    rows = LabeledRows(loss, torch.ones(2, 1), (100, 900))
    outputs = torch.tensor([[2.0], [2.4]])  # The log odds of the prevalence are -2.2.

    assert rows.count_changes(outputs, outputs) == {"sensitivity": PairedCounts(2, 1, 0, 0)}


def test_logit_offsets_apply_and_sensitivity_leaves_out_the_most_frequent_class():
    targets = functional.one_hot(torch.tensor([0, 0, 0, 1]), 3).float()
    rows = LabeledRows(CrossEntropyLoss(3, balance_labels=True), targets, (900, 100, 0))
    absent_class = torch.tensor([0.0, 0, 12])

    assert rows.count_changes(3 * targets + absent_class, targets + absent_class) == {
        "accuracy": PairedCounts(4, 4, 1, 0),
        "sensitivity": PairedCounts(1, 1, 1, 0),
    }


def test_label_skill_is_zero_for_the_label_frequencies_and_needs_minority_labels():
    targets = functional.one_hot(torch.arange(30) % 3).float()
    loss, uninformed = CrossEntropyLoss(3, balance_labels=True), torch.zeros(30, 3)
    rows = LabeledRows(loss, targets, (10, 10, 10))

    assert rows.compute_skill(uninformed)[0] == pytest.approx(0, abs=1e-6)
    assert rows.compute_skill(uninformed, 20 * targets)[0] == pytest.approx(1)
    assert LabeledRows(loss, targets[:9], (10, 10, 10)).compute_skill(uninformed[:9])[0] is None


def test_each_finding_has_its_own_sensitivity():
    targets = torch.tensor([[1.0, 0, 0], [1, -1, 0], [0, 1, 0], [0, 1, 0]])
    rows = LabeledRows(MultilabelLoss(balance_labels=False), targets, (5,) * 6)
    baseline = 2 * targets - 1

    changes = rows.count_class_changes(
        baseline, baseline - torch.tensor([0, 2, 2]), ["a", "b", "c"]
    )

    assert changes == {
        "sensitivity to a": PairedCounts(2, 2, 0, 0),
        "sensitivity to b": PairedCounts(2, 2, 2, 0),
    }


def test_a_finding_whose_probabilities_are_below_one_half_loses_at_the_default_threshold():
    loss = MultilabelLoss(balance_labels=True, finding_offsets=True)
    rows = LabeledRows(loss, torch.ones(4, 1), (100, 900), fitted_offsets=(0.5,))
    baseline = torch.tensor([[1.0], [0.2], [-0.2], [-1.0]])

    assert rows.count_default_threshold_changes(baseline, baseline - 1, ["a"]) == {
        "sensitivity to a at the default threshold": PairedCounts(4, 3, 2, 0),
    }
