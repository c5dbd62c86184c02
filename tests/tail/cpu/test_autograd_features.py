"""Tails that use more of autograd than the compiled layers support get PyTorch's results."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from cutlayer.tail.cpu import winograd
from cutlayer.tail.replica import StepInput
from tests.tail.harness import create_batch
from tests.tail.test_grouping import create_harness


class CheckpointedTail(nn.Module):
    def __init__(self):
        super().__init__()
        self.convolution, self.output = nn.Conv2d(4, 4, 3, padding=1), nn.Linear(144, 3)

    def forward(self, activations):
        return self.output(self.convolve(activations).tanh().flatten(1))

    def convolve(self, images):
        return checkpoint(lambda each: self.convolution(each).square(), images, use_reentrant=False)


class VectorizedTail(CheckpointedTail):
    def convolve(self, images):
        return torch.vmap(self.convolution)(torch.stack([images, -images])).prod(dim=0)


class SaliencyTail(CheckpointedTail):
    """Its gradient includes a second derivative of its convolution."""

    @torch.enable_grad()
    def convolve(self, images):
        images = images if images.requires_grad else images.detach().requires_grad_()
        energy = self.convolution(images).square().sum()
        return images + torch.autograd.grad(energy, images, create_graph=True)[0]


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("bfloat16", 0.03)])
@pytest.mark.parametrize("tail", ["CheckpointedTail", "VectorizedTail", "SaliencyTail"])
def test_gradient_equals_that_of_plain_pytorch(tail, precision, tolerance, monkeypatch):
    monkeypatch.setattr(winograd, "MIN_CHANNEL_COUNT", 1)
    harness = create_harness(f"{__name__}:{tail}", precision, local_learning_rate=0.0)
    batches = [create_batch(row_count, seed=row_count) for row_count in (16, 20)]
    slot = np.empty(harness.layout.slot_size, np.float32)
    output = harness.replica.train_group(list(map(StepInput, batches)), None, slot)
    for batch, step in zip(batches, output.steps, strict=True):
        inputs = batch.activations.requires_grad_()
        loss = functional.cross_entropy(harness.module(inputs), batch.labels)
        [expected] = torch.autograd.grad(loss, inputs)
        assert step.gradient.dist(expected) <= tolerance * expected.norm()
