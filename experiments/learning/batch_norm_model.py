"""The reference tail with BatchNorm instead of GroupNorm."""

from torch import nn

from cutlayer.reference import model


def build_tail() -> nn.Module:
    return nn.Sequential(
        *(
            nn.BatchNorm2d(layer.num_channels) if isinstance(layer, nn.GroupNorm) else layer
            for layer in model.build_tail().children()
        )
    )
