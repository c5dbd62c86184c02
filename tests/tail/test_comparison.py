"""A replica computes what a newly built module computes on the export, or reports the cause."""

import itertools
import random

import numpy as np
import pytest
import torch
from msgspec import structs
from torch import nn
from torch.nn import functional

from cutlayer import ConfigurationError
from cutlayer.model.layout import build_tail, use_fixed_seed
from cutlayer.model.normalization import calibrate_statistics
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.cpu.operations import LinearMap
from cutlayer.tail.released import compute_release_outputs
from cutlayer.tail.replica import Replica
from cutlayer.tail.validation import validate_task
from tests.tail import stateful_tails
from tests.tail.harness import TASK_DIRECTORY, Harness, create_batch, create_replay_batch
from tests.tail.test_grouping import create_harness, train_group
from tests.tail.test_released import write_release

STATEFUL_TAILS = [
    *("AdapterTail", "CachingTail", "MaxNormTail", "MaskedTail", "ShrinkingTail", "PermutingTail"),
    *("LazyMeanTail", "LazyBufferTail", "InPlaceMeanTail", "ExtraStateTail"),
    *("ResizingTail", "build_scripted_layer", "build_scripted_buffers", "build_checkpoint_wrapper"),
    *("ScheduledMaskTail", "InitialMaskTail", "LazyProjectionTail", "FusingTail"),
]


def load_export(harness):
    random.random(), np.random.random()  # Another process has other generator states.
    with use_fixed_seed():
        tail = build_tail(harness.task, TASK_DIRECTORY)
    tail.load_state_dict(harness.export())
    return tail


def assert_step_matches_export(harness, batch, tolerance, copy_count=1):
    inputs = batch.activations.clone(memory_format=torch.contiguous_format).requires_grad_()
    outputs = load_export(harness)(torch.cat([inputs] * copy_count))
    loss = functional.cross_entropy(outputs, batch.labels.repeat(copy_count))
    [expected] = torch.autograd.grad(loss, inputs)
    assert harness.train(batch)[0].gradient.dist(expected) <= tolerance * expected.norm()


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("bfloat16", 0.03)])
@pytest.mark.parametrize("tail", STATEFUL_TAILS)
@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_steps_predictions_and_releases_equal_the_export(tail, precision, tolerance, tmp_path):
    harness = create_harness(f"stateful_tails:{tail}", precision, rule="sum", learning_rate=0.1)
    replica, batch = harness.replica, create_batch()
    assert not (replica.problem or replica.committed.is_plain)
    first_path = write_release(harness, tmp_path / "first")
    first_outputs = load_export(harness).eval()(batch.activations)
    for seed in range(3):
        harness.merge([harness.train(create_batch(32, seed), create_replay_batch())[1]])
        expected = load_export(harness).eval()(batch.activations)
        for _ in range(2):
            assert replica.predict(batch.activations).dist(expected) <= tolerance * expected.norm()
            outputs = compute_release_outputs(replica, first_path, batch.activations)
            torch.testing.assert_close(outputs, first_outputs)
        assert_step_matches_export(harness, batch, tolerance)
        harness.rebase()
    outputs = compute_release_outputs(
        replica, write_release(harness, tmp_path / "last"), batch.activations
    )
    torch.testing.assert_close(outputs, expected)


def test_replay_trains_an_adapter():
    harness = create_harness("stateful_tails:AdapterTail")
    _, slot = train_group(harness, [], create_replay_batch())
    [entry] = [entry for entry in harness.layout.parameters if entry.names == ("up",)]
    assert slot[entry.span].any()


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize(
    "tail",
    ["ChannelsLastNormTail", "CheckpointedNormTail", "ScriptedNormTail", "build_pooled_norm"],
)
@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_replay_trains_a_leading_group_norm_with_a_channels_last_input(tail, precision):
    harness = create_harness(f"stateful_tails:{tail}", precision)
    _, slot = train_group(harness, [], create_replay_batch())
    assert slot[harness.layout.parameters[-1].span].any()


def test_buffer_assigned_through_data_is_merged_and_outlasts_a_release(tmp_path):
    harness, batch = create_harness("stateful_tails:AveragingTail"), create_batch()
    path, weight = write_release(harness, tmp_path / "first"), harness.export()["hidden.weight"]
    harness.run_round(batch)
    torch.testing.assert_close(harness.export()["average"], weight / 2)
    expected = harness.replica.predict(batch.activations)
    compute_release_outputs(harness.replica, path, batch.activations)
    assert torch.equal(harness.replica.predict(batch.activations), expected)


def test_duplicate_does_not_apply_a_constraint_to_later_predictions():
    harness, batch = create_harness("stateful_tails:ClampingTail"), create_batch()
    harness.replica.load_committed(20 * harness.layout.flatten_state(harness.export()))
    expected = harness.replica.predict(batch.activations)
    harness.replica.recompute(batch, ())
    assert torch.equal(harness.replica.predict(batch.activations), expected)


