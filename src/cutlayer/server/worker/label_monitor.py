"""A worker reports a client whose labels contradict the tail, once the other clients lose by it."""

import asyncio
import itertools
import logging
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.losses import FittedOffsets, LabelCounts, create_builtin_loss
from cutlayer.protocol.bfloat16 import view_as_tensor
from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.replay.label_conflicts import (
    WINDOW_ROW_COUNTS,
    Conflict,
    Floats,
    Mask,
    find_conflicts,
    find_missing_labels,
    find_sorted_classes,
)
from cutlayer.replay.label_harm import Harm, HarmTracker, select_reference_rows
from cutlayer.server.ipc.cache_messages import ClientCache
from cutlayer.server.ipc.worker_messages import HarmDetected
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.server.worker.scoring import MAX_ROW_COUNT as MAX_SCORED_ROW_COUNT
from cutlayer.tail.evaluation import LabeledRows
from cutlayer.tail.replica import Replica, StepOutput

CHECK_ROW_COUNT = WINDOW_ROW_COUNTS[0]
"""A client is checked after each this many of its rows."""
MIN_CONFLICT_ROW_COUNT = 256
"""The tail has this many rows of a client, after their first conflict, to adapt to them."""
MAX_EVALUATION_GAP_ROW_COUNT = 512
MAX_CONFLICT_GAP_ROW_COUNT = 2048
"""An episode ends after this many rows without a conflict."""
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


class _ReferenceRows(NamedTuple):
    """Held-out rows of the other clients: each client's activations and labels."""

    clients: list[tuple[Tensor, LabeledRows]]
    tracker: HarmTracker


@dataclass
class _Episode:
    """A client's conflicts since `first_row_count`. Row counts are values of its window's total."""

    first_row_count: int
    last_row_count: int = 0
    next_evaluation_row_count: int = 0
    reference: _ReferenceRows | None = None


