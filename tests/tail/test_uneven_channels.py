import pytest
import torch
from torch import nn

from cutlayer.protocol.task import MergeSettings, Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.validation import validate_task
from tests.tail.harness import TASK_DIRECTORY, Harness

CHANNEL_COUNT = 8


def build_tail():
    return nn.Sequential(nn.BatchNorm1d(CHANNEL_COUNT), nn.Linear(CHANNEL_COUNT, 2))


def build_mixing_tail():
    return nn.Sequential(nn.Linear(CHANNEL_COUNT, CHANNEL_COUNT), *build_tail())


@pytest.mark.parametrize(
    ("build", "mean", "is_warned"),
    [(build_tail, 0, True), (build_tail, 1, False), (build_mixing_tail, 0, False)],
)
def test_init_warns_of_a_leading_batch_norm_without_trained_statistics(
    caplog, build, mean, is_warned
):
    tail = build()
    tail[-2].running_mean.fill_(mean)
    task = Task(TaskSettings(f"{__name__}:{build.__name__}", (CHANNEL_COUNT,), 2))
    validate_task(task, TASK_DIRECTORY, tail.state_dict())
    assert ("layer '0' gets the activations directly" in caplog.text) == is_warned
    assert bool(caplog.records) == is_warned


GAIN_MARK = pytest.mark.xfail(strict=True, reason="one gain for all channels, and no shift")


@pytest.mark.parametrize(
    ("signal_scale", "offset", "learning_rate"),
    [
        (1, 0, 1e-3),
        pytest.param(1e-4, 0, 0.02, marks=GAIN_MARK),
        pytest.param(1, 30, 1e-3, marks=GAIN_MARK),
    ],
)
def test_a_leading_batch_norm_learns_from_a_small_channel(signal_scale, offset, learning_rate):
    generator = torch.Generator().manual_seed(0)

    def create_batch(row_count):
        labels = torch.randint(2, (row_count,), generator=generator)
        activations = torch.randn(row_count, CHANNEL_COUNT, generator=generator)
        activations[:, 0] = signal_scale * (activations[:, 0] + 6 * labels - 3)
        return Batch(activations + offset, labels, "float32", b"")

    settings = TaskSettings(f"{__name__}:build_tail", (CHANNEL_COUNT,), 2)
    harness = Harness(Task(settings, merge=MergeSettings(learning_rate=learning_rate)))
    scaling = None
    for _ in range(400):
        batch, slot = create_batch(32), torch.empty(harness.layout.size).numpy()
        scaling = harness.replica.update_scaling(scaling, batch.activations)
        harness.replica.train(batch, (), slot, scaling=scaling)
        harness.merge([slot])
    batch = create_batch(500)
    predictions = harness.replica.predict(batch.activations, scaling).argmax(dim=1)
    assert (predictions == batch.labels).float().mean() > 0.9
