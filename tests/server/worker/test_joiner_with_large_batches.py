"""A joiner of the same population leaves an absent client's sensitivity, at any batch size."""

import torch

from tests.server.worker.seeded_server import SeededServer
from tests.virtual_time import use_virtual_time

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


@use_virtual_time
async def test_absent_client_keeps_its_sensitivity(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "convolutional.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(0)
    activations, labels = draw_rows(generator, 512)

    async def train_steps(client, step_count, row_count):
        batches = (draw_rows(generator, row_count) for _ in range(step_count))
        await server.train_batches(client, batches)

    async def train_and_measure(client, step_count, row_count):
        """Return the absent client's sensitivities after each of 8 series of steps."""
        predictions = []
        for _ in range(8):
            await train_steps(client, step_count, row_count)
            predictions.append(await server.predict("absent", activations) > 0)
        return (torch.stack(predictions) * labels).sum(dim=1) / labels.sum(dim=0)

    async with SeededServer(tmp_path, ["absent", "joiner"], seed=0) as server:
        await train_steps("absent", 220, 32)
        # The client's own steps move its sensitivity by 0.1, so one evaluation is no baseline.
        initial_sensitivities = (await train_and_measure("absent", 10, 32)).mean(dim=0)
        await server.wait_for_cached_rows("absent", 256)
        losses = initial_sensitivities - await train_and_measure("joiner", 4, 512)
    assert losses.max() < 0.1
