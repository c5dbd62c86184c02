"""A worker's TLS connections, which its node has accepted, and their time limits."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.http import HttpProcessingError

from cutlayer.server.ipc.channel import set_stall_timeout

FIRST_REQUEST_SECONDS = 30.0
IDLE_SECONDS = 3600.0
SEND_STALL_SECONDS = 30.0
CLOSE_TIMEOUT_SECONDS = 10.0
CLOSE_POLL_SECONDS = 0.1
READ_BUFFER_BYTES = 128 << 10
"""aiohttp stops reading a connection that has twice this unread. The rest waits at the client."""
TLS_BUFFER_BYTES = 64 << 10
MIN_HEADER_BYTES = 8190
HEADER_BYTES_PER_CLASS = 24
"""The header of label counts has up to two counts for each class."""

logger = logging.getLogger(__name__)


def _is_server_fault(record: logging.LogRecord) -> bool:
    """A parser's error quotes the bytes received, which can be activations, so it is not logged."""
    error = record.exc_info[1] if record.exc_info else None
    return not isinstance(error, HttpProcessingError | web.RequestPayloadError)


logger.addFilter(_is_server_fault)


class HttpServer:
    """A connection is closed after FIRST_REQUEST_SECONDS, unless a request has authenticated.

    So a caller without a certificate cannot hold memory and descriptors by being idle or slow.
    """

    def __init__(
        self,
        ssl_context: ssl.SSLContext,
        handle_request: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]],
        class_count: int = 0,
    ) -> None:
        self._ssl_context = ssl_context
        self._handle_request = handle_request
        self._unauthenticated: set[web.RequestHandler] = set()
        self._server = web.Server(
            self._dispatch_request,
            logger=logger,
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=IDLE_SECONDS,
            read_bufsize=READ_BUFFER_BYTES,
            max_field_size=MIN_HEADER_BYTES + class_count * HEADER_BYTES_PER_CLASS,
        )

    async def add_connection(self, connection: socket.socket) -> None:
        """Return after the handshake. Requests are then served in aiohttp's own task."""
        loop, handler = asyncio.get_running_loop(), self._server()
        self._unauthenticated.add(handler)
        try:
            set_stall_timeout(connection, SEND_STALL_SECONDS)
            transport, _ = await loop.connect_accepted_socket(
                lambda: handler,
                connection,
                ssl=self._ssl_context,
                ssl_handshake_timeout=FIRST_REQUEST_SECONDS,
            )
        except OSError:
            connection.close()
            self._unauthenticated.discard(handler)
        else:
            if handler.connected:
                transport.set_write_buffer_limits(TLS_BUFFER_BYTES)
                transport.set_read_buffer_limits(TLS_BUFFER_BYTES)  # type: ignore[attr-defined]
            loop.call_later(FIRST_REQUEST_SECONDS, self._close_if_unauthenticated, handler)

    async def close_connections(self) -> None:
        """Let each connection send what it has buffered. A dead peer never confirms the close."""
        for _ in range(round(CLOSE_TIMEOUT_SECONDS / CLOSE_POLL_SECONDS)):
            if not self._server.connections:
                return
            for handler in self._server.connections:
                handler.force_close()
            await asyncio.sleep(CLOSE_POLL_SECONDS)

    def _close_if_unauthenticated(self, handler: web.RequestHandler) -> None:
        if handler in self._unauthenticated:
            self._unauthenticated.remove(handler)
            if handler.transport:
                handler.transport.abort()  # A close would wait for the peer's close_notify.

    async def _dispatch_request(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.get_extra_info("peercert"):
            self._unauthenticated.discard(request.protocol)
        return await self._handle_request(request)
