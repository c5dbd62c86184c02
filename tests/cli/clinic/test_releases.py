"""A clinic's predictions with a release: kept heads, fitted heads, offline models and ONNX."""

import csv
import errno
import inspect
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from unittest.mock import Mock, patch

import numpy as np
import onnxruntime
import pytest
import torch
from msgspec.structs import replace
from PIL import Image
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.kept_heads import KeptHeads
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.scans.predicted_samples import PredictedSamples
from cutlayer.clinic.task_download import fetch_description
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    CutlayerError,
    InvalidBatchError,
)
from tests.cli.clinic.test_training import run, run_json
from tests.pretrained.plain_model import build_batch_norm_tail
from tests.pretrained.test_one_function import write_reference_head
from tests.scan_files import write_scans


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its predictions depend on a clinic's input gain and on its finding offsets."""
    directory = tmp_path_factory.mktemp("releases")
    (directory / "task").mkdir()
    imports = "from torch import nn\nfrom cutlayer.reference import model as reference\n"
    (directory / "task/norm_tail.py").write_text(imports + inspect.getsource(build_batch_norm_tail))
    (directory / "task/task.toml").write_text(
        '[task]\ntail = "norm_tail:build_batch_norm_tail"\nloss = "multilabel"\n'
        "activation_shape = [64, 16, 16]\nclass_count = 10\n"
    )
    with LocalCluster(directory, task_file=directory / "task/task.toml") as local_cluster:
        yield local_cluster


@pytest.fixture
def dataset(tmp_path, state_directory):
    images, labels = write_scans(tmp_path, 96, ("No Finding", "1"))
    return ["--state", state_directory, "--images", images, "--labels", labels]


def run_admin(cluster, *arguments):
    return run(*arguments, "--admin", cluster.admin_directory)


def get_tail_option(cluster):
    return ["--tail", f"{cluster.directory}/task/norm_tail.py:build_batch_norm_tail"]


def predict(dataset, *options):
    output = dataset[5].with_name("predictions.csv")
    run("predict", *dataset[:4], "--output", output, *options)
    with output.open(newline="") as file:
        return {row["image"]: row for row in csv.DictReader(file)}


def read_threshold(client):
    store = CheckpointStore(client.state_directory)
    trainer = Trainer(client)
    return store.read_thresholds(trainer.step_id, trainer.head).values[1]


def get_probabilities(rows):
    return np.array([float(row["1"]) for row in rows.values()])


