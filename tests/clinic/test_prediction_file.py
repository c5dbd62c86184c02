import csv
from dataclasses import replace

import pytest
import torch

from cutlayer.clinic.prediction_file import write_predictions
from cutlayer.model.losses import MultilabelLoss
from tests.clinic.test_classifier import create_classifier


def test_probabilities_are_not_rounded(tmp_path):
    probabilities = torch.tensor([[1.234e-9, 0.25, 1 - 1e-7]])
    classifier = create_classifier((1,) * 6, loss="multilabel")
    write_predictions(tmp_path / "out.csv", classifier, None, ["a"], probabilities)
    _, row = csv.reader((tmp_path / "out.csv").read_text().splitlines())
    assert torch.equal(torch.tensor([list(map(float, row[2:5]))]), probabilities)


@pytest.mark.xfail(strict=True, reason="float32 rounds both probabilities to 1")
def test_finding_without_training_negatives_keeps_the_order_of_its_logits():
    label_counts = (1000, 500, 500, 0, 500, 500)
    classifier = create_classifier(label_counts, loss="multilabel", finding_offsets=True)
    outputs = torch.tensor([[-2.0] * 3, [2.0] * 3])
    logits = MultilabelLoss(True, finding_offsets=True).adjust_predictions(outputs, label_counts)
    low, high = replace(classifier, run_tail=lambda _: logits).predict(torch.zeros(2, 1))
    assert (low < high).all()
