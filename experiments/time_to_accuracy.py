"""The wall time to a held-out accuracy, with real heads on load machines. See docs/benchmarking.md.

With --train-step it uses only the interface of release 0.3.0, so that it can measure that too.
"""

import asyncio
import contextlib
import math
import os
import tempfile
import time
from collections.abc import Sequence
from concurrent import futures
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec
import numpy as np
import safetensors.torch
import uvloop
from torch import Tensor

from cutlayer import AsyncClient
from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.bench.faults.disturbances import sleep_until
from cutlayer.protocol.tensors import load_kernels
from cutlayer.reference.model import build_tail
from experiments.learning.learner import GradientReply, Learner, create_learners

_FIRST_SNAPSHOT_SECONDS = 3.0
_SNAPSHOT_TIME_RATIO = 1.15
_TEST_SAMPLE_COUNT = 100
_MAX_STEP_COUNT = 20_000
_JOIN_TIMEOUT_SECONDS = 120.0
_BYTES_PER_MEGABIT = 125_000


class RunSettings(msgspec.Struct, frozen=True):
    """The options of `run` that are the same on every machine."""

    start_at: float
    duration: float
    uses_train_step: bool
    max_mbit: float | None
    seed: int
    dataset: str

    def list_snapshot_seconds(self) -> list[float]:
        count = math.log(self.duration / _FIRST_SNAPSHOT_SECONDS, _SNAPSHOT_TIME_RATIO)
        return np.geomspace(_FIRST_SNAPSHOT_SECONDS, self.duration, math.ceil(count) + 1).tolist()


class Curve(msgspec.Struct, frozen=True):
    """One client's progress at each snapshot. `cpu_share` is that of its process."""

    settings: RunSettings
    client_seed: int
    sample_counts: list[int]
    accuracies: list[float]
    cpu_share: float


@dataclass
class _ClientRun:
    """A learner, and its head's weights and its sample count at each snapshot."""

    learner: Learner
    snapshots: list[tuple[bytes, int]]


class _DurationElapsedError(Exception):
    """Ends a learner's training between two steps."""


@dataclass
class _ClientConnection:
    client: AsyncClient
    settings: RunSettings
    step_id: int = 0

    async def train_step(self, activations: Tensor, labels: Tensor) -> GradientReply:
        if time.time() > self.settings.start_at + self.settings.duration:
            raise _DurationElapsedError
        self.step_id += 1
        send = self.client.train_step if self.settings.uses_train_step else self.client.submit_step
        return await send(activations, labels, step_id=self.step_id)


async def _join_client(settings: RunSettings, invitation: str, directory: Path) -> AsyncClient:
    async with await AsyncClient.join(
        invitation, directory, timeout=_JOIN_TIMEOUT_SECONDS
    ) as client:
        clinic = (await client.get_session()).clinic
    return AsyncClient(
        directory,
        wire_format="float32" if settings.uses_train_step else clinic.wire_format,
        max_bytes_per_second=settings.max_mbit and settings.max_mbit * _BYTES_PER_MEGABIT,
    )


async def _train_learner(settings: RunSettings, learner: Learner, client: AsyncClient) -> None:
    async with client:
        await sleep_until(settings.start_at)
        with contextlib.suppress(_DurationElapsedError):
            await learner.train(_ClientConnection(client, settings), _MAX_STEP_COUNT)
        if not settings.uses_train_step:
            await client.flush()
        if (last_step_id := (await client.get_session()).last_step_id) != learner.step_count:
            raise click.ClickException(
                f"{client.name} took {learner.step_count} steps; the ledger has {last_step_id}"
            )


async def _snapshot_heads(settings: RunSettings, client_runs: Sequence[_ClientRun]) -> None:
    for seconds in settings.list_snapshot_seconds():
        await sleep_until(settings.start_at + seconds)
        for client_run in client_runs:
            learner = client_run.learner
            weights = safetensors.torch.save(
                {name: value.contiguous() for name, value in learner.head.state_dict().items()}
            )
            client_run.snapshots.append((weights, learner.step_count * learner.batch_size))


def train_clients(
    settings: RunSettings, indices: range, invitations: Sequence[str]
) -> tuple[list[_ClientRun], float]:
    """Train the clients `indices` in this process. Also return its share of a core."""
    load_kernels()
    client_runs = [
        _ClientRun(each, []) for each in create_learners(settings.dataset, settings.seed, indices)
    ]

    async def join_and_train(directory: str) -> float:
        clients = await asyncio.gather(
            *(
                _join_client(settings, text, Path(directory, str(index)))
                for index, text in enumerate(invitations)
            )
        )
        if (lateness := time.time() - settings.start_at) > 0:
            raise click.ClickException(
                f"the clients were ready {lateness:.1f} s after --start-at; choose a later time"
            )
        cpu_seconds = time.process_time()
        await asyncio.gather(
            _snapshot_heads(settings, client_runs),
            *(
                _train_learner(settings, t.learner, c)
                for t, c in zip(client_runs, clients, strict=True)
            ),
        )
        return (time.process_time() - cpu_seconds) / settings.duration

    with tempfile.TemporaryDirectory(prefix="cutlayer-") as directory:
        return client_runs, uvloop.run(join_and_train(directory))


