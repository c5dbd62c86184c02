"""The shared tail: ResNet-18's last stage and a classifier of 14 findings (34 MB)."""

from collections import OrderedDict

from torch import nn

from cutlayer.reference.resnet import build_stage

FINDING_COUNT = 14


def build_tail() -> nn.Module:
    return nn.Sequential(
        OrderedDict(
            layer4=build_stage(256, 512),
            pool=nn.AdaptiveAvgPool2d(1),
            flatten=nn.Flatten(),
            fc=nn.Linear(512, FINDING_COUNT),
        )
    )
