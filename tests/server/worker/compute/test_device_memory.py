"""A real server that runs out of memory: under a limit, or in its tail while a marker exists."""

import resource

import pytest
import torch

from cutlayer import Client, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until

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


def test_an_upload_that_does_not_fit_in_memory_is_resent(tmp_path, caplog):
    task_file = tmp_path / "task.toml"
    task_file.write_text(
        '[task]\ntail = "cutlayer.reference.model:build_tail"\nactivation_shape = [64, 16, 16]\n'
        "class_count = 10\nmax_batch_size = 2048\n"
    )
    with LocalCluster(tmp_path / "cluster", task_file=task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        processes = cluster.list_processes(0)
        for process in processes:
            # The 128 MiB of chunks fit, but not their concatenation.
            limit = process.memory_info().data + (192 << 20)
            process.rlimit(resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
        with Client(state, wire_format="float32") as client:
            step = client.start_step(torch.ones(2048, 64, 16, 16), torch.zeros(2048).long())
            wait_until(lambda: "worker is out of memory" in caplog.text or step.done())
            for process in processes:
                process.rlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
            assert (step.result().step_id, step.result().duplicate) == (1, False)
        assert "did not fit in memory; lower --workers" in cluster.get_log_file(0).read_text()
