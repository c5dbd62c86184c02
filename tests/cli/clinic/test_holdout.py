"""`evaluate` scores no trained patient after files, heads or state directories have moved."""

import multiprocessing
import shutil

import pytest
from safetensors.torch import save_file

from cutlayer.bench.cluster.local import wait_until
from cutlayer.clinic import trainer
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.reference.model import build_tail
from tests.cli.clinic.test_training import read_predictions, run, run_json
from tests.scan_files import write_scans


class Clinic:
    """The label file has 80 images, each of its own patient."""

    def __init__(self, directory, state):
        self.state, self._output = state, directory / "scored.csv"
        self.images, self.labels = write_scans(directory, 80)
        self.rows = [line.split(",")[:2] for line in self.labels.read_text().splitlines()[1:]]
        self.write_labels()

    @property
    def options(self):
        return ["--state", self.state, "--images", self.images, "--labels", self.labels]

    def write_labels(self, row_count=80, has_patients=False):
        lines = ["image,label" + ",patient" * has_patients]
        for index, row in enumerate(self.rows[:row_count]):
            lines.append(",".join(row) + f",P{index}" * has_patients)
        self.labels.write_text("\n".join(lines))

    def train(self, epochs, *options):
        return run_json("train", *self.options, "--holdout", 0.3, "--epochs", epochs, *options)

    def list_scored_names(self):
        run("evaluate", *self.options, "--output", self._output)
        return set(read_predictions(self._output))


@pytest.fixture
def clinic(tmp_path, state_directory):
    return Clinic(tmp_path, state_directory)


def interrupt_update(*arguments):
    raise KeyboardInterrupt


def test_renamed_files_continue_the_epoch_and_keep_the_holdout(clinic, client):
    clinic.train(1)
    held_out, sample_count = clinic.list_scored_names(), client.get_session().sample_count
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(trainer, "step_head_optimizer", interrupt_update)
        run("train", *clinic.options, "--holdout", 0.3, "--epochs", 2, exit_code=1)
    wait_until(lambda: client.get_session().sample_count > sample_count)
    for row in clinic.rows:
        row[0] = (clinic.images / row[0]).rename(clinic.images / f"new-{row[0]}").name
    clinic.write_labels()
    assert 0 < clinic.train(2)["trained_samples"] < sample_count
    assert client.get_session().sample_count == 2 * sample_count
    assert clinic.list_scored_names() == {f"new-{name}" for name in held_out}


@pytest.mark.parametrize("source", ["state directory", "model", "copied checkpoint"])
def test_moved_head_keeps_its_trained_patients_out_of_scores(clinic, cluster, tmp_path, source):
    clinic.train(1)
    clinic.write_labels(has_patients=True)
    clinic.train(2)
    held_out = clinic.list_scored_names()
    checkpoint_path = path = clinic.state / "training/head.safetensors"
    if source == "model":
        save_file(build_tail().state_dict(), tail := tmp_path / "tail")
        path = tmp_path / "model"
        run("finetune", *clinic.options, "--tail-weights", tail, "--epochs", 0, "--output", path)
    elif source == "copied checkpoint":
        path = shutil.copy(path, tmp_path)
    (clinic.state,) = cluster.join_clients([f"moved-{source.split()[0]}"])
    summary = clinic.train(1, "--head-weights", path)
    if source == "copied checkpoint":
        assert summary["curve"] == []
        assert "OLD_STATE" in run("evaluate", *clinic.options, exit_code=1).stderr
        run("evaluate", *clinic.options, "--all")
        clinic.train(1, "--head-weights", checkpoint_path)
        assert set() < clinic.list_scored_names() <= held_out
    else:
        assert clinic.list_scored_names() == held_out


def test_older_state_copy_scores_only_patients_that_were_held_out(clinic, tmp_path):
    clinic.write_labels(20)
    clinic.train(1)
    shutil.copytree(clinic.state, tmp_path / "copy")
    clinic.write_labels()
    clinic.train(3)
    held_out = clinic.list_scored_names()
    shutil.rmtree(clinic.state / "training")
    shutil.copytree(tmp_path / "copy/training", clinic.state / "training")
    shutil.copy(tmp_path / "copy/related-ids.safetensors", clinic.state)
    assert "has no record" in run("evaluate", *clinic.options, exit_code=1).stderr
    clinic.write_labels(60)  # The other 20 images were trained, and this directory never sees that.
    clinic.train(3)
    clinic.write_labels()
    assert clinic.list_scored_names() == held_out & {name for name, _ in clinic.rows[:60]}