@pytest.mark.parametrize(
    "tail",
    [
        "UnchainedTail",
        "build_symmetric_quantization",
        "WarmUpTail",
        "LoggingTail",
        "LazySubmoduleTail",
        "LateConstraintTail",
        "build_stored_count_constraint",
        "CodebookTail",
    ],
)
@pytest.mark.filterwarnings("ignore:(?s).*torch.ao.quantization")
def test_valid_tail_is_accepted(tail):
    harness = create_harness(f"stateful_tails:{tail}")
    calibrate_statistics(harness.module, harness.task.task.activation_shape)
    validate_task(harness.task, TASK_DIRECTORY, harness.export())
    assert harness.train(create_batch())[0].gradient.any()


def test_extra_state_comes_from_the_weights():
    harness = create_harness("stateful_tails:ExtraStateTail")
    state = harness.export() | {"_extra_state": torch.tensor(5.0)}
    harness.state = harness.rule.create_state(harness.layout.flatten_state(state))
    harness.rebase()
    assert_step_matches_export(harness, create_batch(), 1e-5)


def test_random_tail_is_not_taken_for_a_mismatch(monkeypatch):
    monkeypatch.setattr(stateful_tails.SkippingTail, "seeds", itertools.count())
    for _ in range(60):
        harness = create_harness(f"{stateful_tails.__name__}:SkippingTail")
        assert not harness.replica.committed.is_plain


@pytest.mark.parametrize("tail", ["LateMaskTail", "VeryLateMaskTail"])
def test_mask_that_is_first_computed_in_a_later_pass_is_refused(tail):
    harness = create_harness(f"stateful_tails:{tail}")
    with pytest.raises(ConfigurationError, match=r"sets \['mask'\] in some training passes"):
        validate_task(harness.task, TASK_DIRECTORY, harness.export())


def test_mask_that_is_computed_after_the_passes_of_init_is_reported():
    harness = create_harness("stateful_tails:VeryLateMaskTail")
    for _ in range(stateful_tails.VeryLateMaskTail.pruning_step):
        assert not harness.replica.problem
        harness.train(create_batch())
    assert "sets ['mask'] in some training passes" in harness.replica.problem
    assert harness.train(create_batch())[0].gradient.any()


@pytest.mark.parametrize(
    "tail", ["PruningTail", "build_integer_count_pruning", "build_float_count_pruning"]
)
def test_parameter_that_a_scheduled_pass_writes_is_refused(tail):
    harness = create_harness(f"stateful_tails:{tail}")
    with pytest.raises(ConfigurationError, match=r"sets \['hidden.weight'\] in some training"):
        validate_task(harness.task, TASK_DIRECTORY, harness.export())


def test_parameter_that_is_written_after_the_passes_of_init_is_reported_and_restored():
    harness = create_harness("stateful_tails:VeryLatePruningTail", local_learning_rate=0.0)
    for _ in range(stateful_tails.VeryLatePruningTail.pruning_step):
        assert not harness.replica.problem
        harness.train(create_batch())
    assert "sets ['hidden.weight'] in some training passes" in harness.replica.problem
    assert_step_matches_export(harness, create_batch(), 1e-5)


def test_layer_that_was_initialized_from_a_batch_beforehand_is_accepted():
    harness = create_harness("stateful_tails:ActNormTail")
    tail = load_export(harness)
    tail(create_batch().activations)
    validate_task(harness.task, TASK_DIRECTORY, tail.state_dict())
    assert not Replica(harness.task, TASK_DIRECTORY, initial_state=tail.state_dict()).problem


def test_count_of_the_passes_advances():
    harness = create_harness("stateful_tails:WarmUpTail", local_learning_rate=0.0)
    assert not harness.replica.problem
    assert len({harness.train(create_batch())[0].loss for _ in range(3)}) == 3


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_outputs_keep_their_types_and_predictions_have_only_rows(precision):
    loss = "stateful_tails:compute_center_loss"
    harness = create_harness("stateful_tails:CenterTail", precision, loss=loss)
    for row_count in (2, 3, 4):
        batch = create_batch(row_count)
        assert harness.replica.predict(batch.activations).shape == (row_count, 4)
        assert harness.train(batch)[0].gradient.any()


class Tokens(nn.Module):
    def forward(self, images):
        return functional.gelu(images.flatten(2).mT).contiguous()


def build_instance_norm():
    return nn.Sequential(
        *(nn.Conv2d(4, 8, 3), nn.InstanceNorm2d(8, affine=True), nn.GELU()),
        *(nn.Conv2d(8, 8, 3), nn.Flatten(), nn.Linear(32, 3)),
    )


