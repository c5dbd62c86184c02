"""A large batch keeps its weight in the merge, and takes the local step of a batch of 32."""

import numpy as np
import pytest
import torch

from cutlayer.protocol.tensors import Batch
from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task


def train_copies(harness, copy_count, has_replay):
    """Train on copies of 32 rows, whose mean gradient is the same. Return the slot."""
    batch = create_batch(32)
    tensors = (torch.cat([each] * copy_count) for each in (batch.activations, batch.labels))
    replay = create_replay_batch(weight=0.5 * copy_count**0.5) if has_replay else None
    return harness.train(Batch(*tensors, "float32", b""), replay)[1]


def create_harness():
    return Harness(create_task(rule="muon", max_gradient_norm=1e6))


def compute_next_outputs(harness):
    return harness.train(create_batch(32, seed=1))[0].outputs


@pytest.mark.parametrize("has_replay", [False, True])
@pytest.mark.parametrize("is_rebased", [False, True])
def test_large_batch_takes_the_local_step_of_a_reference_batch(has_replay, is_rebased):
    outputs, norms = [], []
    for copy_count in (1, 16):
        harness = create_harness()
        slot = train_copies(harness, copy_count, has_replay)
        if is_rebased:
            harness.rebase([slot])
        outputs.append(compute_next_outputs(harness))
        norms.append(np.linalg.norm(slot[: harness.layout.parameter_count]))
    step_length = torch.dist(outputs[0], compute_next_outputs(create_harness()))
    assert torch.dist(*outputs) < 0.1 * step_length
    assert norms[1] == pytest.approx(4 * norms[0], rel=0.02)


def test_large_batch_does_not_shorten_the_local_steps_of_later_batches():
    harnesses = create_harness(), create_harness()
    train_copies(harnesses[0], 16, has_replay=True)
    for harness in harnesses:
        harness.rebase()
        harness.rebase([train_copies(harness, 1, has_replay=True)])
    torch.testing.assert_close(*map(compute_next_outputs, harnesses))
