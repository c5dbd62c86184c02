"""One persistent HTTPS connection to one server, with a record of its progress."""

import asyncio
import contextlib
import functools
import ipaddress
import os
import socket
import ssl
import struct
import sys
import time
import urllib.request
from collections.abc import Awaitable, Callable, Container, Mapping
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http_writer import StreamWriter

from cutlayer.protocol.api import (
    API_PREFIX,
    FRAME_HEADER,
    PROGRESS_BACKOFF_HEADER,
    RATE_HEADER,
    STREAM_CONTENT_TYPE,
    FrameKind,
)
from cutlayer.protocol.errors import (
    ConfigurationError,
    CutlayerError,
    ErrorReply,
    InvalidRequestError,
)
from cutlayer.protocol.pacing import MIN_BYTES_PER_SECOND, BandwidthLimiter
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.download import Download

MAX_MESSAGE_SIZE = 1 << 16
"""Limit in bytes of an error, a health reply or a RESULT frame."""

_TRANSIENT_STATUSES = (408, 429, 502, 503, 504)
_RANGE_STATUSES = (HTTPStatus.PARTIAL_CONTENT, HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
_UPLOAD_CHUNK_SIZE = 1 << 18
_READ_BUFFER_SIZE = 1 << 22
_NO_LINGER = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)

MessageT = TypeVar("MessageT")


class BadReplyError(Exception):
    """The reply violates the protocol, so the request's outcome is unknown."""


class WrongServerError(BadReplyError):
    """The reply is well formed, but its server is behind this client or of another cluster."""


CONNECTION_ERRORS = (aiohttp.ClientError, OSError, BadReplyError)


@dataclass(frozen=True)
class Request:
    """`path` follows API_PREFIX. A streamed request expects frames with PROGRESS among them.

    `on_upload` gets the uploaded size whenever the link has taken a chunk that is not the last.
    A command that `is_sticky` is repeated at the same server after a stall, if that is available.
    """

    method: str
    path: str
    body: bytes = b""
    headers: Mapping[str, str] = field(default_factory=dict)
    max_reply_size: int = 1 << 28
    is_streamed: bool = False
    requires_majority: bool = True
    on_upload: Callable[[int], None] | None = None
    is_sticky: bool = False


@dataclass(frozen=True)
class Reply:
    """For a streamed request, `body` is the RESULT frame and `tensors` the TENSORS frame."""

    body: bytes
    tensors: bytes | bytearray = b""


@dataclass(frozen=True)
class LinkOptions:
    """How to reach a server. `ssl_context` is False only while an invitation's CA is fetched."""

    ssl_context: ssl.SSLContext | bool
    proxy: str | None = None
    max_bytes_per_second: float | None = None

    def __post_init__(self) -> None:
        rate = self.max_bytes_per_second
        if rate is not None and not rate >= MIN_BYTES_PER_SECOND:
            raise ConfigurationError(
                f"max_bytes_per_second is {rate}; use at least {MIN_BYTES_PER_SECOND}, or None"
            )


def decode_message(content: bytes | bytearray, message_type: type[MessageT]) -> MessageT:
    try:
        return msgspec.json.decode(content, type=message_type)
    except (ValueError, msgspec.DecodeError) as error:
        raise BadReplyError(f"invalid {message_type.__name__}: {error}") from error


def select_proxy(address: ServerAddress, proxy: str | None) -> str | None:
    """Return `proxy`, else HTTPS_PROXY unless NO_PROXY names `address` or it is loopback."""
    if proxy is None and not _is_loopback(address.host):
        proxies = urllib.request.getproxies()
        if "https" in proxies and not urllib.request.proxy_bypass(str(address)):
            proxy = proxies["https"]
    if not proxy:
        return None
    url = proxy if "://" in proxy else f"http://{proxy}"
    if (scheme := url.partition("://")[0].lower()) not in ("http", "https"):
        raise ConfigurationError(f"proxy has the scheme {scheme!r}; use http://HOST:PORT")
    return url


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def describe_error(error: BaseException) -> str:
    """Return a one-line description that never includes a proxy's password."""
    if isinstance(error, aiohttp.ClientHttpProxyError):
        return f"the proxy refused CONNECT with {error.status} {error.message}"
    if isinstance(error, aiohttp.ClientPayloadError):
        return "the connection was lost during the reply"
    if isinstance(error, aiohttp.InvalidURL):
        return "the proxy URL is invalid"
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        reason = getattr(error.certificate_error, "verify_message", error.certificate_error)
        return f"its certificate is not trusted ({reason})"
    if isinstance(error, aiohttp.ClientConnectorDNSError):
        return f"cannot resolve the host name {error.host}"
    if isinstance(error, aiohttp.ClientSSLError):
        return "the TLS handshake failed; check that this is a server's PORT"
    if isinstance(error, aiohttp.ClientConnectorError):
        reason = os.strerror(error.errno) if error.errno else "the connection was closed"
        is_proxy = isinstance(error, aiohttp.ClientProxyConnectionError)
        return f"cannot connect{' to the proxy' if is_proxy else ''}: {reason}"
    return str(error) or type(error).__name__