def test_predictions_stay_the_same_online_offline_and_in_onnx(cluster, dataset, client, tmp_path):
    train = ["train", *dataset, "--holdout", 0.4, *write_reference_head(tmp_path, scale=5)]
    run(*train, "--epochs", 1)
    assert client.get_session().input_gain != 1
    latest, threshold = predict(dataset), read_threshold(client)
    run_admin(cluster, "release", "spring")
    labels = dataset[5].read_text()
    dataset[5].write_text(labels.replace("No Finding", "1", 40))
    assert "Kept a copy of the head for release spring" in run(*train, "--epochs", 2).stderr
    dataset[5].write_text(labels)
    run_admin(cluster, "configure", "task.finding_offsets=false", "--yes")
    released = predict(dataset, "--release", "spring")
    assert all(row["prediction"] == latest[name]["prediction"] for name, row in released.items())
    evaluation = run_json("evaluate", *dataset, "--release", "spring")
    assert evaluation["findings"]["1"]["threshold"] == threshold
    np.testing.assert_allclose(get_probabilities(released), get_probabilities(latest), atol=1e-5)
    assert abs(get_probabilities(predict(dataset)) - get_probabilities(latest)).max() > 0.01
    assert {row["tail"] for row in released.values()} == {evaluation["tail"]}
    assert evaluation["tail"].startswith("release spring (")

    model, tail, onnx_file = tmp_path / "model", get_tail_option(cluster), tmp_path / "model.onnx"
    finetune = ["finetune", *dataset, "--release", "spring", "--epochs", 0]
    finetune += [*tail, "--output", model]
    assert "allow_release_download" in run(*finetune, exit_code=1).stderr
    export = ["--tail-weights", tmp_path / "tail"]
    run_admin(cluster, "export", export[1])
    assert "is not release spring" in run(*finetune, *export, exit_code=1).stderr
    run_admin(cluster, "export", export[1], "--release", "spring")
    for command in (finetune, [each for each in finetune if each not in ("--release", "spring")]):
        run(*command, *export)
        offline = get_probabilities(predict(dataset, "--model", model, *tail))
        np.testing.assert_allclose(offline, get_probabilities(released), atol=1e-5)
    run_admin(
        cluster,
        "configure",
        "clinic.allow_release_download=true",
        "task.finding_offsets=true",
        "--yes",
    )
    run(*finetune)
    assert predict(dataset, "--release", "spring") == released
    assert run_json("evaluate", *dataset, "--model", model, *tail) == evaluation

    for size in ((401, 1030), (64, 64), (17, 299)):
        with Image.open(dataset[3] / "scan-001.png") as image:
            image.resize(size, Image.Resampling.NEAREST).save(dataset[3] / f"{size}.png")
    run("export-onnx", "--model", model, "--output", onnx_file, *tail)
    assert str(tmp_path.parent).encode() not in onnx_file.read_bytes()
    session = onnxruntime.InferenceSession(onnx_file)
    assert session.get_modelmeta().custom_metadata_map["tail"] == evaluation["tail"]
    for name, row in predict(dataset, "--release", "spring").items():
        if name.endswith(".png"):
            pixels = np.asarray(Image.open(dataset[3] / name), np.float32)[None, None] / 255
            (probabilities,), (findings,) = session.run(None, {"images": pixels})
            assert probabilities[1] == pytest.approx(float(row["1"]), abs=2e-5)
            assert np.isnan(probabilities[0]) and row["0"] == ""
            assert findings.nonzero()[0].tolist() == [1] * (row["prediction"] == "1")


def test_later_clinic_fits_its_head_on_the_servers_as_it_would_offline(cluster, dataset, client):
    run_admin(cluster, "release", "earlier")
    # With one exact batch, the order of the images cannot matter.
    changes = ("allow_release_download=true", "wire_format=float32", "batch_size=96")
    run_admin(cluster, "configure", "--yes", *(f"clinic.{change}" for change in changes))
    run("train", *dataset, "--epochs", 1, *write_reference_head(dataset[5].parent, scale=5))
    evaluate = ["evaluate", *dataset, "--release", "earlier"]
    assert "finetune --release" in run(*evaluate, exit_code=1).stderr
    step_id, results = client.get_session().last_step_id, []
    model = dataset[5].with_name("model")
    for epochs, options in ((0, []), (1, []), (1, ["--output", model, *get_tail_option(cluster)])):
        for path in (dataset[1] / "releases").glob("*"):
            path.unlink()
        run("finetune", *dataset, "--release", "earlier", "--epochs", epochs, *options)
        results.append(get_probabilities(predict(dataset, "--release", "earlier")))
    unfitted, remote, offline = results
    assert abs(remote - offline).max() < 1e-3 < abs(remote - unfitted).max() / 10
    assert client.get_session().last_step_id == step_id
    header = OfflineModel.load(model, None, get_tail_option(cluster)[1]).header
    assert header.tail_name == run_json(*evaluate)["tail"]


