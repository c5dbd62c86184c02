"""One client of an experiment: its data, its head, its training loop and its score."""

import asyncio
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
import torch
from sklearn.metrics import roc_auc_score
from torch import Tensor, nn

from cutlayer import AsyncClient
from cutlayer.clinic.head_rules import create_head_optimizer, step_head_optimizer
from cutlayer.reference.model import build_head
from experiments.learning.datasets import ClientData, create_client_data

_EVALUATION_BATCH_SIZE = 50


class GradientReply(Protocol):
    @property
    def gradient(self) -> Tensor: ...


class TailConnection(Protocol):
    async def train_step(self, activations: Tensor, labels: Tensor) -> GradientReply: ...


@dataclass
class Learner:
    """A client's whole state, which moves between the experiment's processes.

    A learner with a `step_period` of k takes one step in the time in which others take k.
    With `planned_step_count`, the head's learning rate also follows a cosine to 0 at that step.
    """

    seed: int
    data: ClientData
    head: nn.Module
    batch_size: int = 32
    step_period: float = 1.0
    planned_step_count: int | None = None
    step_count: int = 0
    optimizer: torch.optim.Optimizer = field(init=False)

    def __post_init__(self) -> None:
        self.optimizer = create_head_optimizer(self.head)

    async def train(self, connection: TailConnection, step_count: int) -> None:
        """Take `step_count / step_period` steps, in passes over the shuffled training set."""
        row_count = round(step_count / self.step_period) * self.batch_size
        generator = np.random.default_rng([self.seed, self.step_count])
        order = np.concatenate(
            [generator.permutation(self.data.indices) for _ in range(0, row_count + 1, len(self))]
        )
        self.head.train()
        send_step = connection.train_step
        if isinstance(connection, AsyncClient):
            send_step = connection.submit_step
        for indices in order[:row_count].reshape(-1, self.batch_size):
            start_time = time.monotonic()
            images, labels = self.data.source.generate_samples(indices)
            activations = self.head(images)
            activations.backward((await send_step(activations, labels)).gradient)
            self.step_count += 1
            progress = self.step_count / (self.planned_step_count or math.inf)
            step_head_optimizer(
                self.optimizer, self.step_count, math.cos(progress * math.pi / 2) ** 2
            )
            await asyncio.sleep((self.step_period - 1) * (time.monotonic() - start_time))
        if isinstance(connection, AsyncClient):
            await connection.flush()

    @torch.no_grad()
    def score_tails(self, tails: Sequence[nn.Module], test_count: int) -> list[float]:
        """Return the score of this head with each of `tails`, on held-out samples."""
        images, labels = self.data.source.generate_test_samples(test_count)
        batches = [self.head.eval()(batch) for batch in torch.split(images, _EVALUATION_BATCH_SIZE)]
        return [compute_score(torch.cat([*map(tail.eval(), batches)]), labels) for tail in tails]

    def __len__(self) -> int:
        return len(self.data.indices)


def create_learners(
    dataset: str, seed: int, indices: range, *, is_joiner: bool = False
) -> list[Learner]:
    """Create reference learners with batch sizes of 16, 32 and 64 that average 32."""
    return [
        Learner(
            client_seed := seed * 100_000 + index,
            create_client_data(dataset, client_seed, is_joiner=is_joiner),
            build_head(client_seed),
            batch_size=(32, 16, 64, 16)[index % 4],
        )
        for index in indices
    ]


def compute_score(logits: Tensor, labels: Tensor) -> float:
    """Return accuracy, or mean AUROC, in percent, over the classes that occur in `labels`."""
    if labels.ndim == 2:
        occurs = labels.any(dim=0)
        return 100 * float(roc_auc_score(labels[:, occurs], logits[:, occurs]))
    classes = torch.bincount(labels).nonzero().flatten()
    return 100 * (classes[logits[:, classes].argmax(dim=1)] == labels).float().mean().item()
