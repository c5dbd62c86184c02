"""A cluster whose tail an earlier release accepted keeps running, and reports what is wrong."""

import pytest
import torch

from cutlayer import Client, InvalidRequestError
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.server.setup import initialize

TASK_SOURCE = 'task = {tail = "tied_tail:build_tail", activation_shape = [4], class_count = 4}'
TAIL_SOURCE = """
from torch import nn

def build_tail():
    encoder, decoder = nn.Linear(4, 2), nn.Linear(2, 4)
    decoder.weight = nn.Parameter(encoder.weight.t())
    return nn.Sequential(encoder, decoder)
"""


def test_status_names_the_layer_that_differs_from_the_export(tmp_path, monkeypatch):
    monkeypatch.setattr(initialize, "validate_task", lambda *_: None)
    (tmp_path / "task").mkdir()
    (tmp_path / "task/task.toml").write_text(TASK_SOURCE)
    (tmp_path / "task/tied_tail.py").write_text(TAIL_SOURCE)
    with LocalCluster(tmp_path, task_file=tmp_path / "task/task.toml") as cluster:
        with Client(cluster.join_clients(["clinic"])[0]) as client:
            assert client.train_step(torch.ones(1, 4), torch.tensor([0])).gradient.any()
        assert any("'0.weight'" in warning for warning in cluster.admin.get_status().warnings)
        with pytest.raises(InvalidRequestError, match=r"'0\.weight'"):
            cluster.admin.configure({"task.precision": "auto"})
        cluster.admin.configure({"merge.learning_rate": 5e-4})
