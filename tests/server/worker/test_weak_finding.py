"""A joiner's long training leaves an absent client's AUROC for a rare, weakly learned finding."""

import pytest
import torch

from tests.server.worker.seeded_server import SeededServer
from tests.virtual_time import use_virtual_time

TASK = """
[task]
tail = "narrow_convolutional:build_tail"
activation_shape = [32, 3, 3]
loss = "multilabel"
class_count = 2
"""
TAIL = """
import torch
from torch import nn

def build_tail():
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Conv2d(32, 32, 3, padding=1), nn.GroupNorm(8, 32), nn.ReLU(),
        nn.Conv2d(32, 32, 3, padding=1), nn.GroupNorm(8, 32), nn.ReLU(),
        nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, 2),
    )
"""
SEED = 0


def draw_rows(generator, row_count, is_joiner=False):
    """Finding 0 shows weakly in feature 0, and at the joiner in feature 2, which only it has."""
    prevalences = torch.tensor([0.5, 0.5] if is_joiner else [0.11, 0.4])
    labels = (torch.rand(row_count, 2, generator=generator) < prevalences).float()
    features = torch.randn(row_count, 8, generator=generator)
    features[:, 0] += 1.2 * labels[:, 0] * (not is_joiner)
    features[:, 1] += 2.5 * labels[:, 1]
    features[:, 2] = (features[:, 2] + 3 * labels[:, 0]) * is_joiner
    features[:, 3] += 3 * is_joiner
    noise = torch.randn(row_count, 32, 3, 3, generator=generator)
    return (1 + 0.5 * (features.repeat(1, 4)[..., None, None] + noise)).relu(), labels


@pytest.mark.xfail(reason="the cache holds few positives", raises=AssertionError, strict=False)
@use_virtual_time
async def test_absent_client_keeps_its_auroc_for_a_weak_finding(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "narrow_convolutional.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(SEED)
    activations, labels = draw_rows(generator, 4096)
    is_positive = labels[:, 0] == 1

    async def measure_auroc():
        logits = (await server.predict("absent", activations))[:, 0]
        return (logits[is_positive, None] > logits[~is_positive]).float().mean().item()

    async with SeededServer(tmp_path, ["absent", "joiner"], SEED) as server:
        batches = (draw_rows(generator, 32) for _ in range(240))
        await server.train_batches("absent", batches, steps_per_merge=4)
        await server.wait_for_cached_rows("absent", 384)
        initial_auroc = await measure_auroc()
        batches = (draw_rows(generator, 32, is_joiner=True) for _ in range(480))
        await server.train_batches("joiner", batches, steps_per_merge=4)
        auroc = await measure_auroc()
    assert auroc > initial_auroc - 0.02, f"the AUROC fell from {initial_auroc:.3f} to {auroc:.3f}"
