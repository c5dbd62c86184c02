"""Batches that share a pass get the results of separate passes on the same weights."""

import json
import logging
import math
import random
import re
from dataclasses import replace

import numpy as np
import pytest
import torch
from msgspec import structs
from torch import nn
from torch.nn.utils import prune

from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.cpu import convolution, winograd
from cutlayer.tail.replica import StepInput
from tests.tail.cpu.test_bfloat16_layers import HOOKED_TAILS
from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task
from tests.tail.test_device_placement import emulated_device  # noqa: F401


class LinearTail(nn.Module):
    def __init__(self):
        super().__init__()
        self.output = nn.Linear(144, 3)

    def forward(self, activations):
        return self.output(self.transform_rows(activations.flatten(1)))

    def transform_rows(self, rows):
        return rows


class ZeroGateTail(LinearTail):
    """Its rows interact only once the gate has been trained."""

    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(144, 144, bias=False)
        nn.init.zeros_(self.gate.weight)

    def transform_rows(self, rows):
        return rows + self.gate(rows).mean(dim=0)


class BranchingTail(LinearTail):
    def transform_rows(self, rows):
        return rows / 2 if 3 < rows.max() < 100 else rows


class ThresholdTail(LinearTail):
    def transform_rows(self, rows):
        return torch.where((rows > 100).any(), rows / 2, rows)


class MinimumTail(LinearTail):
    """No finite values of other rows change a row whose values are small."""

    def transform_rows(self, rows):
        return rows + (rows.abs().min() - 2).relu()


class SizeDependentTail(LinearTail):
    def transform_rows(self, rows):
        return rows / len(rows)


class ZeroOutputTail(LinearTail):
    """Its outputs depend on the row count only once it has been trained."""

    def __init__(self):
        super().__init__()
        nn.init.zeros_(self.output.weight)

    transform_rows = SizeDependentTail.transform_rows


class RowIndexTail(LinearTail):
    def transform_rows(self, rows):
        return rows + 0.005 * torch.arange(len(rows)).unsqueeze(1)


class RandomPartnerTail(LinearTail):
    def transform_rows(self, rows):
        partners = rows.roll(1, dims=0).detach()
        return torch.where((torch.rand(()) < 0.4) & self.training, rows + partners, rows)


class PythonRandomTail(LinearTail):
    def transform_rows(self, rows):
        return rows + rows.mean(dim=0) if random.random() < 1e-12 else rows


class NumpyRandomTail(LinearTail):
    def transform_rows(self, rows):
        return rows + rows.mean(dim=0) if np.random.rand() < 1e-12 else rows


class FrozenSequenceFirstTail(LinearTail):
    """In a pass of 36 rows, row clipping would take its tokens for rows."""

    def __init__(self):
        super().__init__()
        self.encoder = nn.Linear(4, 4).requires_grad_(False)

    def transform_rows(self, rows):
        return self.encoder(rows.view(-1, 36, 4).transpose(0, 1)).transpose(0, 1).flatten(1)


class GradientNormalizingTail(LinearTail):
    def transform_rows(self, rows):
        if rows.requires_grad:
            rows.register_hook(lambda gradient: gradient / gradient.norm())
        return rows


class LargeBatchMixingTail(LinearTail):
    def transform_rows(self, rows):
        return rows + rows.flip(0) if len(rows) >= 100 else rows


class LateMixingTail(LinearTail):
    call_count = 0

    def transform_rows(self, rows):
        self.call_count += 1
        return rows + rows.flip(0) if self.call_count > 1000 else rows


def build_linear(*layers):
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(144, 3))


def build_shared_statistics():
    return build_linear(nn.BatchNorm2d(4, affine=False, track_running_stats=False))


def build_softmax_over_rows():
    return build_linear(nn.Softmax(dim=0))


def build_mixing_hook():
    tail = build_linear()
    tail.register_forward_hook(lambda _, __, rows: rows.flip(0) if len(rows) >= 100 else rows)
    return tail


