"""No client changes another's outputs through buffers."""

import pytest
import safetensors.torch
import torch
from torch import nn

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.model.normalization import calibrate_statistics
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.tensors import Batch
from cutlayer.server.setup.initialize import create_cluster_directory
from tests.tail.harness import Harness, create_batch, create_task
from tests.tail.sample_tails import ACTIVATION_SHAPE, build_batch_norm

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


def test_gradient_of_a_row_is_the_same_in_a_batch_of_one():
    harness, batch = Harness(create_task("build_batch_norm")), create_batch(4)
    batch.activations.mul_(torch.tensor([0, 0.01, 1, 1e4]).view(4, 1, 1, 1))
    gradient = harness.replica.recompute(batch, ()).gradient
    for index in range(4):
        row = Batch(batch.activations[index, None], batch.labels[index, None], "float32", b"")
        row_gradient = harness.replica.recompute(row, ()).gradient
        torch.testing.assert_close(row_gradient[0], 4 * gradient[index])


def test_calibration_keeps_trained_statistics():
    tail, activations = build_batch_norm(), create_batch(scale=100).activations
    tail(activations)
    expected_outputs = tail.eval()(activations)
    calibrate_statistics(tail, ACTIVATION_SHAPE)
    assert torch.equal(tail(activations), expected_outputs)


def test_export_counts_the_merged_batches():
    harness = Harness(create_task("build_batch_norm"))
    harness.run_round(create_batch(seed=1), create_batch(seed=2))
    assert harness.export()["0.num_batches_tracked"] == 2


def test_init_keeps_the_signal_of_a_deep_untrained_tail(tmp_path):
    task_file = tmp_path / "task.toml"
    task_file.write_text(
        f'[task]\ntail = "{__name__}:build_deep_tail"\nactivation_shape = [64]\nclass_count = 64\n'
    )
    create_cluster_directory(tmp_path, [ServerAddress("127.0.0.1", 7000)], task_file)
    tail, server = build_deep_tail().eval(), ServerDirectory(tmp_path / "server-0")
    tail.load_state_dict(safetensors.torch.load_file(server.initial_weights_file))
    assert 0.03 < tail(torch.randn(256, 64).relu()).square().mean().sqrt() < 3
