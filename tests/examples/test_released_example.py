"""The ResNet-18 example of release 0.3.0, from a weights file to an offline model."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import torch
from click.testing import CliRunner
from safetensors.torch import load_file, save_file

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.cli.main import main
from cutlayer.reference import resnet
from tests.scan_files import write_scans

EXAMPLE = Path(__file__).with_name("release_0_3_0")


def run(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_example_trains_from_initial_weights_and_scores_14_findings(tmp_path):
    example = shutil.copytree(EXAMPLE, tmp_path / "example", ignore=shutil.ignore_patterns("*.s*"))
    torch.manual_seed(0)
    source = resnet.build_head().to(memory_format=torch.contiguous_format).state_dict()
    source |= resnet.build_stage(256, 512).state_dict(prefix="layer4.")
    source["conv1.weight"] = source["conv1.weight"].repeat(1, 3, 1, 1)
    source["layer4.0.bn1.running_mean"].normal_(std=0.1)
    save_file(source, tmp_path / "imagenet")
    subprocess.check_call([sys.executable, example / "split_weights.py", tmp_path / "imagenet"])
    task_file = example / "task.toml"
    task_file.write_text(
        task_file.read_text().replace("size = 128", "size = 64").replace("8, 8", "4, 4")
    )
    images, labels = write_scans(tmp_path, 12, ("No Finding", "Edema|Mass"))

    with LocalCluster(tmp_path / "cluster", task_file=task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels]
        run("train", *dataset, "--epochs", 2, "--head-weights", example / "head.safetensors")
        online = json.loads(run("evaluate", *dataset, "--json", "--output", tmp_path / "online"))
        run("export", tmp_path / "tail", "--admin", cluster.admin_directory)

    tail = load_file(tmp_path / "tail")
    weight, mean = "layer4.0.conv1.weight", "layer4.0.bn1.running_mean"
    assert torch.cosine_similarity(tail[weight].flatten(), source[weight].flatten(), 0) > 0.9
    assert not torch.equal(tail[weight], source[weight])
    assert torch.equal(tail[mean], source[mean])
    assert len(online["auroc"]) == 14
    assert [name for name, score in online["findings"].items() if score["positives"]] == [
        "Edema",
        "Mass",
    ]

    offline = [*dataset, "--tail", f"{example}/resnet18_tail.py:build_tail"]
    model = tmp_path / "model"
    run("finetune", *offline, "--tail-weights", tmp_path / "tail", "--epochs", 0, "--output", model)
    evaluate = ["evaluate", *offline, "--model", model, "--json", "--output", tmp_path / "offline"]
    assert json.loads(run(*evaluate)) == online
    online_rows, offline_rows = (
        np.genfromtxt(tmp_path / name, delimiter=",", skip_header=1)
        for name in ("online", "offline")
    )
    assert np.isfinite(online_rows).any()
    np.testing.assert_allclose(offline_rows, online_rows, atol=1e-4)
