"""Tails with frozen statistics learn, predict and export correctly at every client's scale."""

import itertools

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic.models import load_weights
from cutlayer.clinic.offline_model import finetune_head, load_export
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.input_scaling import InputScaler, scale_activations
from cutlayer.model.layout import Layout
from cutlayer.model.normalization import calibrate_statistics
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.records import InputScaling, LedgerEntry
from cutlayer.protocol.task import MergeSettings, Task, TaskSettings
from cutlayer.reference.resnet import build_stage
from cutlayer.state.ledger import find_reference_scaling
from cutlayer.tail.input_folding import attach_scaling, load_folded_state
from tests.tail.harness import Harness, create_batch
from tests.tail.sample_tails import (
    ACTIVATION_SHAPE,
    CLASS_COUNT,
    build_batch_norm,
)


def build_convolutional():
    first = nn.Conv2d(4, 8, 3, padding=1)
    nn.init.normal_(first.weight, std=0.02)
    layers = (first, nn.BatchNorm2d(8), nn.ReLU(inplace=True))
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(288, CLASS_COUNT))


def build_late_norm():
    return nn.Sequential(nn.Conv2d(4, 4, 1), *build_convolutional())


def build_nonlinear():
    return nn.Sequential(nn.GELU(), *build_convolutional())


def build_residual():
    return nn.Sequential(build_stage(4, 4), build_stage(4, 8), nn.Flatten(), nn.Linear(72, 3))


def build_dense():
    return nn.Sequential(nn.Flatten(), nn.Linear(144, 16, bias=False), *build_batch_norm()[3:])


class ScalingHarness(Harness):
    """With `trained_scale`, the statistics come from batches, as in 0.3.0 or a pretrained tail."""

    def __init__(self, build_tail, trained_scale=None, loss="cross_entropy"):
        settings = TaskSettings(
            f"{__name__}:{build_tail.__name__}", ACTIVATION_SHAPE, CLASS_COUNT, loss
        )
        super().__init__(Task(settings, merge=MergeSettings(learning_rate=3e-3)))
        self.scalings = {}
        optimizer = torch.optim.SGD(self.module.parameters(), 0.01)
        for seed in range(200 if trained_scale else 0):
            batch = create_batch(32, seed, trained_scale)
            nn.functional.cross_entropy(self.module(batch.activations), batch.labels).backward()
            optimizer.step()
            optimizer.zero_grad()
        calibrate_statistics(self.module, ACTIVATION_SHAPE)
        self.load_state(self.module.state_dict())

    def load_state(self, state):
        self.state = self.rule.create_state(self.layout.flatten_state(state))
        self.rebase()

    def train_clients(self, **batches):
        slots = [torch.empty(self.layout.size).numpy() for _ in batches]
        for slot, (name, batch) in zip(slots, batches.items(), strict=True):
            scaling = self.replica.update_scaling(self.scalings.get(name), batch.activations)
            self.replica.train(batch, (), slot, scaling=scaling)
            self.scalings[name] = scaling
        self.merge(slots)

    def measure_accuracy(self, name, batch):
        outputs = self.replica.predict(batch.activations, self.scalings.get(name))
        return (outputs.argmax(dim=1) == batch.labels).float().mean()


@pytest.mark.parametrize("scale", [1e-4, 0.01, 10, 1e4])
def test_client_of_another_scale_costs_no_accuracy(scale):
    network = ScalingHarness(build_batch_norm)
    for seed in range(80):
        network.train_clients(a=create_batch(32, seed), b=create_batch(32, 100 + seed, scale))
    for seed in range(80):
        network.train_clients(b=create_batch(32, 200 + seed, scale))
    assert network.scalings["a"].is_identity
    assert network.measure_accuracy("a", create_batch(500, 999)) > 0.9
    assert network.measure_accuracy("b", create_batch(500, 999, scale)) > 0.9


