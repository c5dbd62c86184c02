"""Pending steps on real servers, whose tail counts how often each sample trained it."""

import itertools

import pytest
import safetensors.torch
import torch

from cutlayer import Client, OutcomeUnknownError, UnavailableError
from cutlayer.bench.cluster import LocalCluster

SAMPLE_COUNT = 4096
TAIL_SOURCE = f"""
import torch

class Tail(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros({SAMPLE_COUNT}))

    def forward(self, activations):
        return activations.square().sum(1, keepdim=True) / 2 - self.counts

def compute_loss(outputs, labels):
    return outputs.gather(1, labels.long()[:, None]).sum()
"""
TASK_SOURCE = f"""
[task]
tail = "sample_counter:Tail"
loss = "sample_counter:compute_loss"
activation_shape = [2]
class_count = {SAMPLE_COUNT}
max_batch_size = 8
[merge]
rule = "sum"
learning_rate = 1.0
max_gradient_norm = inf
[replay]
ratio = 0
"""


@pytest.fixture(scope="module")
def counting_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("counting")
    (directory / "sample_counter.py").write_text(TAIL_SOURCE)
    (directory / "task.toml").write_text(TASK_SOURCE)
    with LocalCluster(directory, 3, directory / "task.toml") as cluster:
        yield cluster


def read_counts(cluster, samples):
    counts = safetensors.torch.load(cluster.admin.export())["counts"]
    return counts[list(samples)].tolist()


def test_each_step_counts_once_through_crashes_and_a_lost_majority(counting_cluster, client_name):
    cluster, samples = counting_cluster, itertools.count()

    def submit_step(sample, timeout=None):
        activations = torch.full((1, 2), float(sample))
        step = client.submit_step(activations, torch.tensor([sample]), timeout=timeout)
        assert step.step_id == sample + 1 and torch.equal(step.gradient, activations)

    def fill_window():
        while len(client.pending_step_ids) < 2:
            submit_step(next(samples))

    with Client(cluster.join_clients([client_name])[0]) as client:
        fill_window()
        cluster.pause(paused_index := client.server_index)
        submit_step(next(samples))
        fill_window()
        cluster.kill(killed_index := client.server_index)
        with pytest.raises((OutcomeUnknownError, UnavailableError)):
            submit_step(sample := next(samples), timeout=1)
        cluster.resume(paused_index)
        cluster.start(killed_index)
        submit_step(sample)
        client.train_step(torch.ones(1, 2), torch.tensor([next(samples)]))
        fill_window()
        sample_count = next(samples)
        assert client.predict(torch.zeros(1, 2))[0, :sample_count].tolist() == [-1] * sample_count
        submit_step(sample_count)
        client.leave()
    assert read_counts(cluster, range(sample_count + 2)) == [1] * (sample_count + 1) + [0]