def build_graph(*operations):
    """Each of `operations` is a name, a target and arguments, in which a string is a name."""

    def convert_argument(value):
        if isinstance(value, list):
            return list(map(convert_argument, value))
        return {"name": value} if isinstance(value, str) else value

    operations = [
        {"name": name, "target": target, "arguments": convert_argument(arguments)}
        for name, target, *arguments in operations
    ]
    return build_graph_module(json.dumps({"layers": {}, "tensors": {}, "operations": operations}))


def build_row_wise_graph():
    return build_linear(build_graph(("output", "roll.default", "<input>", [1], [1])))


def build_graph_that_mixes_later_rows():
    graph = build_graph(
        ("first", "slice.Tensor", "<input>", 0, 0, 8),
        ("later", "slice.Tensor", "<input>", 0, 8),
        ("rolled", "roll.default", "later", [1], [0]),
        ("output", "cat.default", ["first", "rolled"]),
    )
    return build_linear(graph)


def build_graph_with_threshold():
    """Of the values that the probe gives to other rows, only NaN changes a row."""
    graph = build_graph(
        ("norm", "linalg_vector_norm.default", "<input>", 1),
        ("shifted", "sub.Tensor", "norm", 1e20),
        ("excess", "relu.default", "shifted"),
        ("output", "add.Tensor", "<input>", "excess"),
    )
    return build_linear(graph)


def build_size_dependent_graph():
    return build_linear(build_graph(("output", "div.Tensor", "<input>", "<batch_size>")))


def build_graph_with_zero_output():
    """Its outputs depend on the row count only once it has been trained."""
    tail = build_size_dependent_graph()
    nn.init.zeros_(tail[-1].weight)
    return tail


def build_frozen_sequence_first_graph():
    """In a pass of 36 rows, row clipping would take its tokens for rows."""
    return build_linear(
        nn.Flatten(2),
        build_graph(("output", "permute.default", "<input>", [2, 0, 1])),
        nn.Linear(4, 4).requires_grad_(False),
        build_graph(("output", "permute.default", "<input>", [1, 2, 0])),
    )


def build_weighted_sum():
    tail = nn.Sequential(nn.Flatten(), nn.Linear(144, 1, bias=False))
    nn.init.zeros_(tail[1].weight)
    return tail


def build_mixed_layers():
    return nn.Sequential(
        *(nn.Conv2d(4, 6, 3, padding=1), nn.Tanh(), nn.Conv2d(6, 6, 3), nn.BatchNorm2d(6)),
        *(nn.Linear(4, 4), nn.LayerNorm(4), nn.Flatten(), nn.Linear(96, 3)),
    )


def build_pruned_bias():
    tail = LinearTail()
    prune.l1_unstructured(tail.output, "bias", 1)
    return tail


def compute_in_place_loss(outputs, labels):
    return (outputs.mul_(2) - outputs.mean(dim=0)).square().sum() + outputs[0, labels[0]]


GROUPED_TAILS = [
    "sample_tails:build_batch_norm_without_buffers",  # That layer runs once for each batch.
    *(f"sample_tails:build_{name}" for name in ("plain", "batch_norm", "in_place")),
    *(f"{__name__}:{name}" for name in ("build_mixed_layers", "build_row_wise_graph")),
]
# These have only standard layers, so only the probe can reject them.
PROBED_TAILS = [
    f"{__name__}:build_{name}"
    for name in (
        "softmax_over_rows",
        "graph_that_mixes_later_rows",
        "graph_with_threshold",
        "size_dependent_graph",
        "graph_with_zero_output",
        "frozen_sequence_first_graph",
    )
]
UNGROUPED_TAILS = [
    *PROBED_TAILS,
    "sample_tails:build_spectral_norm",
    *(f"{__name__}:build_{name}" for name in ("shared_statistics", "pruned_bias", "mixing_hook")),
    *(f"sample_tails:{name}Tail" for name in ("RunningMaximum", "Irregular")),
    *(f"{__name__}:{tail.__name__}" for tail in LinearTail.__subclasses__()),
    HOOKED_TAILS[0],
]


