"""A release and a clinic's copy of the tail compute the function of the replicas."""

import pytest
import safetensors.torch
import torch

from cutlayer.clinic.models import build_tail
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.releases import FINDING_OFFSETS_KEY
from cutlayer.tail.released import compute_release_gradient, compute_release_outputs
from tests.tail.cpu.test_autograd_features import CheckpointedTail
from tests.tail.harness import TASK_DIRECTORY, create_batch
from tests.tail.test_grouping import create_harness

TAILS = [
    *(
        f"sample_tails:build_{name}"
        for name in ("plain", "in_place", "reused_layers", "spectral_norm")
    ),
    *(f"sample_tails:{name}Tail" for name in ("RandomProjection", "Irregular", "Constant")),
    f"{CheckpointedTail.__module__}:CheckpointedTail",
]


def write_release(harness, path):
    safetensors.torch.save_file(harness.export(), path, {FINDING_OFFSETS_KEY: "False"})
    return path


@pytest.mark.parametrize("precision", ["float32", "auto"])
@pytest.mark.parametrize("tail", TAILS)
def test_release_keeps_its_results_and_leaves_the_replica_alone(tail, precision, tmp_path):
    harness, control = (create_harness(tail, precision) for _ in range(2))
    batch, replica, counts = create_batch(), harness.replica, (1, 1, 1)
    path = write_release(harness, tmp_path / "release")
    expected_outputs = replica.predict(batch.activations)
    expected_gradient = replica.recompute(batch, counts).gradient
    for seed in range(2):
        outputs = compute_release_outputs(replica, path, batch.activations)
        torch.testing.assert_close(outputs, expected_outputs)
        gradient, _ = compute_release_gradient(replica, path, harness.task.task, batch, counts)
        if "spectral_norm" not in tail:  # In training mode it takes a power iteration.
            torch.testing.assert_close(gradient, expected_gradient)
        for each in (harness, control):
            each.run_round(create_batch(seed=seed))
        assert torch.equal(
            *(each.replica.predict(batch.activations) for each in (harness, control))
        )


def test_release_joins_structured_outputs_as_a_prediction_does(tmp_path):
    harness = create_harness(
        "sample_tails:StructuredTail", loss="sample_tails:compute_structured_loss"
    )
    path, activations = write_release(harness, tmp_path / "release"), create_batch().activations
    outputs = compute_release_outputs(harness.replica, path, activations)
    torch.testing.assert_close(outputs, harness.replica.predict(activations))


def test_clinic_builds_the_same_state_outside_the_state_dict():
    harness, activations = create_harness("sample_tails:RandomProjectionTail"), torch.ones(1, 144)
    description = TaskDescription(harness.task.task, harness.task.clinic)
    tail = build_tail(description, f"{TASK_DIRECTORY}/sample_tails.py:RandomProjectionTail")
    tail.load_state_dict(harness.export())
    torch.testing.assert_close(tail(activations), harness.replica.predict(activations))


def test_probe_of_the_scaling_leaves_a_reused_layer_bound():
    model = create_harness("sample_tails:build_reused_layers").replica.committed
    mean = model.module[1].running_mean.fill_(1)
    model.input_scaler.update_scaling(None, create_batch().activations)
    assert model.module[1].running_mean is mean
