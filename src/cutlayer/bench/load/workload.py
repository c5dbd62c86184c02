"""Makes batches, and inspects the gradients that come back."""

import math
import random
from typing import NamedTuple, Protocol

import numpy as np
import torch
from torch import Tensor

from cutlayer.bench.counting import tail as counting
from cutlayer.bench.history.events import View
from cutlayer.protocol.batch_checks import get_label_format
from cutlayer.protocol.task import TaskSettings

# The sizes average 30, so that with the busy clients' steps the mean is about 32.
REGULAR_BATCH_SIZES = (8, 16, 24, 32, 32, 32, 48, 48)
BUSY_BATCH_SIZES = (64,)
_OFFSET_COUNT = 1 << 22


class NumberedBatch(NamedTuple):
    number: int
    activations: Tensor
    labels: Tensor


def is_counting_task(task: TaskSettings) -> bool:
    return task.tail.startswith(counting.__name__)


class BatchFactory(Protocol):
    task: TaskSettings

    def make_batch(self, row: int, number: int, sample_count: int) -> NumberedBatch: ...


class BatchSource:
    """The dense load: random batches for all clients of one process.

    A batch is a window at a random offset into one pool of random values, which costs no copy.
    The offset counts elements, not samples, so two batches hardly ever share a sample.
    """

    def __init__(self, task: TaskSettings, seed: int) -> None:
        self.task = task
        self._random = random.Random(seed)
        self._generator = torch.Generator().manual_seed(seed)
        self._sample_size = math.prod(task.activation_shape)
        pool_size = _OFFSET_COUNT + max(BUSY_BATCH_SIZES) * self._sample_size
        self._pool = torch.randn(pool_size, generator=self._generator).relu_()

    def make_batch(self, row: int, number: int, sample_count: int) -> NumberedBatch:
        """Return batch `number` of the client that has `row` of the counting tail."""
        task = self.task
        sample_count = min(sample_count, task.max_batch_size)
        offset = self._random.randrange(_OFFSET_COUNT)
        columns = self._pool[offset : offset + sample_count * self._sample_size]
        columns = columns.view(sample_count, -1)
        if is_counting_task(task):
            columns = columns.clone()
            columns[:, : counting.LABEL + 1] = torch.tensor(
                [row, number % counting.CELL_COUNT, 0, 1]
            )
            columns[0, counting.MARKER] = counting.MARKER_VALUE
        dtypes, row_shape, value_range, _ = get_label_format(task)
        shape = (sample_count, *row_shape)
        labels = torch.randint(value_range.stop, shape, generator=self._generator).to(dtypes[0])
        return NumberedBatch(number, columns.view(sample_count, *task.activation_shape), labels)


class GradientInspector:
    """Inspects the consecutive gradients of one client."""

    def __init__(self, task: TaskSettings, row: int) -> None:
        self._is_counting = is_counting_task(task)
        self._row = row
        self._random = random.Random(row)
        self._previous_counts = np.zeros(counting.ROW_COUNT, np.float32)

    def inspect_gradient(
        self, batch: NumberedBatch, gradient: Tensor, *, is_early: bool = False
    ) -> tuple[str, View | None]:
        """Return what is wrong with `gradient`, or "", and what it shows of the counting tail.

        An early gradient may show steps that are later voided, so it is no baseline for the next.
        """
        if gradient.shape != batch.activations.shape or gradient.dtype != torch.float32:
            return f"gradient is {gradient.dtype} of shape {tuple(gradient.shape)}", None
        if not np.isfinite(gradient.numpy()).all():
            return "gradient is not finite", None
        if not self._is_counting:
            return "", None

        columns = gradient.flatten(1).numpy()
        counts = columns[0, counting.VIEW_COLUMNS].copy()
        sent = batch.activations.flatten(1).numpy()
        if not np.array_equal(columns[:, counting.ECHO_COLUMNS], sent[:, counting.ECHO_COLUMNS]):
            return "gradient belongs to other activations", None
        if not np.array_equal(columns[:, counting.LABEL], batch.labels.numpy()):
            return "gradient belongs to other labels", None
        if not (columns[:, counting.VIEW_COLUMNS] == counts).all():
            return "the gradient's samples were computed on different weights", None

        witness_row = self._random.choice(np.flatnonzero(counts).tolist() or [self._row])
        view = View(
            own_count=float(counts[self._row]),
            total_count=float(counts.sum(dtype=np.float64)),
            witness_row=witness_row,
            witness_count=float(counts[witness_row]),
            decreased_row_count=int((counts < self._previous_counts).sum()),
        )
        if not is_early:
            self._previous_counts = counts
        return "", view
