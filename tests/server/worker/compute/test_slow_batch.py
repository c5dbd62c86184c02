import contextlib

import pytest
import torch

from cutlayer import Client, OutcomeUnknownError
from cutlayer.bench.cluster.local import LocalCluster, wait_until

TASK_SOURCE = 'task = {tail = "slow_tail:build_tail", activation_shape = [4], class_count = 2}'
TAIL_SOURCE = """
import os, time, torch

class Tail(torch.nn.Linear):
    def forward(self, inputs):
        if self.training and inputs[0, 0] == 7:
            print("SLOW_PASS", flush=True)
            while not os.path.exists({release_file!r}):
                time.sleep(0.01)
        return super().forward(inputs)

def build_tail():
    return Tail(4, 2)
"""


def create_batch(value):
    return torch.full((1, 4), value), torch.tensor([0])


def test_slow_batch_is_computed_once_while_other_clients_train(tmp_path):
    def count_available_workers():
        return cluster.admin.get_status().servers[0].gauges["workers"]

    release_file = tmp_path / "release"
    (tmp_path / "task").mkdir()
    (tmp_path / "task/task.toml").write_text(TASK_SOURCE)
    (tmp_path / "task/slow_tail.py").write_text(TAIL_SOURCE.format(release_file=str(release_file)))
    with LocalCluster(tmp_path, task_file=tmp_path / "task/task.toml", worker_count=2) as cluster:
        slow_client, *other_clients = map(Client, cluster.join_clients(["slow", "a", "b", "c"]))
        wait_until(lambda: count_available_workers() == 2)
        for client in (slow_client, *other_clients):
            client.train_step(*create_batch(1.0))
        slow_step = slow_client.start_step(*create_batch(7.0))
        wait_until(lambda: count_available_workers() == 1)
        for client in other_clients:
            client.predict(create_batch(1.0)[0], timeout=60)
            assert client.train_step(*create_batch(1.0), timeout=60).step_id == 2
        release_file.touch()
        assert not slow_step.result(60).duplicate
        wait_until(lambda: count_available_workers() == 2)
        assert cluster.get_log_file(0).read_text().count("SLOW_PASS") == 1


@contextlib.contextmanager
def connect_to_slow_tail(tmp_path, slow_statement, worker_count):
    (tmp_path / "task").mkdir()
    (tmp_path / "task/task.toml").write_text(TASK_SOURCE)
    source = TAIL_SOURCE.format(release_file=str(tmp_path / "release"))
    source = source.replace('print("SLOW_PASS", flush=True)', slow_statement)
    (tmp_path / "task/slow_tail.py").write_text(source)
    task_file = tmp_path / "task/task.toml"
    with (
        LocalCluster(tmp_path, task_file=task_file, worker_count=worker_count) as cluster,
        Client(*cluster.join_clients(["clinic"])) as client,
    ):
        client.train_step(*create_batch(1.0))
        yield client


@pytest.mark.parametrize(
    "hang",
    [
        "time.sleep(3600)",
        pytest.param(
            "[0 for _ in iter(int, 1) if False]",
            id="infinite-loop",
            marks=pytest.mark.xfail(
                raises=OutcomeUnknownError, reason="a loop cannot be told from a slow pass"
            ),
        ),
    ],
)
def test_client_of_a_hung_pass_moves_to_another_worker(tmp_path, hang):
    """Only the first pass of the batch hangs."""
    release_file = repr(str(tmp_path / "release"))
    statement = f"if not os.path.exists({release_file}): open({release_file}, 'w').close(); {hang}"
    with connect_to_slow_tail(tmp_path, statement, 2) as client:
        client.train_step(*create_batch(7.0), timeout=10)


def test_pass_that_always_blocks_for_long_is_applied_once(tmp_path):
    """A new worker's first pass is killed after 14 s, unless earlier kills extend that timeout."""
    (tmp_path / "release").touch()
    with connect_to_slow_tail(tmp_path, "time.sleep(17)", 1) as client:
        result = client.train_step(*create_batch(7.0), timeout=180)
    assert (result.step_id, result.duplicate) == (2, False)
