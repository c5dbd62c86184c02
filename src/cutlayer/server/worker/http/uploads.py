"""Reads request bodies."""

import asyncio
import time
from collections.abc import Callable

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError

from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.worker.http.server import READ_BUFFER_BYTES

UPLOAD_STALL_SECONDS = 20.0
CONTENDED_STALL_SECONDS = 4.0
"""The stall that ends an upload while other batches wait for the memory that it has reserved."""

READ_ERRORS = (OSError, EOFError, HttpProcessingError, web.RequestPayloadError, RuntimeError)
"""aiohttp raises RuntimeError for a read that starts just after the connection was lost."""


class Upload:
    """Reads one body from `content`. `is_contended` says whether others wait for its memory."""

    def __init__(self, content: StreamReader, is_contended: Callable[[], object]) -> None:
        self.content = content
        self._is_contended = is_contended
        self._received_at: float | None = None

    @property
    def is_reading(self) -> bool:
        return self._received_at is not None

    def has_stalled_since(self, started_at: float) -> bool:
        """Return whether `read_body` has waited for bytes since `started_at`."""
        return self._received_at is not None and self._received_at < started_at

    async def read_body(self, size: int) -> bytearray:
        """Return the next `size` bytes. Raises UnavailableError if they stall or end early."""
        chunks, received_size = [], 0
        try:
            while received_size < size:
                chunks.append(await self._read_chunk(size - received_size))
                received_size += len(chunks[-1])
        except READ_ERRORS:
            chunks.clear()  # The error's traceback holds this frame.
            raise UnavailableError(
                f"not applied: the body is truncated after {received_size} of {size} bytes"
            ) from None
        finally:
            self._received_at = None
        return bytearray().join(chunks)

    async def _read_chunk(self, max_size: int) -> bytes:
        received_at = self._received_at = time.monotonic()
        chunk = self.content.read_nowait(max_size)
        while not chunk:
            if self.content.at_eof():
                raise EOFError
            try:
                async with asyncio.timeout(CONTENDED_STALL_SECONDS) as timeout:
                    # A larger read would raise the connection's buffer limit permanently.
                    chunk = await self.content.read(min(max_size, READ_BUFFER_BYTES))
            except TimeoutError:
                is_late = time.monotonic() > received_at + UPLOAD_STALL_SECONDS
                if is_late or self._is_contended() or not timeout.expired():
                    raise
        return chunk


async def read_body(content: StreamReader, size: int) -> bytearray:
    """Read a body that has no credit."""
    return await Upload(content, lambda: False).read_body(size)
