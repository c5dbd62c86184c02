"""Which rows enter the cache, and in which order their blocks are replicated. No I/O."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cutlayer.replay.held_out import find_held_out_rows

if TYPE_CHECKING:  # The cache process imports this module, and must not import torch.
    from cutlayer.replay.rows import RowCodec, Rows

BLOCK_ROW_COUNT = 32
REFRESH_PROBABILITY = 0.05
WARMUP_SAMPLE_COUNT = 512
"""Up to this many samples a client's rows are all admitted, because its head changes fast."""
RARE_PREVALENCE = 1 / 16
MAX_COLLECTED_BYTES = 512 << 20
"""Bounds a worker's rows that await a block. Half of it is reserved for clients' first blocks."""
_RARE_ROWS_PER_FINDING = 2
_MIN_REFRESH_ROW_COUNT = 8
_DISCARD_SECONDS = 300.0


class Demand(NamedTuple):
    """What the cache can take from one client now."""

    row_limit: int
    missing_row_count: int
    block_count: int
    is_accepting: bool


class NewBlock(msgspec.Struct, frozen=True, tag=True):
    """A block on its way from a worker to its node. Its plaintext is in the worker's row file."""

    client: str
    step_id: int
    row_count: int
    offset: int
    byte_count: int
    teacher_version: int = 0
    replaced_block_id: str = ""


class Selection(NamedTuple):
    """The rows of a step that may enter the cache, and its positives of rare findings."""

    rows: list[Rows]
    rare_rows: list[tuple[int, Rows]]
    labels: NDArray[Any]


@dataclass
class _OpenBlock:
    rows: deque[Rows]
    step_id: int = 0
    seen_at: float = 0.0
    is_limited: bool = False
    row_weight: int = 1
    """The size of the latest rows, in rows with 8 bits. That of a one-row batch is in float32."""
    sample_count: int = 0
    positive_counts: NDArray[np.int64] = field(default_factory=lambda: np.zeros(1, np.int64))
    rare_rows: dict[int, deque[Rows]] = field(default_factory=dict)
    searched_block_ids: set[str] = field(default_factory=set)


