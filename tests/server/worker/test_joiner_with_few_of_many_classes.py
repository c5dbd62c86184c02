"""A joiner that trains a few of many skewed classes for long leaves an absent client's others."""

import pytest
import torch

from cutlayer.tail import many_classes
from tests.server.worker.seeded_server import SeededServer
from tests.virtual_time import use_virtual_time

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


async def measure_accuracy_loss(directory, seed):
    """Return the fall of the only absent client's balanced accuracy."""
    (directory / "task.toml").write_text(TASK)
    (directory / "hidden.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(seed)
    means = torch.randn(CLASS_COUNT, FEATURE_COUNT, generator=generator) / 2

    def draw_rows(classes):
        return torch.normal(means[classes], 1, generator=generator)

    async def train_steps(client, step_count, frequencies):
        labels = (frequencies.multinomial(32, True, generator=generator) for _ in range(step_count))
        batches = ((draw_rows(classes), classes) for classes in labels)
        await server.train_batches(client, batches, steps_per_merge=4)

    async def measure_accuracy():
        classes = torch.arange(CLASS_COUNT).repeat(4)
        logits = [await server.predict("absent", draw_rows(classes)) for _ in range(64)]
        return (torch.stack(logits).argmax(dim=2) == classes).float().mean()

    async with SeededServer(directory, ["absent", "joiner"], seed) as server:
        await train_steps("absent", 500, 1 / torch.arange(1, CLASS_COUNT + 1))
        await server.wait_for_cached_rows("absent", 384)
        initial_accuracy = await measure_accuracy()
        await train_steps("joiner", 1000, torch.ones(4))
        return initial_accuracy - await measure_accuracy()


@use_virtual_time
async def test_fade_of_the_label_term_reduces_the_loss(tmp_path_factory, monkeypatch):
    faded_loss = await measure_accuracy_loss(tmp_path_factory.mktemp("faded"), seed=0)
    monkeypatch.setattr(many_classes, "MIN_CLASS_COUNT", CLASS_COUNT + 1)
    unfaded_loss = await measure_accuracy_loss(tmp_path_factory.mktemp("unfaded"), seed=0)
    assert unfaded_loss > faded_loss + 0.01


@pytest.mark.xfail(
    reason="one client's quota has too few rows of its rarest classes",
    raises=AssertionError,
    strict=False,
)
@use_virtual_time
async def test_absent_client_keeps_its_balanced_accuracy(tmp_path):
    assert await measure_accuracy_loss(tmp_path, seed=4) < 0.03
