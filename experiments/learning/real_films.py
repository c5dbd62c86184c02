"""A pretrained tail on real films: a running cluster against AdamW, and forgetting."""

import asyncio
import itertools
import json
import tempfile
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import click
import numpy as np
import safetensors.torch
import torch
from torch import Tensor, nn

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.task import load_task
from cutlayer.system.runtime import tune_process
from experiments.learning.film_baseline import train_baseline
from experiments.learning.films import (
    FOLD_COUNT,
    Films,
    compute_mean_auroc,
    draw_batches,
    load_films,
    load_joiner_films,
    load_pretrained_tail,
)
from experiments.learning.results import Result

TASK_FILE = Path(__file__).with_name("film_task.toml")
SERVER_COUNT = 3
JOINER_COUNT = 8
JOINER_BATCH_COUNT = 400
FIRST_SNAPSHOT_SECONDS = 3.0
SNAPSHOT_GROWTH = 1.2


@dataclass(frozen=True)
class Variant:
    """A `clinic_count` of 0 selects the baseline, whose `settings` are its keyword arguments."""

    clinic_count: int
    batch_count: int
    settings: Mapping[str, float] = field(default_factory=dict)
    has_joiners: bool = False


VARIANTS = {
    "adamw-short": Variant(0, 128, {"learning_rate": 3e-2}),
    "adamw": Variant(0, 400, {"learning_rate": 1e-2}),
    "8-short": Variant(
        8,
        128,
        {
            "merge.learning_rate": 8e-3,
            "merge.decay_start_samples": 2048,
            "merge.decay_end_samples": 4096,
        },
    ),
    "8": Variant(8, 400, has_joiners=True),
    "8-no-replay": Variant(8, 400, {"replay.ratio": 0}, has_joiners=True),
    "100": Variant(100, 400),
    "100-slow-merges": Variant(100, 400, {"merge.max_write_mib_per_second": 1.2}),
}


@contextmanager
def start_cluster(tail: nn.Module, settings: Mapping[str, object]) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="cutlayer-films-") as name:
        weights_file = Path(name, "tail.safetensors")
        safetensors.torch.save_model(tail, str(weights_file))
        changes = {"task": {"initial_weights": str(weights_file)}}
        task_file = write_task_variant(TASK_FILE, Path(name, "task"), changes)
        with LocalCluster(Path(name), SERVER_COUNT, task_file) as cluster:
            if settings:
                cluster.admin.configure(settings, confirm=True)
            yield cluster


def train_clinics(
    cluster: LocalCluster, films: Films, clinics: Mapping[str, Tensor], batch_count: int
) -> int:
    """Send `batch_count` pending steps from all clinics at once. Return the number of merges."""
    wire_format = load_task(TASK_FILE).clinic.wire_format
    state_directories = cluster.join_clients(clinics)
    batches = [draw_batches(indices, batch_count // len(clinics)) for indices in clinics.values()]

    async def train_clinic(state_directory: Path, clinic_batches: Tensor) -> set[int]:
        async with AsyncClient(state_directory, wire_format=wire_format) as client:
            steps = [
                await client.submit_step(films.activations[indices], films.labels[indices])
                for indices in clinic_batches
            ]
            return {(await step.wait()).version for step in steps}

    async def train_all() -> list[set[int]]:
        return await asyncio.gather(*map(train_clinic, state_directories, batches))

    return len(set.union(*asyncio.run(train_all())))


def measure_forgetting(
    cluster: LocalCluster, tail: nn.Module, joiner_films: Films, test_sets: list[Films]
) -> list[list[float]]:
    """Train joiners alone, and update `tail`. Return each test set's lost points over time."""
    joiners = {
        f"joiner-{index}": indices
        for index, indices in enumerate(joiner_films.split_clinics(JOINER_COUNT))
    }
    snapshots = [cluster.admin.export()]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(train_clinics, cluster, joiner_films, joiners, JOINER_BATCH_COUNT)
        while wait([future], FIRST_SNAPSHOT_SECONDS * SNAPSHOT_GROWTH ** len(snapshots)).not_done:
            snapshots.append(cluster.admin.export())
        future.result()
    scores = []
    for snapshot in dict.fromkeys([*snapshots, cluster.admin.export()]):
        tail.load_state_dict(safetensors.torch.load(snapshot))
        scores.append([100 * compute_mean_auroc(tail, films) for films in test_sets])
    losses: list[list[float]] = np.subtract(scores[0], scores[1:]).T.round(1).tolist()
    return losses


def run_variant(
    variant: Variant,
    tail: nn.Module,
    fold: tuple[Films, Films],
    joiner_films: Films,
    settings: Mapping[str, float],
) -> Result:
    (training_films, held_out_films), settings = fold, {**variant.settings, **settings}
    if not variant.clinic_count:
        train_baseline(tail, training_films, variant.batch_count, **settings)
        return {"auroc": round(compute_mean_auroc(tail, held_out_films), 4)}
    rows = training_films.split_clinics(variant.clinic_count)
    clinics = {f"clinic-{index}": indices for index, indices in enumerate(rows)}
    with start_cluster(tail, settings) as cluster:
        merge_count = train_clinics(cluster, training_films, clinics, variant.batch_count)
        tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
        result: Result = {"auroc": round(compute_mean_auroc(tail, held_out_films), 4)}
        result["merge_count"] = merge_count
        if variant.has_joiners:
            test_sets = [held_out_films, *map(training_films.select_rows, rows)]
            joiner_films, joiner_test_films = joiner_films.split_fold(0)
            result["held_out_loss"], *result["clinic_losses"] = measure_forgetting(
                cluster, tail, joiner_films, test_sets
            )
            result["joiner_auroc"] = round(compute_mean_auroc(tail, joiner_test_films), 4)
    return result


@click.command("real-films", help=__doc__, context_settings={"show_default": True})
@click.argument("films_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("weights_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("names", nargs=-1, type=click.Choice(list(VARIANTS)))
@click.option(
    "--fold", "folds", type=click.IntRange(0, FOLD_COUNT - 1), multiple=True, default=(2, 3, 4)
)
@click.option("--seed", "seeds", type=click.IntRange(0), multiple=True, default=(1, 2))
@click.option("--set", "settings", type=(str, json.loads), multiple=True, metavar="KEY VALUE")
def command(
    films_directory: Path,
    weights_file: Path,
    names: tuple[str, ...],
    folds: tuple[int, ...],
    seeds: tuple[int, ...],
    settings: tuple[tuple[str, float], ...],
) -> None:
    tune_process()
    films = load_films(films_directory, weights_file)
    joiner_films = load_joiner_films(films_directory, weights_file)
    for name, seed, fold in itertools.product(names or VARIANTS, seeds, folds):
        torch.manual_seed(FOLD_COUNT * seed + fold)
        tail, split = load_pretrained_tail(weights_file), films.split_fold(fold)
        result = run_variant(VARIANTS[name], tail, split, joiner_films, dict(settings))
        click.echo(
            json.dumps({"variant": name, "fold": fold, "seed": seed, **dict(settings), **result})
        )