class RowCollector:
    """Samples a worker's committed steps row by row, so that the batch size does not matter."""

    def __init__(self, codec: RowCodec, is_multilabel: bool, generator: np.random.Generator):
        self._codec = codec
        self._is_multilabel = is_multilabel
        self._generator = generator
        self._candidates: dict[str, _OpenBlock] = {}

    def list_clients(self) -> list[str]:
        return list(self._candidates)

    def list_pending_clients(self, now: float) -> list[str]:
        """Return the clients for which `take_block` may have something to do, in turn."""
        return [
            client
            for client, candidate in self._candidates.items()
            if candidate.rows or now - candidate.seen_at > _DISCARD_SECONDS
        ]

    def discard_client(self, client: str) -> None:
        self._candidates.pop(client, None)

    def select_rows(
        self,
        client: str,
        activations: NDArray[Any],
        labels: NDArray[Any],
        *,
        sample_count: int,
        demand: Demand,
    ) -> Selection:
        """Copy some rows of a step, so that its batch can be freed before the step commits.

        `sample_count` is the client's total, this step included. The collector is unchanged.
        """
        candidate = self._candidates.get(client) or _OpenBlock(deque())
        probability = min(1, max(REFRESH_PROBABILITY, WARMUP_SAMPLE_COUNT / sample_count))
        capacity = _get_capacity(demand)
        missing_count = min(capacity, demand.missing_row_count) - len(candidate.rows)
        count = min(
            capacity, max(missing_count, self._generator.binomial(len(labels), probability))
        )
        selected = self._generator.permutation(len(labels))[:count].tolist()
        rare: list[list[int]] = []
        if self._is_multilabel and capacity:
            rare = np.argwhere((labels == 1) & _find_rare_findings(candidate, labels)).tolist()
        rows = {}
        if indices := list({*selected, *(index for index, _ in rare)}):
            quantized = self._codec.quantize_rows(activations, labels, indices)
            # Each row is copied, so that it does not keep the others in memory.
            rows = {
                index: row.copy() for index, row in zip(indices, quantized[:, None], strict=True)
            }
        rare_rows = [(finding, rows[index]) for index, finding in rare]
        return Selection([rows[index] for index in selected], rare_rows, labels.copy())

    def add_step(
        self, client: str, step_id: int, selection: Selection, *, demand: Demand, now: float
    ) -> None:
        """Keep the selected rows of a committed step."""
        if demand.row_limit == 0:
            return
        candidate = self._candidates.setdefault(client, _OpenBlock(deque()))
        candidate.step_id, candidate.seen_at = step_id, now
        capacity = _get_capacity(demand)
        if selection.rows:
            payload_size = len(selection.rows[0]["payload"][0])
            candidate.row_weight = math.ceil(payload_size / self._codec.uncompressed_row_size)
            capacity = min(capacity, self._get_memory_capacity(candidate, demand))
        candidate.rows.extend(selection.rows)
        candidate.is_limited = len(candidate.rows) > capacity
        while len(candidate.rows) > capacity:
            candidate.rows.popleft()
        for finding, row in selection.rare_rows:
            latest = candidate.rare_rows.setdefault(finding, deque(maxlen=_RARE_ROWS_PER_FINDING))
            latest.appendleft(row)
        if self._is_multilabel:
            candidate.sample_count += len(selection.labels)
            positive_counts = (selection.labels == 1).sum(axis=0)
            candidate.positive_counts = candidate.positive_counts + positive_counts

    def take_unsearched_block_ids(self, client: str, listed_ids: set[str]) -> set[str]:
        """Return the blocks whose rows the caller must pass to `add_listed_positives`."""
        candidate = self._candidates.get(client)
        if not (self._is_multilabel and candidate and candidate.rows):
            return set()
        searched_ids, candidate.searched_block_ids = candidate.searched_block_ids, listed_ids
        return listed_ids - searched_ids

    def add_listed_positives(self, client: str, rows: Rows) -> None:
        """Complete the latest positives from a listed block, which a new block will evict.

        Another worker may have collected them, or this one before the client paused.
        """
        if (candidate := self._candidates.get(client)) is None:
            return
        held = {_get_row_key(row): row for each in candidate.rare_rows.values() for row in each}
        for index, finding in np.argwhere(rows["targets"] == 1).tolist():
            latest = candidate.rare_rows.setdefault(finding, deque(maxlen=_RARE_ROWS_PER_FINDING))
            if len(latest) < _RARE_ROWS_PER_FINDING:
                row = held.setdefault(key := _get_row_key(rows[[index]]), rows[[index]])
                if key not in map(_get_row_key, latest):
                    latest.append(row)

    def take_block(self, client: str, demand: Demand, now: float) -> tuple[int, Rows] | None:
        """Return the step ID and the rows of a block that is due.

        A partial block is due once it cannot grow, or its client is idle. The timeout grows with
        the client's block count, so that slow small batches do not fragment its quota.
        """
        candidate = self._candidates.get(client)
        if candidate is None:
            return None
        idle_seconds = now - candidate.seen_at
        block_size = _get_block_size(demand)
        if idle_seconds > _DISCARD_SECONDS or block_size == 0:
            self.discard_client(client)
            return None
        required_count = block_size
        if idle_seconds > 1 + demand.block_count or candidate.is_limited:
            required_count = 1 if demand.missing_row_count else _MIN_REFRESH_ROW_COUNT
        if not demand.is_accepting or len(candidate.rows) < min(block_size, required_count):
            return None
        # Clients take turns while the node accepts fewer blocks than are due.
        self._candidates[client] = self._candidates.pop(client)
        recent = [candidate.rows.popleft() for _ in range(min(block_size, len(candidate.rows)))]
        # Rare rows come first, because a shrinking quota evicts a block's last rows.
        rare = self._select_rare_rows(candidate)[: max(1, len(recent) // 2)]
        rows = list({id(row): row for row in (*rare, *reversed(recent))}.values())
        block = np.concatenate(rows[:block_size])
        if rare:  # They repeat in other blocks, so the last rows move to the held-out indices.
            block[np.argsort(find_held_out_rows(len(block)), kind="stable")] = block.copy()
        return candidate.step_id, block

    def _get_memory_capacity(self, candidate: _OpenBlock, demand: Demand) -> int:
        """Return how many rows MAX_COLLECTED_BYTES lets `candidate` hold."""
        max_count = MAX_COLLECTED_BYTES // self._codec.uncompressed_row_size
        own_count = len(candidate.rows)
        free_count = max_count - sum(
            len(each.rows) * each.row_weight for each in self._candidates.values()
        )
        max_count, free_count = (each // candidate.row_weight for each in (max_count, free_count))
        has_no_block = demand.missing_row_count == demand.row_limit
        reserved_count = min(_get_block_size(demand), own_count + free_count) * has_no_block
        return max(own_count, reserved_count, own_count + free_count - max_count // 2)

    def _select_rare_rows(self, candidate: _OpenBlock) -> list[Rows]:
        """Return the latest positives of the rare findings, newest and then rarest first."""
        is_rare = _is_rare(candidate.positive_counts, candidate.sample_count)
        ranked = [
            (age, candidate.positive_counts[finding], row)
            for finding, rows in candidate.rare_rows.items()
            for age, row in enumerate(rows)
            if is_rare[finding]
        ]
        return [row for *_, row in sorted(ranked, key=lambda item: item[:2])]


def _find_rare_findings(candidate: _OpenBlock, labels: NDArray[Any]) -> NDArray[np.bool_]:
    """Return which findings a block would often miss, with the new `labels` counted."""
    positive_counts = candidate.positive_counts + (labels == 1).sum(axis=0)
    return _is_rare(positive_counts, candidate.sample_count + len(labels))


def _is_rare(positive_counts: NDArray[np.int64], sample_count: int) -> NDArray[np.bool_]:
    return positive_counts <= 1 + RARE_PREVALENCE * sample_count


def _get_row_key(row: Rows) -> bytes:
    """Return the activations of one row, without the padding that it has in a stored block."""
    return bytes(row["payload"][0].rstrip(b"\0"))


def _get_capacity(demand: Demand) -> int:
    return max(_get_block_size(demand), demand.missing_row_count * demand.is_accepting)


def _get_block_size(demand: Demand) -> int:
    return min(BLOCK_ROW_COUNT, demand.row_limit)
