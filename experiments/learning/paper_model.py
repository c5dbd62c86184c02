"""The P-SL paper's model for Fashion-MNIST: activations of shape (32, 14, 14), 10 classes."""

from itertools import pairwise

from torch import nn


def build_head() -> nn.Module:
    return nn.Sequential(*_build_block(1, 16, 1, 0.2), *_build_block(16, 32, 2, 0.2))


def build_tail() -> nn.Module:
    blocks = [_build_block(*widths, 2, 0.3) for widths in pairwise((32, 64, 128, 256, 512))]
    return nn.Sequential(*blocks, nn.Flatten(), nn.Linear(512, 10))


def _build_block(
    input_channels: int, output_channels: int, stride: int, dropout: float
) -> nn.Sequential:
    return nn.Sequential(
        nn.Conv2d(input_channels, output_channels, 3, stride, padding=1),
        nn.BatchNorm2d(output_channels),
        nn.ReLU(),
        nn.Dropout(dropout),
    )
