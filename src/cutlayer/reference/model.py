"""The reference model: 1x64x64 images, 64x16x16 activations and 10 classes.

The architecture is fixed, so that throughput and accuracy figures stay comparable.
"""

import math
import secrets

import torch
from torch import nn

IMAGE_SIZE = 64
CLASS_COUNT = 10
ACTIVATION_SHAPE = (64, 16, 16)


def build_head(seed: int | None = None) -> nn.Module:
    """Build a client's front layers.

    With `seed=None` the weights come from a private random seed, whatever `torch.manual_seed`
    was set to. Pass a `seed` only in experiments: whoever knows it knows the initial weights.
    """
    head = nn.Sequential(
        _build_convolution(1, 16),
        nn.ReLU(),
        _build_convolution(16, 64),
        nn.GroupNorm(8, 64),
        nn.ReLU(),
    )
    generator = torch.Generator().manual_seed(secrets.randbits(63) if seed is None else seed)
    for layer in head:
        if isinstance(layer, nn.Conv2d):
            bound = 1 / math.sqrt(layer.weight[0].numel())  # The default range of nn.Conv2d.
            for parameter in layer.parameters():
                nn.init.uniform_(parameter, -bound, bound, generator=generator)
    return head


def build_tail() -> nn.Module:
    """Build the shared back layers (242,954 parameters)."""
    return nn.Sequential(
        _build_convolution(64, 64),
        nn.GroupNorm(8, 64),
        nn.ReLU(),
        _build_convolution(64, 128),
        nn.GroupNorm(8, 128),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(2048, 64),
        nn.ReLU(),
        nn.Linear(64, CLASS_COUNT),
    )


def _build_convolution(input_channels: int, output_channels: int) -> nn.Conv2d:
    return nn.Conv2d(input_channels, output_channels, kernel_size=3, stride=2, padding=1)