@pytest.mark.parametrize("scale", [0.003, 1e4])
@pytest.mark.parametrize(
    "build_tail", [build_convolutional, build_dense, build_nonlinear, build_residual]
)
def test_new_tail_learns_at_any_scale_and_its_export_takes_the_gain(build_tail, scale):
    network, batch = ScalingHarness(build_tail), create_batch(500, 999, scale)
    for seed in range(80):
        network.train_clients(a=create_batch(96, seed, scale))
    assert network.measure_accuracy("a", batch) > 0.9

    scaling = network.scalings["a"]
    network.module.load_state_dict(network.export())
    outputs = network.module.eval()(scaling.gain * batch.activations)
    torch.testing.assert_close(outputs, network.replica.predict(batch.activations, scaling))
    # A cluster that starts from the export chooses the same gain.
    network.load_state(network.export())
    assert network.replica.update_scaling(None, batch.activations) == scaling


@pytest.mark.parametrize("scale", [0.02, 1, 10])
@pytest.mark.parametrize("build_tail", [build_batch_norm, build_convolutional, build_late_norm])
def test_client_that_fits_trained_statistics_is_not_scaled(build_tail, scale):
    network, batch = ScalingHarness(build_tail, scale), create_batch(500, 999, scale)
    outputs = network.replica.predict(batch.activations)
    torch.testing.assert_close(outputs, network.module(batch.activations), atol=1e-4, rtol=1e-4)
    for rows in (batch.activations, batch.activations[:1]):
        assert network.replica.update_scaling(None, rows).is_identity


@pytest.mark.parametrize("scale", [0.02, 1, 100])
@pytest.mark.parametrize("build_tail", [build_batch_norm, build_convolutional])
def test_other_clients_are_scaled_to_trained_statistics(build_tail, scale):
    network, batch = ScalingHarness(build_tail, scale), create_batch(32, 999, scale)
    for factor in (2.0**-6, 1, 2.0**13):
        assert network.replica.update_scaling(None, factor * batch.activations).gain == 1 / factor


def test_tail_trained_on_small_activations_keeps_its_accuracy_in_every_round():
    network, batch = ScalingHarness(build_convolutional, 0.02), create_batch(500, 999, 0.02)
    for seed in range(20):
        network.train_clients(a=create_batch(32, 300 + seed, 0.02))
        assert network.measure_accuracy("a", batch) > 0.9


def list_gains(scales, scaling=None):
    scaler, gains = InputScaler(build_batch_norm(), ACTIVATION_SHAPE), []
    for scale in scales:
        scaling = scaler.update_scaling(scaling, create_batch(32, scale=scale).activations)
        gains.append(scaling.gain)
    return gains


def test_gain_ignores_outliers_and_follows_a_replaced_head():
    gains = list_gains([1, 0, 1e-3, 1, 1e3, 1e3, 1, 700, 700, 700, 1, 1, 1])
    assert gains == [1] * 9 + [1 / 1024] * 3 + [1]


@pytest.mark.parametrize("level", [1 / 8, 1 / 4, 4, 8])
@pytest.mark.parametrize("factor", [0.97, 1.03])
def test_gain_has_no_jump_at_a_threshold(level, factor):
    scale = level * 0.5**0.5
    gains = list_gains([scale * factor] * 2 + [scale / factor] * 10)
    assert max(gains) / min(gains) < 1.1  # The activations change by 6%.


@pytest.mark.parametrize("growth", [0.98, 1.02])
def test_gain_follows_a_drifting_head_without_a_jump(growth):
    scales = [growth**step for step in (*range(400), *range(400, 0, -1))]
    gains = list_gains(scales)
    assert all(0.975 < new / old < 1.025 for old, new in itertools.pairwise(gains))
    levels = [scale * gain / 0.5**0.5 for scale, gain in zip(scales, gains, strict=True)]
    assert 1 / 8.5 < min(levels) < max(levels) < 8.5


def test_scaling_is_the_same_for_different_scans():
    replica = ScalingHarness(build_batch_norm).replica
    trained_replica = ScalingHarness(build_convolutional, trained_scale=1).replica
    for each, offset in ((replica, 30), (trained_replica, 0)):
        scans = [create_batch(1, seed).activations + offset for seed in range(20)]
        assert len({each.update_scaling(None, scan) for scan in scans}) <= 4


