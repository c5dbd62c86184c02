"""Every example in the docs that trains is killed and restarted, on a tail that counts samples."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.reference import model
from cutlayer.reference.images import SyntheticClinic
from tests.admin.harness import recover_cluster, run_command
from tests.client import example_runner
from tests.client.example_runner import BATCH_COUNT
from tests.client.steps import test_pending_cluster

counting_cluster = test_pending_cluster.counting_cluster

ROOT = Path(__file__).parents[2]
EXAMPLES = {
    f"{path.name}-{index}": source
    for path in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
    for index, source in enumerate(re.findall(r"```python\n(.*?)```", path.read_text(), re.DOTALL))
    if re.search(r"_step\(|Trainer\(", source)
}


def test_examples_are_found():
    assert {"README.md-0", "client.md-0", "client.md-1"} < EXAMPLES.keys()


@pytest.mark.parametrize("name", EXAMPLES)
def test_restarted_example_trains_each_batch_once(counting_cluster, client_name, tmp_path, name):
    source, first_label = EXAMPLES[name], BATCH_COUNT * list(EXAMPLES).index(name)
    counting_cluster.admin.configure({"task.max_batch_size": 32})
    invitation = counting_cluster.admin.invite([client_name])[client_name]
    if "Client.join" not in source:
        Client.join(invitation, tmp_path / "state").close()
    command = [sys.executable, example_runner.__file__, source, invitation, str(first_label)]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    exit_statuses = re.findall(r"exit status (\S+)", process.stdout)
    assert exit_statuses == ["-9", "1", "-9", "-15", "0"], process.stderr
    assert process.stderr.count("Traceback") == process.stderr.count("\nKeyboardInterrupt") == 1
    epoch_count = int(match[1]) if (match := re.search(r"epochs=(\d+)", source)) else 1
    labels = range(first_label, first_label + BATCH_COUNT)
    assert test_pending_cluster.read_counts(counting_cluster, labels) == [epoch_count] * BATCH_COUNT


@pytest.mark.parametrize("name", ["README.md-0", "client.md-0", "client.md-1"])
def test_example_trains_the_batches_that_a_recovery_lost(tmp_path, monkeypatch, name):
    def load_batch(index):
        if index not in loaded_indexes:
            loaded_indexes.add(index)
            if index == 50:
                run_command(cluster, "backup", tmp_path / "backup")
            elif index == 150:
                recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        return torch.ones(1, 1), torch.tensor([index])

    (tmp_path / "sample_counter.py").write_text(test_pending_cluster.TAIL_SOURCE)
    (tmp_path / "task.toml").write_text(test_pending_cluster.TASK_SOURCE)
    head, loaded_indexes = torch.nn.Linear(1, 2), set()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(torch, "set_num_threads", lambda count: None)
    monkeypatch.setattr(model, "build_head", lambda: head)
    monkeypatch.setattr(
        SyntheticClinic, "generate_samples", lambda _, rows: load_batch(rows[0] // len(rows))
    )
    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        invitation = cluster.admin.invite(["clinic"])["clinic"]
        Client.join(invitation, "state").close()
        variables = {
            "invitation": invitation,
            "head": head,
            "optimizer": torch.optim.SGD(head.parameters(), lr=1e-3),
            "load_batch": load_batch,
            "batch_count": BATCH_COUNT,
            "test_images": torch.ones(1, 1),
        }
        exec(EXAMPLES[name], variables)
        assert test_pending_cluster.read_counts(cluster, range(BATCH_COUNT)) == [1] * BATCH_COUNT
