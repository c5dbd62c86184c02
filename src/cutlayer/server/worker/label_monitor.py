"""A worker reports a client whose labels contradict the tail, once the other clients lose by it."""

import asyncio
import itertools
import logging
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.protocol.bfloat16 import view_as_tensor
from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.replay.label_conflicts import (
    WINDOW_ROW_COUNTS,
    Conflict,
    Floats,
    MarginTracker,
    are_batches_sorted,
    find_conflicts,
)
from cutlayer.server.ipc.worker_messages import HarmDetected
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.tail.replica import Replica

CHECK_ROW_COUNT = WINDOW_ROW_COUNTS[0]
"""A client is checked after each this many of its rows."""
MIN_CONFLICT_ROW_COUNT = 256
"""The tail has this many rows of a client, after their first conflict, to adapt to them."""
MAX_EVALUATION_GAP_ROW_COUNT = 512
MAX_CONFLICT_GAP_ROW_COUNT = 2048
MAX_MATCH_GAP_ROW_COUNT = 16384
"""An episode ends after this many rows without a conflict, if it has a repeated match."""
MAX_AGE_SAMPLE_COUNT = 8192
"""Rows expire after this many samples of all clients. A client with a tiny share is not checked."""
REFERENCE_ROW_COUNT = 256
MAX_REFERENCE_BYTES = 32 << 20
MIN_REPLAY_RATIO = 0.125
"""Below this fixed ratio replay lacks its full weight, so that correct labels do harm too."""
_POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


class _LiveBatch(NamedTuple):
    outputs: Floats
    labels: Floats
    merged_sample_count: int


@dataclass
class _Episode:
    """A client's conflicts since `first_row_count`. Row counts are values of its window's total."""

    first_row_count: int
    last_row_count: int = 0
    next_evaluation_row_count: int = 0
    reference: tuple[list[Tensor], MarginTracker] | None = None

    @property
    def has_repeated_match(self) -> bool:
        return bool(self.reference and self.reference[1].repeated_matches)


@dataclass
class _ClientWindow:
    """A client's latest batches by their digests, since a repeated one is no further evidence."""

    first_version: int
    batches: dict[bytes, _LiveBatch] = field(default_factory=dict)
    total_row_count: int = 0
    checked_row_count: int = 0
    episode: _Episode | None = None


