"""The layout of a cached row: targets, CutMix views with teacher outputs, and activations."""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from cutlayer.model.losses import UNDIRECTED_TARGET
from cutlayer.protocol.bfloat16 import Array
from cutlayer.protocol.formats.layout import has_features_last
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import UNKNOWN_LABEL
from cutlayer.protocol.transposition import make_contiguous
from cutlayer.replay import row_kernels
from cutlayer.replay.held_out import find_held_out_rows
from cutlayer.replay.row_payloads import (
    PayloadCodec,
    check_payload_version,
    create_exact_payload,
    is_exact,
    is_uncompressed,
    prepend_targets,
    split_targets,
)

Rows = NDArray[np.void]
Floats = NDArray[np.float32]

VIEW_COUNT = 4
_MIXED_FRACTION_RANGE = (0.19, 0.57)
_MIN_MEASURED_ROW_COUNT = 4  # The scales of a compressed row depend on differences between rows.


class RowCodec:
    """Converts between a task's batches, rows in memory and stored rows.

    A stored row is a header of fixed size and then a payload. Padding gives all rows of
    a block one size.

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
        self._payloads = PayloadCodec(self._shape[0], math.prod(self._shape[1:]))
        # Uncompressed rows have a scale for each channel, which tokens and vectors do not have.
        self._has_channels = len(axes) > 1 and not has_features_last(task.activation_shape)
        # It saves two thirds of the bytes, and costs 80 µs for each replayed reference row. Workers
        # turn it on if `is_budget_binding` (journal/compact-cache-rows.md).
        self.compresses_rows = False
        target_count = 0 if task.has_custom_loss else task.class_count
        self._header_dtype = np.dtype(
            [
                ("targets", "<f4", (target_count,)),
                ("outputs", "<f4", (VIEW_COUNT, *output_shape)),
                ("partners", "<u4", (VIEW_COUNT,)),
                ("boxes", "<u4", (VIEW_COUNT, len(self._shape) - 1, 2)),
            ]
        )
        # A custom loss's targets are stored in the payload, since earlier releases had none.
        self.target_count = target_count or math.prod(output_shape)
        targets = ("targets", "<f4", (self.target_count,))
        self._dtype = np.dtype([targets, *self._header_dtype.descr[1:], ("payload", object)])
        # Only the rows of releases 0.3.0 and 0.4.0, which have no version, have exactly this size.
        self.uncompressed_row_size = self._header_dtype.itemsize + self._payloads.uncompressed_size

    @property
    def is_compressing(self) -> bool:
        return self.compresses_rows or not self._has_channels

    def quantize_rows(
        self, activations: Array, labels: Array, indices: Sequence[int] | None = None
    ) -> Rows:
        """Return the rows at `indices`, or all, without views.

        With a custom loss, `labels` are the targets of `find_custom_targets`.
        """
        indices = list(range(len(labels)) if indices is None else indices)
        rows, labels = np.zeros(len(indices), self._dtype), labels[indices]
        if len(activations) > 1 and self.is_compressing:
            other_indices = [index for index in range(len(activations)) if index not in indices]
            indices += other_indices[: max(0, _MIN_MEASURED_ROW_COUNT - len(indices))]
            rows["payload"] = self._payloads.compress_payloads(activations[indices], len(rows))
        elif self.is_compressing:
            rows["payload"] = np.array([create_exact_payload(activations)] * len(rows), object)
        else:
            rows["payload"] = self._payloads.quantize_payloads(activations[indices])
        if self._task.is_multilabel or self._task.has_custom_loss:
            rows["targets"] = labels
        else:
            rows["targets"][np.arange(len(rows)), labels] = 1
        return rows

    def _compress_remaining_rows(self, rows: Rows) -> None:
        """Compress a block's other rows in place, or they would set the size of all.

        They come from one-row batches, or from blocks that precede the compression.
        """
        is_remaining = np.array([is_exact(p) or is_uncompressed(p) for p in rows["payload"]])
        if self.is_compressing and len(rows) > 1 and is_remaining.any():
            ordered = rows["payload"][np.argsort(~is_remaining, kind="stable")]
            values = np.stack(list(map(self._payloads.decode_payload, ordered)))
            payloads = self._payloads.compress_payloads(values, int(is_remaining.sum()))
            rows["payload"][is_remaining] = np.array(payloads, object)
        self._quantize_exact_rows(rows)

    def _quantize_exact_rows(self, rows: Rows) -> None:
        for index, payload in enumerate(rows["payload"]):
            if is_exact(payload):
                values = self._payloads.decode_payload(payload)
                [rows["payload"][index]] = self._payloads.quantize_payloads(values)

    def serialize_rows(self, rows: Rows) -> bytes:
        """Return the plaintext of a block."""
        self._quantize_exact_rows(rows)
        headers, payloads = np.zeros(len(rows), self._header_dtype), list(rows["payload"])
        for name in ("outputs", "partners", "boxes"):
            headers[name] = rows[name]
        if self._task.has_custom_loss:
            payloads = list(map(prepend_targets, rows["targets"], payloads))
        else:
            headers["targets"] = rows["targets"]
        row_size = self._header_dtype.itemsize + max(map(len, payloads))
        row_size += row_size == self.uncompressed_row_size
        return b"".join(
            (header.tobytes() + payload).ljust(row_size, b"\0")
            for header, payload in zip(headers, payloads, strict=True)
        )

    def parse_rows(self, contents: Iterable[bytes]) -> Rows:
        """Return a writable copy of stored rows. Raises ValueError for an unknown format."""
        rows = []
        for content in contents:
            if len(content) == self.uncompressed_row_size:
                content = self._payloads.migrate_row(content)
            targets, *header = np.frombuffer(content, self._header_dtype, count=1).item()
            payload = content[self._header_dtype.itemsize :]
            if self._task.has_custom_loss:
                targets, payload = split_targets(payload, self.target_count)
            check_payload_version(payload)
            rows.append((targets, *header, payload))
        return np.array(rows, self._dtype)

    def add_views(
        self, rows: Rows, predict: Callable[[Array], Floats], generator: np.random.Generator
    ) -> None:
        """Draw the views of a block in place, and store what `predict` returns for each.

        Replayed rows mix only with each other. The first view's partner is the previous one, so
        every prefix of the block has a usable view for each of its rows. The others' partners are
        in the same group of 8. A held-out row is its own partner.
        """
        self._compress_remaining_rows(rows)
        replayed = np.flatnonzero(~find_held_out_rows(len(rows)))
        indices, partners = np.arange(len(replayed)), np.arange(len(rows))
        rows["boxes"] = self._draw_boxes(len(rows), generator)
        for view in range(VIEW_COUNT):
            others = indices ^ (view + 1) if view else np.maximum(indices - 1, 0)
            others = np.where(others < len(replayed), others, generator.permutation(indices))
            partners[replayed] = replayed[others]
            rows["partners"][:, view] = partners
            activations, _ = self.mix_rows(rows, rows[partners], np.full(len(rows), view))
            rows["outputs"][:, view] = predict(activations)

    def mix_rows(self, rows: Rows, partners: Rows, views: Array) -> tuple[Array, Floats]:
        """Return the activations and the soft targets of one view of each row."""
        boxes = rows["boxes"][np.arange(len(rows)), views]
        activations = self._mix_activations(rows, partners, boxes)
        fractions = np.prod((boxes[..., 1] - boxes[..., 0]) / self._shape[1:], axis=1)[:, None]
        targets = (1 - fractions) * rows["targets"] + fractions * partners["targets"]
        if self._task.has_custom_loss:
            # As with findings, an output may rise if either row calls for it.
            pairs = np.stack([rows["targets"], partners["targets"]])
            is_undirected = (pairs == UNDIRECTED_TARGET).any(axis=0)
            targets = np.where(is_undirected, UNDIRECTED_TARGET, pairs.max(axis=0))
        targets[np.minimum(rows["targets"], partners["targets"]) < 0] = UNKNOWN_LABEL
        return activations.reshape(-1, *self._task.activation_shape), targets.astype(np.float32)

    def _mix_activations(self, rows: Rows, partners: Rows, boxes: Array) -> Array:
        dtype = np.uint16 if self._is_bfloat16 else np.float32
        mixed: Array = np.empty((len(rows), *self._payloads.shape), dtype)
        for index, box in enumerate(boxes.tolist()):
            mask = np.zeros(self._shape[1:], bool)
            mask[tuple(itertools.starmap(slice, box))] = True
            own = self._payloads.decode_payload(rows["payload"][index])
            partner = self._payloads.decode_payload(partners["payload"][index])
            row_kernels.mix_channels(own, partner, mask.ravel(), mixed[index])
        return make_contiguous(mixed.mT).mT if self._is_bfloat16 else mixed

    def _draw_boxes(self, row_count: int, generator: np.random.Generator) -> NDArray[np.int64]:
        sizes = np.array(self._shape[1:])
        fractions = generator.uniform(*_MIXED_FRACTION_RANGE, (row_count, VIEW_COUNT, 1))
        exponents = generator.dirichlet(np.full(len(sizes), 2.0), (row_count, VIEW_COUNT))
        sides = np.maximum(1, np.rint(sizes * fractions**exponents)).astype(np.int64)
        starts = generator.integers(0, sizes - sides, endpoint=True)
        return np.stack([starts, starts + sides], axis=-1)
