"""An established client turns to another source, with a label mix that resets no window."""

import pytest
import torch

from tests.server.worker.seeded_server import SeededServer
from tests.server.worker.test_joiner_with_other_cases import SOFTMAX, TAIL, TASK, draw_rows
from tests.virtual_time import use_virtual_time

SEED = 0
DELAY_MARK = pytest.mark.xfail(
    reason="replay rises only after the idle clients have missed batches",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_other_source", [False, pytest.param(True, marks=DELAY_MARK)])
@use_virtual_time
async def test_idle_clients_keep_their_sensitivity(tmp_path, is_other_source):
    (tmp_path / "task.toml").write_text(TASK + SOFTMAX)
    (tmp_path / "linear.py").write_text(TAIL.replace("output_count=1", "output_count=2"))
    generator = torch.Generator().manual_seed(SEED)

    def draw_batch(row_count=32, is_other_source=False):
        activations, classes = draw_rows(
            generator, row_count, is_other_source, separation=0.5, site_distance=1
        )
        activations[:, 3] += 3  # As after a ReLU, all rows share a positive mean.
        return activations, classes

    activations, classes = draw_batch(2048)
    sensitivities = []
    async with SeededServer(tmp_path, list("abcd"), SEED) as server:
        for client in "abcd" * 32:
            await server.train_batches(client, [draw_batch()])
        for _ in range(16):
            logits = await server.predict("a", activations[classes == 1])
            sensitivities.append(logits.argmax(dim=1).float().mean().item())
            await server.train_batches("d", [draw_batch(32, is_other_source)])
    initial, lowest = sensitivities[0], min(sensitivities)
    assert lowest > initial - 0.1, f"the sensitivity fell from {initial:.3f} to {lowest:.3f}"