def score_snapshots(
    settings: RunSettings,
    client_runs: Sequence[_ClientRun],
    cpu_share: float,
    exports: Sequence[bytes],
) -> list[Curve]:
    """Score each snapshot of a head with the tail that was exported at the same time."""
    tail, curves = build_tail(), []
    for client_run in client_runs:
        curve = Curve(settings, client_run.learner.seed, [], [], cpu_share)
        for (weights, sample_count), export in zip(client_run.snapshots, exports, strict=True):
            client_run.learner.head.load_state_dict(safetensors.torch.load(weights))
            tail.load_state_dict(safetensors.torch.load(export))
            curve.sample_counts.append(sample_count)
            curve.accuracies.extend(client_run.learner.score_tails([tail], _TEST_SAMPLE_COUNT))
        curves.append(curve)
    return curves


def interpolate_crossing(
    values: Sequence[float], accuracies: Sequence[float], target: float
) -> float | None:
    """Return the value from which `accuracies` stay at `target` or above, or None."""
    index = max((i for i, accuracy in enumerate(accuracies) if accuracy < target), default=None)
    if index is None:
        return values[0]
    if index == len(accuracies) - 1:
        return None
    return float(np.interp(target, accuracies[index : index + 2], values[index : index + 2]))


@click.group(context_settings={"show_default": True}, help=__doc__)
def main() -> None:
    pass


@main.command("run")
@click.option("--admin", "admin_directory", required=True, type=click.Path(exists=True))
@click.option("--output", "output_file", required=True, type=click.File("wb", lazy=False))
@click.option("--clients", "client_count", type=click.IntRange(1), default=20)
@click.option("--first-client", type=click.IntRange(0), default=0)
@click.option(
    "--processes", "process_count", type=click.IntRange(1), default=len(os.sched_getaffinity(0))
)
@click.option("--start-at", required=True, type=float, help="Unix time, at least 30 s ahead.")
@click.option("--duration", type=click.FloatRange(_FIRST_SNAPSHOT_SECONDS), default=120.0)
@click.option("--train-step", "uses_train_step", is_flag=True, help="No pending steps; float32.")
@click.option("--max-mbit", type=click.FloatRange(0.01), help="Each client's cap in Mbit/s.")
@click.option("--seed", type=click.IntRange(0), default=0)
@click.option("--dataset", type=click.Choice(["synthetic", "fashion"]), default="synthetic")
def run_clients(
    admin_directory, output_file, client_count, first_client, process_count, **options
) -> None:
    """Train this machine's clients in a new cluster of the reference task, then score them."""
    settings, process_count = RunSettings(**options), min(process_count, client_count)
    bounds = [
        first_client + client_count * index // process_count for index in range(process_count + 1)
    ]
    with Admin(admin_directory) as admin, create_process_pool(process_count) as pool:
        invitations = admin.invite([f"clinic-{index}" for index in range(bounds[0], bounds[-1])])
        trainings = [
            pool.submit(train_clients, settings, part, [invitations[f"clinic-{i}"] for i in part])
            for part in map(range, bounds, bounds[1:])
        ]
        exports = []
        for seconds in settings.list_snapshot_seconds():
            timeout = max(0, settings.start_at + seconds - time.time())
            for training in futures.wait(trainings, timeout, futures.FIRST_EXCEPTION).done:
                training.result()
            exports.append(admin.export())
        scorings = [pool.submit(score_snapshots, settings, *t.result(), exports) for t in trainings]
        output_file.write(msgspec.json.encode([c for each in scorings for c in each.result()]))


@main.command("report")
@click.argument("files", nargs=-1, required=True, type=click.File("rb"))
@click.option("--target", "targets", multiple=True, default=[85.0, 90.0, 91.0], help="Percent.")
def report_curves(files, targets) -> None:
    """Print the time and the samples until the clients' mean accuracy reached each target."""
    curves = [c for file in files for c in msgspec.json.decode(file.read(), type=list[Curve])]
    if len({c.settings for c in curves}) > 1 or len({c.client_seed for c in curves}) < len(curves):
        raise click.UsageError("FILES must cover one run, and each of its clients once")
    seconds = curves[0].settings.list_snapshot_seconds()
    sample_counts = np.sum([curve.sample_counts for curve in curves], axis=0).tolist()
    accuracies = np.mean([curve.accuracies for curve in curves], axis=0).tolist()
    click.echo("seconds     samples  accuracy")
    for row in zip(seconds, sample_counts, accuracies, strict=True):
        click.echo("{:7.1f}{:12,}{:9.1f}%".format(*row))
    click.echo(
        f"{len(curves)} clients, {sample_counts[-1] / seconds[-1]:,.0f} samples/s; their processes "
        f"used {np.mean([curve.cpu_share for curve in curves]):.0%} of a core on average"
    )
    for target in targets:
        if elapsed := interpolate_crossing(seconds, accuracies, target):
            sample_count = interpolate_crossing(sample_counts, accuracies, target)
            click.echo(f"{target:g}%: {elapsed:.1f} s, {sample_count:,.0f} samples")
        else:
            click.echo(f"{target:g}%: not reached")


if __name__ == "__main__":
    main()
