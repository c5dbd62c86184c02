"""The head's optimizer, its learning rate schedule, and the rule that turns logits into scores."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn

_INITIAL_LEARNING_RATE = 1e-2
_FINAL_LEARNING_RATE = 3e-3
_CONSTANT_STEP_COUNT = 100


def compute_learning_rate(step: int) -> float:
    """Return the head's learning rate for its `step`-th update, counted from 1.

    A new head must adapt quickly to a tail that is already trained, so the rate starts high.
    """
    decay = min(1.0, _CONSTANT_STEP_COUNT / step)
    return max(_FINAL_LEARNING_RATE, _INITIAL_LEARNING_RATE * decay)


def create_head_optimizer(head: nn.Module) -> torch.optim.Optimizer:
    """Create the optimizer that `step_head_optimizer` drives."""
    return torch.optim.Adam(head.parameters(), lr=_INITIAL_LEARNING_RATE)


def step_head_optimizer(optimizer: torch.optim.Optimizer, step: int, scale: float = 1.0) -> None:
    """Apply the gradients at `scale` times the learning rate of `step`, then clear them."""
    for group in optimizer.param_groups:
        group["lr"] = scale * compute_learning_rate(step)
    optimizer.step()
    optimizer.zero_grad()


def adjust_logits(logits: Tensor, label_counts: Sequence[int], *, balanced: bool = False) -> Tensor:
    """Turn a cross-entropy tail's raw logits into the client's scores; their argmax predicts.

    Classes with a count of 0 get -inf, because the head has never seen them. The others get the
    offset that the server added in training, which fits the client's own label distribution;
    `balanced` omits it, to weight the classes equally. All-zero counts change nothing.
    """
    if not any(label_counts):
        return logits
    counts = torch.tensor(label_counts, dtype=logits.dtype, device=logits.device)
    scores = logits if balanced else logits + torch.log((counts + 1) / (counts + 1).sum())
    return scores.masked_fill(counts == 0, -math.inf)