def create_harness(tail="sample_tails:build_plain", precision="float32", device="cpu", **settings):
    task = create_task(**settings)
    task_settings = structs.replace(task.task, tail=tail, precision=precision)
    return Harness(structs.replace(task, task=task_settings), device)


def create_steps(has_label_counts=True):
    return [
        StepInput(
            create_batch(row_count, seed=row_count, scale=scale),
            (row_count, 5, 90) * has_label_counts,
        )
        for row_count, scale in [(1, 1), (40, 1), (7, 20)]
    ]


def train_group(harness, steps, replay=None):
    harness.rebase()
    slot = np.full(harness.layout.size, np.nan, np.float32)
    output = harness.replica.train_group(steps, replay, slot)
    harness.replica.flush_slot()
    return output, torch.from_numpy(slot)


@pytest.fixture
def pass_sizes(monkeypatch):
    """The number of batches in each pass since the list was last cleared."""

    def record_pass(model, batches, **options):
        sizes.append(len(batches))
        return forward_group(model, batches, **options)

    sizes, forward_group = [], BoundModule.forward_group
    monkeypatch.setattr(BoundModule, "forward_group", record_pass)
    return sizes


def assert_one_pass_matches_separate_passes(harness, pass_sizes, tolerance):
    steps = create_steps(harness.task.task.balance_labels)
    replay = create_replay_batch(scale=10)
    pass_sizes.clear()
    output, slot = train_group(harness, steps, replay)
    assert pass_sizes == [4]
    _, expected_slot = train_group(harness, [], replay)
    for step, actual in zip(steps, output.steps, strict=True):
        separate_output, separate_slot = train_group(harness, [step])
        [expected] = separate_output.steps
        expected_slot += separate_slot
        assert actual.gradient.dist(expected.gradient) <= tolerance * expected.gradient.norm()
        assert actual.gradient.untyped_storage().nbytes() == actual.gradient.nbytes
        assert actual.loss == pytest.approx(expected.loss, rel=tolerance)
        assert replace(actual, gradient=None, loss=0) == replace(expected, gradient=None, loss=0)
    # Together the batches weigh as one of 48 rows.
    group_factor = math.sqrt(48 / 32) / (1 / 32 + math.sqrt(40 / 32) + 7 / 32)
    expected_slot[: harness.layout.parameter_count] *= group_factor
    for span in [slice(None), *(entry.span for entry in harness.layout.parameters)]:
        assert slot[span].dist(expected_slot[span]) <= tolerance * expected_slot[span].norm()


@pytest.mark.parametrize("max_gradient_norm", [0.01, 2.0, math.inf])
@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("bfloat16", 0.01)])
@pytest.mark.parametrize("tail", GROUPED_TAILS)
def test_one_pass_gives_each_batch_its_own_gradient_and_clipping(
    tail, precision, tolerance, max_gradient_norm, pass_sizes, monkeypatch
):
    monkeypatch.setattr(convolution, "PATCHES_PER_PRODUCT", 100)
    monkeypatch.setattr(winograd, "MIN_CHANNEL_COUNT", 1)
    monkeypatch.setattr(winograd, "MIN_POSITION_COUNT", 1)
    harness = create_harness(
        tail, precision, balance_labels=True, max_gradient_norm=max_gradient_norm
    )
    assert_one_pass_matches_separate_passes(harness, pass_sizes, tolerance)


def test_custom_loss_sees_only_its_own_batch(pass_sizes):
    harness = create_harness(loss=f"{__name__}:compute_in_place_loss")
    assert_one_pass_matches_separate_passes(harness, pass_sizes, 1e-5)


