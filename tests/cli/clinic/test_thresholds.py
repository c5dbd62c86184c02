"""Thresholds on their way from `train`, `evaluate` and `finetune` to `predict`."""

import csv
import importlib.resources

from cutlayer.bench.cluster.local import LocalCluster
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
