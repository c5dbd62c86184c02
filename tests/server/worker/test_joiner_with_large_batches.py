"""A joiner of the same population leaves an absent client's sensitivity, at any batch size."""

import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status

TASK = """
[task]
tail = "convolutional:build_tail"
activation_shape = [128, 3, 3]
loss = "multilabel"
class_count = 2
"""
TAIL = """
import torch
from torch import nn

def build_tail():
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Conv2d(128, 64, 3, padding=1), nn.GroupNorm(8, 64), nn.ReLU(),
        nn.Conv2d(64, 64, 3, padding=1), nn.GroupNorm(8, 64), nn.ReLU(),
        nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, 2),
    )
"""


def draw_rows(generator, row_count):
    labels = (torch.rand(row_count, 2, generator=generator) < 0.2).float()
    features = torch.randn(row_count, 8, generator=generator)
    features[:, :2] += 2.5 * labels
    noise = torch.randn(row_count, 128, 3, 3, generator=generator)
    return (1 + 0.2 * (features.repeat(1, 16)[..., None, None] + noise)).relu(), labels


def test_absent_client_keeps_its_sensitivity(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "convolutional.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(0)
    activations, labels = draw_rows(generator, 512)

    def train_steps(client, step_count, row_count):
        for _ in range(step_count):
            client.submit_step(*draw_rows(generator, row_count))
        client.flush()

    def train_and_measure(client, step_count, row_count):
        """Return the absent client's sensitivities after each of 8 series of steps."""
        predictions = []
        for _ in range(8):
            train_steps(client, step_count, row_count)
            predictions.append(absent.predict(activations) > 0)
        return (torch.stack(predictions) * labels).sum(dim=1) / labels.sum(dim=0)

    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        with Client(directories[0]) as absent, Client(directories[1]) as joiner:
            train_steps(absent, 220, 32)
            # The client's own steps move its sensitivity by 0.1, so one evaluation is no baseline.
            initial_sensitivities = train_and_measure(absent, 10, 32).mean(dim=0)
            wait_until(lambda: get_client_status(cluster, "absent").cached_samples >= 256)
            losses = initial_sensitivities - train_and_measure(joiner, 4, 512)
    assert losses.max() < 0.1
