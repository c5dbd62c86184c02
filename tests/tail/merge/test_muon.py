"""The compact updates of Muon and Adam. Release 0.3.0 wrote format_1.msgpack."""

import functools
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from cutlayer.model.layout import Layout
from cutlayer.protocol.task import MergeSettings
from cutlayer.tail.merge import adam, get_state_sizes
from cutlayer.tail.merge.adam import AdamRule
from cutlayer.tail.merge.muon import SHARD_ROW_COUNT, MuonRule


def create_rule(*layers, rule_type=MuonRule, **settings):
    module = nn.Sequential(*layers)
    layout = Layout(module)
    rule = rule_type(MergeSettings(**settings), layout)
    return rule, layout, rule.create_state(layout.flatten_state(module.state_dict()))


def create_slot(layout, seed):
    slot = np.random.default_rng(seed).standard_normal(layout.slot_size, np.float32)
    slot[layout.parameter_count :] = 1
    return slot


def compute_update(rule, state, slot):
    counts = {"batch_count": 1, "replica_count": 1, "merged_sample_count": 0}
    return rule.compute_update(state, [rule.encode_sum(slot)], **counts)


@pytest.fixture
def format_1():
    layers = nn.Linear(15, 10), nn.BatchNorm1d(10), nn.Linear(10, 14), nn.Linear(14, 2)
    stored = msgspec.msgpack.decode(Path(__file__).with_name("format_1.msgpack").read_bytes())
    return *create_rule(*layers)[:2], stored


def test_updates_of_format_1_give_the_stored_bytes(format_1):
    rule, _, stored = format_1
    assert rule.create_state(rule.get_weights(stored["first"])) == stored["first"]
    state = functools.reduce(rule.apply_update, stored["updates"], stored["first"])
    assert state == stored["last"]
    assert rule.get_training_weights(state).tobytes() == stored["training_weights"]


def test_conversion_from_format_1_keeps_the_optimizer_state(format_1):
    rule, layout, stored = format_1
    state = rule.apply_update(stored["first"], stored["updates"][0])
    expected_change = rule.get_weights(stored["last"]) - rule.get_weights(state)
    for seed in (1, 2):
        state = rule.apply_update(state, compute_update(rule, state, create_slot(layout, seed)))
    assert get_state_sizes(state) == get_state_sizes(stored["last"])
    error = rule.get_weights(state) - rule.get_weights(stored["last"])
    for entry in layout.parameters:
        if len(entry.shape) == 1:  # Release 0.3.0 did not decay vectors in these two merges.
            error[entry.span] += 2 * 1e-3 * 0.01 * rule.get_weights(state)[entry.span]
        relative = np.linalg.norm(error[entry.span]) / np.linalg.norm(expected_change[entry.span])
        assert relative < (0.12 if entry in layout.hidden_matrices else 0.01)


def test_each_shard_of_a_wide_matrix_gets_an_orthogonal_step():
    shape = (2 * SHARD_ROW_COUNT + 7, 1001)
    rule, layout, state = create_rule(nn.Linear(*shape[::-1]), nn.Linear(shape[0], 1))
    update = compute_update(rule, state, create_slot(layout, 0))
    assert sum(map(len, update.values())) < 1.6 * layout.parameter_count
    step = rule.get_weights(state) - rule.get_weights(rule.apply_update(state, update))
    for shard in torch.from_numpy(step[: layout.hidden_count]).view(shape).split(SHARD_ROW_COUNT):
        singular_values = torch.linalg.svdvals(shard) / (1e-3 * 0.2 * shape[1] ** 0.5)
        assert 0.6 < singular_values.min() < singular_values.max() < 1.25


def test_int8_momentum_of_a_dead_input_decays_beside_a_constant_gradient():
    rule, layout, state = create_rule(nn.Linear(128, 2), nn.Linear(2, 1), weight_decay=0.0)
    slot = create_slot(layout, 0)
    for _ in range(120):
        state = rule.apply_update(state, compute_update(rule, state, slot))
        slot[:256:2] = 0
    momentum = rule._input_format.sum_span([state["packed_input"]], slice(0, 256))
    assert not momentum[::2].any()
    np.testing.assert_allclose(momentum, slot[:256], atol=0.1)


def test_adam_rule_follows_adamw():
    layers = nn.Linear(50, 30, bias=False), nn.Linear(30, 4, bias=False)
    rule, layout, state = create_rule(*layers, rule_type=AdamRule, weight_decay=1.0)
    initial = torch.tensor(rule.get_weights(state)[: layout.parameter_count])
    expected = initial.clone()
    optimizer = torch.optim.AdamW([expected], 1e-3, (0.9, 0.99), weight_decay=1.0)
    for seed in range(20):
        slot = create_slot(layout, seed)
        state = rule.apply_update(state, compute_update(rule, state, slot))
        expected.grad = torch.from_numpy(slot[: len(initial)])
        optimizer.step()
    error = torch.tensor(rule.get_weights(state)[: len(initial)]) - expected
    for entry, limit in zip(layout.parameters, (0.06, 0.005), strict=True):
        assert error[entry.span].norm() < limit * (expected - initial)[entry.span].norm()


@pytest.mark.parametrize("shape", [(30, 200), (200, 30)])
def test_muon_rule_follows_the_muon_of_pytorch(shape):
    layers = nn.Linear(*shape[::-1], bias=False), nn.Linear(shape[0], 4, bias=False)
    rule, layout, state = create_rule(*layers, weight_decay=1.0)
    initial = torch.tensor(rule.get_weights(state)[: layout.hidden_count]).view(shape)
    expected = initial.clone()
    optimizer = torch.optim.Muon(
        [expected], 1e-3, weight_decay=1.0, momentum=0.9, adjust_lr_fn="match_rms_adamw"
    )
    for seed in range(20):
        slot = create_slot(layout, seed)
        state = rule.apply_update(state, compute_update(rule, state, slot))
        expected.grad = torch.tensor(slot[: layout.hidden_count]).view(shape)
        optimizer.step()
    actual = torch.tensor(rule.get_weights(state)[: layout.hidden_count]).view(shape)
    # The step has 4 bits, whose rounding adds noise and no bias.
    error, change = actual - expected, expected - initial
    assert error.norm() < 0.06 * change.norm()
    assert (error * change).sum().abs() < 0.01 * change.square().sum()


@pytest.mark.parametrize("shape", [(5, 9), (9, 5)])
def test_matrices_of_one_shape_get_the_steps_that_they_would_get_separately(shape, monkeypatch):
    def compute_weights():
        torch.manual_seed(0)
        layers = [nn.Linear(*shape) for _ in range(4)]
        scales = {"1.weight": 3.0}
        rule, layout, state = create_rule(*layers, learning_rate_scales=scales, weight_decay=0.5)
        slot = create_slot(layout, 0)
        slot[layout.hidden_matrices[0].span] *= 1e6
        slot[layout.hidden_matrices[2].span] = 0
        return rule.get_weights(rule.apply_update(state, compute_update(rule, state, slot)))

    stacked_weights = compute_weights()
    monkeypatch.setattr(adam, "_stack_shards", lambda shards, _: [[shard] for shard in shards])
    assert np.array_equal(stacked_weights, compute_weights())
