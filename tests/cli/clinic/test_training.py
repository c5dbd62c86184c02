"""The clinic's commands against a real server."""

import contextlib
import csv
import json
import shutil
import signal
import sqlite3
import subprocess
import sys

import numpy as np
import pytest
import torch
from click.testing import CliRunner
from PIL import Image
from safetensors.torch import save_file

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.cli.main import main
from cutlayer.clinic.checkpoint import Checkpoint, CheckpointStore, load_initial_head
from cutlayer.clinic.task_download import fetch_description
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.reference.model import build_tail
from tests.scan_files import write_dicom, write_report, write_scans


def run(*arguments, exit_code=0):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result


def run_json(*arguments):
    return json.loads(run(*arguments, "--json").stdout)


def read_predictions(path):
    with path.open(newline="") as file:
        return {row["image"]: row["prediction"] for row in csv.DictReader(file)}


@pytest.fixture
def dataset(tmp_path):
    images, labels = write_scans(tmp_path, 60)
    return ["--images", images, "--labels", labels]


def test_check_reports_rows_and_trains_nothing(tmp_path, dataset, state_directory, client):
    write_report(tmp_path / "images" / "report")
    with (tmp_path / "labels.csv").open("a") as file:
        file.write("report,0,x\nabsent.png,1,x\nother.png,Flu,x\n../labels.csv,0,x\n")
    report = run_json("train", "--state", state_directory, *dataset, "--check")
    assert report["usable_samples"] == 60
    assert report["class_counts"] == {str(index): 30 * (index < 2) for index in range(10)}
    assert [(problem["row"], problem["reason"]) for problem in report["problems"]] == [
        (62, "not_an_image"),
        (63, "missing_image"),
        (64, "unknown_label"),
        (65, "outside_images"),
    ]
    with Image.open(report["preview"]) as preview:
        assert preview.getpixel((40, 90)) > 150 > preview.getpixel((150, 90))
    assert client.get_session().last_step_id == 0


def test_commands_name_the_fix_for_a_mistake(tmp_path, dataset, state_directory):
    state, labels = ["--state", state_directory], dataset[-1]
    assert "cutlayer train" in run("evaluate", *state, *dataset, exit_code=1).stderr
    assert "cutlayer join" in run("train", "--state", tmp_path, *dataset, exit_code=1).stderr
    assert "input" in run("evaluate", *state, *dataset, "--output", labels, exit_code=2).stderr
    assert "--holdout" in run("train", *state, *dataset, "--holdout", "nan", exit_code=2).stderr
    save_file(build_tail().state_dict(), tmp_path / "tail")
    finetune = ["finetune", *state, *dataset, "--tail-weights", tmp_path / "tail", "--epochs", 0]
    assert "no trained head" in run(*finetune, "--output", tmp_path / "model", exit_code=2).stderr
    labels.write_text("image,label\nabsent.png,0\n")
    assert "row 2" in run("train", *state, *dataset, exit_code=1).stderr


def test_loss_of_a_class_stops_every_command(tmp_path, dataset, state_directory, client):
    options = ["--state", state_directory, *dataset]
    run("train", *options, "--epochs", 1)
    step_id = client.get_session().last_step_id
    dataset[3].write_text(dataset[3].read_text().replace(",1,", ",one,"))
    save_file(build_tail().state_dict(), tmp_path / "tail")
    finetune = ["finetune", "--tail-weights", tmp_path / "tail", "--output", tmp_path / "model"]
    for command in (["train"], ["train", "--check"], ["evaluate"], finetune):
        assert "30 as unknown_label" in run(*command, *options, exit_code=1).stderr
    assert client.get_session().last_step_id == step_id
    assert not (tmp_path / "model").exists()


def test_subset_allows_only_missing_files(dataset, state_directory):
    command = ["train", "--check", "--state", state_directory, *dataset]
    paths = sorted(dataset[1].iterdir())[:40:2]
    for path in paths:
        path.write_bytes(b"")
    assert "20 as not_an_image" in run(*command, "--subset", exit_code=1).stderr
    for path in paths:
        path.unlink()
    assert "pass --subset" in run(*command, exit_code=1).stderr
    assert "usable_samples: 40" in run(*command, "--subset").stdout


def test_new_head_starts_from_the_checkpoint_of_another_cluster(tmp_path, client):
    description = fetch_description(client, client.get_session())
    store = CheckpointStore(tmp_path)
    head = store.build_head(description, None)
    path, optimizer = tmp_path / "training/head.safetensors", torch.optim.Adam(head.parameters())
    with store.lock():
        store.save_head(Checkpoint(description, 9, 9), head, optimizer)
        loaded_head = load_initial_head(path, description, None)
        torch.testing.assert_close(loaded_head.state_dict(), head.state_dict())
        store.save_head(Checkpoint(description, 9, 9, layer_types=("GELU",)), head, optimizer)
    with pytest.raises(ConfigurationError, match="--head"):
        load_initial_head(path, description, None)


