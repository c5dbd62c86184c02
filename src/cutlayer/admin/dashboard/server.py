"""Polls the cluster's status, and serves it to a browser and to Prometheus."""

import asyncio
import contextlib
import re
import socket
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cutlayer.admin.client import AsyncAdmin
from cutlayer.admin.dashboard.series import Point, compute_point
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.metrics import format_metrics

POLL_SECONDS = 2.0
HISTORY_SECONDS = 3600.0

_STATIC_DIRECTORY = Path(__file__).with_name("static")
# Any port is accepted, because an SSH tunnel may use another.
_LOOPBACK_HOST = re.compile(r"(localhost|127\.0\.0\.1|\[::1\])(:\d+)?", re.IGNORECASE)
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class Dashboard:
    """Requests are answered from the last poll, so viewers add no load to the cluster."""

    def __init__(self, admin: AsyncAdmin) -> None:
        self._admin = admin
        self._status = admin.create_failed_status("no server has answered yet")
        self._points: deque[Point] = deque(maxlen=int(HISTORY_SECONDS / POLL_SECONDS))
        self.application = web.Application(middlewares=[_check_host])
        self.application.router.add_get("/", _get_page)
        self.application.router.add_get("/data", self._get_data)
        self.application.router.add_get("/metrics", self._get_metrics)
        self.application.router.add_static("/static", _STATIC_DIRECTORY)

    async def poll_status(self) -> None:
        """Run until cancelled."""
        previous_time = time.monotonic()
        while True:
            previous = self._status
            try:
                self._status = await self._admin.get_status()
            except CutlayerError as error:
                self._status = self._admin.create_failed_status(str(error))
            now = time.monotonic()
            point = compute_point(previous, self._status, time.time(), now - previous_time)
            self._points.append(point)
            previous_time = now
            await asyncio.sleep(POLL_SECONDS)

    async def _get_data(self, request: web.Request) -> web.Response:
        data = {"time": time.time(), "status": self._status, "points": list(self._points)}
        return web.Response(body=msgspec.json.encode(data), content_type="application/json")

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(text=format_metrics(self._status))


async def _get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC_DIRECTORY / "index.html")


@web.middleware
async def _check_host(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse other hosts, so that a site cannot read the data by resolving to 127.0.0.1."""
    if not _LOOPBACK_HOST.fullmatch(request.headers.get("Host", "")):
        raise web.HTTPForbidden(text="the Host header must be localhost or 127.0.0.1")
    response = await handler(request)
    response.headers.update(_HEADERS)
    return response


def run_dashboard(admin_directory: Path, port: int, report_url: Callable[[str], None]) -> None:
    """Serve until SIGINT or SIGTERM. With `port` 0 the system chooses one."""
    admin = AsyncAdmin(admin_directory)
    dashboard = Dashboard(admin)

    async def poll_in_background(application: web.Application) -> AsyncIterator[None]:
        polling = asyncio.create_task(dashboard.poll_status())
        yield
        polling.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await polling
        await admin.close()

    dashboard.application.cleanup_ctx.append(poll_in_background)
    with socket.create_server(("127.0.0.1", port)) as listener:
        report_url(f"http://127.0.0.1:{listener.getsockname()[1]}/")
        web.run_app(dashboard.application, sock=listener, print=None, access_log=None)
