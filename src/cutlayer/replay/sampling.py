"""Draws replay rows: a client by its weight, and then a row and a view uniformly."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.block_store import BlockStore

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
        # A copy, because `set_blocks` may run in another thread.
        clients = list(self._blocks.copy().items())
        weights = np.array([draw_weights.get(client, 0.0) for client, _ in clients])
        if not weights.any():
            return None
        owners, rows, partners, views, teacher_versions = [], [], [], [], []
        for owner in self._generator.choice(len(clients), row_count, p=weights / weights.sum()):
            client, blocks = clients[owner]
            row_draw, view_draw = self._generator.random(2).tolist()
            readable, index = _select_row(blocks, row_draw)
            drawn = None
            with contextlib.suppress(OSError, ValueError):
                drawn = self._read_view(client, readable, index, view_draw)
            if drawn:
                owners.append(client)
                rows.append(drawn[0])
                partners.append(drawn[1])
                views.append(drawn[2])
                teacher_versions.append(readable.block.teacher_version)
            else:
                self._unreadable_clients.add(client)
        if not owners:
            return None
        own_rows, view_indices = self._codec.parse_rows(rows), np.array(views)
        mixed, targets = self._codec.mix_rows(
            own_rows, self._codec.parse_rows(partners), view_indices
        )
        outputs = own_rows["outputs"][np.arange(len(owners)), view_indices]
        return ReplayRows(owners, mixed, outputs, targets, teacher_versions)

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
        self, client: str, readable: ReadableBlock, index: int, view_draw: float
    ) -> tuple[bytes, bytes, int] | None:
        """Return a row, its partner and the view. `view_draw` is uniform in [0, 1)."""
        row = self._store.read_row(client, readable.block, readable.secret, index)
        if row is None:
            return None
        partners = self._codec.parse_rows([row])["partners"][0].tolist()
        views = [view for view, other in enumerate(partners) if other < readable.block.row_count]
        view = views[int(view_draw * len(views))]
        partner = self._store.read_row(client, readable.block, readable.secret, partners[view])
        return None if partner is None else (row, partner, view)


def _select_row(blocks: tuple[ReadableBlock, ...], row_draw: float) -> tuple[ReadableBlock, int]:
    """Return a block and a row index in it. `row_draw` is uniform in [0, 1)."""
    index = int(row_draw * sum(readable.block.row_count for readable in blocks))
    for readable in blocks:
        if index < readable.block.row_count:
            break
        index -= readable.block.row_count
    return readable, index
