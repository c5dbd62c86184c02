"""Known ways in which a setting or a joiner changes what an absent client gets."""

import pytest
import torch
from msgspec.structs import replace

from cutlayer.model.normalization import find_extreme_rows
from cutlayer.replay.shares import MAX_WEIGHT, ReplayPlan
from tests.tail.harness import CLASS_COUNT, Harness, create_batch, create_task


@pytest.mark.xfail(strict=True, reason="the tail has already learned what the offsets add")
def test_turning_offsets_on_keeps_an_absent_clients_probabilities():
    task, probabilities = create_task(loss="multilabel", balance_labels=True), []
    harness, activations = Harness(task), create_batch().activations
    for has_offsets in (False, True):
        harness.replica.set_task(
            replace(task, task=replace(task.task, finding_offsets=has_offsets))
        )
        outputs = harness.replica.predict(activations, label_counts=(5, 995) * CLASS_COUNT)
        probabilities.append(outputs.sigmoid())
    torch.testing.assert_close(*probabilities, atol=0.01, rtol=0)


@pytest.mark.xfail(strict=True, reason="rows are compared with the lower quartile of their pass")
def test_oversized_rows_are_found_when_one_client_owns_most_of_a_pass():
    rows = torch.cat([torch.ones(1, 4), torch.full((7, 4), 1e4)])
    assert find_extreme_rows(rows)[1:].all()


@pytest.mark.xfail(strict=True, reason="heavy replay halves the merge's rate for such batches")
def test_joiner_with_batches_of_512_learns_as_much_under_heavy_replay():
    loss_reductions = []
    for live_weight in (1.0, ReplayPlan(MAX_WEIGHT).live_weight):
        harness, held_out = Harness(create_task(rule="muon")), create_batch(512, seed=100)
        harness.replica.live_weight = live_weight
        harness.rebase()
        initial_loss = harness.replica.recompute(held_out, ()).loss
        for seed in range(8):
            harness.run_round(create_batch(512, seed))
        loss_reductions.append(initial_loss - harness.replica.recompute(held_out, ()).loss)
    assert loss_reductions[1] > 0.9 * loss_reductions[0]
