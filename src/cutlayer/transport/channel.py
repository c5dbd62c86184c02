"""Sends a request until a server answers it: timeouts, failover and backoff."""

import asyncio
import contextlib
import math
import ssl
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from cutlayer.deployment.certificates import create_tls_context
from cutlayer.protocol.api import DEFAULT_FAILURE_SECONDS
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.public_files import FILES_PATH, compute_file_digest
from cutlayer.system.buffers import has_buffer
from cutlayer.transport.call import Call, discard_task, generate_backoff_delays, limit_call, logger
from cutlayer.transport.connection import (
    CONNECTION_ERRORS,
    BadReplyError,
    Connection,
    Reply,
    Request,
    WrongServerError,
    decode_message,
    describe_error,
)
from cutlayer.transport.download import Download
from cutlayer.transport.hedging import find_fallback_server, run_hedged_exchange
from cutlayer.transport.router import CertificateValidityError, Router

_MAX_UNUSABLE_REPLIES_PER_SERVER = 3
_MAX_SILENCE_SECONDS = 20.0
_MAX_DOWNLOAD_SIZE = 1 << 32
_TRANSFER_SHARE = 0.5
_FAILOVER_FACTOR = 2.0
_CONTROL_SILENCE_SECONDS = 5.0
# A restore is answered once a majority has received and fsynced its backup.
_MIN_COMMIT_BYTES_PER_SECOND = 10e6
_SAME_SERVER_DELAY_SECONDS = 2.0
_READ_DELAY_SECONDS = 0.045
_RECHECK_SECONDS = 0.1

ResultT = TypeVar("ResultT")


def create_caller_context(
    server_ca_file: Path, certificate_file: Path | None = None, key_file: Path | None = None
) -> ssl.SSLContext:
    """Return the TLS context of a client or an admin."""
    context = create_tls_context([server_ca_file], certificate_file, key_file)
    # The server CA signs only this cluster's servers and any of them may answer, so the chain
    # proves all that is needed, also through a tunnel or NAT.
    context.check_hostname = False
    return context


class _StalledError(OSError):
    """The server stayed silent while `replacement` answered a probe."""

    def __init__(self, silence: float, replacement: Connection) -> None:
        super().__init__(f"sent nothing for {silence:.1f} s")
        self.replacement = replacement


@dataclass(frozen=True)
class Attempt:
    """One attempt of `call`. `silence_factor` scales the silence after which it fails over."""

    connection: Connection
    call: Call
    silence_factor: float


