"""A task from `cutlayer split` on real films: clinics and a running cluster, or AdamW.

FILMS_FILE is written by `prepare-film-set`. With `--clinics 0`, AdamW trains the whole network on
the pooled films in one process, and `--set adamw.NAME VALUE` passes an argument to `train_pooled`.
"""

import json
import math
import os
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import fmean
from typing import Any

import click
import torch
from safetensors.torch import load_file
from sklearn.metrics import roc_auc_score
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.data import DataLoader

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.task import load_task
from experiments.learning.film_forgetting import map_clinics
from experiments.learning.film_sets import FilmDataset

FOLD_COUNT = 5
SERVER_COUNT = 3
SCORED_CLINIC_COUNT = 8
MAX_SHARED_TEST_SIZE = 200
WARMUP_FRACTION = 0.1


@dataclass(frozen=True)
class FineTuningClinic:
    state_directory: Path
    dataset: FilmDataset


def split_patients(rows: Tensor, patients: Tensor, part_count: int) -> list[Tensor]:
    """Partition `rows` at random, with each patient's films in one part."""
    unique_patients, indices = patients[rows].unique(return_inverse=True)
    owners = torch.randperm(len(unique_patients))[indices] % part_count
    return [rows[owners == index] for index in range(part_count)]


def compute_mean_auroc(scores: Tensor, labels: Tensor) -> float:
    """Return the mean over the classes or findings of which `labels` has both values."""
    labels = functional.one_hot(labels, scores.shape[1]) if labels.ndim == 1 else labels
    return fmean(
        roc_auc_score(column[column >= 0], column_scores[column >= 0].nan_to_num())
        for column, column_scores in zip(labels.T, scores.T, strict=True)
        if 0 in column and 1 in column
    )


def load_part(task_directory: Path, role: str) -> nn.Module:
    module = build_graph_module((task_directory / f"{role}.json").read_bytes())
    module.load_state_dict(load_file(task_directory / f"{role}.safetensors"))
    return module


def train_pooled(
    task_directory: Path,
    dataset: FilmDataset,
    epoch_count: int,
    learning_rate: float = 1e-3,
    head_scale: float = 1.0,
    classifier_scale: float = 1.0,
    weight_decay: float = 0.05,
) -> nn.Module:
    """Fine-tune head and tail with batch statistics, a linear warm-up and a cosine decay."""
    head, tail = load_part(task_directory, "head"), load_part(task_directory, "tail")
    model = nn.Sequential(head.requires_grad_(head_scale > 0), tail)
    for layer in head.modules():
        layer.training = head_scale > 0  # `head.train` would keep its statistics frozen.
    *hidden_parameters, weight, bias = tail.parameters()
    groups = [
        {"params": head.parameters(), "lr": learning_rate * head_scale},
        {"params": hidden_parameters},
        {"params": [weight, bias], "lr": learning_rate * classifier_scale},
    ]
    optimizer = torch.optim.AdamW(groups, learning_rate, weight_decay=weight_decay, fused=True)
    order = torch.cat([torch.randperm(len(dataset)) for _ in range(epoch_count)])
    loader = DataLoader(dataset, dataset.settings.batch_size, sampler=order.tolist())

    def get_rate_factor(index: int) -> float:
        progress = (index + 1) / len(loader)
        return min(1, progress / WARMUP_FRACTION) * (1 + math.cos(math.pi * progress)) / 2

    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, get_rate_factor)
    for images, labels in loader:
        with torch.autocast("cpu", enabled=bool(torch.cpu.get_capabilities().get("avx512_bf16"))):
            logits = model(images).float()
        if labels.ndim == 1:
            loss = functional.cross_entropy(logits, labels)
        else:
            is_known = labels >= 0
            loss = functional.binary_cross_entropy_with_logits(logits[is_known], labels[is_known])
        optimizer.zero_grad()
        torch.autograd.backward(loss)
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
    return model.eval()


@torch.no_grad()
def score_model(model: nn.Module, dataset: FilmDataset) -> float:
    batches = [(model(images), labels) for images, labels in DataLoader(dataset, 32)]
    logits, labels = map(torch.cat, zip(*batches, strict=True))
    return compute_mean_auroc(logits.softmax(1) if labels.ndim == 1 else logits, labels)


def train_clinic(clinic: FineTuningClinic, epoch_count: int) -> None:
    with Client(clinic.state_directory) as client:
        Trainer(client, timeout=math.inf).train(clinic.dataset, epoch_count)


