"""Who may read the dashboard: requests to a loopback host that have its token."""

import os
import re
import secrets
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.system.files import write_atomically

# Any port is accepted, because an SSH tunnel may use another.
_LOOPBACK_HOST = re.compile(r"(localhost|127\.0\.0\.1|\[::1\])(:\d+)?", re.IGNORECASE)
_TOKEN = re.compile(rb"[\w-]{32,256}")
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def load_token(token_file: Path) -> str:
    """Create `token_file` if it is missing. Prometheus needs the same token after a restart."""
    if not token_file.exists():
        try:
            write_atomically(token_file, secrets.token_urlsafe(32).encode())
        except OSError as error:
            raise InvalidRequestError(
                f"cannot create {token_file}: {error.strerror}; pass another --token-file"
            ) from error
    if os.name == "posix" and token_file.stat().st_mode & 0o007:
        raise InvalidRequestError(
            f"every user has access to the token in {token_file}; delete it to get a new one"
        )
    token = token_file.read_bytes().strip()
    if not _TOKEN.fullmatch(token):
        raise InvalidRequestError(
            f"{token_file} must hold 32 to 256 letters, digits, - or _; delete it to get a new one"
        )
    return token.decode()


def create_access_check(token: str) -> Middleware:
    """The token is a header, since a browser would send a cookie to every port of the host."""
    expected = f"Bearer {token}".encode()

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not _LOOPBACK_HOST.fullmatch(request.headers.get("Host", "")):
            raise web.HTTPForbidden(text="the Host header must be localhost or 127.0.0.1")
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        is_public = request.match_info.route.name in ("page", "static")  # They hold no data.
        if not (is_public or secrets.compare_digest(authorization, expected)):
            raise web.HTTPUnauthorized(
                headers={"WWW-Authenticate": "Bearer"},
                text="the token is missing or wrong; open the whole address that `cutlayer "
                "dashboard` printed, or send its token file's content as a bearer token",
            )
        response = await handler(request)
        response.headers.update(_HEADERS)
        return response

    return check_access