def test_offline_model_has_the_fitted_offsets_of_the_servers(cluster, dataset, client, tmp_path):
    export, model, tail = tmp_path / "export", tmp_path / "model", get_tail_option(cluster)
    train = ["train", *dataset, "--holdout", 0, "--batch-size", 16]

    def finetune_offsets():
        options = ["--tail-weights", export, "--output", model, "--epochs", 0, "--holdout", 0]
        run("finetune", *dataset, *options, *tail)
        return OfflineModel.load(model, None, tail[1]).header.fitted_offsets

    run(*train, "--epochs", 1)
    first_offsets = client.get_session().fitted_offsets
    run_admin(cluster, "export", export)
    run_admin(cluster, "backup", tmp_path / "backup")
    with (
        patch("cutlayer.clinic.trainer.step_head_optimizer", side_effect=[None, RuntimeError]),
        pytest.raises(RuntimeError),
    ):
        run(*train, "--epochs", 2)
    assert finetune_offsets() != first_offsets
    run(*train, "--epochs", 2)
    second_offsets = client.get_session().fitted_offsets
    assert finetune_offsets() == second_offsets != first_offsets
    run_admin(cluster, "export", rolled_back_export := tmp_path / "rolled-back.safetensors")
    run_admin(cluster, "restore", tmp_path / "backup")
    assert finetune_offsets() == first_offsets
    rolled_back_export.replace(export)
    run(*train, "--epochs", 2)  # It takes no step, but saves the restored offsets.
    assert finetune_offsets() == second_offsets
    run(*train, "--epochs", 3)
    last_offsets = client.get_session().fitted_offsets
    client.leave()
    assert finetune_offsets() == last_offsets
    # Release 0.5.0 reads versions 1 and 2, and would ignore the offsets.
    for path in (model, dataset[1] / "training/head.safetensors"):
        assert read_safetensors(path).metadata["format_version"] == "3"


@pytest.mark.parametrize("offsets", [(1.0,), (float("nan"),) * 10])
def test_release_gradient_refuses_invalid_offsets(cluster, client, offsets):
    activations, labels = torch.rand(4, 64, 16, 16), torch.rand(4, 10).round()
    client.train_step(activations, labels)
    run_admin(cluster, "release", name := f"offsets-{len(offsets)}")
    pinned = replace(client.pin_release(name), fitted_offsets=offsets)
    assert pinned.format_version == 2
    with pytest.raises(InvalidBatchError, match=r"(?i)offsets"):
        client.backpropagate_release(pinned, activations.requires_grad_(), labels)


def test_client_pins_its_gain_and_offsets(cluster, state_directory):
    activations, labels = torch.rand(32, 64, 16, 16), torch.rand(32, 10).round()
    with Client(state_directory) as client:
        client.train_step(20 * activations, labels)
        expected, gain = client.predict(20 * activations), client.get_session().input_gain
        run_admin(cluster, "release", "pinned")
        torch.testing.assert_close(client.predict(20 * activations, release="pinned"), expected)
        run_admin(cluster, "release", "missed")
        for index in range(4):
            client.train_step(activations / (100 + index), torch.ones_like(labels))
        assert client.get_session().input_gain != gain
        with pytest.raises(ConfigurationError, match="allow_later_steps=True"):
            client.predict(activations, release="missed")
        pinned = client.pin_release("missed", allow_later_steps=True)
        assert pinned == client.pin_release("missed")
    with Client(state_directory) as client:
        torch.testing.assert_close(client.predict(20 * activations, release="pinned"), expected)


def test_running_trainer_keeps_its_head_for_a_new_release(cluster, client):
    images, names = torch.randn(8, 1, 64, 64), ["during"]

    class ReleasingDataset(TensorDataset):
        def __getitem__(self, index):
            if names:
                run_admin(cluster, "release", names.pop())
            return super().__getitem__(index)

    run_admin(cluster, "release", "before")
    trainer, dataset = Trainer(client), ReleasingDataset(images, torch.rand(8, 10).round())
    trainer.train(dataset, epochs=2)
    expected = trainer.predict(images, release="during")
    trainer.train(dataset, epochs=3)
    assert torch.equal(trainer.predict(images, release="during"), expected)
    with pytest.raises(ConfigurationError, match="no head for release 'before'"):
        trainer.predict(images, release="before")


@pytest.fixture
def trainer(client):
    trainer = Trainer(client)
    trainer.train(TensorDataset(torch.randn(8, 1, 64, 64), torch.rand(8, 10).round()), epochs=1)
    return trainer


def open_heads(client, **session_changes):
    """Return the kept heads and the latest release."""
    session = replace(client.get_session(), **session_changes)
    return KeptHeads(client, session, fetch_description(client, session)), session.releases[-1]


