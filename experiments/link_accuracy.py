"""The accuracy of `Trainer` with the settings of a slow link, and with float32 and no overlap.

Four clinics train on a local server, and two more join for the second of two epochs. Both variants
of a seed have the same heads and batches.
"""

import json
import math
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean

import click
import numpy as np
import safetensors.torch
import torch
from torch.utils.data import TensorDataset

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.reference.model import build_tail
from cutlayer.system.runtime import tune_process
from experiments.learning.learner import Learner, create_learners

INITIAL_CLIENT_COUNT, JOINER_COUNT = 4, 2
EPOCH_SAMPLE_COUNT = 4800
TEST_COUNT = 3000
VARIANTS = {
    "float32": {"wire_format": "float32", "overlap_above_seconds": math.inf},
    "slow_link": {"wire_format": "int4", "overlap_above_seconds": 1e-3},
}


def train_clinic(state_directory: Path, learner: Learner, epochs: int) -> None:
    indices = np.resize(learner.data.indices, EPOCH_SAMPLE_COUNT)
    if len(learner) > EPOCH_SAMPLE_COUNT:
        indices = np.random.default_rng(0).choice(learner.data.indices, len(indices), replace=False)
    dataset = TensorDataset(*learner.data.source.generate_samples(indices))
    with Client(state_directory) as client:
        Trainer(client, learner.head).train(dataset, epochs)


def score_clinics(dataset: str, variant: str, seed: int, directory: Path) -> list[float]:
    learners = create_learners(dataset, seed, range(INITIAL_CLIENT_COUNT + JOINER_COUNT))
    changes, tail = {"clinic": VARIANTS[variant]}, build_tail()
    task_file = write_task_variant(REFERENCE_TASK_FILE, directory / "task", changes)
    with (
        LocalCluster(directory, 1, task_file, 2) as cluster,
        ThreadPoolExecutor(len(learners), initializer=torch.init_num_threads) as threads,
    ):
        states = cluster.join_clients(str(learner.seed) for learner in learners)
        for epochs, group in enumerate((learners[:INITIAL_CLIENT_COUNT], learners), 1):
            list(threads.map(partial(train_clinic, epochs=epochs), states, group))
        tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
    return [learner.score_tails([tail], TEST_COUNT)[0] for learner in learners]


@click.command(help=__doc__)
@click.argument("dataset", type=click.Choice(["synthetic", "fashion"]))
@click.option("--seeds", "seed_count", type=click.IntRange(1), default=6)
def main(dataset: str, seed_count: int) -> None:
    tune_process()
    for seed in range(1, seed_count + 1):
        for variant in VARIANTS:
            with tempfile.TemporaryDirectory(prefix="cutlayer-") as directory:
                scores = score_clinics(dataset, variant, seed, Path(directory))
            groups = {
                "founders": scores[:INITIAL_CLIENT_COUNT],
                "joiners": scores[INITIAL_CLIENT_COUNT:],
            }
            means = {name: round(fmean(values), 2) for name, values in groups.items()}
            click.echo(json.dumps({"variant": variant, "seed": seed} | means))


if __name__ == "__main__":
    main()
