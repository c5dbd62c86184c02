"""The bandwidth cap, which the client applies to its uploads and the server to its replies."""

import asyncio
import time

MIN_BYTES_PER_SECOND = 1000

_INTERVAL_SECONDS = 0.05


class BandwidthLimiter:
    """Transfer at most `chunk_size` bytes at a time, and call `wait` after each.

    No second then holds more than `bytes_per_second`, unless the network delays some of them.
    """

    def __init__(self, bytes_per_second: float | None, max_chunk_size: int) -> None:
        # A second can also hold one interval of unused time, and a chunk that is not yet paced.
        self._rate = bytes_per_second and bytes_per_second / (1 + 2 * _INTERVAL_SECONDS)
        self._paced_until = 0.0
        self.chunk_size = max_chunk_size
        if self._rate:
            self.chunk_size = int(min(max_chunk_size, self._rate * _INTERVAL_SECONDS))

    async def wait(self, byte_count: int) -> None:
        if self._rate:
            now = time.monotonic()
            start = max(self._paced_until, now - _INTERVAL_SECONDS)
            self._paced_until = start + byte_count / self._rate
            await asyncio.sleep(self._paced_until - now)