def test_trainer_keeps_its_head_for_a_release_that_is_confirmed_after_its_start(
    cluster, client, trainer, monkeypatch
):
    run_admin(cluster, "release", "confirmed-late")
    run_admin(cluster, "release", "later-version")
    session, images = client.get_session(), torch.randn(8, 1, 64, 64)
    sessions = [replace(session, releases=())]
    monkeypatch.setattr(
        client,
        "get_session",
        lambda **_: sessions.pop() if sessions else Client.get_session(client),
    )
    trainer.train(TensorDataset(images, torch.rand(8, 10).round()), epochs=2)
    assert trainer.predict(images, release="confirmed-late").shape == (8, 10)


def test_finetune_without_epochs_does_not_undo_a_concurrent_one(cluster, dataset, monkeypatch):
    run("train", *dataset, "--no-validate", "--epochs", 1)
    run_admin(cluster, "release", "refitted")
    finetune, expected = ["finetune", *dataset, "--release", "refitted", "--epochs"], {}
    score = PredictedSamples.score

    def finetune_then_score(*arguments):
        monkeypatch.setattr(PredictedSamples, "score", score)
        run(*finetune, 1)
        expected.update(predict(dataset, "--release", "refitted"))
        return score(*arguments)

    monkeypatch.setattr(PredictedSamples, "score", finetune_then_score)
    run(*finetune, 0)
    assert predict(dataset, "--release", "refitted") == expected


def test_train_that_leaves_no_head_names_the_epochs_to_pass(dataset):
    train = ["train", *dataset, "--no-validate", "--epochs"]
    run(*train, 2)
    shutil.rmtree(dataset[1] / "training")
    assert "pass --epochs 3 or higher" in run(*train, 2, exit_code=1).stderr
    run(*train, 3)
    assert len(predict(dataset)) == 96


def test_head_whose_steps_the_ledger_has_lost_matches_no_release(cluster, client, trainer):
    run_admin(cluster, "release", "recovered")
    heads, release = open_heads(client, last_step_id=0, last_batch_index=0, label_counts=())
    assert heads.load_head(release, trainer.head) is None


def test_head_ahead_by_its_pending_steps_matches_a_release(cluster, client, trainer):
    run_admin(cluster, "release", "interrupted")
    heads, release = open_heads(client)
    checkpoint = CheckpointStore(client.state_directory).read_checkpoint()
    ahead = replace(checkpoint, step_id=checkpoint.step_id + 64)
    assert heads.is_head_matching(release, ahead)
    assert not heads.is_head_matching(release, replace(ahead, step_id=ahead.step_id + 1))
    recovered_heads, _ = open_heads(client, recovery_number=1)
    assert recovered_heads.is_head_matching(release, checkpoint)
    assert not recovered_heads.is_head_matching(release, ahead)


def test_head_from_an_abandoned_recovery_matches_no_release(cluster, client, trainer):
    run_admin(cluster, "release", "abandoned")
    checkpoint = CheckpointStore(client.state_directory).read_checkpoint()
    checkpoint = replace(checkpoint, recovery_number=1)

    def is_head_matching(**changes):
        heads, release = open_heads(client, **changes)
        previous = replace(heads.session, releases=())
        is_listed = release in heads.list_matching_releases(checkpoint, previous, 0)
        assert is_listed == heads.is_head_matching(release, checkpoint)
        return is_listed

    assert not is_head_matching()
    assert not is_head_matching(recovery_numbers=None)
    assert not is_head_matching(recovery_number=2, recovery_numbers=(2,))
    assert is_head_matching(recovery_number=2, recovery_numbers=(1, 2))
    assert is_head_matching(recovery_number=2, recovery_numbers=None)