class LabelMonitor:
    """Its state is in memory, and starts again for a client that moves to another worker."""

    def __init__(self, task: Task, link: NodeLink, queue: ComputeQueue, cache: WorkerCache) -> None:
        self._settings, ratio = task.task, task.replay.ratio
        self._is_enabled = ratio == "auto" or ratio >= MIN_REPLAY_RATIO
        self._has_public_head = task.clinic.head_weights is not None
        self._link = link
        self._queue = queue
        self._cache = cache
        self._windows: dict[str, _ClientWindow] = {}

    def add_batch(self, client: str, batch: Batch, outputs: Tensor | None) -> None:
        """Record the tail's `outputs` from the pass that trained `batch`."""
        if not self._is_enabled or outputs is None or batch.labels is None:
            return
        version, labels = self._link.version, batch.labels.numpy()
        window = self._windows.setdefault(client, _ClientWindow(version.number))
        if batch.digest not in window.batches:
            if not self._settings.is_multilabel:
                labels = labels[:, None] == np.arange(self._settings.class_count)
            live_batch = _LiveBatch(
                outputs.numpy(), labels.astype(np.float32), version.sample_count
            )
            window.batches[batch.digest] = live_batch
            window.total_row_count += len(labels)

    async def run(self) -> None:
        while self._is_enabled:
            await asyncio.sleep(_POLL_SECONDS)
            for client, window in list(self._windows.items()):
                self._expire_batches(window)
                if not window.batches or self._is_obsolete(client, window):
                    del self._windows[client]
                elif window.total_row_count >= window.checked_row_count + CHECK_ROW_COUNT:
                    await self._check_client(client, window)

    def _expire_batches(self, window: _ClientWindow) -> None:
        min_count = self._link.version.sample_count - MAX_AGE_SAMPLE_COUNT
        for digest in list(
            itertools.takewhile(
                lambda each: window.batches[each].merged_sample_count < min_count, window.batches
            )
        ):
            del window.batches[digest]

    def _is_obsolete(self, client: str, window: _ClientWindow) -> bool:
        """What a restore rolls back is no harm by the client."""
        restores = self._link.version.restores
        is_restored = any(each.number > window.first_version for each in restores)
        return is_restored or client in self._link.inactive_clients

    async def _check_client(self, client: str, window: _ClientWindow) -> None:
        row_count = window.checked_row_count = window.total_row_count
        outputs, labels, _ = zip(*window.batches.values(), strict=True)
        if sum(map(len, labels)) < CHECK_ROW_COUNT:
            return
        if are_batches_sorted(np.concatenate(labels), list(map(len, labels))):
            return
        is_multilabel = self._settings.is_multilabel
        conflicts = find_conflicts(np.concatenate(outputs), np.concatenate(labels), is_multilabel)
        if episode := window.episode:
            has_match = episode.has_repeated_match
            max_gap = MAX_MATCH_GAP_ROW_COUNT if has_match else MAX_CONFLICT_GAP_ROW_COUNT
            if row_count > episode.last_row_count + max_gap:
                episode = window.episode = None
        if conflicts:
            episode = window.episode = episode or _Episode(row_count)
            episode.last_row_count = row_count
        if episode and (conflicts or episode.has_repeated_match):
            await self._evaluate_episode(client, window, episode, conflicts)

    async def _evaluate_episode(
        self, client: str, window: _ClientWindow, episode: _Episode, conflicts: list[Conflict]
    ) -> None:
        row_count = window.checked_row_count
        if row_count < episode.next_evaluation_row_count:
            return
        # A conflict that lasts without harm must not cost an evaluation at every check.
        gap = min((row_count - episode.first_row_count) // 4, MAX_EVALUATION_GAP_ROW_COUNT)
        episode.next_evaluation_row_count = max(
            row_count + gap, episode.first_row_count + MIN_CONFLICT_ROW_COUNT
        )
        try:
            # Retryable, because a background computation would wait for thousands of live rows.
            harm, _ = await self._queue.run_committed(
                REFERENCE_ROW_COUNT,
                partial(self._measure_harm, client, episode, conflicts),
                is_retryable=True,
                finish_tag=-math.inf,
            )
        except (InvalidBatchError, UnavailableError) as error:
            logger.warning("skipped a check of the labels of %r: %s", client, error)
            episode.reference = None
            return
        if harm and not self._is_obsolete(client, window):
            reason = _describe_harm(*harm, self._settings.class_names)
            self._link.send(HarmDetected(client, window.first_version, reason))
            del self._windows[client]

    def _measure_harm(
        self, client: str, episode: _Episode, conflicts: list[Conflict], replica: Replica
    ) -> tuple[Conflict, float] | None:
        episode.reference = episode.reference or self._read_reference(client, conflicts)
        if not episode.reference:
            return None
        batches, tracker = episode.reference
        outputs = torch.cat([replica.predict(batch, is_teacher=True) for batch in batches])
        harm = tracker.find_harm(outputs.numpy(), conflicts)
        is_learned = any(tracker.is_learned(each.class_index) for each in conflicts)
        if not (is_learned or episode.has_repeated_match):
            episode.reference = None  # By the next evaluation, other rows may be cached.
        return harm

    def _read_reference(
        self, client: str, conflicts: list[Conflict]
    ) -> tuple[list[Tensor], MarginTracker] | None:
        """Return held-out rows of the other clients with the most positives in `conflicts`.

        They stay in memory, because the cache replaces the rows of a client that trains. A leave
        replaces this worker.
        """
        positive_counts = {
            owner: sum(cache.label_counts[each.class_index] for each in conflicts)
            for owner, cache in self._cache.get_readable_caches().items()
            if cache.label_counts and owner != client and owner not in self._link.inactive_clients
        }
        batches: list[Tensor] = []
        targets: list[Floats] = []
        max_count = max(REFERENCE_BATCH_SIZE, REFERENCE_ROW_COUNT // max(1, len(positive_counts)))
        for owner in sorted(positive_counts, key=positive_counts.__getitem__, reverse=True):
            byte_count = sum(each.nbytes for each in batches)
            if sum(map(len, targets)) >= REFERENCE_ROW_COUNT or byte_count > MAX_REFERENCE_BYTES:
                break
            if rows := self._cache.sampler.read_held_out_rows(owner, max_count):
                batches += torch.split(view_as_tensor(rows.activations), REFERENCE_BATCH_SIZE)
                targets.append(rows.targets)
        if not targets:
            return None
        return batches, MarginTracker(
            np.concatenate(targets), self._settings.is_multilabel, self._has_public_head
        )


def _describe_harm(conflict: Conflict, margin_loss: float, class_names: Sequence[str]) -> str:
    def format_class(index: int) -> str:
        return repr(class_names[index]) if class_names else f"class {index}"

    name = format_class(conflict.class_index)
    if conflict.matching_index is None:
        finding = f"the tail predicts none of its labels, including those of {name}"
    elif conflict.matching_index == conflict.class_index:
        finding = f"its labels of {name} are the opposite of the tail's predictions"
    else:
        other_name = format_class(conflict.matching_index)
        finding = f"the tail's predictions of {name} match its labels of {other_name} instead"
    if not margin_loss:
        return finding
    return (
        f"{finding}, and the other clients' margin for {name} fell by {margin_loss:.0%} "
        "while it trained"
    )
