"""The six-client Fashion-MNIST experiments of the P-SL paper (arXiv 2212.00250), on its model."""

from itertools import pairwise
from statistics import fmean

import numpy as np
import torch

from cutlayer.reference.images import Samples
from experiments.learning.datasets import ALL_CLASSES, ClientData, Indices, find_class, load_fashion
from experiments.learning.harness import Overrides, start_harness
from experiments.learning.learner import Learner
from experiments.learning.paper_model import build_head
from experiments.learning.results import Result, create_command

EPOCH_COUNTS = {"imbalanced": 35, "five_classes": 20}
STEPS_PER_EPOCH = 64
SHARES = (0.01, 0.03, 0.09, 0.19, 0.30, 0.38)
HELD_CLASSES = (
    (0, 4, 5, 6, 9),
    (0, 1, 5, 6, 7),
    (0, 1, 2, 6, 7),
    (1, 2, 3, 7, 8),
    (2, 3, 4, 8, 9),
    (3, 4, 5, 8, 9),
)

_TASK: Overrides = {
    "task.tail": "paper_model:build_tail",
    "task.activation_shape": (32, 14, 14),
    "merge.min_decay_factor": 0.1,
    "replay.ratio": 0,
}


class PaperFashion:
    """Fashion-MNIST at its own size, scaled to [0, 1]."""

    def generate_samples(self, indices: Indices) -> Samples:
        images, labels = load_fashion("train")
        return Samples(images[indices] / 255, labels[indices])

    def generate_test_samples(self, count: int) -> Samples:
        images, labels = load_fashion("t10k")
        return Samples(images[:count] / 255, labels[:count])


def create_paper_learners(variant: str, seed: int, epoch_count: int) -> list[Learner]:
    """Partition the training set. Batch sizes and pauses make all clients' epochs equally long."""
    generator = np.random.default_rng(seed)
    if variant == "imbalanced":
        boundaries = (60_000 * np.cumsum(SHARES[:-1])).round().astype(int)
        partitions = np.split(generator.permutation(60_000), boundaries)
    else:
        thirds = [np.split(generator.permutation(find_class("train", c)), 3) for c in ALL_CLASSES]
        partitions = [np.concatenate([thirds[c].pop() for c in held]) for held in HELD_CLASSES]
    torch.manual_seed(seed)
    learners = []
    for index, indices in enumerate(partitions):
        batch_size = max(32, len(indices) // STEPS_PER_EPOCH)
        step_period = max(1.0, STEPS_PER_EPOCH * batch_size / len(indices))
        data = ClientData(PaperFashion(), indices)
        step_count = round(epoch_count * STEPS_PER_EPOCH / step_period)
        learners.append(
            Learner(10 * seed + index, data, build_head(), batch_size, step_period, step_count)
        )
    return learners


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Train six clients, and test each head on all 10,000 test images and all ten classes."""
    epoch_count = max(1, round(EPOCH_COUNTS[variant] * scale))
    learners = create_paper_learners(variant, seed, epoch_count)
    curve = []
    with start_harness({**_TASK, **settings}, server_count=1, worker_count=6) as harness:
        for start, stop in pairwise([*range(0, epoch_count, 5), epoch_count]):
            snapshots = harness.train(learners, (stop - start) * STEPS_PER_EPOCH)
            [scores] = harness.score(learners, snapshots, 10_000)
            curve.append((stop, scores))
            print(variant, stop, np.round(scores, 1), f"{fmean(scores):.2f}", flush=True)
    summary = {f"client_{index + 1}": score for index, score in enumerate(scores)}
    return {"summary": summary | {"mean": fmean(scores), "epochs": epoch_count}, "curve": curve}


command = create_command("paper", EPOCH_COUNTS, run_experiment)
