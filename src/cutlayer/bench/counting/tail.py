"""The counting tail: one counter per client and batch number, modulo `CELL_COUNT`.

The loss is linear in the counters, so under the `sum` rule each applied batch adds exactly 1 to
its own. The flattened activations of a sample have these columns:

| Column       | Activation                          | Gradient                     |
|--------------|-------------------------------------|------------------------------|
| ROW, CELL    | which counter                       | 0                            |
| MARKER       | `MARKER_VALUE` in the first sample  | 0                            |
| LABEL        | 1                                   | the sample's label           |
| VIEW_COLUMNS | anything                            | each client's total count    |
| ECHO_COLUMNS | random                              | the activation itself        |
"""

from pathlib import Path

import torch
from torch import Tensor, nn

COUNTING_TASK_FILE = Path(__file__).with_name("task.toml")
ROW_COUNT = 1024
CELL_COUNT = 64

ROW, CELL, MARKER, LABEL = range(4)
VIEW_COLUMNS = slice(4, 4 + ROW_COUNT)
ECHO_COLUMNS = slice(4 + ROW_COUNT, None)

# Beside the 1 in LABEL, the cache's int8 rounds this to 0, so replayed samples count nothing.
MARKER_VALUE = 2.0**-10


class CountingTail(nn.Module):
    """Returns each sample's share of the loss, and the factor of its label."""

    def __init__(self) -> None:
        super().__init__()
        self.counts = nn.Parameter(torch.zeros(ROW_COUNT, CELL_COUNT))

    def forward(self, activations: Tensor) -> Tensor:
        columns = activations.flatten(1)
        rows = columns[:, ROW].long().clamp(0, ROW_COUNT - 1)
        cells = columns[:, CELL].long().clamp(0, CELL_COUNT - 1)
        counted = self.counts[rows, cells] * (columns[:, MARKER] == MARKER_VALUE)
        viewed = (columns[:, VIEW_COLUMNS] * self.counts.detach().sum(1)).sum(1)
        echoed = columns[:, ECHO_COLUMNS].square().sum(1) / 2
        return torch.stack([viewed + echoed - counted, columns[:, LABEL]], dim=1)


def compute_loss(outputs: Tensor, labels: Tensor) -> Tensor:
    return (outputs[:, 0] + outputs[:, 1] * labels).sum()