def test_new_head_with_a_larger_holdout_scores_no_patient_that_trained_the_tail(clinic):
    clinic.train(1)
    held_out = clinic.list_scored_names()
    shutil.rmtree(clinic.state / "training")
    clinic.train(5, "--holdout", 0.6)
    assert clinic.list_scored_names() == held_out


def test_trained_image_in_an_excluded_row_reveals_its_patient(clinic):
    clinic.write_labels(40)
    clinic.train(1, "--holdout", 0)
    lines = [
        f"{','.join(row)},P{index % 60},{index // 40}" for index, row in enumerate(clinic.rows)
    ]
    clinic.labels.write_text("\n".join(["image,label,patient,site", *lines]))
    assert run_json("evaluate", *clinic.options, "--where", "site=1")["sample_count"] == 20


def test_trained_image_in_the_excluded_rows_of_several_patients_reveals_none(clinic):
    clinic.write_labels(40)
    clinic.train(1, "--holdout", 0)
    lines, logo_row = ["image,label,patient,type"], ",".join(clinic.rows[0])
    for index, row in enumerate(clinic.rows[40:]):
        lines += [f"{','.join(row)},P{index},film", f"{logo_row},P{index},logo"]
    clinic.labels.write_text("\n".join(lines))
    assert run_json("evaluate", *clinic.options, "--where", "type=film")["sample_count"] == 40


@pytest.mark.xfail(strict=True, reason="another site's row names a trained file and this patient")
def test_excluded_row_of_another_site_removes_no_patient(clinic):
    clinic.write_labels(40)
    clinic.train(1, "--holdout", 0)
    lines = ["image,label,patient,site", f"{','.join(clinic.rows[0])},P0,south"]
    lines += [f"{','.join(row)},P{index},north" for index, row in enumerate(clinic.rows[40:])]
    clinic.labels.write_text("\n".join(lines))
    assert run_json("evaluate", *clinic.options, "--where", "site=north")["sample_count"] == 40


@pytest.mark.xfail(strict=True, reason="the ledger counts samples, and the schedule is lost")
def test_lost_schedule_continues_the_epochs_of_a_grown_set(clinic):
    clinic.write_labels(40)
    clinic.train(2, "--holdout", 0)
    clinic.write_labels()
    clinic.train(3, "--holdout", 0)
    shutil.rmtree(clinic.state / "training")
    assert clinic.train(4, "--holdout", 0)["trained_samples"] == 80


def test_schedule_of_another_client_is_not_imported(clinic, cluster, client_name):
    clinic.write_labels(40)
    clinic.train(2, "--holdout", 0)
    head_path = clinic.state / "training/head.safetensors"
    invitation = run("invite", f"{client_name}-2", "--admin", cluster.admin_directory)
    clinic.state = clinic.images.with_name("other-state")
    run("join", invitation.stdout.strip(), "--state", clinic.state)
    clinic.write_labels()
    clinic.train(1, "--holdout", 0)
    shutil.rmtree(clinic.state / "training")
    assert clinic.train(2, "--holdout", 0, "--head-weights", head_path)["trained_samples"] == 80


def test_new_state_directory_continues_the_epochs_of_a_grown_set(clinic, cluster, client_name):
    clinic.write_labels(40)
    clinic.train(2, "--holdout", 0)
    clinic.write_labels()
    clinic.train(3, "--holdout", 0)
    head_path = clinic.state / "training/head.safetensors"
    invitation = run("invite", client_name, "--replace-key", "--admin", cluster.admin_directory)
    clinic.state = clinic.images.with_name("new-state")
    run("join", invitation.stdout.strip(), "--state", clinic.state)
    assert clinic.train(4, "--holdout", 0, "--head-weights", head_path)["trained_samples"] == 80


