"""Thresholds on their way from `train`, `evaluate` and `finetune` to `predict`."""

import csv
import importlib.resources

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from tests.cli.clinic.test_training import run, run_json
from tests.scan_files import write_scans


def test_predict_uses_the_thresholds_of_its_own_head_and_names_its_tail(tmp_path):
    task_file = importlib.resources.files("cutlayer.reference") / "multilabel_task.toml"
    images, labels = write_scans(tmp_path, 120, ("No Finding", "edema"))
    output, model = tmp_path / "out.csv", tmp_path / "model"

    def predict(*options):
        result = run("predict", *options, "--images", images, "--output", output)
        with output.open(newline="") as file:
            return list(csv.DictReader(file)), result.stderr

    with LocalCluster(tmp_path / "cluster", task_file=task_file) as cluster:
        state = ["--state", *cluster.join_clients(["clinic"])]
        dataset = [*state, "--images", images, "--labels", labels]
        run("train", *dataset, "--epochs", 1, "--holdout", 0.4)
        assert "The thresholds were fitted on" in predict(*state)[1]
        evaluation = run_json("evaluate", *dataset)
        score = evaluation["findings"]["edema"]
        assert score["positives"] == evaluation["patient_count"] >= 10
        rows, messages = predict(*state)
        assert f"held-out images, with {evaluation['tail']}" in messages
        for row in rows:
            assert (row["prediction"] == "edema") == (float(row["edema"]) >= score["threshold"])
            assert row["tail"].startswith("version")
        assert run_json("evaluate", *dataset, "--all")["findings"]["edema"]["positives"] == 60
        assert predict(*state)[1] == messages
        run("train", *dataset, "--epochs", 2, "--holdout", 0.4, "--no-validate")
        assert "No fitted threshold for any finding" in predict(*state)[1]
        run("export", tmp_path / "tail", "--admin", cluster.admin_directory)
        finetune = ["finetune", *dataset, "--tail-weights", tmp_path / "tail", "--holdout", 0.4]
        assert "Withheld, because" in run(*finetune, "--output", model).stdout
    rows, messages = predict("--model", model)
    assert f"held-out images, with {rows[0]['tail']}" in messages
    assert [row["prediction"] for row in rows] == ["No Finding", "edema"] * 60


def test_evaluate_keeps_the_threshold_of_a_finding_that_it_cannot_fit(tmp_path):
    task_file = importlib.resources.files("cutlayer.reference") / "multilabel_task.toml"
    images, labels = write_scans(tmp_path, 120, ("No Finding", "edema|hernia"))
    with LocalCluster(tmp_path / "cluster", 1, task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels]
        run("train", *dataset, "--epochs", 1, "--holdout", 0.4)
        expected = run_json("evaluate", *dataset)["findings"]["hernia"]["threshold"]
        run("evaluate", *dataset, "--alias", "hernia=")
        findings = run_json("evaluate", *dataset, "--all")["findings"]
    assert findings["hernia"]["threshold"] == expected


def remove_header_field(path, name):
    header, sections = read_tensor_file(path, dict)
    del header[name]
    write_tensor_file(path, header, sections)


def test_default_threshold_counts_an_image_once_in_any_number_of_epochs(tmp_path):
    task_file = importlib.resources.files("cutlayer.reference") / "multilabel_task.toml"
    images, labels = write_scans(tmp_path, 40, ("No Finding", "edema"))
    labels.write_text(labels.read_text().replace("edema", "edema|hernia", 4))
    model, tail = tmp_path / "model", tmp_path / "tail"

    def check_thresholds(*options):
        findings = run_json("evaluate", *dataset, "--all", *options)["findings"]
        assert (findings["hernia"]["threshold"], findings["edema"]["threshold"]) == (0.5, 0.25)

    labels.write_text("No Finding".join(labels.read_text().rsplit("edema", 10)))
    with LocalCluster(tmp_path / "cluster", 1, task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels]
        run("train", *dataset, "--epochs", 3, "--holdout", 0, "--no-augment")
        check_thresholds()
        run("release", "spring", "--admin", cluster.admin_directory)
        check_thresholds("--release", "spring")
        run("export", tail, "--admin", cluster.admin_directory)
        run("finetune", *dataset, "--tail-weights", tail, "--holdout", 0, "--output", model)
        check_thresholds("--model", model)


def test_files_of_release_0_5_0_keep_their_default_thresholds(tmp_path):
    task_file = importlib.resources.files("cutlayer.reference") / "multilabel_task.toml"
    images, labels = write_scans(tmp_path, 40, ("No Finding", "edema"))
    lines, model, tail = labels.read_text().splitlines(), tmp_path / "model", tmp_path / "tail"

    def get_threshold(*options):
        return run_json("evaluate", *dataset, "--all", *options)["findings"]["hernia"]["threshold"]

    def train(epochs, rows):
        labels.write_text("\n".join([lines[0], *rows, ""]))
        run("train", *dataset, "--epochs", epochs, "--holdout", 0, "--no-augment")

    with LocalCluster(tmp_path / "cluster", 1, task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels]
        train(3, lines[1:21])
        train(4, lines[1:21] + [line.replace("edema", "hernia") for line in lines[21:]])
        run("release", "spring", "--admin", cluster.admin_directory)
        run("export", tail, "--admin", cluster.admin_directory)
        finetune = ["finetune", *dataset, "--tail-weights", tail, "--holdout", 0, "--epochs", 0]
        run(*finetune, "--output", model)
        # Release 0.5.0 wrote neither field.
        remove_header_field(state / "training/head.safetensors", "label_examples")
        remove_header_field(model, "distinct_label_counts")
        for options in ([], ["--release", "spring"], ["--model", model]):
            assert get_threshold(*options) == 10 / 40
        train(5, lines[1:11])
        assert get_threshold() == 10 / 40
