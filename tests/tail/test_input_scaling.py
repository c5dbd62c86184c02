"""Tails with frozen statistics learn, predict and export correctly at every client's scale."""

from dataclasses import replace

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Client
from cutlayer.bench.cluster import LocalCluster
from cutlayer.client.models import load_weights
from cutlayer.client.offline_model import finetune_head
from cutlayer.client.task_description import TaskDescription
from cutlayer.commit.ledger import find_reference_scaling
from cutlayer.protocol.records import InputScaling, LedgerEntry
from cutlayer.protocol.task import MergeSettings, Task, TaskSettings
from cutlayer.reference.resnet import build_stage
from cutlayer.tail.input_folding import scale_activations
from cutlayer.tail.input_scaling import InputScaler
from cutlayer.tail.normalization import calibrate_statistics
from tests.tail.harness import Harness, create_batch
from tests.tail.sample_tails import (
    ACTIVATION_SHAPE,
    CLASS_COUNT,
    build_batch_norm,
    build_instance_norm,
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


class Network(Harness):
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
    network = Network(build_batch_norm)
    for seed in range(80):
        network.train_clients(a=create_batch(32, seed), b=create_batch(32, 100 + seed, scale))
    for seed in range(80):
        network.train_clients(b=create_batch(32, 200 + seed, scale))
    assert network.scalings["a"].is_identity
    assert network.measure_accuracy("a", create_batch(500, 999)) > 0.9
    assert network.measure_accuracy("b", create_batch(500, 999, scale)) > 0.9


@pytest.mark.parametrize(
    ("build_tail", "scale", "offset"),
    [
        (build_batch_norm, 0.003, 0),
        (build_batch_norm, 1, 100),
        (build_batch_norm, torch.tensor([0.01, 0.1, 0.01, 100]).view(4, 1, 1), 0),
        (build_convolutional, 0.003, 0),
        (build_dense, 1, 100),
        (build_residual, 0.003, 0),
        (build_residual, 1e4, 0),
    ],
)
def test_new_tail_learns_and_exports_any_scale_and_offset(build_tail, scale, offset):
    def create_shifted_batch(row_count, seed):
        batch = create_batch(row_count, seed, scale)
        return replace(batch, activations=batch.activations + offset)

    network, batch = Network(build_tail), create_shifted_batch(500, 999)
    for seed in range(80):
        network.train_clients(a=create_shifted_batch(96, seed))
    assert network.measure_accuracy("a", batch) > 0.9

    expected_outputs = network.replica.predict(batch.activations, network.scalings["a"])
    folding, state = InputScaler(network.module, ACTIVATION_SHAPE).folding, network.export()
    state |= folding.fold_scaling(state, network.scalings["a"])
    network.module.load_state_dict(state)
    outputs = network.module.eval()(batch.activations)
    torch.testing.assert_close(outputs, expected_outputs, atol=1e-3, rtol=1e-3)
    # As the initial weights of another cluster, the export is not scaled a second time.
    network.load_state(state)
    assert network.replica.update_scaling(None, batch.activations).is_identity


@pytest.mark.parametrize("scale", [0.02, 1, 10])
@pytest.mark.parametrize("build_tail", [build_batch_norm, build_convolutional, build_late_norm])
def test_client_that_fits_trained_statistics_is_not_scaled(build_tail, scale):
    network, batch = Network(build_tail, scale), create_batch(500, 999, scale)
    outputs = network.replica.predict(batch.activations)
    torch.testing.assert_close(outputs, network.module(batch.activations), atol=1e-4, rtol=1e-4)
    for rows in (batch.activations, batch.activations[:1]):
        assert network.replica.update_scaling(None, rows).is_identity


@pytest.mark.parametrize("scale", [0.02, 1, 100])
@pytest.mark.parametrize("build_tail", [build_batch_norm, build_convolutional])
def test_other_clients_are_scaled_to_trained_statistics(build_tail, scale):
    network, batch = Network(build_tail, scale), create_batch(32, 999, scale)
    for factor in (2.0**-6, 1, 2.0**13):
        assert network.replica.update_scaling(None, factor * batch.activations).gain == 1 / factor


def test_tail_trained_on_small_activations_keeps_its_accuracy_in_every_round():
    network, batch = Network(build_convolutional, 0.02), create_batch(500, 999, 0.02)
    for seed in range(20):
        network.train_clients(a=create_batch(32, 300 + seed, 0.02))
        assert network.measure_accuracy("a", batch) > 0.9


@pytest.mark.parametrize("gain", [2.0**-10, 2.0**10])
def test_gain_is_folded_into_a_layer_without_weights(gain):
    network, activations = Network(build_instance_norm), create_batch(scale=1 / gain).activations
    tail, scaling = network.module.eval(), InputScaling(gain)
    expected_outputs = tail(scale_activations(activations, scaling))
    folding = InputScaler(tail, ACTIVATION_SHAPE).folding
    tail.load_state_dict(folding.fold_scaling(tail.state_dict(), scaling), strict=False)
    torch.testing.assert_close(tail(activations), expected_outputs)


@pytest.mark.parametrize("median", ["small", "ordinary"])
@pytest.mark.parametrize("build_tail", [build_convolutional, build_nonlinear])
def test_offline_tail_is_right_for_each_client_whichever_is_the_median(
    build_tail, median, tmp_path
):
    network, scales = Network(build_tail), {"small": 0.003, "ordinary": 1, "large": 1e4}
    for seed in range(0, 240, 3):
        for index, (name, scale) in enumerate(scales.items()):
            network.train_clients(**{name: create_batch(64, seed + index, scale)})
    folding, export = InputScaler(network.module, ACTIVATION_SHAPE).folding, network.export()
    export |= folding.fold_scaling(export, network.scalings[median])
    description = TaskDescription(network.task.task, network.task.clinic)
    for name, scale in scales.items():
        batch, tail, reloaded = create_batch(500, 999, scale), build_tail(), build_tail().eval()
        assert network.measure_accuracy(name, batch) > 0.9
        load_weights(tail, export, "tail", tmp_path)
        dataset = TensorDataset(batch.activations, batch.labels)
        finetune_head(description, nn.PReLU(init=1), tail, dataset, epochs=0)
        load_weights(reloaded, tail.state_dict(), "tail", tmp_path)
        assert (reloaded(batch.activations).argmax(dim=1) == batch.labels).float().mean() > 0.9


def test_plain_tail_refuses_a_gain_that_could_not_be_folded():
    tail, state = build_nonlinear(), build_nonlinear().state_dict()
    state |= InputScaler(tail, ACTIVATION_SHAPE).folding.fold_scaling(state, InputScaling(256))
    with pytest.raises(RuntimeError, match="cutlayer_input_gain"):
        tail.load_state_dict(state)


def test_scaling_ignores_outliers_and_follows_a_lasting_change():
    scaler, scaling, gains = InputScaler(build_batch_norm(), ACTIVATION_SHAPE), None, []
    for scale in (1, 0, 1e-3, 1, 1e3, 1e3, 1, 7, 7, 7, 700, 700, 700, 1, 1, 1):
        scaling = scaler.update_scaling(scaling, create_batch(32, scale=scale).activations)
        gains.append(scaling.gain)
    assert gains == [1] * 9 + [1 / 2] * 3 + [1 / 1024] * 3 + [1]


@pytest.mark.parametrize(
    ("trained_scale", "loss", "learning_rate"),
    [(None, "cross_entropy", 0.1), (1, "cross_entropy", 0.01), (1, "multilabel", 0.03)],
)
def test_local_step_is_smaller_with_trained_statistics(trained_scale, loss, learning_rate):
    network = Network(build_convolutional, trained_scale, loss)
    labels = torch.ones(32, CLASS_COUNT) if loss == "multilabel" else torch.zeros(32).long()
    batch = create_batch(32, labels=labels)
    _, slot = network.train(batch)
    weights = network.rule.get_weights(network.state) - learning_rate * slot
    network.replica.load_committed(weights)
    expected_loss = network.replica.recompute(batch, ()).loss
    assert network.train(batch)[0].loss == pytest.approx(expected_loss, rel=1e-4)


def test_client_gradient_includes_the_scaling():
    network, batch = Network(build_convolutional), create_batch(scale=1 / 64)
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

    def check_predictions(client, scale, *, equals_export):
        batch = create_batch(500, 999, scale)
        outputs = client.predict(batch.activations)
        assert (outputs.argmax(dim=1) == batch.labels).float().mean() > 0.9
        tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
        assert torch.allclose(tail(batch.activations), outputs, atol=1e-3) == equals_export

    with LocalCluster(tmp_path / "network", task_file=task_file) as cluster:
        small, ordinary = map(Client, cluster.join_clients(["small", "ordinary"]))
        with small, ordinary:
            train_client(small, 0.003)
            check_predictions(small, 0.003, equals_export=True)
            check_predictions(ordinary, 0.003, equals_export=True)  # It has no step yet.
            train_client(ordinary, 1)
            cluster.kill(0)
            cluster.start(0)
            check_predictions(small, 0.003, equals_export=False)
            check_predictions(ordinary, 1, equals_export=True)