def test_channel_scaling_of_release_0_4_0_keeps_its_predictions():
    shifts, gains = torch.tensor([100.0, -50, 0, 7]), torch.tensor([1, 0.01, 30, 2])
    scaling = InputScaling(2.0, torch.stack([shifts, gains]).numpy().tobytes(), 0.5**0.5)
    network, inputs = ScalingHarness(build_batch_norm), create_batch(32).activations
    activations = inputs / (2 * gains.view(4, 1, 1)) + shifts.view(4, 1, 1)
    assert network.replica.update_scaling(scaling, activations) == scaling
    torch.testing.assert_close(scale_activations(activations, scaling), inputs, atol=1e-4, rtol=0)

    network.module.load_state_dict(network.export())
    attach_scaling(network.module, scaling, activations.ndim)
    load_folded_state(offline_tail := build_batch_norm().eval(), network.module.state_dict())
    expected_outputs = network.replica.predict(activations, scaling)
    torch.testing.assert_close(offline_tail(activations), expected_outputs)
    ledger = {"a": LedgerEntry(1, sample_count=1, input_scaling=scaling)}
    assert not find_reference_scaling(ledger).channels


def test_client_that_release_0_4_0_never_scaled_keeps_the_gain_1():
    assert list_gains([100] * 5, InputScaling()) == [1] * 5


def test_export_of_release_0_4_0_with_a_gain_loads_everywhere(tmp_path):
    network, activations = ScalingHarness(build_nonlinear), create_batch(scale=1 / 256).activations
    state, path = network.export(), tmp_path / "export"
    export = state | {"cutlayer_input_gain": torch.tensor(256.0)}
    safetensors.torch.save_file(export, path)
    layout, tail = Layout(build_nonlinear()), build_nonlinear().eval()
    assert (layout.flatten_state(export) == layout.flatten_state(state)).all()
    with pytest.raises(RuntimeError, match="cutlayer_input_gain"):
        tail.load_state_dict(export)

    assert load_export(
        tail, read_safetensors(path), TaskDescription(network.task.task, network.task.clinic)
    )
    expected_outputs = network.replica.predict(activations, InputScaling(256))
    torch.testing.assert_close(tail(activations), expected_outputs)
    attach_scaling(tail, InputScaling(), activations.ndim)
    torch.testing.assert_close(tail(activations), network.replica.predict(activations))


def test_gain_in_an_export_of_release_0_4_0_does_not_change_the_estimate():
    network, batch = ScalingHarness(build_convolutional, trained_scale=1), create_batch(64)
    load_folded_state(
        network.module, network.export() | {"cutlayer_input_gain": torch.tensor(64.0)}
    )
    description = TaskDescription(network.task.task, network.task.clinic)
    dataset = TensorDataset(batch.activations, batch.labels)
    finetune_head(description, nn.PReLU(init=1), network.module, dataset, epochs=0)
    assert network.module.cutlayer_input_gain == 1


def test_export_that_release_0_4_0_may_have_folded_is_recognized(tmp_path):
    network, path = ScalingHarness(build_convolutional), tmp_path / "export"
    description, state = TaskDescription(network.task.task, network.task.clinic), network.export()

    def is_unscaled(metadata):
        safetensors.torch.save_file(state, path, metadata)
        return load_export(build_convolutional(), read_safetensors(path), description)

    assert is_unscaled({"version": "7"})
    state["1.running_mean"] += torch.finfo(torch.float32).tiny
    assert not is_unscaled({"version": "7"})
    assert is_unscaled({"export_format": "2"})
    with pytest.raises(FormatVersionError, match="export format 3"):
        is_unscaled({"export_format": "3"})


@pytest.mark.parametrize(("first_scale", "scale"), [(0.003, 0.003), (1, 3.8), (1e4, 1e4)])
def test_finetune_without_a_stored_gain_chooses_that_of_the_servers(first_scale, scale, tmp_path):
    network, batch = ScalingHarness(build_convolutional), create_batch(64, scale=scale)
    network.train_clients(a=create_batch(64, scale=first_scale))
    network.train_clients(a=batch)
    tail, reloaded = build_convolutional(), build_convolutional().eval()
    tail.load_state_dict(network.export())
    description = TaskDescription(network.task.task, network.task.clinic)
    dataset = TensorDataset(batch.activations, batch.labels)
    finetune_head(description, nn.PReLU(init=1), tail, dataset, epochs=0)
    load_weights(reloaded, tail.state_dict(), "tail", tmp_path)
    expected_outputs = network.replica.predict(batch.activations, network.scalings["a"])
    torch.testing.assert_close(reloaded(batch.activations), expected_outputs)


