"""The received part of a long reply, from which the next attempt continues with an HTTP range."""

import secrets
from collections.abc import Callable

from cutlayer.protocol.api import DOWNLOAD_ID_HEADER


class Download:
    """`on_progress` is called whenever more bytes are held than ever before.

    A reply that `is_immutable` is the same on every server. Any other continues only where its
    `etag` is known.
    """

    def __init__(self, on_progress: Callable[[], None], *, is_immutable: bool) -> None:
        self.content = bytearray()
        self._etag = ""
        self._download_id = secrets.token_hex(16)
        self._max_size = 0
        self._on_progress = on_progress
        self._is_immutable = is_immutable

    def get_headers(self) -> dict[str, str]:
        headers = {} if self._is_immutable else {DOWNLOAD_ID_HEADER: self._download_id}
        if not self.content:
            return headers
        condition = {} if self._is_immutable else {"If-Range": self._etag}
        return {"Range": f"bytes={len(self.content)}-", **condition, **headers}

    def clear_content(self, new_etag: str = "") -> None:
        self.content, self._etag = bytearray(), new_etag

    def add_chunk(self, chunk: bytes) -> None:
        self.content += chunk
        if len(self.content) > self._max_size:
            self._max_size = len(self.content)
            self._on_progress()
