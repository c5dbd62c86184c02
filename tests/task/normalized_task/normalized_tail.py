"""release_0_4_0/ holds a digest of this file, so it must not change."""

from torch import nn


def build_tail():
    layers = [nn.Conv2d(4, 6, 1), nn.BatchNorm2d(6), nn.ReLU(), nn.AdaptiveAvgPool2d(1)]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(6, 3))
