"""Routes the HTTP requests that are not batches. Workers forward them to the node."""

import logging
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
from cutlayer.server.node.control.downloads import DownloadSource
from cutlayer.system.buffers import Buffer, has_buffer

Handler = Callable[[Identity, Any], Awaitable[object]]

logger = logging.getLogger(__name__)


class _ControlRoute(NamedTuple):
    role: Role
    handler: Handler
    request_type: type | None


class ControlApi:
    def __init__(self) -> None:
        self._routes: dict[tuple[str, str], _ControlRoute] = {}
        self._downloads: dict[tuple[str, str], DownloadSource] = {}

    def add_route(
        self, method: str, path: str, role: Role, handler: Handler, request_type: type | None = None
    ) -> None:
        """Serve API_PREFIX + `path` to `role`; "anonymous" admits everyone.

        `handler` gets the caller's identity and the body: JSON decoded as `request_type`, or else
        bytes. It returns bytes, text or a value for JSON. A client's handler checks the registry.
        A `request_type` that has a Buffer is MessagePack.
        """
        self._routes[method, API_PREFIX + path] = _ControlRoute(role, handler, request_type)

    def add_download_route(self, path: str, create_body: Callable[[], Awaitable[Buffer]]) -> None:
        """Serve a long reply to admins at GET API_PREFIX + `path`, so that it can be resumed."""
        self._downloads["GET", API_PREFIX + path] = DownloadSource(create_body)

    async def answer(self, request: ControlRequest) -> ControlReply | Failed:
        try:
            if download := self._downloads.get((request.method, request.path)):
                require_role(request.identity, "admin")
                return await download.answer(request)
            result = await self._call_handler(request)
            if isinstance(result, bytes):
                return ControlReply(request.request_id, "application/octet-stream", result)
            if isinstance(result, str):
                return ControlReply(request.request_id, "text/plain", result.encode())
            return ControlReply(request.request_id, "application/json", msgspec.json.encode(result))
        except CutlayerError as error:
            return Failed(request.request_id, ErrorReply.from_error(error))
        except Exception:
            logger.exception("%s %r failed", request.method, request.path)
            return Failed(request.request_id, ErrorReply("error", "internal error; see the log"))

    def discard_retained_replies(self) -> None:
        """Call this after a leave, since a backup holds each client's label counts."""
        for download in self._downloads.values():
            download.discard_replies()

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
