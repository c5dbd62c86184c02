"""The layout of a cached row: int8 activations, targets, and CutMix views with teacher outputs."""

import itertools
import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from cutlayer.protocol.bfloat16 import Array
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import UNKNOWN_LABEL
from cutlayer.replay import row_kernels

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

    With `is_bfloat16`, mixed activations are channels-last bfloat16. The stored rows are the same.
    """

    def __init__(
        self, task: TaskSettings, output_shape: tuple[int, ...], is_bfloat16: bool = False
    ) -> None:
        self._is_bfloat16 = is_bfloat16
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

    def quantize_rows(self, activations: Array, labels: Array) -> Rows:
        """Return rows without views. The labels of a custom loss are not kept."""
        rows = np.zeros(len(activations), self.dtype)
        values = np.empty(rows["values"].shape, np.uint8)
        scales, minimums = (np.empty(values.shape[:2], np.float32) for _ in range(2))
        row_kernels.quantize_groups(activations.reshape(values.shape), values, scales, minimums)
        rows["values"], rows["scales"][..., 0], rows["minimums"][..., 0] = values, scales, minimums
        if self._task.loss == "cross_entropy":
            rows["targets"][np.arange(len(rows)), labels] = 1
        elif self._task.loss == "multilabel":
            rows["targets"] = labels
        return rows

    def add_views(
        self, rows: Rows, predict: Callable[[Array], Floats], generator: np.random.Generator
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

    def mix_rows(self, rows: Rows, partners: Rows, views: Array) -> tuple[Array, Floats]:
        """Return the activations and the soft targets of one view of each row."""
        boxes = rows["boxes"][np.arange(len(rows)), views]
        activations = self._mix_activations(rows, partners, boxes)
        fractions = np.prod((boxes[..., 1] - boxes[..., 0]) / self._shape[1:], axis=1)[:, None]
        targets = (1 - fractions) * rows["targets"] + fractions * partners["targets"]
        targets[np.minimum(rows["targets"], partners["targets"]) < 0] = UNKNOWN_LABEL
        return activations.reshape(-1, *self._task.activation_shape), targets.astype(np.float32)

    def _mix_activations(self, rows: Rows, partners: Rows, boxes: Array) -> Array:
        masks = np.zeros((len(rows), *self._shape[1:]), bool)
        for mask, box in zip(masks, boxes.tolist(), strict=True):
            mask[tuple(itertools.starmap(slice, box))] = True
        values, scales, minimums = (
            np.concatenate([rows[name], partners[name]]).reshape(2 * len(rows), -1)
            for name in ("values", "scales", "minimums")
        )
        channel_count, position_count = self._shape[0], masks[0].size
        levels = values.reshape(-1, channel_count, position_count)
        mixed: Array = (
            np.empty((len(rows), position_count, channel_count), np.uint16).swapaxes(1, 2)
            if self._is_bfloat16
            else np.empty((len(rows), channel_count, position_count), np.float32)
        )
        row_kernels.mix_channels(levels, scales, minimums, masks.reshape(len(rows), -1), mixed)
        return mixed

    def _draw_boxes(self, row_count: int, generator: np.random.Generator) -> NDArray[np.int64]:
        sizes = np.array(self._shape[1:])
        fractions = generator.uniform(*_MIXED_FRACTION_RANGE, (row_count, VIEW_COUNT, 1))
        exponents = generator.dirichlet(np.full(len(sizes), 2.0), (row_count, VIEW_COUNT))
        sides = np.maximum(1, np.rint(sizes * fractions**exponents)).astype(np.int64)
        starts = generator.integers(0, sizes - sides, endpoint=True)
        return np.stack([starts, starts + sides], axis=-1)
