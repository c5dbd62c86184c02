"""Prepares a cluster for a measurement with absent clients and a full replay cache."""

import asyncio
import math
import time
from collections.abc import Sequence
from typing import cast

from cutlayer.admin.client import AsyncAdmin
from cutlayer.bench.history.events import ACKNOWLEDGED
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.protocol.errors import CutlayerError
from cutlayer.replay.shares import FULL_SHARE_SAMPLE_COUNT

_POLL_SECONDS = 2.0
_STATUS_TIMEOUT_SECONDS = 60.0
_MAX_STALL_SECONDS = 6.0
"""A cache that has not grown for this long is at its byte budget, or replay is off."""


async def fill_cache(
    admin: AsyncAdmin, clients: Sequence[RecordedClient], deadline: float = math.inf
) -> None:
    """Train `clients` until each has a full replay share, and then its quota of cached rows.

    The second part also ends one poll before the Unix time `deadline`.
    """
    await asyncio.gather(*(_train_samples(client, FULL_SHARE_SAMPLE_COUNT) for client in clients))
    quota = cast(int, (await admin.get_settings())["replay.max_samples_per_client"])
    max_total, grown_at = 0, time.time()
    while time.time() < min(grown_at + _MAX_STALL_SECONDS, deadline - 2 * _POLL_SECONDS):
        await asyncio.sleep(_POLL_SECONDS)
        status = await admin.get_status(timeout=_STATUS_TIMEOUT_SECONDS)
        cached_counts = {client.name: client.cached_samples for client in status.clients}
        if (total := sum(cached_counts.values())) > max_total:
            max_total, grown_at = total, time.time()
        clients = [client for client in clients if cached_counts[client.participant.name] < quota]
        if not clients:
            return
        await asyncio.gather(*(_train_samples(client, REFERENCE_BATCH_SIZE) for client in clients))


async def _train_samples(client: RecordedClient, sample_count: int) -> None:
    while sample_count > 0:
        batch = client.make_batch(REFERENCE_BATCH_SIZE)
        if (call := await client.train_batch(batch)).outcome != ACKNOWLEDGED:
            raise CutlayerError(
                f"a step of {call.client} to fill the cache failed: {call.error_text}"
            )
        sample_count -= len(batch.labels)
