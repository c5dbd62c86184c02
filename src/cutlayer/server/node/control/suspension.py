"""Suspends the clients whose labels a worker has found to harm the other clients."""

import asyncio
import logging
import time
from collections.abc import Iterator, Sequence

import msgspec
import torch

from cutlayer.model.losses import create_builtin_loss
from cutlayer.protocol.api import ClientStatus
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import LedgerEntry
from cutlayer.protocol.task import TaskSettings
from cutlayer.server.ipc.worker_messages import HarmDetected
from cutlayer.server.node.node import Node
from cutlayer.state.registry import SetClientState

REASON_FEATURE_LEVEL = 3
RETRY_SECONDS = 0.2
MAX_LOSS_RATIO = 0.9

logger = logging.getLogger(__name__)


class AutomaticSuspension:
    """A report changes nothing if the client's record changed after its evidence began."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._driver = node.driver
        self._reports: asyncio.Queue[HarmDetected] = asyncio.Queue()
        node.on_harm = self._reports.put_nowait

    async def run(self) -> None:
        while True:
            report = await self._reports.get()
            try:
                await self._suspend_client(report)
            except (UnavailableError, OutcomeUnknownError):
                self._reports.put_nowait(report)
                await asyncio.sleep(RETRY_SECONDS)

    async def _suspend_client(self, report: HarmDetected) -> None:
        version = self._driver.version
        others = [
            entry
            for name, entry in version.ledger.items()
            if name != report.client and version.clients[name].state == "active"
        ]
        # Any other conflict shows by itself that the tail predicts rows that it has not fitted.
        if report.has_random_labels and not are_labels_predictable(others, self._node.task.task):
            logger.warning(
                "did not suspend client %r, since the tail does not predict the other clients' "
                "labels either: %s",
                report.client,
                report.reason,
            )
            return
        has_reasons = version.feature_level >= REASON_FEATURE_LEVEL
        reason = report.reason if has_reasons else msgspec.UNSET
        version = await self._driver.submit(
            SetClientState(report.client, "suspended", time.time(), report.seen_version, reason)
        )
        if version.clients[report.client].state == "suspended":
            logger.warning("suspended client %r: %s", report.client, report.reason)


def are_labels_predictable(entries: Sequence[LedgerEntry], settings: TaskSettings) -> bool:
    """Return whether most clients' last loss beat that of zero outputs.

    Each client weighs as much as that baseline loss over all its samples, so one whose labels are
    all equal, and which leaves nothing to predict, has no weight.

    A tail fits recent rows with random labels too, and any client's steps undo that. A step's loss
    precedes its training, so it tells such a tail from one that has learned.
    """
    loss, weight_difference = create_builtin_loss(settings), 0.0
    for entry in entries:
        counts = torch.tensor([entry.label_counts], dtype=torch.float32)
        if not counts.any():
            continue
        totals = counts.view(2, -1).sum(dim=0) if settings.is_multilabel else counts.sum()
        frequencies = counts[:, : settings.class_count] / totals.clamp(min=1)
        terms = loss.compute_soft_label_loss(torch.zeros_like(frequencies), frequencies, counts)
        weight = entry.sample_count * float(terms)
        weight_difference += weight if entry.loss < MAX_LOSS_RATIO * float(terms) else -weight
    return weight_difference > 0


def list_suspension_warnings(clients: Sequence[ClientStatus]) -> Iterator[str]:
    for client in clients:
        if client.suspension_reason:
            yield (
                f"client {client.name!r} was suspended automatically: {client.suspension_reason}; "
                "have it check its labels, and then run `cutlayer resume`"
            )
