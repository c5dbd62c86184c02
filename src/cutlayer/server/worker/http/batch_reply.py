"""The HTTP reply to a batch: plain, or a stream of frames that shows progress."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator, Sequence

import msgspec
from aiohttp import web

from cutlayer.protocol import api
from cutlayer.protocol.api import FrameKind
from cutlayer.protocol.errors import CutlayerError, ErrorReply, InvalidRequestError
from cutlayer.protocol.pacing import MIN_BYTES_PER_SECOND, BandwidthLimiter

CHUNK_BYTES = 1 << 18
"""Encrypting and copying a reply in pieces of this size keeps them in the core's cache."""
PROGRESS_BACKOFF_SHARE = 0.2
"""Five frames a second to 400 waiting clients would take a seventh of a worker's time."""
MAX_PROGRESS_INTERVAL_SECONDS = 2.0


def create_error_response(request: web.BaseRequest, error: CutlayerError) -> web.Response:
    response = web.Response(
        status=error.http_status,
        body=msgspec.json.encode(ErrorReply.from_error(error)),
        content_type="application/json",
    )
    if not request.content.is_eof():
        response.force_close()
    return response


class PlainReply:
    """Sends nothing until the step is committed."""

    def __init__(self, request: web.BaseRequest) -> None:
        self._request = request
        self._has_backoff = request.headers.get(api.PROGRESS_BACKOFF_HEADER) == "true"
        self._wait_seconds = 0.0
        self._restart_frames: Callable[[], None] | None = None
        self._body_parts: Sequence[memoryview] = ()

    @contextlib.contextmanager
    def report_progress(self, has_advanced_since: Callable[[float], bool]) -> Iterator[None]:
        """Send a frame after each interval in which the request has advanced."""

        async def send_frames() -> None:
            while True:
                started_at = time.monotonic()
                backoff = PROGRESS_BACKOFF_SHARE * self._wait_seconds * self._has_backoff
                seconds = min(
                    max(api.PROGRESS_INTERVAL_SECONDS, backoff), MAX_PROGRESS_INTERVAL_SECONDS
                )
                await asyncio.sleep(seconds)
                if has_advanced_since(started_at):
                    self._wait_seconds += seconds
                    await self.send_progress()
                else:
                    self._wait_seconds = 0.0

        task: asyncio.Task[None] = asyncio.create_task(send_frames())

        def restart_frames() -> None:
            nonlocal task
            task.cancel()
            task = asyncio.create_task(send_frames())

        self._restart_frames = restart_frames
        try:
            yield
        finally:
            self._restart_frames = None
            task.cancel()

    def _end_backoff(self) -> None:
        """Any other frame can start a new wait at the client, with its shortest timeout."""
        is_slowed = PROGRESS_BACKOFF_SHARE * self._wait_seconds > api.PROGRESS_INTERVAL_SECONDS
        self._wait_seconds = 0.0
        if is_slowed and self._has_backoff and self._restart_frames:
            self._restart_frames()

    async def send_progress(self) -> None:
        pass

    async def send_tensors(self, body_parts: Sequence[memoryview]) -> None:
        self._body_parts = body_parts

    async def finish(self, result: api.BatchResult) -> web.StreamResponse:
        response = web.StreamResponse(
            headers={api.RESULT_HEADER: msgspec.json.encode(result).decode()}
        )
        response.content_type = "application/octet-stream"
        response.content_length = sum(map(len, self._body_parts))
        with contextlib.suppress(OSError):
            await response.prepare(self._request)
            for chunk in _split_parts(self._body_parts, CHUNK_BYTES):
                await response.write(chunk)
        return response

    async def fail(self, error: CutlayerError) -> web.StreamResponse:
        return create_error_response(self._request, error)


class StreamReply(PlainReply):
    """Sends the gradient while its commit is in progress. Only the last frame acknowledges it."""

    def __init__(self, request: web.BaseRequest) -> None:
        super().__init__(request)
        self.response = web.StreamResponse(headers={"Content-Type": api.STREAM_CONTENT_TYPE})
        self._pacer = BandwidthLimiter(
            _parse_rate(request.headers.get(api.RATE_HEADER)), CHUNK_BYTES
        )
        self._lock = asyncio.Lock()
        self._is_finished = False

    async def send_progress(self) -> None:
        if not self._lock.locked():
            await self._send_frame(FrameKind.PROGRESS)

    async def send_tensors(self, body_parts: Sequence[memoryview]) -> None:
        await self._send_frame(FrameKind.TENSORS, *body_parts)

    async def finish(self, result: api.BatchResult) -> web.StreamResponse:
        await self._send_frame(FrameKind.RESULT, msgspec.json.encode(result), is_last=True)
        return self.response

    async def fail(self, error: CutlayerError) -> web.StreamResponse:
        if not self.response.prepared:
            self._is_finished = True
            return await super().fail(error)
        await self._send_frame(
            FrameKind.ERROR, msgspec.json.encode(ErrorReply.from_error(error)), is_last=True
        )
        return self.response

    async def send_gradient(self, result: api.EarlyResult, parts: Sequence[memoryview]) -> None:
        content = msgspec.json.encode(result)
        prefix = api.FRAME_HEADER.pack(FrameKind.EARLY_RESULT, len(content)) + content
        await self._send_frame(FrameKind.TENSORS, *parts, prefix=prefix)

    async def send_acknowledgement(self, result: api.BatchResult) -> None:
        await self._send_frame(FrameKind.RESULT, msgspec.json.encode(result))

    async def _send_frame(
        self,
        kind: FrameKind,
        head: bytes | memoryview = b"",
        *parts: memoryview,
        prefix: bytes = b"",
        is_last: bool = False,
    ) -> None:
        """Send the frames in `prefix`, and then a payload of a short `head` and `parts`.

        A lost connection is ignored: the step's outcome does not depend on it.
        """
        async with self._lock:
            if self._is_finished:
                return
            self._is_finished = is_last
            if kind != FrameKind.PROGRESS:
                self._end_backoff()
            parts_size = sum(map(len, parts))
            start = prefix + api.FRAME_HEADER.pack(kind, len(head) + parts_size) + head
            with contextlib.suppress(OSError):
                await self.response.prepare(self._request)
                if is_last:
                    await self.response.write_eof(start)
                    return
                if parts and parts_size <= self._pacer.chunk_size:  # Each write is a system call.
                    await self.response.write(b"".join([start, *parts]))
                    await self._pacer.wait(parts_size)
                    return
                await self.response.write(start)
                for chunk in _split_parts(parts, self._pacer.chunk_size):
                    await self.response.write(chunk)
                    await self._pacer.wait(len(chunk))


def _split_parts(parts: Sequence[memoryview], chunk_size: int) -> Iterator[memoryview]:
    for part in parts:
        for offset in range(0, len(part), chunk_size):
            yield part[offset : offset + chunk_size]


def _parse_rate(text: str | None) -> float | None:
    if text is None:
        return None
    with contextlib.suppress(ValueError):
        if float(text) >= MIN_BYTES_PER_SECOND:
            return float(text)
    raise InvalidRequestError(
        f"{api.RATE_HEADER} is {text[:40]!r}; send a number of at least {MIN_BYTES_PER_SECOND}"
    )
