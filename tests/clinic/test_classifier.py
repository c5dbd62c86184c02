import csv
import math
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import torch
from torch import nn

from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.head_rules import compute_learning_rate
from cutlayer.clinic.models import build_head, build_tail
from cutlayer.clinic.prediction_file import write_predictions
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import ClinicSettings, load_task


def describe_task(clinic=None, **changes):
    task = msgspec.structs.replace(load_task().task, **changes)
    return TaskDescription(task, clinic or ClinicSettings())


def create_classifier(label_counts, **changes):
    """The tail's logits are all 0."""
    description = describe_task(class_count=3, **changes)
    return Classifier(
        description, nn.Linear(1, 3), torch.zeros_like, label_counts, lambda: "version 7"
    )


def test_learning_rate_decays_to_its_floor():
    assert [compute_learning_rate(step) for step in (1, 100, 200, 9999)] == [0.01, 0.01, 5e-3, 3e-3]


@pytest.mark.parametrize(
    ("label_counts", "changes", "expected"),
    [
        ((), {}, [1 / 3] * 3),
        ((5, 1, 0), {}, [0.75, 0.25, 0]),
        ((5, 1, 0), {"balance_labels": False}, [0.5, 0.5, 0]),
        ((0, 1, 9, 3, 1, 0), {"loss": "multilabel"}, [0.2, 0.5, 0.5]),
    ],
)
def test_probabilities_undo_the_label_balancing(label_counts, changes, expected):
    probabilities = create_classifier(label_counts, **changes).predict(torch.zeros(40, 1))
    torch.testing.assert_close(probabilities, torch.tensor([expected] * 40))


def test_logits_of_one_row_need_no_row_axis():
    description, head = describe_task(class_count=3), nn.Linear(1, 3)
    classifier = Classifier(description, head, lambda logits: logits.mean(0), ())
    assert classifier.predict(torch.zeros(1, 1)).shape == (1, 3)
    with pytest.raises(ConfigurationError, match=r"shape \(3,\); probabilities need \(2, 3\)"):
        classifier.predict(torch.zeros(2, 1))


def test_last_image_is_predicted_by_a_tail_that_needs_two_rows():
    description, images = describe_task(class_count=3), torch.randn(33, 3)
    classifier = Classifier(description, nn.Linear(3, 3), lambda rows: rows.squeeze()[:, :3], ())
    expected = classifier.head(images).softmax(dim=1)
    torch.testing.assert_close(classifier.predict(images), expected)
    dataset = torch.utils.data.TensorDataset(images, torch.arange(33))
    torch.testing.assert_close(classifier.predict_dataset(dataset), (expected, torch.arange(33)))


def test_finding_that_was_always_unknown_has_no_prediction(tmp_path):
    classifier = create_classifier((0, 1, 0, 3, 1, 0), loss="multilabel")
    probabilities = classifier.predict(torch.zeros(2, 1))
    write_predictions(tmp_path / "out.csv", classifier, None, ["a", "b"], probabilities)
    assert (tmp_path / "out.csv").read_text().splitlines()[1] == '"a","1",0.2,0.5,"","version 7"'
    labels = torch.tensor([[0.0] * 3, [1.0] * 3]).repeat(10, 1)
    assert classifier.score(probabilities.repeat(10, 1), labels).auroc == {
        "0": 0.5,
        "1": 0.5,
        "2": None,
    }


def test_accuracy():
    evaluation = create_classifier(()).score(torch.eye(3)[[0, 0, 0, 0]], torch.tensor([0, 0, 0, 1]))
    assert (evaluation.accuracy, evaluation.balanced_accuracy) == (0.75, 0.5)


@pytest.mark.parametrize(
    ("loss", "labels", "message"),
    [
        ("cross_entropy", torch.tensor([[0], [1]]), r"shape \(2, 1\); the task expects \(2,\)"),
        ("cross_entropy", torch.tensor([0, 3]), "holds 3; the task expects integers 0 to 2"),
        ("multilabel", torch.zeros(2, 4), r"the task expects \(2, 3\)"),
        ("multilabel", torch.full((2, 3), 0.5), "holds 0.5"),
    ],
)
def test_labels_that_do_not_fit_the_task_are_not_scored(loss, labels, message):
    with pytest.raises(ConfigurationError, match=message):
        create_classifier((), loss=loss).score(torch.zeros(2, 3), labels)


