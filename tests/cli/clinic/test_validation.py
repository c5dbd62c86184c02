"""What `cutlayer train` validates, prints and reports."""

import copy
import shutil
from types import SimpleNamespace

import msgspec
import numpy as np
import torch
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Client
from cutlayer.clinic.scoring import Predictions
from cutlayer.clinic.trainer import Trainer
from cutlayer.clinic.validation import create_report, select_patients
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.tensors import encode_batch
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head
from tests.admin.harness import get_client_status
from tests.cli.clinic.test_training import run, run_json
from tests.scan_files import write_scans


def test_train_validates_within_its_share_and_reports_only_with_consent(
    cluster, state_directory, client_name, tmp_path, monkeypatch
):
    images, labels = write_scans(tmp_path, 200)
    train = ["train", "--state", state_directory, "--images", images, "--labels", labels]
    train += ["--holdout", 0.3, "--epochs"]
    result = run(*train, 1)
    assert "HELD-OUT PATIENTS  ACCURACY" in result.stdout
    assert run_json(*train, 2, "--no-validate")["curve"] == []
    assert len(run_json(*train, 3)["curve"]) == 1
    assert get_client_status(cluster, client_name).quality is None

    summary = run_json(*train, 15, "--report-scores")
    *earlier, last = summary["curve"]
    assert 0 < sum(each["image_count"] for each in earlier) <= 0.1 * summary["trained_samples"]
    assert last["epoch"] == 15
    quality = get_client_status(cluster, client_name).quality
    assert quality.accuracy == round(last["scores"]["accuracy"]["value"], 3)
    assert quality.patient_count == last["patient_count"] // 10 * 10
    assert quality.auroc.keys() == {"0", "1"}

    def raise_unavailable(*arguments, **options):
        raise UnavailableError("no majority")

    for epochs, method in enumerate(("report_quality", "predict"), 16):
        monkeypatch.setattr(Client, method, raise_unavailable)
        result = run(*train, epochs)
        assert "no majority" in result.stderr and f"Epoch {epochs} is complete" in result.stdout

    monkeypatch.undo()
    run(*train, 18, "--no-report-scores")
    run(*train, 19)
    assert get_client_status(cluster, client_name).quality == quality


def test_validated_image_takes_no_more_bytes_than_a_trained_one(
    state_directory, tmp_path, monkeypatch
):
    row_sizes = {True: [], False: []}

    def record_size(activations, labels, *arguments, **options):
        body = encode_batch(activations, labels, *arguments, **options)
        row_sizes[labels is None].append(len(body) / len(activations))
        return body

    monkeypatch.setattr("cutlayer.client.async_client.encode_batch", record_size)
    images, labels = write_scans(tmp_path, 200)
    dataset = ["--state", state_directory, "--images", images, "--labels", labels]
    summary = run_json("train", *dataset, "--holdout", 0.3, "--epochs", 2)
    assert 0 < max(row_sizes[True]) < 1.2 * max(row_sizes[False])
    accuracy = summary["curve"][-1]["scores"]["accuracy"]["value"]
    assert abs(accuracy - run_json("evaluate", *dataset)["accuracy"]) < 0.05


def test_report_has_nothing_of_few_patients():
    def report_classes(labels, patients):
        probabilities = np.eye(3)[np.minimum(labels, 1)]
        return create_report(Predictions(probabilities, labels, patients).score_classes("abc"))

    assert report_classes(np.arange(190) % 2, np.arange(190) // 10) is None
    assert msgspec.to_builtins(report_classes(np.array([0, 1] * 14 + [2]), np.arange(29))) == {
        "patient_count": 20,
        "accuracy": 0.966,
        "mean_auroc": 0.983,
        "mean_sensitivity": 1.0,
        "mean_specificity": 0.967,
        "auroc": {"a": 1.0, "b": 0.967},
    }


def test_subset_has_whole_patients_whatever_their_order():
    samples = [SimpleNamespace(group=str(index // 3)) for index in range(300)]
    groups = [sample.group for sample in select_patients(samples, 100)]
    assert len(groups) == 99 and len(set(groups)) == 33
    assert groups == [sample.group for sample in select_patients(samples[::-1], 100)]


def test_copy_of_a_training_image_is_not_validated(state_directory, tmp_path):
    images, labels = write_scans(tmp_path, 60)
    with labels.open("a") as file:
        for index in range(1, 60, 3):
            shutil.copy(images / f"scan-{index:03}.png", images / f"copy-{index}.png")
            file.write(f"copy-{index}.png,{index % 2},other-{index}\n")
    dataset = ["--state", state_directory, "--images", images, "--labels", labels]
    summary = run_json("train", *dataset, "--holdout", 0.4, "--epochs", 1)
    image_count = run_json("evaluate", *dataset)["sample_count"]
    assert summary["curve"][-1]["image_count"] == image_count < 80 - summary["trained_samples"]


def test_validation_changes_no_training_state(client):
    images, labels = SyntheticClinic(seed=1).generate_samples(range(16))
    dataset = TensorDataset(images, labels)
    trainer, states = Trainer(client, nn.Sequential(nn.BatchNorm2d(1), build_head())), []

    def validate_epoch(summary):
        states.append(copy.deepcopy((torch.get_rng_state(), trainer.head.state_dict())))
        trainer.evaluate(dataset)
        states.append(copy.deepcopy((torch.get_rng_state(), trainer.head.state_dict())))

    summary = trainer.train(dataset, 2, batch_size=8, between_epochs=validate_epoch)
    torch.testing.assert_close(*states, rtol=0, atol=0)
    assert summary.trained_samples == client.get_session().sample_count == 32
    assert trainer.head[0].num_batches_tracked == 4