def test_frozen_head_pins_an_earlier_release_only_at_its_first_use(cluster, client, trainer):
    run_admin(cluster, "release", "before-pilot")
    heads, release = open_heads(client)
    settings = replace(heads.description.clinic, freeze_head=True, head_weights="head.safetensors")
    description = replace(heads.description, clinic=settings)
    checkpoint = CheckpointStore(client.state_directory).read_checkpoint()
    pilot = replace(heads.session, last_batch_index=release.batch_count + 1)
    pilot_heads = KeptHeads(client, pilot, description)
    assert release not in pilot_heads.list_matching_releases(checkpoint, pilot, pilot.version)
    pilot_heads.keep_matching_heads(trainer.head, checkpoint)

    later = replace(pilot, label_counts=tuple(count + 50 for count in pilot.label_counts))
    header = KeptHeads(client, later, description).require_head(release, trainer.head)
    assert header.pinned.label_counts == later.label_counts


def test_state_that_a_leave_erased_is_not_pinned(cluster, client, trainer):
    run_admin(cluster, "release", "left")
    client.leave()
    heads, release = open_heads(client)
    with pytest.raises(AuthenticationError, match="has left"):
        heads.require_head(release, trainer.head)
    with pytest.raises(AuthenticationError, match="has left"):
        heads.create_header(release, trainer.head, None)
    assert not (client.state_directory / "releases").exists()


def test_evaluation_does_not_undo_a_concurrent_finetune(cluster, client, trainer):
    run_admin(cluster, "release", "concurrent")
    heads, release = open_heads(client)
    evaluated = heads.require_head(release, trainer.head)
    finetuned = evaluated.replace_model(replace(evaluated.model, label_counts=(7,) * 20))
    heads.save_head(finetuned, trainer.head)
    heads.save_thresholds(evaluated, trainer.head, Thresholds((0.5,) * 10, frozenset(), ""))
    assert heads.require_head(release, trainer.head) == finetuned


def test_release_keeps_its_thresholds_when_evaluate_fits_a_later_tail(cluster, dataset, client):
    run("train", *dataset, "--holdout", 0.4, "--epochs", 1)
    threshold = read_threshold(client)
    run_admin(cluster, "release", "evaluated")
    with Client(*cluster.join_clients(["other"])) as other_client:
        for _ in range(3):
            other_client.train_step(torch.rand(32, 64, 16, 16), torch.rand(32, 10).round())
    assert run_json("evaluate", *dataset)["findings"]["1"]["threshold"] != threshold
    evaluation = run_json("evaluate", *dataset, "--release", "evaluated")
    assert evaluation["findings"]["1"]["threshold"] == threshold


@pytest.mark.parametrize("version_offset", [0, 1])
def test_thresholds_of_a_later_tail_are_not_copied(cluster, client, trainer, version_offset):
    run_admin(cluster, "release", f"offset-{version_offset}")
    heads, release = open_heads(client)
    tail_name = f"versions 0 to {release.version + version_offset}"
    thresholds = Thresholds((0.5,) * 10, frozenset(), tail_name)
    store = CheckpointStore(client.state_directory)
    store.save_thresholds(trainer.step_id, trainer.head, thresholds)
    expected = None if version_offset else thresholds
    assert heads.require_head(release, trainer.head).model.thresholds == expected


def test_thresholds_of_another_head_with_the_same_step_id_are_not_read(client, trainer):
    store, thresholds = CheckpointStore(client.state_directory), Thresholds((), frozenset(), "")
    store.save_thresholds(trainer.step_id, trainer.head, thresholds)
    assert store.read_thresholds(trainer.step_id, Trainer(client).head) == thresholds
    next(trainer.head.parameters()).data += 1
    assert store.read_thresholds(trainer.step_id, trainer.head) is None


def test_head_of_an_older_state_copy_matches_no_earlier_release(cluster, dataset, tmp_path):
    directory, train = dataset[1] / "training", ["train", *dataset, "--no-validate", "--epochs"]
    run(*train, 1)
    shutil.copytree(directory, tmp_path / "copy")
    run(*train, 2)
    run_admin(cluster, "release", "before-restore")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", directory)
    command = ["predict", *dataset[:4], "--output", tmp_path / "out.csv", "--release"]
    assert "no head for release" in run(*command, "before-restore", exit_code=1).stderr
    run_admin(cluster, "release", "after-restore")
    assert run_json(*train, 2)["trained_steps"] == 0
    assert "no head for release" in run(*command, "before-restore", exit_code=1).stderr
    run(*command, "after-restore")