class Channel:
    """One current connection to a cluster. Hold `lock` around `send`.

    While steps are pending their window uses the channel, so `send` first awaits `wait_until_idle`.
    """

    def __init__(
        self, router: Router, renew_certificate: Callable[[Call], Awaitable[None]] | None = None
    ) -> None:
        self.router = router
        self.min_silence_seconds = DEFAULT_FAILURE_SECONDS
        self.lock = asyncio.Lock()
        self._calls: set[Call] = set()
        self._renew_certificate = renew_certificate
        self.wait_until_idle: Callable[[Call], Awaitable[None]] | None = None
        self.move_prepared_at: float | None = None
        self._move: asyncio.Task[Connection | None] | None = None
        self._connection: Connection | None = None
        self._next_index: int | None = None
        self._recent_durations: deque[float] = deque(maxlen=3)

    @property
    def server_index(self) -> int | None:
        return None if self._connection is None else self._connection.index

    @contextlib.asynccontextmanager
    async def limit_call(
        self,
        description: str,
        timeout: float | None,
        create_timeout_error: Callable[[Call], CutlayerError] = Call.create_timeout_error,
    ) -> AsyncIterator[Call]:
        """Do `limit_call` for a call that holds `lock`, so that `preempt_lock` can end it."""
        async with limit_call(description, timeout, create_timeout_error) as call:
            self._calls.add(call)
            try:
                yield call
            finally:
                self._calls.remove(call)

    @contextlib.asynccontextmanager
    async def preempt_lock(
        self, timeout: float, *, restarts_on_progress: bool
    ) -> AsyncIterator[float]:
        """Hold `lock` after the earlier calls, which time out after `timeout` at the latest.

        Yields the rest of `timeout`. With `restarts_on_progress`, the end of a call restarts it.
        """
        loop, earlier_calls = asyncio.get_running_loop(), set(self._calls)
        deadline = loop.time() + timeout

        async def expire_calls() -> None:
            nonlocal deadline, earlier_calls
            while (remaining := deadline - loop.time()) > 0:
                await asyncio.sleep(min(remaining, _RECHECK_SECONDS))
                if restarts_on_progress and not earlier_calls <= self._calls:
                    deadline, earlier_calls = loop.time() + timeout, earlier_calls & self._calls
            for call in earlier_calls & self._calls:
                call.expire_timeout()

        expiry = asyncio.create_task(expire_calls())
        try:
            async with self.lock:
                expiry.cancel()
                is_restarted = restarts_on_progress and not expiry.done()
                yield timeout if is_restarted else max(0, deadline - loop.time())
        finally:
            expiry.cancel()

    def move_to(self, index: int) -> None:
        """Open a new connection before the next request, to server `index` if it is available."""
        if 0 <= index < len(self.router.routes):
            self._next_index = index

    def prepare_move(self, index: int) -> None:
        """Connect to server `index` in the background, and then set `move_prepared_at`."""

        async def connect() -> Connection | None:
            call, connection = Call("the move", math.inf, is_warning_due=False), None
            # Without a connection, the next attempt renews the certificate or raises the error.
            with contextlib.suppress(CertificateValidityError, CutlayerError):
                connection = await self.router.find_server(call, self.router.schedule_probes(index))
            self.move_prepared_at = time.monotonic()
            return connection

        if self._move is None and 0 <= index < len(self.router.routes):
            self._move = asyncio.create_task(connect())

    async def finish_move(self) -> None:
        """Replace the connection with that of `prepare_move`, if it is open."""
        if self._move and self._move.done():
            move, self._move = self._move, None
            await self._replace_connection(move.result())

    async def cancel_move(self) -> None:
        move, self._move, self.move_prepared_at = self._move, None, None
        if move and discard_task(move) and (connection := move.result()):
            await connection.close()

    async def close(self) -> None:
        await self._replace_connection(None)

    async def _replace_connection(self, replacement: Connection | None) -> None:
        connection, self._connection = self._connection, replacement
        try:
            await self.cancel_move()
        finally:
            if connection is not None:
                await connection.close()

    async def call(
        self,
        method: str,
        path: str,
        body: msgspec.Struct | None,
        reply_type: type[ResultT],
        timeout: float | None = None,
        *,
        requires_majority: bool = True,
        is_sticky: bool = False,
    ) -> ResultT:
        """Send an idempotent JSON request. With `reply_type` bytes, return the raw reply.

        A long upload restarts `timeout` whenever it gets further than in any earlier attempt.
        """
        codec_name = "msgpack" if has_buffer(type(body)) else "json"
        content = b"" if body is None else getattr(msgspec, codec_name).encode(body)
        headers = {"Content-Type": f"application/{codec_name}"} if content else {}

        def parse_reply(reply: Reply) -> ResultT:
            if isinstance(reply.body, reply_type):
                return reply.body
            return decode_message(reply.body, reply_type)

        max_uploaded_size = 0

        def record_upload(size: int) -> None:
            nonlocal max_uploaded_size
            if size > max_uploaded_size:
                max_uploaded_size = size
                call.restart_timeout()

        max_reply_size = 1 << (32 if reply_type is bytes else 28)
        request = Request(
            method,
            path,
            content,
            headers,
            max_reply_size,
            requires_majority=requires_majority,
            on_upload=record_upload,
            is_sticky=is_sticky,
        )
        async with self.limit_call(f"{method} {path}", timeout) as call, self.lock:
            return await self.send(request, parse_reply, call, is_read_only=method == "GET")

    async def download_file(self, digest: str, timeout: float | None) -> bytes:
        """Return the task's public file with `digest`. A damaged copy causes a failover."""
        return await self.download(f"{FILES_PATH}/{digest}", timeout, digest)

    async def download(self, path: str, timeout: float | None, digest: str = "") -> bytes:
        """GET a long reply, resuming after a disconnect. Each new byte restarts `timeout`."""

        async def run_attempt(attempt: Attempt) -> bytes:
            await self._continue_download(attempt, path, download)
            content = bytes(download.content)
            if digest and compute_file_digest(content) != digest:
                download.clear_content()
                raise BadReplyError(
                    f"public-files/{digest} is damaged; the operator must replace it"
                )
            return content

        async with self.limit_call(f"GET {path}", timeout) as call, self.lock:
            download = Download(call.restart_timeout, is_immutable=bool(digest))
            if self.wait_until_idle:
                await self.wait_until_idle(call)
            return await self.retry(run_attempt, call)

    async def _continue_download(self, attempt: Attempt, path: str, download: Download) -> None:
        """Run one attempt. If it fails, choose the server of the next."""
        connection, call, index = attempt.connection, attempt.call, attempt.connection.index
        request = Request("GET", path, b"", download.get_headers(), _MAX_DOWNLOAD_SIZE)
        search = None
        if offset := len(download.content):
            attempt = Attempt(connection, call, silence_factor=1.0)
            if index == download.source_index and not download.is_immutable:
                search = asyncio.create_task(find_fallback_server(self.router, path, download))
        started_at, previous_progress_at = time.monotonic(), connection.progress_at
        try:
            exchange = connection.continue_download(request, download)
            await self.watch_exchange(attempt, request, exchange)
        except CONNECTION_ERRORS as error:
            is_stalled = isinstance(error, _StalledError)
            if not download.content:
                if connection.progress_at > previous_progress_at:
                    # The headers follow the build, so this server's link is losing the body.
                    self._avoid_server(call, index)
            elif len(download.content) != offset:
                call.avoided_indexes.discard(index)
                if not is_stalled:
                    self.move_to(index)  # Only this server knows the ETag.
            elif is_stalled and download.is_immutable:
                self._avoid_server(call, index)
            elif is_stalled and search and download.fallback:
                # A move discards the content. Had the caller's own link failed and then healed,
                # TCP, which doubles its delays, would have resent a byte in the second half.
                fallback_index, received_at = download.fallback
                if received_at < (started_at + time.monotonic()) / 2:
                    self._avoid_server(call, index)
                    self.move_to(fallback_index)
                    download.abandon_source()
            raise
        finally:
            if search:
                discard_task(search)

    def _avoid_server(self, call: Call, index: int) -> None:
        """Prefer the other servers for the rest of this request. One always remains preferred."""
        call.avoided_indexes.add(index)
        if len(call.avoided_indexes) >= (server_count := len(self.router.routes)):
            call.avoided_indexes = {index} if server_count > 1 else set()

    async def send(
        self,
        request: Request,
        parse_reply: Callable[[Reply], ResultT],
        call: Call,
        *,
        is_read_only: bool,
    ) -> ResultT:
        """Retry until there is a valid reply or a final error; only `call` limits the duration.

        Sets `call.may_be_applied` after each attempt that ends, or is cancelled, with an unknown
        outcome. `parse_reply` raises BadReplyError to reject a reply.
        """

        async def run_attempt(attempt: Attempt) -> ResultT:
            connection = attempt.connection
            connection.is_request_sent = False
            try:
                if request.method == "GET":
                    exchange = run_hedged_exchange(self.router, connection, request, self.move_to)
                else:
                    exchange = connection.exchange(request)
                return parse_reply(await self.watch_exchange(attempt, request, exchange))
            except BaseException as error:
                if not is_refusal(error):
                    call.may_be_applied |= connection.is_request_sent and not is_read_only
                is_command = request.method != "GET" and not request.is_streamed
                if isinstance(error, _StalledError) and is_command and not request.is_sticky:
                    self._avoid_server(call, connection.index)
                raise

        if self.wait_until_idle:
            await self.wait_until_idle(call)
        return await self.retry(run_attempt, call, requires_majority=request.requires_majority)

    async def retry(
        self,
        run_attempt: Callable[[Attempt], Awaitable[ResultT]],
        call: Call,
        *,
        requires_majority: bool = True,
    ) -> ResultT:
        """Repeat `run_attempt`, with failover, until it returns or raises a final error.

        The call also fails once one server has sent _MAX_UNUSABLE_REPLIES_PER_SERVER rejected
        replies or internal errors.
        """
        delays = generate_backoff_delays()
        silence_factor = 1.0
        failed_index = None
        call.avoided_indexes.clear()
        unusable_reply_counts: Counter[int] = Counter()
        while True:
            if self._renew_certificate:
                await self._renew_certificate(call)
            try:
                connection = await self._get_connection(call, requires_majority, failed_index)
            except CertificateValidityError:
                await asyncio.sleep(next(delays))
                continue
            try:
                return await run_attempt(Attempt(connection, call, silence_factor))
            except BaseException as error:
                if not is_refusal(error):
                    connection.abort()
                if _is_final(error) or not isinstance(error, (*CONNECTION_ERRORS, CutlayerError)):
                    raise
                failure = error

            reason = call.failures_by_server[str(connection.address)] = describe_error(failure)
            logger.debug("%s failed at %s: %s", call.description, connection.address, reason)
            failed_index = connection.index
            if isinstance(failure, _StalledError):
                silence_factor *= _FAILOVER_FACTOR
                await self._replace_connection(failure.replacement)
            else:
                if isinstance(failure, CutlayerError):
                    call.warn_once()
                await self.close()
                unusable_reply_counts[failed_index] += _is_unusable_reply(failure)
                if unusable_reply_counts[failed_index] == _MAX_UNUSABLE_REPLIES_PER_SERVER:
                    raise call.create_unusable_reply_error() from failure
                await asyncio.sleep(next(delays))

    async def _get_connection(
        self, call: Call, requires_majority: bool, failed_index: int | None
    ) -> Connection:
        next_index, self._next_index = self._next_index, None
        if self._connection is not None and (
            self._connection.is_aborted
            or next_index is not None
            or self._connection.index in call.avoided_indexes
            or not self.router.has_route(self._connection)
        ):
            await self.close()
        if next_index is not None and next_index >= len(self.router.routes):
            next_index = None
        if self._connection is None:
            if not requires_majority and failed_index is None:
                # A start delay would cancel out the penalty of a server without a majority.
                delays = dict.fromkeys(self.router.shuffle_indexes(), 0.0)
            elif failed_index in (None, next_index) or (
                next_index is not None and failed_index in call.avoided_indexes
            ):
                first_index = self.router.shuffle_indexes()[0] if next_index is None else next_index
                delays = self.router.schedule_probes(first_index)
            else:
                delays = self.router.schedule_probes(last=failed_index)
            for index in call.avoided_indexes & delays.keys():
                delays[index] += _SAME_SERVER_DELAY_SECONDS
            self._connection = await self.router.find_server(
                call, delays, requires_majority=requires_majority
            )
        return self._connection

    async def watch_exchange(
        self, attempt: Attempt, request: Request, coroutine: Coroutine[Any, Any, ResultT]
    ) -> ResultT:
        """Run `coroutine`, which reads the reply to `request`.

        Raises an error for `retry` if the server is silent and the link is not.
        """
        connection, call, silence_factor = attempt.connection, attempt.call, attempt.silence_factor
        started_at = progress_at = time.monotonic()
        exchange = asyncio.create_task(coroutine)
        try:
            while not exchange.done():
                progress_at = max(progress_at, connection.progress_at)
                # A failover repeats the transfer, so a slow transfer is worth a longer wait.
                duration = max(progress_at - started_at, min(self._recent_durations, default=0))
                limit = silence_factor * max(self.min_silence_seconds, _TRANSFER_SHARE * duration)
                remaining = progress_at + min(limit, _MAX_SILENCE_SECONDS) - time.monotonic()
                if remaining > 0:
                    await asyncio.wait([exchange], timeout=remaining)
                    continue
                replacement = await self._find_replacement(connection, request, call, exchange)
                if replacement is None:
                    continue
                silence = time.monotonic() - max(started_at, connection.progress_at)
                reply_seconds = len(request.body) / _MIN_COMMIT_BYTES_PER_SECOND
                if request.body:
                    # The socket buffers can hold the end of a slow upload for a while.
                    reply_seconds += _TRANSFER_SHARE * max(0, connection.progress_at - started_at)
                # Control requests get no PROGRESS frames; a probe of their server stands in.
                if (
                    request.is_streamed
                    or replacement.index != connection.index
                    or silence > silence_factor * _CONTROL_SILENCE_SECONDS + reply_seconds
                ):
                    raise _StalledError(silence, replacement)
                await replacement.close()
                progress_at = time.monotonic()
            reply = exchange.result()
            if request.is_streamed:
                self._recent_durations.append(time.monotonic() - started_at)
            return reply
        finally:
            discard_task(exchange)

    async def _find_replacement(
        self, connection: Connection, request: Request, call: Call, exchange: asyncio.Task[Any]
    ) -> Connection | None:
        """Return a connection to an available server, or None once `connection` makes progress."""
        progress_at = connection.progress_at
        if request.is_streamed:
            delays = self.router.schedule_probes(last=connection.index)
            delays[connection.index] = _SAME_SERVER_DELAY_SECONDS
        else:
            delays = self.router.schedule_probes(connection.index)
        # Bytes that wait in the socket of a busy process are read before the first probe starts.
        delays = {index: _READ_DELAY_SECONDS + delay for index, delay in delays.items()}
        call.failures_by_server[str(connection.address)] = "no answer"
        search = asyncio.create_task(
            self.router.find_server(call, delays, requires_majority=request.requires_majority)
        )
        is_claimed = False
        try:
            while not exchange.done() and connection.progress_at == progress_at:
                if search.done():
                    is_claimed = True
                    return search.result()
                await asyncio.wait(
                    [exchange, search],
                    timeout=_RECHECK_SECONDS,
                    return_when=asyncio.FIRST_COMPLETED,
                )
            return None
        finally:
            if not is_claimed and discard_task(search):
                await search.result().close()


def is_refusal(error: BaseException) -> bool:
    """Return whether the attempt that raised `error` was certainly not applied."""
    return _is_final(error) or isinstance(error, UnavailableError)


def _is_final(error: BaseException) -> bool:
    """A plain CutlayerError is a server's internal error, whose outcome is unknown."""
    retried_types = (CutlayerError, UnavailableError, OutcomeUnknownError)
    return isinstance(error, CutlayerError) and type(error) not in retried_types


def _is_unusable_reply(error: Exception) -> bool:
    """Return whether `error` is neither an outage nor a fault of the link."""
    is_malformed = isinstance(error, BadReplyError) and not isinstance(error, WrongServerError)
    return is_malformed or type(error) is CutlayerError
