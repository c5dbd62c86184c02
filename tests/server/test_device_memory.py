"""A real server whose tail runs out of device memory while a marker file exists."""

import pytest
import torch

from cutlayer import Client, UnavailableError
from cutlayer.bench.cluster import LocalCluster, wait_until

TASK = '[task]\ntail = "marked_tail:Tail"\nactivation_shape = [3]\nclass_count = 2\n'
MODULE = """
import os

import torch


class Tail(torch.nn.Linear):
    def __init__(self):
        super().__init__(3, 2)

    def forward(self, activations):
        if os.path.exists({marker!r}):
            raise torch.OutOfMemoryError("CUDA out of memory")
        return super().forward(activations)
"""


@pytest.fixture
def marker(tmp_path):
    return tmp_path / "out-of-memory"


@pytest.fixture
def cluster(tmp_path, marker):
    (tmp_path / "marked_tail.py").write_text(MODULE.format(marker=str(marker)))
    (tmp_path / "task.toml").write_text(TASK)
    with LocalCluster(tmp_path / "cluster", task_file=tmp_path / "task.toml") as cluster:
        yield cluster


def test_a_step_waits_for_device_memory_and_is_applied_once(cluster, marker, caplog):
    (state,) = cluster.join_clients(["clinic"])
    with Client(state) as client:
        marker.touch()
        step = client.start_step(torch.ones(4, 3), torch.zeros(4, dtype=torch.int64))
        wait_until(lambda: "device is out of memory" in caplog.text or step.done())
        marker.unlink()
        assert (step.result().step_id, step.result().duplicate) == (1, False)
        assert client.get_session().sample_count == 4
    log = cluster.get_log_file(0).read_text()
    assert "4 rows did not fit the device; lower --workers" in log
    assert "ended with code" not in log


def test_a_worker_that_does_not_fit_names_the_options(cluster, marker):
    cluster.stop(0)
    marker.touch()
    cluster.start(0)
    with pytest.raises(UnavailableError, match="lower --workers or max_batch_size"):
        cluster.wait_until_healthy()
