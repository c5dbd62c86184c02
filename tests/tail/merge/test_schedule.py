"""Warm-up, decay and learning rates by parameter name, seen in the merged weights."""

import pytest
import torch

from cutlayer.protocol.task import MergeSettings
from cutlayer.tail.merge.schedule import compute_learning_rates, get_decay_factor
from tests.tail.harness import Harness, create_batch, create_task

RULES = ["muon", "adamw"]


def measure_steps(rule, merged_sample_count=0, **settings):
    """Return the norm of each tensor's change in a round of two batches of 32 rows."""
    harness = Harness(create_task(rule=rule, **settings))
    before = harness.export()
    slots = [harness.train(create_batch(32, seed))[1] for seed in range(2)]
    update = harness.compute_update(slots, merged_sample_count=merged_sample_count)
    harness.state = harness.rule.apply_update(harness.state, update)
    return {name: (value - before[name]).norm().item() for name, value in harness.export().items()}


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize(
    ("settings", "sample_count", "expected_factor"),
    [
        ({"warmup_samples": 640}, 0, 0.1),
        ({"warmup_samples": 640}, 256, 0.5),
        ({"warmup_samples": 640}, 1000, 1),
        ({"decay_start_samples": 100}, 200, 0.5),
        ({"max_learning_rate": 2e-3}, 0, 1),
        ({"max_learning_rate": 1e-3, "decay_start_samples": 100}, 200, 0.5 / 2**0.5),
        ({"decay_start_samples": 100, "decay_end_samples": 300}, 200, 0.65),
    ],
)
def test_schedule_scales_every_step(rule, settings, sample_count, expected_factor):
    expected = {name: norm * expected_factor for name, norm in measure_steps(rule).items()}
    assert measure_steps(rule, sample_count, **settings) == pytest.approx(expected, rel=0.01)


def test_linear_decay_stays_at_its_minimum():
    settings = MergeSettings(decay_start_samples=100, decay_end_samples=200, min_decay_factor=0.2)
    factors = [get_decay_factor(settings, count) for count in (0, 100, 175, 200, 10**12)]
    assert factors == pytest.approx([1, 1, 0.4, 0.2, 0.2])


@pytest.mark.parametrize("rule", RULES)
def test_scales_of_matching_patterns_multiply(rule):
    unscaled = measure_steps(rule)
    first_weight, *_, last_weight = (name for name in unscaled if name.endswith("weight"))
    scales = {"*.weight": 2, last_weight: 5, first_weight: 0}
    factors = {name: 2 if name.endswith("weight") else 1 for name in unscaled}
    factors |= {last_weight: 10, first_weight: 0}
    expected = {name: norm * factors[name] for name, norm in unscaled.items()}
    assert unscaled[first_weight] > 0
    assert measure_steps(rule, learning_rate_scales=scales) == pytest.approx(expected, rel=0.01)


def test_adamw_moves_each_weight_by_the_learning_rate_and_learns():
    harness = Harness(create_task(rule="adamw", learning_rate=0.01, weight_decay=0))
    before = harness.export()
    harness.run_round(create_batch(32))
    for name, value in harness.export().items():
        assert (value - before[name]).abs().max() == pytest.approx(0.01, rel=0.01)
    for seed in range(1, 40):
        harness.run_round(create_batch(32, seed))
    batch = create_batch(200, seed=99)
    predictions = harness.replica.predict(batch.activations).argmax(dim=1)
    assert torch.sum(predictions == batch.labels) > 160


@pytest.mark.parametrize(
    ("settings", "sample_count", "expected"),
    [({}, 0, 0.16), ({}, 640_000, 0.36), ({}, 10**9, 1), ({"decay_end_samples": 10**6}, 0, 0.36)],
)
def test_heavy_replay_lowers_the_merge_rate_down_to_a_limit(settings, sample_count, expected):
    harness = Harness(create_task(rule="muon", **settings))
    harness.replica.live_weight = 0.4
    harness.replica.rebase(harness.rule.get_weights(harness.state), [], sample_count)
    assert harness.train(create_batch(32))[1][harness.layout.slot_size - 1] == pytest.approx(
        expected
    )


@pytest.mark.parametrize(("row_count", "expected"), [(8, 0.0625), (128, 1), (512, 4), (2048, 8)])
def test_heavy_replay_does_not_discount_a_large_batch_twice(row_count, expected):
    harness = Harness(create_task(rule="muon"))
    harness.replica.live_weight = 0.5
    harness.replica.rebase(harness.rule.get_weights(harness.state), [], 0)
    assert harness.train(create_batch(row_count))[1][harness.layout.slot_size - 1] == expected


@pytest.mark.parametrize(
    ("settings", "batch_weight", "expected"),
    [
        (MergeSettings(), 25, 5e-3),
        (MergeSettings(), 100, 6e-3),
        (MergeSettings(max_learning_rate=8e-3), 100, 8e-3),
        (MergeSettings(rule="adamw"), 100, 1e-2),
    ],
)
def test_muon_rate_stops_growing_at_36_batches_by_default(settings, batch_weight, expected):
    rates = compute_learning_rates(settings, 0, batch_weight)
    assert rates.merge == pytest.approx(expected)


def test_heavy_replay_lowers_the_local_rate_like_the_merge_rate():
    changes = []
    for live_weight in (1.0, 0.5):
        harness = Harness(create_task(rule="muon"))
        harness.replica.live_weight = live_weight
        harness.rebase()
        losses = [harness.train(create_batch(32))[0].loss for _ in range(2)]
        changes.append(losses[0] - losses[1])
    assert changes[1] == pytest.approx(changes[0] / 2, rel=0.2)