def score_clinic(clinic: FineTuningClinic) -> float:
    with Client(clinic.state_directory) as client:
        classifier = Trainer(client).create_classifier()
        return compute_mean_auroc(*classifier.predict_dataset(clinic.dataset))


def run_cluster(
    task_file: Path,
    datasets: list[FilmDataset],
    test_sets: list[FilmDataset],
    epoch_count: int,
    group_size: int,
) -> dict[str, float]:
    """Train a clinic on each of `datasets`. Then each test set scores another clinic's head."""
    with (
        LocalCluster(task_file.parent.parent, SERVER_COUNT, task_file) as cluster,
        create_process_pool(len(os.sched_getaffinity(0))) as pool,
    ):
        directories = cluster.join_clients(map(str, range(len(datasets))))
        clinics = list(map(FineTuningClinic, directories, datasets))
        scored_directories = directories[:: max(1, len(directories) // len(test_sets))]
        for start in range(0, len(clinics), group_size):
            group = clinics[start : start + group_size]
            map_clinics(pool, partial(train_clinic, epoch_count=epoch_count), group)
            for clinic in group:
                if clinic.state_directory not in scored_directories:
                    shutil.rmtree(clinic.state_directory)
        scores = map_clinics(
            pool, score_clinic, list(map(FineTuningClinic, scored_directories, test_sets))
        )
        status = cluster.admin.get_status()
    return {"auroc": fmean(scores), "samples": status.sample_count, "merges": status.version}


@click.command("fine-tuning", help=__doc__, context_settings={"show_default": True})
@click.argument("films_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("task_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--clinics", "clinic_count", type=click.IntRange(0), default=8)
@click.option("--copies", "copy_count", default=1, help="The number of clinics that hold a film.")
@click.option(
    "--group-size",
    default=25,
    help="The clinics train in successive groups of this size. Each clinic needs up to 1 GB.",
)
@click.option("--epochs", "epoch_count", type=click.IntRange(1), default=2)
@click.option("--fold", type=click.IntRange(0, FOLD_COUNT - 1), default=0)
@click.option("--seed", type=click.IntRange(0), default=1)
@click.option("--vary-exposure", type=click.Choice(["none", "all", "test"]), default="none")
@click.option("--set", "settings", type=(str, json.loads), multiple=True, metavar="TABLE.KEY VALUE")
def command(
    films_file: Path,
    task_file: Path,
    clinic_count: int,
    copy_count: int,
    group_size: int,
    epoch_count: int,
    fold: int,
    seed: int,
    vary_exposure: str,
    settings: Sequence[tuple[str, object]],
) -> None:
    changes: dict[str, dict[str, Any]] = defaultdict(dict)
    for key, value in settings:
        table, _, key_name = key.partition(".")
        changes[table][key_name] = value
    baseline_options, start_time = changes.pop("adamw", {}), time.monotonic()
    torch.manual_seed(FOLD_COUNT * seed + fold)
    patients = torch.load(films_file, mmap=True)["patients"]
    rows, is_held_out = torch.arange(len(patients)), patients % FOLD_COUNT == fold
    test_rows = [rows[is_held_out]] * SCORED_CLINIC_COUNT
    if is_held_out.sum() > MAX_SHARED_TEST_SIZE:
        test_rows = split_patients(rows[is_held_out], patients, SCORED_CLINIC_COUNT)
    with tempfile.TemporaryDirectory(prefix="cutlayer-films-") as directory:
        variant = write_task_variant(task_file, Path(directory, "task"), changes)
        clinic = load_task(variant).clinic
        test_sets = [
            FilmDataset(films_file, part, clinic, False, vary_exposure != "none")
            for part in test_rows
        ]
        datasets = [
            FilmDataset(films_file, part, clinic, clinic.augment, vary_exposure == "all")
            for _ in range(copy_count)
            for part in split_patients(
                rows[~is_held_out], patients, clinic_count // copy_count or 1
            )
        ]
        if clinic_count:
            result = run_cluster(variant, datasets, test_sets, epoch_count, group_size)
        else:
            model = train_pooled(task_file.parent, datasets[0], epoch_count, **baseline_options)
            auroc = fmean(score_model(model, test_set) for test_set in test_sets)
            result = {"auroc": auroc, "samples": epoch_count * len(datasets[0])}
    header = {"task": task_file.resolve().parent.name, "clinics": clinic_count, "fold": fold}
    header |= {"seed": seed, "vary_exposure": vary_exposure, "settings": dict(settings)}
    result["seconds"] = round(time.monotonic() - start_time)
    click.echo(json.dumps(header | {name: round(value, 4) for name, value in result.items()}))
