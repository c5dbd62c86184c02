import math
import os
import pickle
import subprocess
import sys

import msgspec
import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy._core._multiarray_umath import __cpu_dispatch__

from cutlayer.protocol.tensors import Batch
from cutlayer.tail.merge import adam, quantization
from tests.tail.harness import TASK_DIRECTORY, Harness, create_batch, create_task

RULES = ["muon", "mean", "sum"]

APPLY_UPDATES_SCRIPT = """
import pickle, sys, msgspec

states = []
for rule, state, updates in msgspec.msgpack.decode(sys.stdin.buffer.read()):
    merge_rule = pickle.loads(rule)
    for update in updates:
        state = merge_rule.apply_update(state, update)
    states.append([state, merge_rule.get_training_weights(state).tobytes()])
sys.stdout.buffer.write(msgspec.msgpack.encode(states))
"""


@settings(max_examples=20, deadline=None, derandomize=True)
@given(st.lists(st.lists(st.integers(0, 143), min_size=1, max_size=6), min_size=1, max_size=5))
def test_sum_rule_counts_every_batch_exactly(rounds):
    task = create_task(
        "WeightedSumTail",
        "sample_tails:compute_linear_loss",
        rule="sum",
        learning_rate=1.0,
        local_learning_rate=1.0,
        max_gradient_norm=math.inf,
    )
    harness, expected_counts = Harness(task), torch.zeros(144)
    for indices in rounds:
        slots = []
        for index in indices:
            activations = torch.eye(144)[index].view(1, 4, 6, 6)
            output, slot = harness.train(Batch(activations, torch.zeros(1), "float32", b""))
            assert torch.equal(-output.gradient.flatten(), expected_counts)
            expected_counts[index] += 1
            slots.append(slot)
        update = harness.compute_update(slots, replica_count=3, merged_sample_count=10**9)
        harness.state = harness.rule.apply_update(harness.state, update)
        harness.replica.rebase(harness.rule.get_training_weights(harness.state), [], 10**9)
    assert torch.equal(harness.export()["counts"], expected_counts)


def test_mean_rule_averages_the_replicas_weights():
    task = create_task(rule="mean")
    first, second, merged = Harness(task), Harness(task), Harness(task)
    first_slots = [first.train(create_batch(seed=seed))[1] for seed in range(3)]
    second_slots = [second.train(create_batch(seed=9))[1]]
    first.merge(first_slots)
    second.merge(second_slots)
    merged.merge(first_slots + second_slots, replica_count=2)
    for name, tensor in merged.export().items():
        torch.testing.assert_close(tensor, (first.export()[name] + second.export()[name]) / 2)


@pytest.mark.parametrize("rule", RULES)
def test_buffers_are_averaged_by_row_count_and_never_optimized(rule):
    harness = Harness(create_task("build_spectral_norm", rule=rule, local_learning_rate=0.0))
    batches, vectors = [create_batch(8, seed=1), create_batch(24, seed=2)], []
    for batch in batches:
        harness.module(batch.activations)
        vectors.append(harness.module[1].weight_u.clone())
    harness.run_round(*batches)
    assert not torch.allclose(*vectors)
    torch.testing.assert_close(harness.export()["1.weight_u"], (vectors[0] + 3 * vectors[1]) / 4)


@pytest.mark.parametrize("rule", RULES)
def test_frozen_unused_and_constant_tensors_never_change(rule):
    harness = Harness(create_task("IrregularTail", rule=rule))
    initial = harness.export()
    for seed in range(3):
        harness.run_round(create_batch(7, seed), create_batch(3, seed))
    final = harness.export()
    changed = {name.split(".")[0] for name in final if not torch.equal(final[name], initial[name])}
    assert changed == {"first", "second", "embedding", "gain", "output"}
    assert torch.equal(final["first.weight"], final["second.weight"])


@pytest.mark.parametrize("row_counts", [[32], [1, 1, 1, 2, 27], [512], [1, 3, 512, 32, 1, 100]])
def test_muon_learns_with_any_mix_of_batch_sizes(row_counts):
    harness, seeds = Harness(create_task(learning_rate=3e-3)), iter(range(10**6))
    for _ in range(120):
        harness.run_round(*(create_batch(row_count, next(seeds)) for row_count in row_counts))
    test_batch = create_batch(512, seed=-1)
    classes = harness.replica.predict(test_batch.activations).argmax(dim=1)
    assert (classes == test_batch.labels).float().mean() > 0.8