def test_read_only_older_copy_predicts_and_matches_no_earlier_release(
    cluster, dataset, tmp_path, monkeypatch
):
    directory, train = dataset[1] / "training", ["train", *dataset, "--no-validate", "--epochs"]
    run(*train, 1)
    shutil.copytree(directory, tmp_path / "copy")
    run(*train, 2)
    run_admin(cluster, "release", "before-read-only-copy")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", directory)
    error = OSError(errno.EROFS, "Read-only file system")
    monkeypatch.setattr("cutlayer.clinic.tensor_file.write_atomically", Mock(side_effect=error))
    assert len(predict(dataset)) == 96
    command = ["predict", *dataset[:4], "--output", tmp_path / "out.csv", "--release"]
    assert "no head for release" in run(*command, "before-read-only-copy", exit_code=1).stderr
    assert "trained patients are unknown" in run("evaluate", *dataset, exit_code=1).stderr


def test_evaluate_that_overlaps_train_stores_nothing_of_the_earlier_head(
    cluster, dataset, monkeypatch
):
    train, expected = ["train", *dataset, "--holdout", 0.4, "--epochs"], {}
    run(*train, 1)
    fit_thresholds = PredictedSamples.fit_thresholds

    def train_then_fit(predicted):
        monkeypatch.setattr(PredictedSamples, "fit_thresholds", fit_thresholds)
        run(*train, 3)
        run_admin(cluster, "release", "overlap")
        expected.update(predict(dataset), thresholds=thresholds_file.read_bytes())
        return fit_thresholds(predicted)

    thresholds_file = dataset[1] / "training/thresholds.safetensors"
    monkeypatch.setattr(PredictedSamples, "fit_thresholds", train_then_fit)
    run("evaluate", *dataset)
    assert thresholds_file.read_bytes() == expected.pop("thresholds")
    released = predict(dataset, "--release", "overlap")
    np.testing.assert_allclose(get_probabilities(released), get_probabilities(expected), atol=1e-5)


def test_thresholds_do_not_overwrite_a_head_that_is_saved_meanwhile(
    cluster, dataset, client, monkeypatch
):
    run("train", *dataset, "--epochs", 1, "--no-validate")
    run_admin(cluster, "release", "saved-meanwhile")
    session = client.get_session()
    release, description = session.releases[-1], fetch_description(client, session)
    evaluation, finetuning = (KeptHeads(client, session, description) for _ in range(2))
    head, fitted_head = (evaluation.build_head(release, None) for _ in range(2))
    header, thresholds = (
        evaluation.require_head(release, head),
        Thresholds((0.5,) * 10, frozenset(), ""),
    )
    save_head, saves = KeptHeads.save_head, []

    def save_fitted_head_first(*arguments):
        saves.append(executor.submit(save_head, finetuning, header, fitted_head))
        wait(saves, timeout=1)
        save_head(*arguments)

    with ThreadPoolExecutor(1) as executor, monkeypatch.context() as patch:
        patch.setattr(KeptHeads, "save_head", save_fitted_head_first)
        evaluation.save_thresholds(header, head, thresholds)
        saves[0].result()
    evaluation.save_thresholds(header, head, thresholds)
    assert evaluation.require_head(release, head).model.thresholds is None
    torch.testing.assert_close(head.state_dict(), fitted_head.state_dict())