def remove_max_sample_count(state):
    """Release 0.5.0 wrote none."""
    path = state / "training/schedule.safetensors"
    write_tensor_file(path, read_tensor_file(path, dict)[0] | {"max_sample_count": None}, {})


def test_older_copy_of_release_0_5_0_lacks_even_one_step(clinic, tmp_path):
    clinic.train(1)
    remove_max_sample_count(clinic.state)
    older_copy = shutil.copytree(clinic.state, tmp_path / "copy")
    clinic.write_labels(10)
    assert clinic.train(2)["trained_steps"] == 1
    clinic.state = older_copy
    assert "has no record" in run("evaluate", *clinic.options, exit_code=1).stderr


def test_crash_of_release_0_5_0_leaves_the_record_complete(clinic, client):
    clinic.write_labels(40)
    clinic.train(1, "--batch-size", 4)
    head_path = clinic.state / "training/head.safetensors"
    head, last_step_id = head_path.read_bytes(), 3 * client.get_session().last_step_id
    update_head = trainer.Trainer._update_head

    def update_until_last_step(self, step_id):
        if step_id == last_step_id:
            wait_until(lambda: client.get_session().last_step_id == step_id)
            raise KeyboardInterrupt
        update_head(self, step_id)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(trainer.Trainer, "_update_head", update_until_last_step)
        options = ["--holdout", 0.3, "--epochs", 3, "--batch-size", 4]
        run("train", *clinic.options, *options, exit_code=1)
    head_path.write_bytes(head)  # A killed process saves no last checkpoint.
    remove_max_sample_count(clinic.state)
    clinic.write_labels()
    assert clinic.list_scored_names() >= {name for name, _ in clinic.rows[40:]}


def test_model_with_a_new_state_directory_needs_the_rows_of_its_training(clinic, tmp_path):
    clinic.write_labels(has_patients=True)
    clinic.train(1)
    save_file(build_tail().state_dict(), tail := tmp_path / "tail")
    model = tmp_path / "model"
    run("finetune", *clinic.options, "--tail-weights", tail, "--epochs", 1, "--output", model)

    def count_scored_images(*options):
        return run_json("evaluate", *clinic.options, "--model", model, *options)["sample_count"]

    old_state, held_out_count = clinic.state, count_scored_images()
    (new_state := tmp_path / "new-state").mkdir()
    clinic.state = new_state
    assert count_scored_images() == held_out_count < 40
    for row in clinic.rows:
        row[0] = (clinic.images / row[0]).rename(clinic.images / f"new-{row[0]}").name
    clinic.write_labels(has_patients=True)
    result = run("evaluate", *clinic.options, "--model", model, exit_code=1)
    assert "the trained patients are unknown" in result.stderr
    assert count_scored_images("--all") == 80
    clinic.state = old_state
    assert count_scored_images() == held_out_count


def test_model_with_an_incomplete_record_needs_its_state_directory(clinic, cluster, tmp_path):
    clinic.train(1)
    checkpoint_path = shutil.copy(clinic.state / "training/head.safetensors", tmp_path)
    (clinic.state,) = cluster.join_clients(["incomplete-record"])
    clinic.write_labels(20)
    clinic.train(1, "--head-weights", checkpoint_path)
    save_file(build_tail().state_dict(), tail := tmp_path / "tail")
    model = tmp_path / "model"
    run("finetune", *clinic.options, "--tail-weights", tail, "--epochs", 0, "--output", model)
    clinic.state = tmp_path / "new-state"
    clinic.state.mkdir()
    clinic.write_labels()
    result = run("evaluate", *clinic.options, "--model", model, exit_code=1)
    assert "has an incomplete record" in result.stderr


def test_failed_prediction_stops_its_decoder_processes(clinic, tmp_path, monkeypatch):
    def fail_prediction(*arguments):
        raise ConfigurationError("the prediction failed")

    clinic.train(1)
    earlier_children = set(multiprocessing.active_children())
    monkeypatch.setattr(Classifier, "predict_batches", fail_prediction)
    options = ["--state", clinic.state, "--images", clinic.images, "--output", tmp_path / "out"]
    result = run("predict", *options, exit_code=1)
    assert "the prediction failed" in result.stderr
    assert set(multiprocessing.active_children()) <= earlier_children