def abort_transport(transport: asyncio.Transport | None) -> None:
    # Python 3.11.2 raises for a TLS transport that was closed twice. Later versions do nothing.
    if transport is not None:
        with contextlib.suppress(AttributeError):
            transport.abort()


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    # Closing then discards unsent bytes: an abandoned upload does not compete with its retry.
    new_socket = socket.socket(*address_info[:3])
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
    return new_socket


class RequestBody(aiohttp.Payload):
    """A body that `write_body` writes. Without `size` it is chunked."""

    def __init__(
        self, write_body: Callable[[StreamWriter], Awaitable[None]], size: int | None
    ) -> None:
        super().__init__(write_body)
        self._size = size

    @property
    def autoclose(self) -> bool:
        return True

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("a RequestBody has no text form")

    async def write(self, writer: AbstractStreamWriter) -> None:
        await self._value(writer)


class Connection:
    """Carries one request at a time, and connects on the first.

    `is_request_sent` is false only if the server cannot have the current request's whole body.
    `progress_at` is the time.monotonic() of the last byte of its reply or call of `on_upload`.
    """

    def __init__(self, index: int, address: ServerAddress, options: LinkOptions) -> None:
        self.index = index
        self.address = address
        self.is_request_sent = False
        self.progress_at = 0.0
        self._rate = options.max_bytes_per_second
        self._pacer = BandwidthLimiter(self._rate, _READ_BUFFER_SIZE)
        self.is_aborted = False
        self._transport: asyncio.Transport | None = None
        self._proxy = select_proxy(address, options.proxy)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=options.ssl_context, keepalive_timeout=3600, socket_factory=_create_socket
            ),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            skip_auto_headers=["Accept-Encoding"],
            read_bufsize=self._pacer.chunk_size,
        )

    async def exchange(self, request: Request) -> Reply:
        """Raises the server's CutlayerError, or one of CONNECTION_ERRORS."""
        self.is_request_sent = not request.body
        write_body = functools.partial(self._write_request_body, request)
        body = RequestBody(write_body, len(request.body)) if request.body else None
        async with await self.open_response(request, body) as response:
            if request.is_streamed:
                return await self._read_frames(response.content, request.max_reply_size)
            return Reply(await self._read_body(response.content, request.max_reply_size))

    async def continue_download(self, request: Request, download: Download) -> None:
        """Complete `download`, whose headers `request` has. It raises like `exchange`."""
        async with await self.open_response(request, None) as response:
            if response.status != HTTPStatus.PARTIAL_CONTENT:
                download.clear_content(response.headers.get("ETag", ""))
            if not response.ok:
                raise BadReplyError(f"{request.path} is shorter than the part received before")
            while chunk := await self._read_chunk(response.content, request.max_reply_size):
                download.add_chunk(chunk, self.index)
                if len(download.content) > request.max_reply_size:
                    raise BadReplyError(f"the reply exceeds {request.max_reply_size} bytes")

    async def open_response(
        self, request: Request, body: RequestBody | None
    ) -> aiohttp.ClientResponse:
        """Return the response, which the caller closes. It raises like `exchange`."""
        headers = dict(request.headers)
        if request.is_streamed:
            headers["Accept"] = STREAM_CONTENT_TYPE
            # The channel tolerates a silence of half the wait so far.
            headers[PROGRESS_BACKOFF_HEADER] = "true"
            if self._rate:
                # Slow reads alone would let the reply fill the receive buffers at full speed.
                headers[RATE_HEADER] = str(self._rate)
        response = await self._session.request(
            request.method,
            f"https://{self.address}{API_PREFIX}{request.path}",
            data=body,
            headers=headers,
            proxy=self._proxy,
            allow_redirects=False,
        )
        self.progress_at = time.monotonic()
        is_range_reply = "Range" in headers and response.status in _RANGE_STATUSES
        if response.status != HTTPStatus.OK and not is_range_reply:
            async with response:
                raise await self._read_error(response, request)
        return response

    def abort(self) -> None:
        """Stop sending at once, so that `is_request_sent` is final."""
        abort_transport(self._transport)
        self.is_aborted = True

    async def close(self) -> None:
        self.abort()
        await self._session.close()

    async def _write_request_body(self, request: Request, writer: StreamWriter) -> None:
        def mark_sent() -> None:
            self.is_request_sent = True

        def record_progress(size: int) -> None:
            if request.on_upload:
                self.progress_at = time.monotonic()
                request.on_upload(size)

        self._transport = writer.transport
        await self.write_body(request.body, writer, mark_sent, record_progress)

    async def write_body(
        self,
        body: bytes,
        writer: StreamWriter,
        mark_sent: Callable[[], None],
        record_progress: Callable[[int], None] | None = None,
    ) -> None:
        """Write `body` at the allowed rate, and call `mark_sent` before its last bytes."""
        view = memoryview(body)
        chunk_size = min(self._pacer.chunk_size, _UPLOAD_CHUNK_SIZE)
        for offset in range(0, len(body), chunk_size):
            # A TLS transport learns of a failed send only in a later iteration of the event loop.
            await asyncio.sleep(0)
            if self.is_aborted:
                raise ConnectionAbortedError("the upload was abandoned")
            chunk = view[offset : offset + chunk_size]
            if is_last := offset + chunk_size >= len(body):
                mark_sent()
            await writer.write(chunk)
            if record_progress and not is_last:
                record_progress(offset + chunk_size)
            await self._pacer.wait(len(chunk))

    async def _read_chunk(self, stream: aiohttp.StreamReader, max_size: int) -> bytes:
        if chunk := await stream.read(min(max_size, self._pacer.chunk_size)):
            self.progress_at = time.monotonic()
            await self._pacer.wait(len(chunk))
        return chunk

    async def _read_up_to(self, stream: aiohttp.StreamReader, size: int) -> bytearray:
        """Return `size` bytes, or fewer at the end of the reply."""
        chunks = []
        while size and (chunk := await self._read_chunk(stream, size)):
            chunks.append(chunk)
            size -= len(chunk)
        return bytearray().join(chunks)

    async def _read_exactly(self, stream: aiohttp.StreamReader, size: int) -> bytearray:
        content = await self._read_up_to(stream, size)
        if len(content) < size:
            raise BadReplyError("the reply ended before its RESULT frame")
        return content

    async def _read_body(self, stream: aiohttp.StreamReader, max_size: int) -> bytes:
        content = await self._read_up_to(stream, max_size + 1)
        if len(content) > max_size:
            raise BadReplyError(f"the reply exceeds {max_size} bytes")
        return bytes(content)

    async def _read_error(self, response: aiohttp.ClientResponse, request: Request) -> Exception:
        content = await self._read_body(response.content, MAX_MESSAGE_SIZE)
        with contextlib.suppress(BadReplyError):
            return _decode_error(content)
        message = f"HTTP {response.status} for {request.method} {API_PREFIX}{request.path}"
        if response.status in _TRANSIENT_STATUSES:
            return ConnectionError(message)
        is_final = 400 <= response.status < 500
        return InvalidRequestError(message) if is_final else BadReplyError(message)

    async def read_frame(
        self, stream: aiohttp.StreamReader, kinds: Container[int], max_size: int = MAX_MESSAGE_SIZE
    ) -> tuple[int, bytearray]:
        """Return the next frame, which is of one of `kinds`. Skips PROGRESS, and raises ERROR."""
        while True:
            kind, size = FRAME_HEADER.unpack(await self._read_exactly(stream, FRAME_HEADER.size))
            size_limit = max_size if kind in kinds else MAX_MESSAGE_SIZE
            if size > size_limit:
                raise BadReplyError(f"a frame has {size} bytes; expected at most {size_limit}")
            payload = await self._read_exactly(stream, size)
            if kind in kinds:
                return kind, payload
            if kind == FrameKind.ERROR:
                raise _decode_error(payload)
            if kind != FrameKind.PROGRESS:
                raise BadReplyError(f"unexpected frame of kind {kind}")

    async def _read_frames(self, stream: aiohttp.StreamReader, max_tensor_size: int) -> Reply:
        _, tensors = await self.read_frame(stream, [FrameKind.TENSORS], max_tensor_size)
        _, result = await self.read_frame(stream, [FrameKind.RESULT])
        # Only a reply that was read to its end leaves the connection reusable.
        await self._read_body(stream, 0)
        return Reply(bytes(result), tensors)


def _decode_error(content: bytes | bytearray) -> CutlayerError:
    return decode_message(content, ErrorReply).to_error()
