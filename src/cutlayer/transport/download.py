"""The received part of a long reply, from which the next attempt continues with an HTTP range."""

import secrets
from collections.abc import Callable

from cutlayer.protocol.api import DOWNLOAD_ID_HEADER


class Download:
    """`on_progress` is called whenever more bytes are held than ever before.

    A reply that `is_immutable` is the same on every server. Any other continues only where its
    `etag` is known: at server `source_index`. `fallback` has the index of another server whose body
    has arrived since the last chunk, and the time.monotonic() of that arrival.
    """

    def __init__(self, on_progress: Callable[[], None], *, is_immutable: bool) -> None:
        self.content = bytearray()
        self.source_index: int | None = None
        self.fallback: tuple[int, float] | None = None
        self._abandoned_indexes: set[int | None] = set()
        self._etag = ""
        self._download_id = secrets.token_hex(16)
        self._max_size = 0
        self._on_progress = on_progress
        self.is_immutable = is_immutable

    def get_headers(self, *, is_resumed: bool = True) -> dict[str, str]:
        headers = {} if self.is_immutable else {DOWNLOAD_ID_HEADER: self._download_id}
        if not (self.content and is_resumed):
            return headers
        condition = {} if self.is_immutable else {"If-Range": self._etag}
        return {"Range": f"bytes={len(self.content)}-", **condition, **headers}

    def clear_content(self, new_etag: str = "") -> None:
        self.content, self._etag = bytearray(), new_etag

    def abandon_source(self) -> None:
        """Start again. New bytes count as progress again, but only once for each source."""
        if self.source_index not in self._abandoned_indexes:
            self._abandoned_indexes.add(self.source_index)
            self._max_size = 0
        self.clear_content()

    def add_chunk(self, chunk: bytes, source_index: int) -> None:
        self.source_index, self.fallback = source_index, None
        self.content += chunk
        if len(self.content) > self._max_size:
            self._max_size = len(self.content)
            self._on_progress()