def test_output_replaces_only_an_earlier_output(tmp_path, dataset, state_directory):
    state, output = ["--state", state_directory], tmp_path / "predictions.csv"
    run("train", *state, *dataset, "--epochs", 1)
    predict = ["predict", *state, *dataset[:2], "--output"]
    finetune = ["finetune", *state, *dataset, "--tail-weights", dataset[3], "--output"]
    for path in (
        dataset[3],
        dataset[1] / "scan-000",
        state_directory / "training/head.safetensors",
    ):
        content = path.read_bytes()
        for command in (predict, finetune):
            assert "did not write it" in run(*command, path, exit_code=2).stderr
        assert path.read_bytes() == content
    output.touch()
    run(*predict, output)
    (dataset[1] / "scan-000").unlink()
    (dataset[1] / "link").symlink_to(dataset[3])
    assert run_json(*predict, output)["skipped"] == {"outside_images": 1}
    assert len(read_predictions(output)) == 59


def test_evaluate_recognizes_trained_patients_and_pixels_in_any_label_file(
    tmp_path, dataset, state_directory
):
    state, images, labels = ["--state", state_directory], dataset[1], dataset[3]
    header, *rows = labels.read_text().splitlines()

    def evaluate(rows):
        labels.write_text("\n".join([header, *rows]))
        return run_json("evaluate", *state, *dataset)["sample_count"]

    labels.write_text("\n".join([header, *rows[::2]]))
    held_out_count = 30 - run_json("train", *state, *dataset, "--epochs", 1)["trained_samples"]
    assert run_json("train", *state, *dataset, "--epochs", 1, "--holdout", 0)["trained_steps"] == 0
    assert 0 < held_out_count == evaluate(rows[1::2])
    for path in list(images.iterdir()):
        path.rename(images / f"new-{path.name}")
    assert evaluate([f"new-{row}-renumbered" for row in rows[::2]]) == held_out_count


def test_own_head_with_the_built_in_shapes_must_be_named_again(tmp_path, dataset, state_directory):
    (tmp_path / "tanh_head.py").write_text(
        "import torch\n"
        "from cutlayer.reference.model import build_head\n"
        "def build():\n"
        "    head = build_head()\n"
        "    head[1] = torch.nn.Tanh()\n"
        "    return head\n"
    )
    options, head = ["--state", state_directory, *dataset], f"{tmp_path}/tanh_head.py:build"
    assert "--head" in run("train", *options, "--check", "--head", head + "x", exit_code=1).stderr
    run("train", *options, "--epochs", 1, "--head", head)
    for command in ("train", "evaluate"):
        assert "pass the same --head" in run(command, *options, exit_code=1).stderr
    run("evaluate", *options, "--head", head)


def test_only_training_on_a_present_directory_prunes_the_image_cache(
    tmp_path, dataset, state_directory
):
    def count_cached_images():
        path = state_directory / "image-cache" / "images.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as database:
            return database.execute("SELECT count(*) FROM images").fetchone()[0]

    train, images = ["train", "--state", state_directory, *dataset, "--epochs", 1], dataset[1]
    run(*train, "--check")
    mounted = images.rename(tmp_path / "mounted")
    images.mkdir()
    run(*train, exit_code=1)
    assert count_cached_images() == 60
    (mounted.replace(images) / "scan-000").unlink()
    run(*train)
    assert count_cached_images() == 59


def test_sigterm_saves_the_head(dataset, state_directory, client):
    train = ["train", "--state", state_directory, *dataset, "--epochs", 999, "--batch-size", 1]
    with subprocess.Popen([sys.executable, "-m", "cutlayer", *map(str, train)]) as process:
        try:
            wait_until(lambda: client.get_session().last_step_id >= 6)
            step_id = client.get_session().last_step_id
        finally:
            process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert CheckpointStore(state_directory).read_checkpoint().step_id >= step_id - 1


