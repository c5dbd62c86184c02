"""No client changes another's outputs through buffers or through the scale of its activations."""

import pytest
import safetensors.torch
import torch
from torch import nn

from cutlayer.client import models
from cutlayer.protocol.deployment import ServerDirectory
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.tensors import Batch
from cutlayer.server.initialize import create_cluster_directory
from cutlayer.tail.normalization import add_input_clamp, calibrate_statistics
from tests.tail.harness import TASK_DIRECTORY, Harness, create_batch, create_task
from tests.tail.sample_tails import ACTIVATION_SHAPE

STATEFUL_TAILS = [
    "build_batch_norm",
    "build_instance_norm",
    "build_running_scale",
    "build_float64_scale",
    "build_unsaved_scale",
    "RunningMaximumTail",
]


def build_deep_tail():
    blocks = [(nn.Linear(64, 64, bias=False), nn.BatchNorm1d(64), nn.ReLU()) for _ in range(20)]
    return nn.Sequential(*(layer for block in blocks for layer in block))


def create_harness_with_statistics(scale):
    """Return a harness with statistics of activations of `scale`, as release 0.3.0 stored them."""
    harness = Harness(create_task("build_batch_norm"))
    for seed in range(150):
        harness.module(create_batch(32, seed, scale).activations)
    weights = harness.layout.flatten_state(harness.module.eval().state_dict())
    harness.state = harness.rule.create_state(weights)
    harness.rebase()
    return harness


@pytest.mark.parametrize("row_count", [1, 32])
@pytest.mark.parametrize("tail", STATEFUL_TAILS)
def test_batches_change_no_output_through_buffers(tail, row_count):
    harness = Harness(create_task(tail, rule="mean", local_learning_rate=0.0))
    batch = create_batch()
    expected_outputs = harness.replica.predict(batch.activations)
    for seed in range(5):
        scaled_batch = create_batch(row_count, seed, scale=1e4)
        harness.run_round(scaled_batch)
        harness.replica.recompute(scaled_batch, ())
        harness.replica.predict(scaled_batch.activations)
    assert torch.equal(harness.replica.predict(batch.activations), expected_outputs)
    harness.module.load_state_dict(harness.export())
    torch.testing.assert_close(harness.module.eval()(batch.activations), expected_outputs)
    expected_loss = nn.functional.cross_entropy(expected_outputs, batch.labels).item()
    assert harness.train(batch)[0].loss == pytest.approx(expected_loss)


@pytest.mark.parametrize("scale", [0.01, 10, 1e4])
def test_client_of_another_scale_costs_no_accuracy(scale):
    harness = Harness(create_task("build_batch_norm", learning_rate=3e-3))
    for seed in range(80):
        harness.run_round(create_batch(32, seed), create_batch(32, 100 + seed, scale))
    for seed in range(80):
        harness.run_round(create_batch(32, 200 + seed, scale))
    # Small activations are not scaled up, and here no head learns to enlarge them.
    for test_scale in (1, max(1, scale)):
        batch = create_batch(500, 999, test_scale)
        classes = harness.replica.predict(batch.activations).argmax(dim=1)
        assert (classes == batch.labels).float().mean() > 0.9


def test_gradient_of_a_row_is_the_same_in_a_batch_of_one():
    harness, batch = Harness(create_task("build_batch_norm")), create_batch(4)
    batch.activations.mul_(torch.tensor([0, 0.01, 1, 1e4]).view(4, 1, 1, 1))
    gradient = harness.replica.recompute(batch, ()).gradient
    for index in range(4):
        row = Batch(batch.activations[index, None], batch.labels[index, None], "float32", b"")
        row_gradient = harness.replica.recompute(row, ()).gradient
        torch.testing.assert_close(row_gradient[0], 4 * gradient[index])


@pytest.mark.parametrize("scale", [0.02, 1, 100])
def test_tail_with_trained_statistics_keeps_its_predictions(scale):
    harness = create_harness_with_statistics(scale)
    activations = create_batch(scale=scale).activations
    outputs = harness.replica.predict(activations)
    torch.testing.assert_close(outputs, harness.module(activations))
    calibrate_statistics(harness.module, ACTIVATION_SHAPE)
    torch.testing.assert_close(outputs, harness.module(activations))


@pytest.mark.parametrize("layer_count", [1, 2])
def test_small_weights_before_trained_statistics_do_not_lower_the_limit(layer_count):
    torch.manual_seed(0)
    layers = [nn.Conv2d(4, 4, 3, padding=1) for _ in range(layer_count)]
    for layer in layers:
        nn.init.normal_(layer.weight, std=0.02)
    tail = nn.Sequential(*layers, nn.BatchNorm2d(4, momentum=1))
    activations = create_batch(32, scale=10).activations
    tail(activations)
    expected = tail.eval()(activations)
    add_input_clamp(tail)
    assert torch.equal(tail(activations), expected)
    assert tail(1e4 * activations).std() < 3 * expected.std()


@pytest.mark.parametrize("trained_scale", [None, 100])
def test_offline_tail_matches_the_servers_at_every_scale(trained_scale):
    harness = Harness(create_task("build_batch_norm"))
    if trained_scale:
        harness = create_harness_with_statistics(trained_scale)
    tail = models.build_tail(harness.task, f"{TASK_DIRECTORY}/sample_tails.py:build_batch_norm")
    tail.load_state_dict(harness.export())
    for scale in (0.01, 1, 100, 1e4):
        activations = create_batch(scale=scale).activations
        torch.testing.assert_close(tail(activations), harness.replica.predict(activations))


def test_init_keeps_the_signal_of_a_deep_untrained_tail(tmp_path):
    task_file = tmp_path / "task.toml"
    task_file.write_text(
        f'[task]\ntail = "{__name__}:build_deep_tail"\nactivation_shape = [64]\nclass_count = 64\n'
    )
    create_cluster_directory(tmp_path, [ServerAddress("127.0.0.1", 7000)], task_file)
    tail, server = build_deep_tail().eval(), ServerDirectory(tmp_path / "server-0")
    tail.load_state_dict(safetensors.torch.load_file(server.initial_weights_file))
    assert 0.03 < tail(torch.randn(256, 64).relu()).square().mean().sqrt() < 3
