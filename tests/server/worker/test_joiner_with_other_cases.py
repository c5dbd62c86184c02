"""A joiner whose positives differ from an absent client's leaves that client's sensitivity."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
import torch
from safetensors.torch import save_file

from cutlayer import AsyncClient
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status
from tests.server.worker.seeded_server import SeededServer
from tests.virtual_time import use_virtual_time

FEATURE_COUNT = 1024
"""The features outnumber the cached rows, so the tail can memorize those."""
TASK = f"""
merge = {{rule = "sum", learning_rate = 0.02, local_learning_rate = 0.02}}
[task]
tail = "linear:build_tail"
activation_shape = [{FEATURE_COUNT}]
"""
TAIL = f"""
import torch

def build_tail(output_count=1):
    tail = torch.nn.Linear({FEATURE_COUNT}, output_count)
    tail.weight.data.zero_()
    tail.bias.data.zero_()
    tail.weight.data[-1, 0] = 1
    return tail

def build_softmax_tail():
    return build_tail(2)
"""


def draw_rows(generator, row_count, is_joiner, separation, site_distance):
    """The joiner's negatives differ from the absent client's positives only in feature 2."""
    classes = torch.arange(row_count) % 2
    activations = 0.3 * torch.randn(row_count, FEATURE_COUNT, generator=generator)
    activations[:, 0] += separation * (1 if is_joiner else 2 * classes - 1)
    activations[:, 1] += 4 * classes * is_joiner
    activations[:, 2] += site_distance * is_joiner
    return activations, classes


MULTILABEL = 'loss = "multilabel"\nclass_count = 1'
SOFTMAX = 'loss = "cross_entropy"\nclass_count = 2'
FROZEN_HEAD = 'head = "own:build_head"\nhead_weights = "head.safetensors"\nfreeze_head = true'
OVERLAP_MARK = pytest.mark.xfail(reason="the specificity falls to about 0.82", strict=True)
SOFTMAX_MARK = pytest.mark.xfail(reason="no fitted offsets without freeze_head", strict=True)


@pytest.mark.parametrize(
    ("settings", "distances"),
    [
        (MULTILABEL, (1, 2)),
        (f"{MULTILABEL}\nbalance_labels = false", (1, 2)),
        (SOFTMAX, (1, 2)),
        pytest.param(MULTILABEL, (0.5, 1), marks=OVERLAP_MARK),
        (MULTILABEL, (1, 0)),
        pytest.param(SOFTMAX, (1, 0), marks=SOFTMAX_MARK),
    ],
    ids=[
        "multilabel",
        "without_offsets",
        "cross_entropy",
        "overlapping_cases",
        "equal_cases",
        "equal_cases_cross_entropy",
    ],
)
@use_virtual_time
async def test_absent_client_keeps_its_sensitivity(tmp_path, settings, distances):
    await check_recalls(start_seeded_server, tmp_path, settings, distances)


async def test_absent_client_keeps_its_sensitivity_on_a_running_server(tmp_path):
    """Only cases whose recalls exceed the limits by over 10 standard deviations may use one."""
    await check_recalls(start_local_cluster, tmp_path, MULTILABEL, (1, 0))


async def test_absent_client_keeps_its_sensitivity_with_cross_entropy_and_frozen_heads(tmp_path):
    save_file({"weight": torch.ones(1)}, tmp_path / "head.safetensors")
    await check_recalls(start_local_cluster, tmp_path, SOFTMAX, (1, 0), FROZEN_HEAD)


def start_seeded_server(directory, names):
    return SeededServer(directory, names, seed=0)


@contextlib.asynccontextmanager
async def start_local_cluster(directory, names):
    """Yield the methods of `SeededServer` for a running server with two clients."""

    async def train_batches(name, batches):
        for batch in batches:
            await clients[name].train_step(*batch)

    def wait_for_cached_rows(name, row_count):
        return asyncio.to_thread(
            wait_until, lambda: get_client_status(cluster, name).cached_samples == row_count
        )

    with LocalCluster(directory, 1, directory / "task.toml") as cluster:
        directories = cluster.join_clients(names)
        async with AsyncClient(directories[0]) as first, AsyncClient(directories[1]) as second:
            clients = dict(zip(names, (first, second), strict=True))
            yield SimpleNamespace(
                train_batches=train_batches,
                wait_for_cached_rows=wait_for_cached_rows,
                predict=lambda name, activations: clients[name].predict(activations),
            )


async def check_recalls(start_server, tmp_path, settings, distances, clinic_settings=""):
    is_softmax, generator = "cross_entropy" in settings, torch.Generator().manual_seed(0)
    task = TASK.replace("build_tail", "build_softmax_tail") if is_softmax else TASK
    clinic_table = f'\n[clinic]\nwire_format = "float32"\n{clinic_settings}'
    (tmp_path / "task.toml").write_text(task + settings + clinic_table)
    (tmp_path / "linear.py").write_text(TAIL)

    def draw_batches(step_count, is_joiner):
        for _ in range(step_count):
            activations, classes = draw_rows(generator, 32, is_joiner, *distances)
            yield activations, classes if is_softmax else classes[:, None].float()

    async def measure_recalls(client, is_joiner):
        activations, classes = draw_rows(generator, 1024, is_joiner, *distances)
        logits = torch.cat([await server.predict(client, each) for each in activations.split(128)])
        predictions = logits.argmax(dim=1) if is_softmax else logits[:, 0] > 0
        return (predictions == classes).float().view(-1, 2).mean(dim=0)

    async with start_server(tmp_path, ["absent", "joiner"]) as server:
        await server.train_batches("absent", draw_batches(32, is_joiner=False))
        await server.wait_for_cached_rows("absent", 384)
        await server.train_batches("joiner", draw_batches(600, is_joiner=True))
        assert (await measure_recalls("absent", is_joiner=False)).min() > 0.89
        assert (await measure_recalls("joiner", is_joiner=True)).min() > 0.85
