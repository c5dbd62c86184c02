"""The layout of a cached row: int8 activations, targets, and CutMix views with teacher outputs."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import UNKNOWN_LABEL

Rows = NDArray[np.void]
Floats = NDArray[np.float32]

VIEW_COUNT = 4
_MIXED_FRACTION_RANGE = (0.19, 0.57)
_MIN_VALUES_PER_SCALE = 16


class RowCodec:
    """Converts between a task's batches and fixed-size rows.

    A view replaces a box of its row with the same box of a partner row of the block. The box spans
    all of the first axis and a part of every other one: a rectangle of an image, a cuboid of a
    volume, a range of a sequence. For a vector it is a range of features. The teacher's outputs are
    computed on the mix, so distillation is sound whatever the axes mean.
    """

    def __init__(self, task: TaskSettings, output_shape: tuple[int, ...]) -> None:
        self._task = task
        axes = [size for size in task.activation_shape if size > 1] or [1]
        self._shape = (1, *axes) if len(axes) == 1 else tuple(axes)
        size = math.prod(axes)
        scale_count = self._shape[0] if size >= self._shape[0] * _MIN_VALUES_PER_SCALE else 1
        target_count = task.class_count if task.loss in ("cross_entropy", "multilabel") else 0
        self.dtype = np.dtype(
            [
                ("minimums", "<f4", (scale_count, 1)),
                ("scales", "<f4", (scale_count, 1)),
                ("targets", "<f4", (target_count,)),
                ("outputs", "<f4", (VIEW_COUNT, *output_shape)),
                ("partners", "<u4", (VIEW_COUNT,)),
                ("boxes", "<u4", (VIEW_COUNT, len(self._shape) - 1, 2)),
                ("values", "u1", (scale_count, size // scale_count)),
            ]
        )

    def quantize_rows(self, activations: Floats, labels: NDArray[Any]) -> Rows:
        """Return rows without views. The labels of a custom loss are not kept."""
        rows = np.zeros(len(activations), self.dtype)
        # torch reduces and broadcasts over a short last axis three times as fast as numpy.
        grouped = torch.from_numpy(activations).reshape(rows["values"].shape)
        minimums = grouped.amin(dim=2, keepdim=True)
        scales = (grouped.amax(dim=2, keepdim=True) / 255 - minimums / 255).clamp_(min=1e-30)
        rows["minimums"], rows["scales"] = minimums.numpy(), scales.numpy()
        rows["values"] = (grouped - minimums).div_(scales).add_(0.5).clamp_(max=255).numpy()
        if self._task.loss == "cross_entropy":
            rows["targets"][np.arange(len(rows)), labels] = 1
        elif self._task.loss == "multilabel":
            rows["targets"] = labels
        return rows

    def add_views(
        self, rows: Rows, predict: Callable[[Floats], Floats], generator: np.random.Generator
    ) -> None:
        """Draw the views of a block in place, and store what `predict` returns for each.

        The first view's partner is the previous row, so every prefix of the block has a usable
        view for each of its rows. The others' partners are in the same group of 8 rows.
        """
        indices = np.arange(len(rows))
        rows["boxes"] = self._draw_boxes(len(rows), generator)
        for view in range(VIEW_COUNT):
            partners = indices ^ (view + 1) if view else np.maximum(indices - 1, 0)
            partners = np.where(partners < len(rows), partners, generator.permutation(indices))
            rows["partners"][:, view] = partners
            activations, _ = self.mix_rows(rows, rows[partners], np.full(len(rows), view))
            rows["outputs"][:, view] = predict(activations)

    def mix_rows(self, rows: Rows, partners: Rows, views: NDArray[Any]) -> tuple[Floats, Floats]:
        """Return the activations and the soft targets of one view of each row."""
        activations = self._dequantize_rows(rows)
        partner_activations = self._dequantize_rows(partners)
        boxes = rows["boxes"][np.arange(len(rows)), views]
        for index, box in enumerate(boxes.tolist()):
            region = (slice(None), *(slice(start, stop) for start, stop in box))
            activations[index][region] = partner_activations[index][region]
        fractions = np.prod((boxes[..., 1] - boxes[..., 0]) / self._shape[1:], axis=1)[:, None]
        targets = (1 - fractions) * rows["targets"] + fractions * partners["targets"]
        targets[np.minimum(rows["targets"], partners["targets"]) < 0] = UNKNOWN_LABEL
        return activations.reshape(-1, *self._task.activation_shape), targets.astype(np.float32)

    def _dequantize_rows(self, rows: Rows) -> Floats:
        activations = rows["values"].astype(np.float32)
        scales, minimums = (torch.from_numpy(rows[name].copy()) for name in ("scales", "minimums"))
        torch.from_numpy(activations).mul_(scales).add_(minimums)
        return activations.reshape(-1, *self._shape)

    def _draw_boxes(self, row_count: int, generator: np.random.Generator) -> NDArray[np.int64]:
        sizes = np.array(self._shape[1:])
        fractions = generator.uniform(*_MIXED_FRACTION_RANGE, (row_count, VIEW_COUNT, 1))
        exponents = generator.dirichlet(np.full(len(sizes), 2.0), (row_count, VIEW_COUNT))
        sides = np.maximum(1, np.rint(sizes * fractions**exponents)).astype(np.int64)
        starts = generator.integers(0, sizes - sides, endpoint=True)
        return np.stack([starts, starts + sides], axis=-1)