def test_muon_weighs_32_batches_of_one_like_one_batch_of_32():
    harness = Harness(create_task(local_learning_rate=0.0, max_gradient_norm=math.inf))
    batch = create_batch(32)
    rows = zip(batch.activations.split(1), batch.labels.split(1), strict=True)
    slot_sum = sum(harness.train(Batch(*row, "float32", b""))[1] for row in rows)
    np.testing.assert_allclose(slot_sum, harness.train(batch)[1], atol=1e-6)


def test_muon_step_on_a_hidden_matrix_is_orthogonal_and_repeated_by_the_lookahead():
    harness = Harness(create_task(weight_decay=0.0))
    initial = harness.export()["0.weight"]
    harness.run_round(create_batch(32))
    step = initial - harness.export()["0.weight"]
    singular_values = torch.linalg.svdvals(step.flatten(1)) / (1e-3 * 0.2 * math.sqrt(36))
    assert singular_values.min() > 0.6
    assert singular_values.max() < 1.25
    lookahead = harness.layout.build_state_dict(harness.rule.get_training_weights(harness.state), 0)
    torch.testing.assert_close(lookahead["0.weight"], initial - 2 * step)


@pytest.mark.parametrize(("name", "step_rms"), [("4.weight", 0.2), ("4.bias", 1)])
def test_weight_decay_bounds_the_weights_under_a_constant_gradient(name, step_rms):
    norms = []
    for weight_decay in (0.0, 0.5):
        harness = Harness(create_task(learning_rate=0.2, weight_decay=weight_decay))
        _, slot = harness.train(create_batch(32))
        for _ in range(100):
            harness.merge([slot])
        norms.append(harness.export()[name].square().mean().sqrt())
    assert norms[0] > 2
    assert norms[1] < step_rms / 0.5 * 1.25


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38])
@pytest.mark.parametrize("section", ["hidden_count", "parameter_count", "batch_weight_index"])
def test_non_finite_sums_and_results_are_not_merged(rule, value, section):
    harness = Harness(create_task("build_batch_norm", rule=rule))
    _, slot = harness.train(create_batch())
    slot[getattr(harness.layout, section) - 1] = value
    assert harness.compute_update([slot, slot]) is None


@pytest.mark.parametrize("rule", ["muon", "sum"])
def test_finite_sum_that_overflows_the_state_is_not_merged(rule):
    harness = Harness(create_task(rule=rule, learning_rate=1e20))
    _, slot = harness.train(create_batch())
    slot[harness.layout.parameter_count - 1] = 1e25
    assert harness.compute_update([slot]) is None


@pytest.mark.parametrize("rule", RULES)
def test_round_without_batches_keeps_the_state(rule):
    harness = Harness(create_task(rule=rule))
    harness.run_round(create_batch())
    assert harness.rule.apply_update(harness.state, harness.compute_update([])) == harness.state


def test_short_spans_and_threads_give_the_same_state(monkeypatch):
    def train_rounds():
        harness = Harness(create_task("build_batch_norm"))
        for seed in range(3):
            harness.run_round(create_batch(seed=seed))
        return harness

    expected = train_rounds()
    monkeypatch.setattr(quantization, "SPAN_LENGTH", quantization.BLOCK_LENGTH)
    monkeypatch.setattr(adam, "MIN_THREADED_PARAMETER_COUNT", 0)
    assert expected.layout.hidden_count > quantization.SPAN_LENGTH
    assert train_rounds().state == expected.state


def test_apply_update_is_bit_identical_without_vector_instructions(tmp_path):
    cases, expected_states = [], []
    for rule in RULES:
        harness, updates = Harness(create_task("build_batch_norm", rule=rule)), []
        cases.append((pickle.dumps(harness.rule), harness.state, updates))
        for seed in range(20):
            _, slot = harness.train(create_batch(seed=seed))
            slot[: harness.layout.parameter_count : 7] *= 1e-38
            updates.append(harness.compute_update([slot]))
            harness.merge([slot])
        lookahead = harness.rule.get_training_weights(harness.state)
        expected_states.append([harness.state, lookahead.tobytes()])
    environment = os.environ | {
        "ATEN_CPU_CAPABILITY": "default",
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CACHE_DIR": str(tmp_path),
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
    }
    output = subprocess.check_output(
        [sys.executable, "-c", APPLY_UPDATES_SCRIPT],
        input=msgspec.msgpack.encode(cases),
        env=environment,
        cwd=TASK_DIRECTORY.parents[1],
    )
    assert msgspec.msgpack.decode(output) == expected_states