def test_batches_share_a_pass_on_an_accelerator(pass_sizes, request):
    harness = create_harness(device=request.getfixturevalue("emulated_device"))
    assert_one_pass_matches_separate_passes(harness, pass_sizes, 1e-5)


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("tail", GROUPED_TAILS)
def test_no_bit_of_a_gradient_depends_on_the_values_of_other_batches(tail, precision):
    def compute_gradient(scale):
        steps = [StepInput(create_batch(seed=scale, scale=scale)), StepInput(create_batch())]
        return train_group(harness, steps, create_replay_batch(scale=scale))[0].steps[1].gradient

    harness = create_harness(tail, precision)
    assert torch.equal(compute_gradient(1), compute_gradient(1000))


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("tail", UNGROUPED_TAILS)
def test_unsuitable_tail_computes_one_batch_per_pass(tail, precision, pass_sizes):
    harness, separate = (create_harness(tail, precision) for _ in range(2))
    batches = [create_batch(seed=seed) for seed in range(3)]
    pass_sizes.clear()
    torch.manual_seed(0)
    output, _ = train_group(harness, list(map(StepInput, batches)))
    assert pass_sizes == [1, 1, 1]
    torch.manual_seed(0)
    for batch, actual in zip(batches, output.steps, strict=True):
        assert torch.equal(actual.gradient, separate.train(batch)[0].gradient)


@pytest.mark.parametrize("tail", PROBED_TAILS)
def test_tail_of_standard_layers_is_rejected_by_the_probe(tail, caplog):
    with caplog.at_level(logging.INFO):
        create_harness(tail)
    assert re.search("one batch per pass: .* rows", caplog.text)


def test_mean_rule_takes_one_local_step_for_each_batch(pass_sizes):
    harness = create_harness(rule="mean")
    pass_sizes.clear()
    train_group(harness, create_steps())
    assert pass_sizes == [1, 1, 1]


def test_dropout_applies_to_live_rows_but_not_to_replayed_ones(pass_sizes):
    harness, replay = create_harness("sample_tails:build_dropout"), create_replay_batch()
    pass_sizes.clear()
    output, _ = train_group(harness, create_steps(), replay)
    assert pass_sizes == [1, 3]
    assert 0.4 < (output.steps[1].gradient == 0).float().mean() < 0.6
    _, slot = train_group(harness, [StepInput(create_batch(scale=0))] * 2, replay)
    weight_span = harness.layout.parameters[0].span
    assert torch.equal(slot[weight_span], train_group(harness, [], replay)[1][weight_span])


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize(
    "invalid_batch",
    [create_batch(scale=math.inf), create_batch(labels=torch.zeros(3, dtype=torch.int64))],
)
def test_invalid_batch_fails_alone(invalid_batch, precision, index):
    harness, steps = create_harness(precision=precision), [StepInput(create_batch())]
    expected, expected_slot = train_group(harness, steps)
    steps.insert(index, StepInput(invalid_batch))
    output, slot = train_group(harness, steps, create_replay_batch(scale=math.inf))
    assert type(output.steps[index]) is type(output.replay_error) is InvalidBatchError
    assert torch.equal(output.steps[1 - index].gradient, expected.steps[0].gradient)
    assert torch.equal(slot, expected_slot)
    assert torch.equal(train_group(harness, steps)[1], expected_slot)


def test_sum_rule_counts_each_batch_of_a_pass_exactly_once(pass_sizes):
    harness = create_harness(
        f"{__name__}:build_weighted_sum",
        loss="sample_tails:compute_linear_loss",
        rule="sum",
        learning_rate=1.0,
        max_gradient_norm=math.inf,
    )
    rows = torch.eye(144).view(-1, 4, 6, 6)
    steps = [StepInput(replace(create_batch(), activations=part)) for part in rows.split(50)]
    pass_sizes.clear()
    harness.merge([train_group(harness, steps)[1].numpy()])
    assert pass_sizes == [3]
    assert torch.equal(harness.export()["1.weight"], torch.ones(1, 144))
