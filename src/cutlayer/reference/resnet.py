"""The stages of ResNet-18 (He et al., 2016), with the tensor names of its published weights."""

from collections import OrderedDict

import torch
from torch import Tensor, nn


class ResidualBlock(nn.Module):
    """Two 3x3 convolutions and a shortcut. It halves the resolution if it adds channels."""

    def __init__(self, input_channels: int, output_channels: int) -> None:
        super().__init__()
        stride = 1 if input_channels == output_channels else 2
        self.conv1 = nn.Conv2d(input_channels, output_channels, 3, stride, 1, bias=False)
        self.bn1 = nn.BatchNorm2d(output_channels)
        self.conv2 = nn.Conv2d(output_channels, output_channels, 3, 1, 1, bias=False)
        self.bn2 = nn.BatchNorm2d(output_channels)
        self.downsample = nn.Sequential()
        if stride > 1:
            self.downsample.append(nn.Conv2d(input_channels, output_channels, 1, 2, bias=False))
            self.downsample.append(nn.BatchNorm2d(output_channels))

    def forward(self, inputs: Tensor) -> Tensor:
        hidden = self.bn1(self.conv1(inputs)).relu()
        outputs: Tensor = self.bn2(self.conv2(hidden)) + self.downsample(inputs)
        return outputs.relu()


def build_stage(input_channels: int, output_channels: int) -> nn.Module:
    """Build one of the four stages."""
    return nn.Sequential(
        ResidualBlock(input_channels, output_channels),
        ResidualBlock(output_channels, output_channels),
    )


def build_head() -> nn.Module:
    """Build the stem and three stages: 1 x S x S images give 256 x S/16 x S/16 activations."""
    head = nn.Sequential(
        OrderedDict(
            conv1=nn.Conv2d(1, 64, 7, 2, 3, bias=False),
            bn1=nn.BatchNorm2d(64),
            relu=nn.ReLU(),
            maxpool=nn.MaxPool2d(3, 2, 1),
            layer1=build_stage(64, 64),
            layer2=build_stage(64, 128),
            layer3=build_stage(128, 256),
        )
    )
    return convert_to_channels_last(head)


def convert_to_channels_last(head: nn.Module) -> nn.Module:
    """Change the memory format of the convolutions' weights in place, and return `head`."""
    for parameter in head.parameters():
        if parameter.ndim == 4:  # A quarter faster on a CPU.
            parameter.data = parameter.data.to(memory_format=torch.channels_last)
    return head
