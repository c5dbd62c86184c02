"""Builds the long replies of one path, such as backups, and retains them for resumed downloads."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.ipc.worker_messages import ControlReply, ControlRequest
from cutlayer.system.buffers import Buffer

MIN_RETENTION_SECONDS = 120.0
SLOW_LINK_BYTES_PER_SECOND = 250_000
MIN_RETAINED_COUNT = 2
"""This many replies are retained whatever their size."""
MAX_RETAINED_COUNT = 8
MAX_RETAINED_BYTES = 256 << 20


@dataclass(eq=False)
class _Build:
    """`latest_requests` has the last request of each download ID that this build serves."""

    body: asyncio.Task[Buffer] = field(init=False)
    etag: str = field(default_factory=lambda: f'"{secrets.token_hex(16)}"')
    latest_requests: dict[str, ControlRequest] = field(default_factory=dict)
    expiry: asyncio.TimerHandle | None = None


class DownloadSource:
    """Runs `create_body` once at a time.

    A new download gets a build that starts after its arrival, so the reply has every earlier
    commit. A repeated request, which has the same download ID, gets the build of the first.
    """

    def __init__(self, create_body: Callable[[], Awaitable[Buffer]]) -> None:
        self._create_body = create_body
        self._lock = asyncio.Lock()
        self._queued_build: _Build | None = None
        self._builds: list[_Build] = []  # The least recently used is first.
        self._is_running_build_obsolete = False

    async def answer(self, request: ControlRequest) -> ControlReply:
        build = self._find_build(request) or self._queue_build()
        if download_id := request.download_id:
            build.latest_requests[download_id] = request
        body = memoryview(await asyncio.shield(build.body))
        if build.latest_requests.get(download_id, request) is not request:
            # The worker would hold a copy of the body for each abandoned request.
            raise UnavailableError("a later request with the same download ID gets the reply")
        is_resumed = build.etag == request.resumed_etag and request.offset < len(body)
        offset = request.offset if is_resumed else 0
        if build in self._builds:
            self._retain_build(build, len(body) - offset)
        return ControlReply(
            request.request_id, "application/octet-stream", body[offset:], build.etag, offset
        )

    def discard_replies(self) -> None:
        """Drop the finished replies, and repeat the running build."""
        self._is_running_build_obsolete = True
        for build in self._list_finished_builds():
            self._remove_build(build)

    def _find_build(self, request: ControlRequest) -> _Build | None:
        for build in self._builds:
            if build.etag == request.resumed_etag or request.download_id in build.latest_requests:
                return build
        return None

    def _queue_build(self) -> _Build:
        if self._queued_build is None:
            self._queued_build = build = _Build()
            build.body = asyncio.create_task(self._run_build(build))
            self._builds.append(build)
        return self._queued_build

    async def _run_build(self, build: _Build) -> Buffer:
        async with self._lock:
            self._queued_build = None
            try:
                while True:
                    self._is_running_build_obsolete = False
                    body = await self._create_body()
                    if not self._is_running_build_obsolete:
                        return body
                    del body
            except BaseException:
                self._remove_build(build)
                raise

    def _retain_build(self, build: _Build, remaining_bytes: int) -> None:
        """Keep `build` until a slow link can have carried `remaining_bytes`."""
        self._remove_build(build)
        self._builds.append(build)
        seconds = MIN_RETENTION_SECONDS + remaining_bytes / SLOW_LINK_BYTES_PER_SECOND
        build.expiry = asyncio.get_running_loop().call_later(seconds, self._remove_build, build)
        total_bytes = 0
        for count, each in enumerate(reversed(self._list_finished_builds()), 1):
            total_bytes += len(each.body.result())
            if count > (
                MAX_RETAINED_COUNT if total_bytes <= MAX_RETAINED_BYTES else MIN_RETAINED_COUNT
            ):
                self._remove_build(each)

    def _list_finished_builds(self) -> list[_Build]:
        return [build for build in self._builds if build.body.done()]

    def _remove_build(self, build: _Build) -> None:
        self._builds.remove(build)
        if build.expiry:
            build.expiry.cancel()
