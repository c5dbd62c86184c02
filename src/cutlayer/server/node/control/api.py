"""Routes the HTTP requests that are not batches. Workers forward them to the node."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

import msgspec

from cutlayer.protocol.api import API_PREFIX
from cutlayer.protocol.errors import (
    CutlayerError,
    ErrorReply,
    FormatVersionError,
    InvalidRequestError,
)
from cutlayer.protocol.records import Identity, Role, require_role
from cutlayer.server.ipc.worker_messages import ControlReply, ControlRequest, Failed
from cutlayer.system.buffers import Buffer, has_buffer

Handler = Callable[[Identity, Any], Awaitable[object]]

MIN_RETENTION_SECONDS = 120.0
SLOW_LINK_BYTES_PER_SECOND = 250_000

logger = logging.getLogger(__name__)


class _ControlRoute(NamedTuple):
    role: Role
    handler: Handler
    request_type: type | None


class _RetainedReply(NamedTuple):
    etag: str
    body: Buffer
    expiry: asyncio.TimerHandle


class ControlApi:
    """Keeps each path's last binary reply, such as a backup, so that its download can resume."""

    def __init__(self) -> None:
        self._routes: dict[tuple[str, str], _ControlRoute] = {}
        self._retained_replies: dict[tuple[Role, str], _RetainedReply] = {}
        self._discard_count = 0

    def add_route(
        self, method: str, path: str, role: Role, handler: Handler, request_type: type | None = None
    ) -> None:
        """Serve API_PREFIX + `path` to `role`; "anonymous" admits everyone.

        `handler` gets the caller's identity and the body: JSON decoded as `request_type`, or else
        bytes. It returns bytes, text or a value for JSON. A client's handler checks the registry.
        A `request_type` that has a Buffer is MessagePack.
        """
        self._routes[method, API_PREFIX + path] = _ControlRoute(role, handler, request_type)

    async def answer(self, request: ControlRequest) -> ControlReply | Failed:
        key, offset = (request.identity.role, request.path), request.offset
        retained = self._retained_replies.get(key)
        if retained and retained.etag == request.resumed_etag and offset < len(retained.body):
            return self._retain_reply(request, retained.etag, retained.body, offset)
        discard_count = self._discard_count
        try:
            result = await self._call_handler(request)
        except CutlayerError as error:
            return Failed(request.request_id, ErrorReply.from_error(error))
        except Exception:
            logger.exception("%s %r failed", request.method, request.path)
            return Failed(request.request_id, ErrorReply("error", "internal error; see the log"))
        if isinstance(result, bytes | memoryview):
            reply = self._retain_reply(request, f'"{secrets.token_hex(16)}"', result, 0)
            if discard_count != self._discard_count:  # It may be from before a leave.
                self._retained_replies.pop(key).expiry.cancel()
            return reply
        if isinstance(result, str):
            return ControlReply(request.request_id, "text/plain", result.encode())
        return ControlReply(request.request_id, "application/json", msgspec.json.encode(result))

    def discard_retained_replies(self) -> None:
        """Call this after a leave, since a backup holds each client's label counts."""
        self._discard_count += 1
        while self._retained_replies:
            self._retained_replies.popitem()[1].expiry.cancel()

    def _retain_reply(
        self, request: ControlRequest, etag: str, body: Buffer, offset: int
    ) -> ControlReply:
        """Return `body` from `offset`, and keep it until a slow link can have carried that."""
        key, remainder = (request.identity.role, request.path), memoryview(body)[offset:]
        if previous := self._retained_replies.get(key):
            previous.expiry.cancel()
        seconds = MIN_RETENTION_SECONDS + len(remainder) / SLOW_LINK_BYTES_PER_SECOND
        expiry = asyncio.get_running_loop().call_later(seconds, self._retained_replies.pop, key)
        self._retained_replies[key] = _RetainedReply(etag, body, expiry)
        return ControlReply(request.request_id, "application/octet-stream", remainder, etag, offset)

    async def _call_handler(self, request: ControlRequest) -> object:
        if not request.path.startswith(f"{API_PREFIX}/"):
            raise FormatVersionError(
                f"the path is {request.path!r}; this server speaks the protocol under {API_PREFIX}/"
            )
        route = self._routes.get((request.method, request.path))
        if route is None:
            raise InvalidRequestError(f"there is no operation {request.method} {request.path!r}")
        require_role(request.identity, route.role)
        if route.request_type is None:
            return await route.handler(request.identity, bytes(request.body))
        codec = msgspec.msgpack if has_buffer(route.request_type) else msgspec.json
        try:
            body = codec.decode(request.body, type=route.request_type)
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise InvalidRequestError(f"the body is invalid: {error}") from error
        return await route.handler(request.identity, body)
