"""A worker scores its shard of the clients on their held-out cached rows, between batches."""

import asyncio
import logging
import math
import statistics
import time
from collections import deque
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.losses import LabelCounts, create_builtin_loss
from cutlayer.protocol.bfloat16 import Array, view_as_tensor
from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.records import Restore
from cutlayer.protocol.scores import CacheEvaluation
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay.held_out import HELD_OUT_STRIDE
from cutlayer.replay.rows import Floats
from cutlayer.server.ipc.cache_messages import ClientCache
from cutlayer.server.ipc.worker_messages import Evaluated, WeightsRef
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.tail.evaluation import LabeledRows
from cutlayer.tail.replica import Replica

MAX_TIME_FRACTION = 0.007
"""Scoring takes at most this part of a worker's time, unless the cluster is idle."""
IDLE_SECONDS = 5.0
MAX_ROW_COUNT = 128
_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class _FirstOutputs(NamedTuple):
    """Each held-out row's first outputs since its client's last step.

    `rows` are keyed by their digests, because blocks are still added and evicted after that step.
    """

    label_counts: LabelCounts
    rows: dict[int, Floats]


class ClientScorer:
    """Scores the client that has waited longest, unless its rows and the weights are unchanged."""

    def __init__(
        self, settings: TaskSettings, link: NodeLink, queue: ComputeQueue, cache: WorkerCache
    ) -> None:
        self.settings = settings
        self._link = link
        self._queue = queue
        self._cache = cache
        self._scored: dict[str, tuple[float, WeightsRef, ClientCache]] = {}
        self._first_outputs: dict[str, _FirstOutputs] = {}
        self._restores: tuple[Restore, ...] = ()

    async def run(self) -> None:
        weights, active_at, due_at = self._link.version.weights, time.monotonic(), 0.0
        # The median keeps a first pass, or a pause of the process, from delaying the next for long.
        costs = deque([0.0], maxlen=3)
        while not self.settings.has_custom_loss:
            await asyncio.sleep(_POLL_SECONDS)
            now = time.monotonic()
            if self._link.has_batch_requests or weights != self._link.version.weights:
                weights, active_at = self._link.version.weights, now
            is_due = now >= min(due_at, active_at + IDLE_SECONDS)
            if is_due and (seconds := await self._score_next_client()):
                costs.append(seconds)
                due_at = now + statistics.median_low(costs) / MAX_TIME_FRACTION

    async def _score_next_client(self) -> float:
        """Send one client's evaluation to the node, and return the seconds that it cost."""
        caches = self._cache.get_readable_caches()
        clients = [client for client in self._link.scored_clients if client in caches]
        self._scored = {name: self._scored[name] for name in clients if name in self._scored}
        for name in self._first_outputs.keys() - caches.keys():
            del self._first_outputs[name]
        if self._restores != self._link.version.restores:
            self._restores, self._first_outputs = self._link.version.restores, {}
        weights = self._link.version.weights
        stale = [c for c in clients if self._scored.get(c, ())[1:] != (weights, caches[c])]
        if not stale:
            return 0.0
        client = min(stale, key=lambda name: self._scored.get(name, (-math.inf,))[0])
        self._scored[client] = (time.monotonic(), weights, caches[client])
        compute = partial(self._evaluate_client, client, caches[client])
        row_count = min(MAX_ROW_COUNT, caches[client].listed_row_count // HELD_OUT_STRIDE + 1)
        try:
            (evaluation, seconds), _ = await self._queue.run_committed(row_count, compute)
        except (InvalidBatchError, UnavailableError) as error:
            logger.warning("skipped the scores of %r: %s", client, error)
            return _POLL_SECONDS
        if evaluation and self._restores == self._link.version.restores:
            self._link.send(Evaluated(evaluation))
        # A replica with one instance must load its training weights again as well.
        return seconds + 2 * self._queue.load_seconds

    def _evaluate_client(
        self, client: str, cache: ClientCache, replica: Replica
    ) -> tuple[CacheEvaluation | None, float]:
        started_at, evaluation = time.monotonic(), None
        rows = self._cache.sampler.read_held_out_rows(client, MAX_ROW_COUNT)
        if rows and cache.label_counts:
            batches = torch.split(view_as_tensor(rows.activations), REFERENCE_BATCH_SIZE)
            outputs = torch.cat([replica.predict(batch, is_teacher=True) for batch in batches])
            # What a restore rolled back is no loss. Those rows are about to be sealed again.
            is_stale = torch.tensor(list(map(self._cache.is_rolled_back, rows.teacher_versions)))
            baseline = outputs.where(is_stale[:, None], torch.from_numpy(rows.teacher_outputs))
            loss = create_builtin_loss(self.settings)
            labeled = LabeledRows(
                loss, torch.from_numpy(rows.targets), cache.label_counts, cache.fitted_offsets
            )
            names = self.settings.class_names
            class_counts = labeled.count_class_changes(baseline, outputs, names)
            # Rows that were cached before the tail had learned a class would hide its loss.
            first_outputs = self._update_first_outputs(client, cache, rows.activations, outputs)
            for metric, counts in labeled.count_class_changes(
                first_outputs, outputs, names
            ).items():
                if counts.baseline_count > class_counts[metric].baseline_count:
                    class_counts[metric] = counts
            # A young tail's outputs lie near the default threshold, so stored ones do not count.
            class_counts |= labeled.count_default_threshold_changes(first_outputs, outputs, names)
            evaluation = CacheEvaluation(
                client,
                self._link.version.number,
                time.time(),
                labeled.count_changes(baseline, outputs),
                *labeled.compute_skill(baseline, outputs),
                class_counts=class_counts,
            )
        return evaluation, time.monotonic() - started_at

    def _update_first_outputs(
        self, client: str, cache: ClientCache, activations: Array, outputs: Tensor
    ) -> Tensor:
        """Return each row's first outputs since the last step of `client`, or else `outputs`."""
        digests = [xxhash.xxh3_64_intdigest(row.tobytes()) for row in activations]
        rows = dict(zip(digests, outputs.numpy(), strict=True))
        previous = self._first_outputs.get(client)
        if previous and previous.label_counts == cache.label_counts:
            rows = {digest: previous.rows.get(digest, row) for digest, row in rows.items()}
        self._first_outputs[client] = _FirstOutputs(cache.label_counts, rows)
        return torch.from_numpy(np.stack([rows[digest] for digest in digests]))