def test_auroc_ignores_unknown_labels_and_findings_with_one_value():
    probabilities = torch.tensor([0.1, 0.2, 0.3, 0.4])[:, None].expand(4, 3)
    labels = torch.tensor([[0.0, 0, 0], [1, 1, 0], [0, -1, 0], [1, -1, -1]])
    evaluation = create_classifier((), loss="multilabel").score(
        probabilities.repeat(10, 1), labels.repeat(10, 1)
    )
    assert (evaluation.auroc, evaluation.mean_auroc) == ({"0": 0.75, "1": 1.0, "2": None}, 0.875)


def test_prediction_file_holds_no_formula(tmp_path):
    description = describe_task(class_count=2, class_names=("=1+1", "b"))
    classifier = Classifier(description, nn.Identity(), torch.clone, (), lambda: "=tail")
    names = ["=A1.png", " @x", "\t-2", 'zoë,"1"\n.png']
    write_predictions(
        tmp_path / "out.csv", classifier, None, names, torch.tensor([[0.75, 0.25]] * 4)
    )
    with open(tmp_path / "out.csv", encoding="utf-8-sig", newline="") as file:
        header, *rows = csv.reader(file)
    assert header == ["image", "prediction", "'=1+1", "b", "tail"]
    assert [row[0] for row in rows] == ["'=A1.png", "' @x", "'\t-2", names[3]]
    assert rows[0][1:] == ["'=1+1", "0.75", "0.25", "'=tail"]


def test_names_from_the_servers_are_never_imported(tmp_path, monkeypatch):
    (tmp_path / "named_by_server.py").write_text("raise SystemExit")
    monkeypatch.syspath_prepend(tmp_path)
    name = "named_by_server:build"
    description = describe_task(ClinicSettings(head=name), tail=name, loss=name)
    with pytest.raises(ConfigurationError, match="pass --head"):
        build_head(description)
    with pytest.raises(ConfigurationError, match="pass --tail"):
        build_tail(description)
    with pytest.raises(ConfigurationError, match="custom loss"):
        create_classifier((), loss=name).predict(torch.zeros(1, 1))


def test_own_head_has_a_private_seed_and_must_fit_the_task(tmp_path):
    source = "import torch\ndef build(): return torch.nn.Conv2d(1, 64, 4, 4)"
    (tmp_path / "own_head.py").write_text(source)
    function = f"{tmp_path}/own_head.py:build"
    weights = []
    for _ in range(2):
        torch.manual_seed(0)
        weights.append(build_head(describe_task(), function).weight)
    assert not torch.equal(*weights)
    with pytest.raises(ConfigurationError, match=r"\(64, 8, 8\).*\(64, 16, 16\)"):
        build_head(describe_task(ClinicSettings(image_size=32)), function)


@pytest.mark.parametrize(
    ("suffix", "message"),
    [("", "FILE.py:FUNCTION"), (":Linear", "failed: TypeError"), (":ReLU", "no trainable")],
)
def test_unusable_own_head_is_a_configuration_error(tmp_path, suffix, message):
    (tmp_path / "unusable_heads.py").write_text("from torch.nn import Linear, ReLU")
    with pytest.raises(ConfigurationError, match=message):
        build_head(describe_task(), f"{tmp_path / 'unusable_heads.py'}{suffix}")


def test_end_of_one_prediction_leaves_another_in_evaluation_mode():
    head, entered, first_call_done = nn.BatchNorm1d(3), threading.Event(), threading.Event()
    images, calls = torch.arange(12.0).view(4, 3), []
    classifier = Classifier(describe_task(class_count=3), head, lambda logits: logits, ())
    expected = classifier.predict(images)

    def overlap_calls(module, inputs):
        if threading.current_thread() is threading.main_thread():
            calls.append(executor.submit(classifier.predict, images))
            entered.wait(timeout=1)
        else:
            entered.set()
            first_call_done.wait(timeout=60)

    head.register_forward_pre_hook(overlap_calls)
    with ThreadPoolExecutor(1) as executor:
        classifier.predict(images)
        first_call_done.set()
        torch.testing.assert_close(calls[0].result(), expected)


@pytest.mark.parametrize(
    "patients",
    [
        [None, None, "", "", "0", "0"],
        torch.tensor([math.nan] * 4 + [0, 0]),
        torch.tensor([0, 1, 2, 3, 4, 4], dtype=torch.float64) + 123_456_780,
        torch.tensor([[math.nan]] * 4 + [[0], [0]]).numpy(),
    ],
)
def test_only_images_with_equal_ids_share_a_patient(patients):
    probabilities, labels = torch.full((6, 3), 1 / 3), torch.zeros(6, dtype=torch.long)
    assert create_classifier((1, 1, 1)).score(probabilities, labels, patients).patient_count == 5
