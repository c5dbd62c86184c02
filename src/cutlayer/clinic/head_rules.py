"""The head's optimizer, its learning rate schedule, and the rule that turns logits into scores."""

import math
from collections.abc import Sequence
from typing import Literal

import torch
from torch import Tensor, nn

from cutlayer.clinic.layer_inputs import MatrixLayer
from cutlayer.clinic.running_statistics import are_finite
from cutlayer.clinic.whitened_muon import MAX_BLOCK_SIZE, WhitenedMuon
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.reference.model import build_head

OptimizerName = Literal["adam", "whitened_muon"]

# The initial learning rate, the number of steps before it decays as 1 / step, and the final rate.
_SCHEDULES = {"adam": (1e-2, 100, 3e-3), "whitened_muon": (0.3, 10, 9e-3)}
_NAME_BYTES = 1024
"""For the safetensors entries of one tensor and of its optimizer state."""


def compute_learning_rate(step: int, name: OptimizerName = "adam") -> float:
    """Return the head's learning rate for its `step`-th update, counted from 1.

    A new head must adapt quickly to a tail that is already trained, so the rate starts high.
    """
    initial_rate, constant_step_count, final_rate = _SCHEDULES[name]
    return max(final_rate, initial_rate * min(1.0, constant_step_count / step))


def choose_head_optimizer(head: nn.Module) -> OptimizerName:
    """Choose for a head with random weights. Deeper ones than the reference overfit under Muon."""
    with torch.device("meta"):
        return "whitened_muon" if repr(head) == repr(build_head()) else "adam"


def create_head_optimizer(
    head: nn.Module, name: OptimizerName | None = None
) -> torch.optim.Optimizer:
    """Create the optimizer that `step_head_optimizer` drives. The default is for a new head."""
    if (name or choose_head_optimizer(head)) == "whitened_muon":
        return WhitenedMuon(head)
    return torch.optim.Adam(head.parameters())


def estimate_checkpoint_bytes(head: nn.Module, name: OptimizerName) -> int:
    """Return an upper bound for the tensors of `head` and of its optimizer, with their names."""
    tensors = head.state_dict().values()
    value_count = 2 * sum(each.numel() for each in head.parameters() if each.requires_grad)
    if name == "whitened_muon":
        for layer in head.modules():
            if isinstance(layer, MatrixLayer):
                # The covariance and the whitening are block-diagonal, with padded blocks.
                column_count = layer.weight[0].numel()
                block_count = math.ceil(column_count / MAX_BLOCK_SIZE)
                block_size = math.ceil(column_count / block_count)
                value_count += 2 * getattr(layer, "groups", 1) * block_count * block_size**2
    value_bytes = max(4, *(each.element_size() for each in head.parameters()))
    return sum(each.nbytes + _NAME_BYTES for each in tensors) + value_bytes * value_count


def step_head_optimizer(optimizer: torch.optim.Optimizer, step: int, scale: float = 1.0) -> None:
    """Apply the gradients at `scale` times the learning rate of `step`, then clear them.

    Raises ConfigurationError, and changes no weight, if a gradient is not finite.
    """
    parameters = [each for group in optimizer.param_groups for each in group["params"]]
    if not are_finite(each.grad for each in parameters if each.grad is not None):
        raise ConfigurationError(
            f"the head's gradient of update {step} has NaN or infinite values, so the head keeps "
            "its weights; check the images for such values, and the head for a division by zero"
        )
    name: OptimizerName = "whitened_muon" if isinstance(optimizer, WhitenedMuon) else "adam"
    for group in optimizer.param_groups:
        group["lr"] = scale * compute_learning_rate(step, name)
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
