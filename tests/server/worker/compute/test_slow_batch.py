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


@pytest.mark.xfail(raises=OutcomeUnknownError, reason="a hung pass holds its client for 300 s")
def test_client_of_a_hung_pass_moves_to_another_worker(tmp_path):
    """Only the first pass of the batch hangs."""
    (tmp_path / "task").mkdir()
    (tmp_path / "task/task.toml").write_text(TASK_SOURCE)
    release_file = tmp_path / "release"
    source = TAIL_SOURCE.format(release_file=str(release_file)).replace(
        'print("SLOW_PASS", flush=True)',
        f"if not os.path.exists({str(release_file)!r}): "
        f"open({str(release_file)!r}, 'w').close(); time.sleep(3600)",
    )
    (tmp_path / "task/slow_tail.py").write_text(source)
    with LocalCluster(tmp_path, task_file=tmp_path / "task/task.toml", worker_count=2) as cluster:
        client = Client(*cluster.join_clients(["clinic"]))
        with client:
            client.train_step(*create_batch(1.0))
            client.train_step(*create_batch(7.0), timeout=10)
