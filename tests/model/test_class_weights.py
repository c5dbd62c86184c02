"""Class weights scale the loss, and a clinic's probabilities are free of them."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.losses import create_builtin_loss
from cutlayer.protocol.task import ClinicSettings, TaskSettings

CLASS_WEIGHTS = (0.5, 1.0, 8.0)
LOSSES = ["cross_entropy", "multilabel"]


def create_settings(loss, **changes):
    return TaskSettings("unused:tail", (1,), 3, loss, **changes)


def create_labels(loss, classes):
    labels = torch.tensor(classes)
    return functional.one_hot(labels, 3).float() if loss == "multilabel" else labels


@pytest.mark.parametrize(
    ("name", "expected_factors"), [("cross_entropy", [8, 8, 8]), ("multilabel", [1, 1, 8])]
)
def test_weights_scale_the_gradients_of_live_and_replayed_positives(name, expected_factors):
    def compute_gradients(class_weights):
        loss = create_builtin_loss(create_settings(name, class_weights=class_weights))
        labels, logits = create_labels(name, [2, 2]), torch.zeros(2, 2, 3, requires_grad=True)
        counts = torch.tensor(loss.count_labels(labels)).float()
        loss.compute(logits[0], labels, counts).backward()
        targets = create_labels("multilabel", [2, 2])
        loss.compute_soft_label_loss(logits[1], targets, counts.expand(2, -1)).sum().backward()
        return logits.grad

    expected = compute_gradients(()) * torch.tensor(expected_factors)
    torch.testing.assert_close(compute_gradients(CLASS_WEIGHTS), expected)


@pytest.mark.parametrize("balance_labels", [False, True])
@pytest.mark.parametrize("name", LOSSES)
def test_probabilities_at_the_optimum_are_the_label_frequencies(name, balance_labels):
    settings = create_settings(name, class_weights=CLASS_WEIGHTS, balance_labels=balance_labels)
    description = TaskDescription(settings, ClinicSettings())
    loss, labels = description.create_loss(), create_labels(name, [0] * 6 + [1] * 3 + [2])
    counts, logits = loss.count_labels(labels), torch.zeros(1, 3, requires_grad=True)
    optimizer = torch.optim.SGD([logits], lr=1, momentum=0.8)
    for _ in range(150):
        optimizer.zero_grad()
        loss.compute(logits.expand(10, -1), labels, torch.tensor(counts).float()).backward()
        optimizer.step()
    classifier = Classifier(description, nn.PReLU(init=1.0), torch.clone, counts)
    assert classifier.predict(logits.detach())[0].tolist() == pytest.approx(
        [0.6, 0.3, 0.1], abs=1e-3
    )


@pytest.mark.parametrize(("name", "expected"), [("cross_entropy", 1 / 3), ("multilabel", 0.5)])
def test_weights_are_removed_for_a_clinic_that_has_not_trained(name, expected):
    settings = create_settings(name, class_weights=CLASS_WEIGHTS)
    description = TaskDescription(settings, ClinicSettings())
    classifier = Classifier(description, nn.PReLU(init=1.0), torch.clone, ())
    logits = torch.tensor([CLASS_WEIGHTS]).log()
    assert classifier.predict(logits)[0].tolist() == pytest.approx([expected] * 3)
