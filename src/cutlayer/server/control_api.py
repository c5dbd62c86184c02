"""Routes the HTTP requests that are not batches. Workers forward them to the node."""

import logging
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

import msgspec

from cutlayer.protocol.api import API_PREFIX
from cutlayer.protocol.buffers import has_buffer
from cutlayer.protocol.errors import (
    AuthenticationError,
    CutlayerError,
    ErrorReply,
    FormatVersionError,
    InvalidRequestError,
)
from cutlayer.protocol.records import Identity, Role
from cutlayer.server.worker_messages import ControlReply, ControlRequest, Failed

Handler = Callable[[Identity, Any], Awaitable[object]]

logger = logging.getLogger(__name__)


class _Route(NamedTuple):
    role: Role
    handler: Handler
    request_type: type | None


def require_role(identity: Identity, role: Role) -> None:
    if role not in ("anonymous", identity.role):
        raise AuthenticationError(
            f"this request needs a certificate of role {role!r}; the caller is {identity.role!r}"
        )


class ControlApi:
    def __init__(self) -> None:
        self._routes: dict[tuple[str, str], _Route] = {}

    def add_route(
        self, method: str, path: str, role: Role, handler: Handler, request_type: type | None = None
    ) -> None:
        """Serve API_PREFIX + `path` to `role`; "anonymous" admits everyone.

        `handler` gets the caller's identity and the body: JSON decoded as `request_type`, or else
        bytes. It returns bytes, text or a value for JSON. A client's handler checks the registry.
        A `request_type` that has a Buffer is MessagePack.
        """
        self._routes[method, API_PREFIX + path] = _Route(role, handler, request_type)

    async def answer(self, request: ControlRequest) -> ControlReply | Failed:
        try:
            result = await self._call_handler(request)
        except CutlayerError as error:
            return Failed(request.request_id, ErrorReply.from_error(error))
        except Exception:
            logger.exception("%s %r failed", request.method, request.path)
            return Failed(request.request_id, ErrorReply("error", "internal error; see the log"))
        if isinstance(result, bytes | memoryview):
            return ControlReply(request.request_id, "application/octet-stream", result)
        if isinstance(result, str):
            return ControlReply(request.request_id, "text/plain", result.encode())
        return ControlReply(request.request_id, "application/json", msgspec.json.encode(result))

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
