"""Ordinary fine-tuning on real films: one process, pooled data, and AdamW after every batch."""

import math

import torch
from torch import nn

from cutlayer.model.losses import MultilabelLoss
from experiments.learning.films import Films, draw_batches

WARMUP_FRACTION = 0.05


def train_baseline(
    tail: nn.Module,
    films: Films,
    batch_count: int,
    learning_rate: float = 1e-3,
    weight_decay: float = 0.01,
) -> None:
    """Train `tail` in place, with a linear warm-up and a cosine decay to zero."""
    tail.train()

    def get_rate_factor(index: int) -> float:
        progress = (index + 1) / batch_count
        return min(1, progress / WARMUP_FRACTION) * (1 + math.cos(math.pi * progress)) / 2

    optimizer = torch.optim.AdamW(
        tail.parameters(), learning_rate, weight_decay=weight_decay, fused=True
    )
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, get_rate_factor)
    loss = MultilabelLoss(balance_labels=True)
    label_counts = torch.tensor(loss.count_labels(films.labels)).float()
    for indices in draw_batches(torch.arange(len(films.labels)), batch_count):
        with torch.autocast("cpu"):
            logits = tail(films.activations[indices])
        optimizer.zero_grad()
        torch.autograd.backward(loss.compute(logits.float(), films.labels[indices], label_counts))
        optimizer.step()
        scheduler.step()