@dataclass
class _ClientWindow:
    """A client's latest batches by their digests, since a repeated one is no further evidence."""

    first_version: int
    has_finding_offsets: bool
    batches: dict[bytes, _LiveBatch] = field(default_factory=dict)
    label_counts: LabelCounts = ()
    sorted_labels: set[tuple[int, int]] = field(default_factory=set)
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

    def set_settings(self, settings: TaskSettings) -> None:
        self._settings = settings

    def add_batch(self, client: str, batch: Batch, output: StepOutput) -> None:
        """Record the tail's outputs from the pass that trained `batch`."""
        if not self._is_enabled or output.outputs is None or batch.labels is None:
            return
        version, labels = self._link.version, batch.labels.numpy()
        window = self._windows.setdefault(
            client, _ClientWindow(version.number, self._settings.finding_offsets)
        )
        if batch.digest not in window.batches:
            if not self._settings.is_multilabel:
                labels = labels[:, None] == np.arange(self._settings.class_count)
            live_batch = _LiveBatch(
                output.outputs.numpy(), labels.astype(np.float32), version.sample_count
            )
            window.batches[batch.digest] = live_batch
            window.label_counts = output.label_counts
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
        """What a restore or a change of `finding_offsets` moves is no harm by the client."""
        if window.has_finding_offsets != self._settings.finding_offsets:
            return True
        restores = self._link.version.restores
        is_restored = any(each.number > window.first_version for each in restores)
        return is_restored or client in self._link.inactive_clients

    async def _check_client(self, client: str, window: _ClientWindow) -> None:
        row_count = window.checked_row_count = window.total_row_count
        if (
            window.episode
            and row_count > window.episode.last_row_count + MAX_CONFLICT_GAP_ROW_COUNT
        ):
            window.episode = None
        if conflicts := self._find_conflicts(window):
            episode = window.episode = window.episode or _Episode(row_count)
            episode.last_row_count = row_count
            await self._evaluate_episode(client, window, episode, conflicts)

    def _find_conflicts(self, window: _ClientWindow) -> list[Conflict]:
        batch_outputs, batch_labels, _ = zip(*window.batches.values(), strict=True)
        outputs, labels = np.concatenate(batch_outputs), np.concatenate(batch_labels)
        if len(labels) < CHECK_ROW_COUNT:
            return []
        is_multilabel = self._settings.is_multilabel
        is_sorted = find_sorted_classes(labels, list(map(len, batch_labels)))
        rows = self._create_labeled_rows(labels, window.label_counts)
        decisions = rows.predict_labels(torch.from_numpy(outputs)).numpy()
        conflicts: list[Conflict] = []
        for value in (1, 0) if is_multilabel else (1,):
            # Rows look sorted when a label vanishes too, but it never becomes more frequent.
            has_value = labels == value
            latest, overall = has_value[-CHECK_ROW_COUNT:].mean(axis=0), has_value.mean(axis=0)
            is_rising = latest > np.minimum(2 * overall, (1 + overall) / 2)
            window.sorted_labels |= {(int(i), value) for i in np.flatnonzero(is_sorted & is_rising)}
            missing = find_missing_labels(
                value, outputs, decisions, labels, rows.frequencies.numpy(), is_multilabel
            )
            conflicts += [c for c in missing if (c.class_index, value) not in window.sorted_labels]
        if is_multilabel or not is_sorted.any():  # In a softmax, one output moves all the others.
            labels, is_trained = np.where(is_sorted, -1, labels), self._find_trained_classes(window)
            conflicts += find_conflicts(outputs, labels, is_multilabel, is_trained)
        return conflicts

    def _find_trained_classes(self, window: _ClientWindow) -> Mask:
        caches = self._cache.get_readable_caches().values()
        counts = [window.label_counts, *(each.label_counts for each in caches if each.label_counts)]
        class_indices = range(self._settings.class_count)
        return np.array([any(each[index] for each in counts) for index in class_indices])

    def _create_labeled_rows(
        self, labels: Floats, label_counts: LabelCounts, fitted_offsets: FittedOffsets = ()
    ) -> LabeledRows:
        loss = create_builtin_loss(self._settings)
        return LabeledRows(loss, torch.from_numpy(labels), label_counts, fitted_offsets)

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
        caches = {  # The event loop changes them, so the compute thread must not iterate them.
            owner: cache
            for owner, cache in self._cache.get_readable_caches().items()
            if cache.label_counts and owner != client and owner not in self._link.inactive_clients
        }
        try:
            # Retryable, because a background computation would wait for thousands of live rows.
            harm, _ = await self._queue.run_committed(
                REFERENCE_ROW_COUNT,
                partial(self._measure_harm, caches, episode, conflicts),
                is_retryable=True,
                finish_tag=-math.inf,
            )
        except (InvalidBatchError, UnavailableError) as error:
            logger.warning("skipped a check of the labels of %r: %s", client, error)
            episode.reference = None
            return
        if harm and not self._is_obsolete(client, window):
            reason = _describe_harm(harm, self._settings.class_names)
            self._link.send(
                HarmDetected(client, window.first_version, reason, harm.conflict.is_random)
            )
            del self._windows[client]

    def _measure_harm(
        self,
        caches: Mapping[str, ClientCache],
        episode: _Episode,
        conflicts: list[Conflict],
        replica: Replica,
    ) -> Harm | None:
        episode.reference = episode.reference or self._read_reference(caches, conflicts)
        if not episode.reference:
            return None
        clients, tracker = episode.reference
        outputs, decisions = [], []
        for activations, rows in clients:
            for batch in torch.split(activations, REFERENCE_BATCH_SIZE):
                outputs.append(replica.predict(batch, is_teacher=True))
                decisions.append(rows.predict_labels(outputs[-1]))
        harm = tracker.find_harm(
            torch.cat(outputs).numpy(), torch.cat(decisions).numpy(), conflicts
        )
        if not any(tracker.is_learned(each.class_index) for each in conflicts):
            episode.reference = None  # By the next evaluation, other rows may be cached.
        return harm

    def _read_reference(
        self, caches: Mapping[str, ClientCache], conflicts: list[Conflict]
    ) -> _ReferenceRows | None:
        """Return held-out rows of the other clients with the most positives in `conflicts`.

        They stay in memory, because the cache replaces the rows of a client that trains. A leave
        replaces this worker.
        """
        indices = sorted({i for each in conflicts for i in (each.class_index, each.output_index)})
        # Each class takes its turn, so that a rare class's only teacher is among the first owners.
        rankings = [
            sorted(caches, key=lambda owner: caches[owner].label_counts[index], reverse=True)
            for index in indices
        ]
        clients: list[tuple[Tensor, LabeledRows]] = []
        targets: list[Floats] = []
        max_count = max(REFERENCE_BATCH_SIZE, REFERENCE_ROW_COUNT // max(1, len(caches)))
        for owner in dict.fromkeys(itertools.chain(*zip(*rankings, strict=True))):
            byte_count = sum(activations.nbytes for activations, _ in clients)
            if sum(map(len, targets)) >= REFERENCE_ROW_COUNT or byte_count > MAX_REFERENCE_BYTES:
                break
            row_count = max(max_count, MAX_SCORED_ROW_COUNT)
            if rows := self._cache.sampler.read_held_out_rows(owner, row_count):
                selected = select_reference_rows(rows.targets[:, indices], max_count)
                targets.append(rows.targets[selected])
                labeled = self._create_labeled_rows(
                    targets[-1], caches[owner].label_counts, caches[owner].fitted_offsets
                )
                clients.append((view_as_tensor(rows.activations[selected]), labeled))
        if not targets:
            return None
        is_multilabel = self._settings.is_multilabel
        tracker = HarmTracker(np.concatenate(targets), is_multilabel, self._has_public_head)
        return _ReferenceRows(clients, tracker)


def _describe_harm(harm: Harm, class_names: Sequence[str]) -> str:
    def format_class(index: int) -> str:
        return repr(class_names[index]) if class_names else f"class {index}"

    conflict = harm.conflict
    name, other_name = format_class(conflict.class_index), format_class(conflict.output_index)
    if conflict.missing:
        kind = "positive" if conflict.missing.value else "negative"
        finding = f"its {kind} labels of {name} have become rare, unlike the tail's predictions"
    elif conflict.matching_index is None:
        finding = f"the tail predicts none of its labels, including those of {name}"
    elif conflict.matching_index == conflict.class_index:
        finding = f"its labels of {name} are the opposite of the tail's predictions"
    else:
        finding = f"its labels of {name} match the tail's predictions of {other_name} instead"
    if not harm.metric:
        return f"{finding}, as if the classes were swapped"
    contrast = "" if other_name == name else f" against {other_name}"
    return (
        f"{finding}, and the other clients' {harm.metric} for {name}{contrast} fell by "
        f"{100 * harm.score_loss:.0f} points while it trained"
    )
