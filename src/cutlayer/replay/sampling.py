"""Reads held-out rows, and draws replay rows: a client by its weight, then a row and a view."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.block_store import BlockStore
from cutlayer.replay.held_out import HELD_OUT_STRIDE, is_held_out

if TYPE_CHECKING:  # The cache process imports this module, and must not import torch.
    from cutlayer.protocol.bfloat16 import Array
    from cutlayer.replay.rows import Floats, RowCodec, Rows


class ReadableBlock(msgspec.Struct, frozen=True, array_like=True):
    """A listed block and its key."""

    block: BlockRef
    secret: bytes


class ReplayRows(NamedTuple):
    """Mixed rows, with the client that owns each and the version that computed its outputs."""

    owners: list[str]
    activations: Array
    teacher_outputs: Floats
    targets: Floats
    teacher_versions: list[int]


class _StoredView(NamedTuple):
    owner: str
    row: bytes
    partner: bytes
    view_index: int
    teacher_version: int


class ReplaySampler:
    """Reads rows straight from the block files. It keeps no plaintext between calls."""

    def __init__(self, codec: RowCodec, store: BlockStore, generator: np.random.Generator) -> None:
        self._codec = codec
        self._store = store
        self._generator = generator
        self._blocks: dict[str, tuple[ReadableBlock, ...]] = {}
        self._unreadable_clients: set[str] = set()

    def set_blocks(self, client: str, blocks: tuple[ReadableBlock, ...]) -> None:
        if blocks:
            self._blocks[client] = blocks
        else:
            self._blocks.pop(client, None)

    def take_unreadable_clients(self) -> set[str]:
        """Return the owners of the rows that were missing or damaged since the last call."""
        clients, self._unreadable_clients = self._unreadable_clients, set()
        return clients

    def draw_rows(self, row_count: int, draw_weights: Mapping[str, float]) -> ReplayRows | None:
        """Return up to `row_count` rows, skipping unreadable ones, or None if there are none."""
        views = []
        for client, blocks in self._draw_clients(row_count, draw_weights):
            row_draw, view_draw = self._generator.random(2).tolist()
            views.append(self._read_view(client, *_select_row(blocks, row_draw), view_draw))
        return self._mix_views(views)

    def draw_held_out_rows(
        self, row_count: int, draw_weights: Mapping[str, float]
    ) -> ReplayRows | None:
        """Like `draw_rows`, for the first view of rows at held-out indices."""
        views = []
        for client, blocks in self._draw_clients(row_count, draw_weights):
            if locations := _list_held_out_locations(blocks):
                location = locations[self._generator.integers(len(locations))]
                views.append(self._read_view(client, *location))
        return self._mix_views(views)

    def _draw_clients(
        self, count: int, draw_weights: Mapping[str, float]
    ) -> list[tuple[str, tuple[ReadableBlock, ...]]]:
        # A copy, because `set_blocks` may run in another thread.
        clients = list(self._blocks.copy().items())
        weights = np.array([draw_weights.get(client, 0.0) for client, _ in clients])
        if not weights.any():
            return []
        indices = self._generator.choice(len(clients), count, p=weights / weights.sum())
        return [clients[index] for index in indices]

    def read_held_out_rows(self, client: str, max_count: int) -> ReplayRows | None:
        """Return the first view of the oldest readable rows at held-out indices, or None."""
        locations = _list_held_out_locations(self._blocks.get(client, ()))
        return self._mix_views([self._read_view(client, *each) for each in locations[:max_count]])

    def _mix_views(self, views: list[_StoredView | None]) -> ReplayRows | None:
        if not any(views):
            return None
        owners, rows, partners, indices, teacher_versions = zip(*filter(None, views), strict=True)
        own_rows, view_indices = self._codec.parse_rows(rows), np.array(indices)
        mixed, targets = self._codec.mix_rows(
            own_rows, self._codec.parse_rows(partners), view_indices
        )
        outputs = own_rows["outputs"][np.arange(len(owners)), view_indices]
        return ReplayRows(list(owners), mixed, outputs, targets, list(teacher_versions))

    def read_rows(self, client: str, readable: ReadableBlock) -> Rows | None:
        """Return a writable copy of a block's rows, or None if any is unreadable."""
        with contextlib.suppress(OSError, ValueError):
            return self._codec.parse_rows(
                self._store.read_row(client, readable.block, readable.secret, index) or b""
                for index in range(readable.block.row_count)
            )
        self._unreadable_clients.add(client)
        return None

    def _read_view(
        self, client: str, readable: ReadableBlock, index: int, view_draw: float | None = None
    ) -> _StoredView | None:
        """Return a row's first view, or with `view_draw` in [0, 1) a view for replay.

        For replay, one of the rows since the previous held-out row stands in for a held-out row.
        """
        block = readable.block
        read_row = partial(self._store.read_row, client, block, readable.secret)
        with contextlib.suppress(OSError, ValueError):
            row = read_row(index) or b""
            partners = self._codec.parse_rows([row])["partners"][0].tolist()
            if view_draw is not None and is_held_out(index, partners):
                index -= int(self._generator.integers(1, HELD_OUT_STRIDE))
                return self._read_view(client, readable, index, view_draw)
            views = [view for view, other in enumerate(partners) if other < block.row_count]
            view = views[int((view_draw or 0.0) * len(views))]
            if partner := row if partners[view] == index else read_row(partners[view]):
                return _StoredView(client, row, partner, view, block.teacher_version)
        self._unreadable_clients.add(client)
        return None


def _list_held_out_locations(blocks: tuple[ReadableBlock, ...]) -> list[tuple[ReadableBlock, int]]:
    return [
        (readable, index)
        for readable in blocks
        for index in range(HELD_OUT_STRIDE - 1, readable.block.row_count, HELD_OUT_STRIDE)
    ]


def _select_row(blocks: tuple[ReadableBlock, ...], row_draw: float) -> tuple[ReadableBlock, int]:
    """Return a block and a row index in it. `row_draw` is uniform in [0, 1)."""
    index = int(row_draw * sum(readable.block.row_count for readable in blocks))
    for readable in blocks:
        if index < readable.block.row_count:
            break
        index -= readable.block.row_count
    return readable, index
