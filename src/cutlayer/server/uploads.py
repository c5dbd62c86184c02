"""Reads request bodies, within a worker's bounds on memory and on each client's batches."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError

from cutlayer.protocol.errors import UnavailableError

MAX_BUFFERED_BYTES = 256 << 20
MAX_BATCHES_PER_CLIENT = 8
UPLOAD_STALL_SECONDS = 20.0

READ_ERRORS = (OSError, EOFError, HttpProcessingError, web.RequestPayloadError)


class UploadBudget:
    """What all batches of a worker hold. `batch_counts` has those that await their gradient."""

    def __init__(self) -> None:
        self.max_byte_count = MAX_BUFFERED_BYTES
        self.byte_count = 0
        self.batch_counts: Counter[str] = Counter()

    def check_overload(self, factor: int) -> None:
        if self.byte_count > factor * self.max_byte_count:
            raise UnavailableError("not applied: this server is overloaded; retry later")


class Upload:
    """One batch's part of the budget. Raises UnavailableError if there is no room for it.

    `received_at` is the time of the last bytes, or None once the body is complete.
    """

    def __init__(self, budget: UploadBudget, client: str) -> None:
        budget.check_overload(1)
        if budget.batch_counts[client] >= MAX_BATCHES_PER_CLIENT:
            raise UnavailableError(
                f"not applied: client {client!r} has {MAX_BATCHES_PER_CLIENT} batches in progress"
            )
        budget.batch_counts[client] += 1
        self.received_at: float | None = time.monotonic()
        self.byte_count = 0
        self._budget = budget
        self._client = client
        self._is_answered = False

    def add_bytes(self, byte_count: int) -> None:
        """Memory is charged as bytes arrive, so a stalled upload holds only what it has sent."""
        self.received_at = time.monotonic()
        self.byte_count += byte_count
        self._budget.byte_count += byte_count
        self._budget.check_overload(2)

    def has_stalled_since(self, started_at: float) -> bool:
        return self.received_at is not None and self.received_at < started_at

    def mark_answered(self) -> None:
        self._budget.batch_counts[self._client] -= not self._is_answered
        self._is_answered = True

    def release(self) -> None:
        self.mark_answered()
        self._budget.byte_count -= self.byte_count


async def read_body(
    content: StreamReader, size: int, on_chunk: Callable[[int], None] | None = None
) -> bytearray:
    """Return the next `size` bytes. Raises UnavailableError if they stall or end early."""
    chunks, received_size = [], 0
    try:
        while received_size < size:
            async with asyncio.timeout(UPLOAD_STALL_SECONDS):
                chunk = await content.read(size - received_size)
            if not chunk:
                raise EOFError
            chunks.append(chunk)
            received_size += len(chunk)
            if on_chunk:
                on_chunk(len(chunk))
    except READ_ERRORS:
        raise UnavailableError(
            f"not applied: the body is truncated after {received_size} of {size} bytes"
        ) from None
    return bytearray().join(chunks)
