"""Under the rule `sum`, a batch of one row of ones adds the learning rate to every weight."""

from torch import nn


def build_tail():
    tail = nn.Linear(2, 2, bias=False)
    nn.init.zeros_(tail.weight)
    return tail


def compute_loss(outputs, labels):
    return -outputs.sum()
