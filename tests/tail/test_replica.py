import contextlib
import dataclasses
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.nn import functional

from cutlayer.protocol.errors import ConfigurationError, InvalidBatchError
from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task

DEVICES = ["cpu", "cuda"] if torch.cuda.is_available() else ["cpu"]
DETERMINISTIC_TAILS = [
    "build_plain",
    "build_batch_norm",
    "build_in_place",
    "build_lazy",
    "build_without_parameters",
    "IrregularTail",
]
EXACT_SGD = {
    "rule": "sum",
    "learning_rate": 0.1,
    "local_learning_rate": 0.1,
    "max_gradient_norm": math.inf,
}


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("tail", DETERMINISTIC_TAILS)
def test_local_steps_and_merge_match_sequential_sgd(tail, device):
    harness = Harness(create_task(tail, **EXACT_SGD), device)
    module, slots = harness.module.eval(), []
    if tail == "build_batch_norm":
        module[2].bias.requires_grad_(False)  # A bias before BatchNorm gets no gradient.
    tolerance = {"atol": 1e-5, "rtol": 1e-3} if device == "cpu" else {"atol": 1e-3, "rtol": 1e-2}
    for seed in range(3):
        batch = create_batch(seed=seed)
        activations = batch.activations.clone().requires_grad_()
        module.zero_grad()
        loss = functional.cross_entropy(module(activations.clone()), batch.labels)
        loss.backward()
        for parameter in module.parameters():
            if parameter.grad is not None:
                parameter.data -= 0.1 * parameter.grad
        output, slot = harness.train(batch)
        slots.append(slot)
        assert torch.equal(batch.activations, activations)
        assert output.loss == pytest.approx(loss.item(), rel=tolerance["rtol"])
        torch.testing.assert_close(output.gradient, activations.grad, **tolerance)
    harness.merge(slots)
    exported = harness.export()
    for name, parameter in module.named_parameters(remove_duplicate=False):
        torch.testing.assert_close(exported[name], parameter.data, **tolerance)
    module.load_state_dict(exported)
    outputs = harness.replica.predict(batch.activations)
    torch.testing.assert_close(outputs, module.eval()(batch.activations.clone()), **tolerance)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("rule", ["muon", "mean", "sum"])
@pytest.mark.parametrize("tail", [*DETERMINISTIC_TAILS, "build_dropout", "ConstantTail"])
def test_every_tail_trains_on_batches_of_one_with_replay(tail, rule, device):
    harness = Harness(create_task(tail, rule=rule), device)
    for seed in range(2):
        output, slot = harness.train(create_batch(1, seed), create_replay_batch(1))
        assert output.gradient.shape == (1, 4, 6, 6)
        assert np.isfinite(slot).all()
        harness.merge([slot])
    harness.module.load_state_dict(harness.export())


def test_rebase_repeats_the_unmerged_local_steps():
    harness = Harness(create_task())
    slots = [harness.train(create_batch(5 + 30 * seed, seed))[1] for seed in range(3)]
    expected_output, _ = harness.train(create_batch(seed=9))
    harness.rebase(slots)
    assert torch.equal(harness.train(create_batch(seed=9))[0].gradient, expected_output.gradient)


@pytest.mark.parametrize("tail", ["build_batch_norm", "IrregularTail"])
def test_duplicates_and_predictions_use_committed_weights_and_change_nothing(tail):
    harness, batch = Harness(create_task(tail, balance_labels=True)), create_batch()
    outputs = harness.replica.predict(batch.activations)
    first_output, _ = harness.train(batch)
    duplicate = harness.replica.recompute(batch, first_output.label_counts)
    torch.testing.assert_close(duplicate.gradient, first_output.gradient)
    assert duplicate.label_counts == first_output.label_counts
    assert torch.equal(harness.replica.predict(batch.activations), outputs)


def test_dropout_is_active_in_training_only():
    harness, batch = Harness(create_task("build_dropout")), create_batch()
    harness.train(batch, create_replay_batch())
    assert 0.4 < (harness.train(batch)[0].gradient == 0).float().mean() < 0.6
    outputs = harness.replica.predict(batch.activations)
    assert torch.equal(harness.replica.predict(batch.activations), outputs)


def test_clipping_bounds_the_slot_but_not_the_clients_gradient():
    batch = create_batch(32)
    output, slot = Harness(create_task(max_gradient_norm=0.01)).train(batch)
    unclipped_output, _ = Harness(create_task(max_gradient_norm=math.inf)).train(batch)
    assert output.clipped
    assert not unclipped_output.clipped
    assert torch.equal(output.gradient, unclipped_output.gradient)
    assert np.linalg.norm(slot[:-1]) == pytest.approx(0.01, rel=1e-4)


