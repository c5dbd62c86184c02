"""A joiner that trains a few of many skewed classes for long leaves an absent client's others."""

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status

CLASS_COUNT = 32
FEATURE_COUNT = 48
TASK = f"""
clinic = {{wire_format = "float32"}}
[task]
tail = "hidden:build_tail"
activation_shape = [{FEATURE_COUNT}]
class_count = {CLASS_COUNT}
"""
TAIL = f"""
from torch import nn

def build_tail():
    return nn.Sequential(nn.Linear({FEATURE_COUNT}, 192), nn.ReLU(), nn.Linear(192, {CLASS_COUNT}))
"""


@pytest.mark.xfail(reason="it falls slowly despite replay", strict=False)
def test_absent_client_keeps_its_balanced_accuracy(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "hidden.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(0)
    means = torch.randn(CLASS_COUNT, FEATURE_COUNT, generator=generator) / 2

    def draw_rows(classes):
        return torch.normal(means[classes], 1, generator=generator)

    def train_steps(client, step_count, frequencies):
        for _ in range(step_count):
            classes = frequencies.multinomial(32, replacement=True, generator=generator)
            client.submit_step(draw_rows(classes), classes)
        client.flush()

    def measure_accuracy(client):
        classes = torch.arange(CLASS_COUNT).repeat(4)
        logits = torch.stack([client.predict(draw_rows(classes)) for _ in range(64)])
        return (logits.argmax(dim=2) == classes).float().mean()

    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        with Client(directories[0]) as absent, Client(directories[1]) as joiner:
            train_steps(absent, 500, 1 / torch.arange(1, CLASS_COUNT + 1))
            wait_until(lambda: get_client_status(cluster, "absent").cached_samples >= 384)
            initial_accuracy = measure_accuracy(absent)
            train_steps(joiner, 1000, torch.ones(4))
            assert measure_accuracy(absent) > initial_accuracy - 0.03