def build_batch_norm_before_tokens():
    norm = nn.BatchNorm2d(8).eval()
    norm.train = lambda mode=True: norm  # The plain module then keeps its statistics too.
    return nn.Sequential(nn.Conv2d(4, 8, 3), norm, Tokens(), nn.Flatten(), nn.Linear(128, 3))


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("bfloat16", 0.05)])
@pytest.mark.parametrize("tail", ["build_instance_norm", "build_batch_norm_before_tokens"])
def test_one_row_gets_the_gradient_of_two_copies(tail, precision, tolerance):
    harness = create_harness(f"{__name__}:{tail}", precision)
    assert not harness.replica.committed.is_plain
    assert_step_matches_export(harness, create_batch(1), tolerance, copy_count=2)


class OneChannelTail(nn.Conv2d):
    def __init__(self):
        super().__init__(1, 3, 2)

    def forward(self, activations):
        return super().forward(activations).view(len(activations), -1)[:, :3]


def test_one_channel_with_channels_last_strides_can_be_viewed():
    harness = Harness(Task(TaskSettings(f"{__name__}:OneChannelTail", (1, 4, 4), 3)))
    activations = torch.rand(2, 4, 4, 1).permute(0, 3, 1, 2)
    output, _ = harness.train(Batch(activations, torch.tensor([0, 1]), "int4", b""))
    assert output.gradient.any()


def test_wrong_kernel_is_replaced_by_plain_float32(monkeypatch):
    def negate_input_gradient(*arguments):
        input_gradient, *others = compute_gradients(*arguments)
        return input_gradient if input_gradient is None else -input_gradient, *others

    compute_gradients = LinearMap.compute_gradients
    monkeypatch.setattr(LinearMap, "compute_gradients", negate_input_gradient)
    harness = create_harness("sample_tails:build_plain")
    assert not harness.replica.problem
    assert_step_matches_export(harness, create_batch(), 1e-5)


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("tail", ["RareViewTail", "build_channels_last"])
def test_tail_that_depends_on_memory_formats_trains(tail, precision):
    harness = create_harness(f"stateful_tails:{tail}", precision)
    validate_task(harness.task, TASK_DIRECTORY, harness.export())
    assert harness.train(create_batch(32))[0].gradient.any()


def test_tail_that_calls_view_only_for_very_large_batches_trains(monkeypatch):
    monkeypatch.setattr(stateful_tails.RareViewTail, "max_flattened_row_count", 100)
    harness = create_harness(f"{stateful_tails.__name__}:RareViewTail", "bfloat16")
    replica, batch, initial = harness.replica, create_batch(128), harness.export()
    expected = load_export(harness)(batch.activations)
    torch.testing.assert_close(replica.predict(batch.activations), expected)
    assert replica.recompute(batch, ()).gradient.any()
    assert_step_matches_export(harness, batch, 1e-5)
    harness.rebase()
    harness.run_round(batch)
    reference = create_harness(harness.task.task.tail, "float32")
    reference.run_round(batch)
    for name in ("convolution.weight", "output.weight"):
        weight = reference.export()[name]
        assert harness.export()[name].dist(weight) < 0.02 * initial[name].dist(weight)


@pytest.mark.parametrize(
    ("tail", "expected_message"),
    [
        ("build_shared_memory", "'1.weight'. If it shares memory"),
        ("build_expanded_parameter", "`load_state_dict` fails"),
        ("LazyParameterTail", r"creates the parameters \['activation.weight'\]"),
        ("ActNormTail", r"sets the parameters \['shift'\] from a batch"),
        ("UnloadingTail", "the comparison fails with KeyError"),
        ("build_unseeded", r"the layer '1' \(UnseededSigns\)"),
        ("build_hidden_state", r"the layer '0' \(HiddenPeak\)"),
    ],
)
def test_tail_that_differs_from_its_export_is_refused_but_still_starts(tail, expected_message):
    harness = create_harness(f"stateful_tails:{tail}")
    with pytest.raises(ConfigurationError, match=expected_message):
        validate_task(harness.task, TASK_DIRECTORY, harness.export())
    assert "another function than its export" in harness.replica.problem
    assert harness.train(create_batch())[0].gradient.any()


def test_reference_tail_keeps_bfloat16_and_shared_passes():
    settings = TaskSettings("cutlayer.reference.model:build_tail", (64, 16, 16), 10)
    replica = Harness(Task(structs.replace(settings, precision="bfloat16"))).replica
    assert replica.committed.is_bfloat16
    assert replica.group_limits == (8, True)


def test_tail_that_fails_under_autocast_trains_after_a_change_to_bfloat16():
    harness = create_harness("stateful_tails:Float32OnlyTail", "bfloat16")
    assert_step_matches_export(harness, create_batch(), 1e-5)
