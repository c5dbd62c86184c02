"""The baseline: one tail in this process, which takes an Adam step after every batch."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import torch
from torch import Tensor

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.losses import LabelCounts, create_loss
from cutlayer.protocol.task import load_task
from cutlayer.reference.model import build_tail
from experiments.learning.learner import Learner

_WARMUP_FRACTION = 0.02


class SequentialTail:
    """The cluster's loss, with a short warm-up and a linear decay to 0 over the second half."""

    def __init__(self, seed: int, learning_rate: float, total_batch_count: int) -> None:
        torch.manual_seed(seed)
        self.module = build_tail()
        self.loss = create_loss(load_task(), Path())
        self.optimizer = torch.optim.AdamW(self.module.parameters(), learning_rate, fused=True)
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(
            self.optimizer,
            lambda index: min(
                (index + 1) / total_batch_count / _WARMUP_FRACTION,
                1.0,
                2 - 2 * index / total_batch_count,
            ),
        )
        self._connections: dict[int, _SequentialConnection] = {}

    def train(self, learners: Sequence[Learner], step_count: int) -> None:
        """Train `learners` in turn, one batch each."""

        async def train_all() -> None:
            async with asyncio.TaskGroup() as group:
                for learner in learners:
                    connection = self._connections.setdefault(
                        learner.seed, _SequentialConnection(self)
                    )
                    group.create_task(learner.train(connection, step_count))

        asyncio.run(train_all())


@dataclass(frozen=True)
class _SequentialReply:
    gradient: Tensor


@dataclass
class _SequentialConnection:
    tail: SequentialTail
    label_counts: LabelCounts = ()

    async def train_step(self, activations: Tensor, labels: Tensor) -> _SequentialReply:
        tail = self.tail
        self.label_counts = tail.loss.add_label_counts(self.label_counts, labels)
        inputs = activations.detach().requires_grad_()
        counts = torch.tensor(self.label_counts, dtype=torch.float32)
        loss = tail.loss.compute(tail.module(inputs), labels, counts)
        torch.autograd.backward(loss * len(labels) / REFERENCE_BATCH_SIZE)
        tail.optimizer.step()
        tail.optimizer.zero_grad()
        tail.scheduler.step()
        assert inputs.grad is not None
        return _SequentialReply(inputs.grad)
