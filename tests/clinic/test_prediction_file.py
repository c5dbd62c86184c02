import csv

import torch

from cutlayer.clinic.prediction_file import write_predictions
from tests.clinic.test_classifier import create_classifier


def test_probabilities_are_not_rounded(tmp_path):
    probabilities = torch.tensor([[1.234e-9, 0.25, 1 - 1e-7]])
    classifier = create_classifier((1,) * 6, loss="multilabel")
    write_predictions(tmp_path / "out.csv", classifier, None, ["a"], probabilities)
    _, row = csv.reader((tmp_path / "out.csv").read_text().splitlines())
    assert torch.equal(torch.tensor([list(map(float, row[2:5]))]), probabilities)