@pytest.mark.parametrize("device", DEVICES)
def test_replay_changes_only_the_parameter_gradient(device):
    task, batch = create_task("build_batch_norm"), create_batch(32)
    harness = Harness(task, device)
    expected_output, expected_slot = Harness(task, device).train(batch)
    output, slot = harness.train(batch, create_replay_batch(32, weight=1e4))
    count = harness.layout.parameter_count
    assert torch.equal(output.gradient, expected_output.gradient)
    assert output.loss == expected_output.loss
    assert np.array_equal(slot[count:], expected_slot[count:])
    # The limit is max_gradient_norm times the root of the total weight.
    assert np.linalg.norm(slot - expected_slot) == pytest.approx(2.0 * 32e4**0.5, rel=1e-3)


def test_overflowing_replay_does_not_fail_the_live_batch():
    task, batch = create_task("build_lazy"), create_batch()
    _, slot = Harness(task).train(batch, create_replay_batch(scale=1e38))
    assert np.array_equal(slot, Harness(task).train(batch)[1])


@pytest.mark.parametrize(
    ("tail", "bad_batch"),
    [
        ("build_running_scale", create_batch(scale=1e30, labels=torch.zeros(8, 3))),
        ("build_batch_norm", create_batch(labels=torch.full((8, 3), 3e38))),
        ("build_batch_norm", create_batch(labels=torch.zeros(8, 7))),
    ],
    ids=["output_overflow", "loss_overflow", "loss_raises"],
)
def test_rejected_batch_leaves_the_replica_unchanged(tail, bad_batch):
    task = create_task(tail, "sample_tails:compute_squared_error")
    harness, batch = Harness(task), create_batch(labels=torch.zeros(8, 3))
    with pytest.raises(InvalidBatchError):
        harness.train(bad_batch)
    assert np.array_equal(harness.train(batch)[1], Harness(task).train(batch)[1])


def test_every_accepted_gradient_can_be_merged_without_clipping():
    task = create_task(
        "WeightedSumTail", "sample_tails:compute_linear_loss", max_gradient_norm=math.inf
    )
    accepted_exponents = []
    for exponent in range(30, 66):
        harness, batch = Harness(task), create_batch(32, scale=0)
        batch.activations[0, 0, 0, 0] = 2.0**exponent
        with contextlib.suppress(InvalidBatchError):
            _, slot = harness.train(batch)
            accepted_exponents.append(exponent)
            assert harness.compute_update([slot * 640_000]) is not None
    assert accepted_exponents == list(range(30, 40))


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_structured_outputs_are_concatenated_for_predictions_and_replay(precision):
    task = create_task("StructuredTail", "sample_tails:compute_structured_loss")
    task, batch = replace(task, task=replace(task.task, precision=precision)), create_batch()
    harness = Harness(task)
    logits = harness.module(batch.activations)["logits"]
    expected = torch.cat([logits, logits.sum(dim=1, keepdim=True)], dim=1)
    outputs = harness.replica.predict(batch.activations)
    torch.testing.assert_close(outputs, expected, atol=0.03, rtol=0)
    targets = Harness(task).train(batch)[0].replay_targets
    replay = dataclasses.replace(create_replay_batch(), teacher_outputs=outputs, targets=targets)
    assert not np.allclose(harness.train(batch, replay)[1], Harness(task).train(batch)[1])


def test_failed_cpu_allocation_is_not_an_invalid_batch():
    harness, batch = Harness(create_task("OversizedTail")), create_batch()
    with pytest.raises(torch.OutOfMemoryError):
        harness.train(batch)
    with pytest.raises(torch.OutOfMemoryError):
        harness.replica.predict(batch.activations)
    with pytest.raises(torch.OutOfMemoryError):
        harness.replica.recompute(batch, ())


def test_unavailable_device_is_a_configuration_error():
    with pytest.raises(ConfigurationError, match="device is 'cuda:99'"):
        Harness(create_task(), "cuda:99")


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("tail", ["build_plain", "build_batch_norm"])
def test_bfloat16_precision_approximates_float32(tail, device):
    task, batch = create_task(tail), create_batch(32)
    fast_task = replace(task, task=replace(task.task, precision="bfloat16"))
    expected_output, _ = Harness(task).train(batch, create_replay_batch())
    output, slot = Harness(fast_task, device).train(batch, create_replay_batch())
    error = (output.gradient - expected_output.gradient).norm() / expected_output.gradient.norm()
    assert output.gradient.dtype == torch.float32
    assert 1e-4 < error < 0.15
    assert np.isfinite(slot).all()