def test_killed_training_resumes_and_leaves_a_model_to_keep(tmp_path, dataset):
    with LocalCluster(tmp_path / "cluster") as cluster:
        (state_directory,) = cluster.join_clients(["clinic"])
        state = ["--state", state_directory]
        train = ["train", *state, *dataset, "--epochs", 6, "--batch-size", 8, "--wire-format=int4"]
        command = [sys.executable, "-m", "cutlayer", *map(str, train), "--max-mbit", "30"]
        with Client(state_directory) as client, subprocess.Popen(command) as process:
            try:
                wait_until(lambda: client.get_session().last_step_id >= 3)
            finally:
                process.kill()
                process.wait()
            assert run_json(*train)["trained_steps"] > 0
            assert run_json(*train)["trained_steps"] == 0
            evaluation = run_json("evaluate", *state, *dataset)
            run("predict", *state, *dataset[:2], "--output", tmp_path / "online.csv")
            sample_count = client.get_session().sample_count
        run("export", tmp_path / "tail", "--admin", cluster.admin_directory)
        server_files = (tmp_path / "cluster").glob("**/server-0*/**/*")
        for path in [cluster.get_log_file(0), *filter(lambda path: path.is_file(), server_files)]:
            assert b"scan-0" not in path.read_bytes() and b"patient-0" not in path.read_bytes()

    report = run_json("train", *state, *dataset, "--check")
    assert sample_count == 6 * report["training_samples"]
    assert (evaluation["sample_count"], evaluation["accuracy"]) == (report["holdout_samples"], 1.0)
    expected = {path.name: str(int(path.name[5:8]) % 2) for path in dataset[1].iterdir()}
    assert read_predictions(tmp_path / "online.csv") == expected

    checkpoint = CheckpointStore(state_directory).read_checkpoint()
    assert checkpoint.optimizer == "whitened_muon"
    model = tmp_path / "model"
    run("finetune", *state, *dataset, "--tail-weights", tmp_path / "tail", "--output", model)
    assert CheckpointStore(state_directory).read_checkpoint() == checkpoint
    assert run_json("evaluate", *state, *dataset, "--model", model) == evaluation
    mistake = ["evaluate", *state, *dataset, "--model", tmp_path / "tail"]
    assert "cutlayer finetune" in run(*mistake, exit_code=1).stderr
    header, *rows = dataset[3].read_text().splitlines()
    dataset[3].write_text("\n".join([header, *rows[::2]]))
    one_class = ["finetune", *state, *dataset, "--tail-weights", tmp_path / "tail", "--epochs", 0]
    assert "accuracy: 1.0000" in run(*one_class, "--output", tmp_path / "subset").stdout
    run("predict", "--model", tmp_path / "subset", *dataset[:2], "--output", tmp_path / "s.csv")
    assert read_predictions(tmp_path / "s.csv") == expected
    shutil.rmtree(state_directory)
    run("predict", "--model", model, *dataset[:2], "--output", tmp_path / "offline.csv")
    assert read_predictions(tmp_path / "offline.csv") == expected


def test_all_commands_select_and_preprocess_the_same_images(tmp_path, dataset):
    images, labels = dataset[1], dataset[3]
    for name, view, modality in (("lateral", "LL", "DX"), ("slice", "", "CT")):
        pixels = np.eye(32, dtype="u2") * 4000
        write_dicom(images / name, pixels, ViewPosition=view, Modality=modality)
        labels.write_text(labels.read_text() + f"{name},0,{name}\n")

    def list_scored_names(*options):
        run("evaluate", *options, *dataset, "--all", "--output", tmp_path / "evaluated.csv")
        run("predict", *options, "--images", images, "--output", tmp_path / "predicted.csv")
        evaluated, predicted = (
            {row[0]: list(map(float, row[2:-1])) for row in csv.reader(text.splitlines()[1:])}
            for text in ((tmp_path / f"{n}.csv").read_text() for n in ("evaluated", "predicted"))
        )
        torch.testing.assert_close(predicted, evaluated, atol=0.01, rtol=0)
        return {name for name in predicted if not name.startswith("scan")}

    with LocalCluster(tmp_path / "cluster") as cluster:
        state = ["--state", *cluster.join_clients(["clinic"])]
        admin = ["--admin", cluster.admin_directory]
        train = ["train", *state, *dataset, "--holdout", 0, "--epochs", 1]
        assert run_json(*train)["trained_samples"] == 60
        assert list_scored_names(*state) == set()
        run("configure", *admin, 'clinic.views=["frontal", "lateral"]', "--yes")
        assert run_json(*train, "--check")["usable_samples"] == 61
        assert list_scored_names(*state) == {"lateral"}
        run("export", tmp_path / "tail", *admin)
        model = tmp_path / "model"
        run("finetune", *state, *dataset, "--tail-weights", tmp_path / "tail", "--output", model)
    assert list_scored_names(*state, "--model", model) == {"lateral"}


def test_servers_and_the_library_import_no_imaging_library():
    script = """
import importlib, pkgutil, sys
import cutlayer.cli.server.cluster, cutlayer.clinic.trainer, cutlayer.server
for module in pkgutil.walk_packages(cutlayer.server.__path__, "cutlayer.server."):
    importlib.import_module(module.name)
print(sorted({"PIL", "pydicom", "python_calamine", "sklearn"} & sys.modules.keys()))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "[]"


def test_openmp_threads_of_the_clinic_do_not_spin(monkeypatch):
    monkeypatch.delenv("OMP_WAIT_POLICY", raising=False)
    monkeypatch.setenv("OMP_DISPLAY_ENV", "VERBOSE")
    command = [sys.executable, "-m", "cutlayer", "train", "--help"]
    settings = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "GOMP_SPINCOUNT = '0'" in settings