@pytest.mark.parametrize(
    ("trained_scale", "loss", "learning_rate"),
    [(None, "cross_entropy", 0.1), (1, "cross_entropy", 0.01), (1, "multilabel", 0.03)],
)
def test_local_step_is_smaller_with_trained_statistics(trained_scale, loss, learning_rate):
    network = ScalingHarness(build_convolutional, trained_scale, loss)
    labels = torch.ones(32, CLASS_COUNT) if loss == "multilabel" else torch.zeros(32).long()
    batch = create_batch(32, labels=labels)
    _, slot = network.train(batch)
    weights = network.rule.get_weights(network.state) - learning_rate * slot
    network.replica.load_committed(weights)
    expected_loss = network.replica.recompute(batch, ()).loss
    assert network.train(batch)[0].loss == pytest.approx(expected_loss, rel=1e-4)


def test_client_gradient_includes_the_scaling():
    network, batch = ScalingHarness(build_convolutional), create_batch(scale=1 / 64)
    gradient = network.replica.recompute(batch, (), InputScaling(64)).gradient
    expected_gradient = 64 * network.replica.recompute(create_batch(), ()).gradient
    torch.testing.assert_close(gradient, expected_gradient)


@pytest.mark.parametrize(
    ("gains", "expected"),
    [
        ([], InputScaling()),
        ([64], InputScaling(64)),
        ([64, 1], InputScaling()),
        ([0.25, 1], InputScaling()),
        ([1024, 1, 1], InputScaling(expected_rms=1)),
        ([1024, 64, 64], InputScaling(64, expected_rms=64)),
    ],
)
def test_no_minority_determines_the_reference_scaling(gains, expected):
    ledger = {
        str(index): LedgerEntry(1, sample_count=1, input_scaling=InputScaling(gain, b"", gain))
        for index, gain in enumerate(gains)
    }
    assert find_reference_scaling(ledger | {"left": LedgerEntry(step_id=9)}) == expected


def test_scalings_reach_predictions_and_exports_and_survive_a_restart(tmp_path):
    task_file = tmp_path / "task.toml"
    task_file.write_text(
        f'[task]\ntail = "scaled_model:build_tail"\nactivation_shape = {list(ACTIVATION_SHAPE)}\n'
        "class_count = 3\n[merge]\nlearning_rate = 3e-3\n"
    )
    (tmp_path / "scaled_model.py").write_text(
        "from torch import nn\ndef build_tail():\n"
        "    return nn.Sequential(nn.BatchNorm2d(4), nn.Flatten(), nn.Linear(144, 3))\n"
    )
    tail = nn.Sequential(nn.BatchNorm2d(4), nn.Flatten(), nn.Linear(144, 3)).eval()

    def train_client(client, scale):
        for seed in range(60):
            batch = create_batch(32, seed, scale)
            client.train_step(batch.activations, batch.labels)

    def check_predictions(client, scale, expected_gain):
        batch = create_batch(500, 999, scale)
        outputs = client.predict(batch.activations)
        assert (outputs.argmax(dim=1) == batch.labels).float().mean() > 0.9
        assert client.get_session().input_gain == expected_gain
        tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
        torch.testing.assert_close(tail(expected_gain * batch.activations), outputs)
        assert not tail[0].running_mean.any()

    with LocalCluster(tmp_path / "network", task_file=task_file) as cluster:
        small, ordinary = map(Client, cluster.join_clients(["small", "ordinary"]))
        with small, ordinary:
            train_client(small, 0.003)
            check_predictions(small, 0.003, 256)
            check_predictions(ordinary, 0.003, 256)  # It has no step yet.
            train_client(ordinary, 1)
            cluster.kill(0)
            cluster.start(0)
            check_predictions(small, 0.003, 256)
            check_predictions(ordinary, 1, 1)
            small.leave()
            assert small.get_session().input_gain == 1