def test_finetune_of_a_kept_head_follows_a_change_of_views(cluster, dataset, tmp_path, monkeypatch):
    header, *rows = dataset[5].read_text().splitlines()
    rows = [f"{row},{'AP' if index % 4 > 1 else 'PA'}" for index, row in enumerate(rows)]
    dataset[5].write_text("\n".join([f"{header},view", *rows, ""]))
    run("train", *dataset, "--epochs", 1, "--no-validate")
    run_admin(cluster, "release", "views")
    run_admin(cluster, "export", tmp_path / "tail", "--release", "views")
    predict(dataset, "--release", "views")
    offline = ["--tail-weights", tmp_path / "tail", "--output", tmp_path / "model"]
    run_admin(cluster, "configure", 'clinic.views=["PA"]', "--yes")
    try:
        for options in ([*offline, *get_tail_option(cluster)], ["--release", "views"]):
            result = run("finetune", *dataset, *options, "--epochs", 1)
            assert "left out by the task's views" in result.stderr
        with monkeypatch.context() as patch:
            patch.setattr(Client, "get_session", Mock(side_effect=CutlayerError("no server")))
            result = run("finetune", *dataset, *offline, *get_tail_option(cluster), "--epochs", 1)
        assert "No session with a server" in result.stderr
        assert "left out by the task's views" in result.stderr
    finally:
        run_admin(cluster, "configure", 'clinic.views=["PA", "AP"]', "--yes")


class AdapterHead(nn.Module):
    """A convolution with a trained addition, which `is_merging` adds in place for evaluation."""

    def __init__(self, is_merging):
        super().__init__()
        self.pool = nn.AdaptiveAvgPool2d(16)
        self.base = nn.Conv2d(1, 64, 1).requires_grad_(False)
        self.adapter = nn.Parameter(torch.randn(64, 1, 1, 1))
        self.is_merging, self.is_merged = is_merging, False

    def train(self, mode=True):
        if self.is_merging and mode == self.is_merged:
            self.base.weight.data.add_(self.adapter.data, alpha=-1 if mode else 1)
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, images):
        weight = self.base.weight + (0 if self.is_merged else self.adapter)
        return nn.functional.conv2d(self.pool(images), weight, self.base.bias)


def test_head_that_merges_an_adapter_predicts_like_an_unmerged_one(cluster, dataset, tmp_path):
    (tmp_path / "adapter_head.py").write_text(
        f"import torch\nfrom torch import nn\n{inspect.getsource(AdapterHead)}\n"
        "merging, unmerged = lambda: AdapterHead(True), lambda: AdapterHead(False)\n"
    )
    merging, unmerged = (
        ["--head", f"{tmp_path}/adapter_head.py:{name}"] for name in ("merging", "unmerged")
    )
    run("train", *dataset, "--epochs", 2, *merging)
    run_admin(cluster, "release", "adapter")
    run_admin(cluster, "export", tmp_path / "tail", "--release", "adapter")
    model = [tmp_path / "model", *get_tail_option(cluster)]
    expected = get_probabilities(predict(dataset, *unmerged))
    results = [predict(dataset, *merging), predict(dataset, *merging, "--release", "adapter")]
    options = ["--release", "adapter", "--tail-weights", tmp_path / "tail", "--output", *model]
    run("finetune", *dataset, *merging, *options, "--epochs", 0)
    results.append(predict(dataset, *merging, "--release", "adapter"))
    results.append(predict(dataset, *merging, "--model", *model))
    for result in results:
        np.testing.assert_allclose(get_probabilities(result), expected, atol=0.01)


def test_prediction_keeps_the_thresholds_of_a_head_that_writes_its_weights(client):
    def shrink_weight(module, inputs):
        module.base.weight.data *= 0.5

    head = AdapterHead(is_merging=True)
    head.register_forward_pre_hook(shrink_weight)
    trainer = Trainer(client, head)
    size = fetch_description(client, client.get_session()).clinic.image_size
    images = torch.rand(8, 1, size, size)
    trainer.train(TensorDataset(images, torch.eye(10)[:8]), epochs=1)
    trainer.predict(images)
    store, thresholds = (
        CheckpointStore(client.state_directory),
        Thresholds((0.5,) * 10, frozenset(), ""),
    )
    store.save_thresholds_of_stored_head(trainer.step_id, head, thresholds)
    loaded_head = AdapterHead(is_merging=True)
    store.load_head(loaded_head)
    assert store.read_thresholds(trainer.step_id, loaded_head) == thresholds
