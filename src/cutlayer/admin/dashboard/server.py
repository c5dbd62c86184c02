"""Polls the cluster, and serves its status to a browser and to Prometheus."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
from aiohttp import web

from cutlayer.admin.client import STATUS_TIMEOUT_SECONDS, AsyncAdmin
from cutlayer.admin.dashboard.access import create_access_check, load_token
from cutlayer.admin.dashboard.overview import Overview, summarize_status
from cutlayer.admin.dashboard.series import RecentSeries
from cutlayer.admin.dashboard.tables import ClientQuery, ClientRow, list_server_rows, select_page
from cutlayer.admin.releases import list_releases
from cutlayer.protocol.api import StatusReply
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.metrics import format_metrics
from cutlayer.protocol.quality import HISTORY_PATH, HistoryReply, HistoryRequest
from cutlayer.protocol.releases import ReleasesReply

POLL_SECONDS = 2.0
MAX_AGE_SECONDS = 10.0
"""An older status is out of date. This exceeds POLL_SECONDS plus STATUS_TIMEOUT_SECONDS."""
HISTORY_TIMEOUT_SECONDS = 20.0

_STATIC_DIRECTORY = Path(__file__).with_name("static")


class Dashboard:
    """Requests are answered from the last poll, except those for the history.

    Status, releases and history each have a connection, so that none delays another.
    """

    def __init__(self, create_admin: Callable[[], AsyncAdmin], token_file: Path) -> None:
        self._status_admin, self._release_admin = create_admin(), create_admin()
        self._history_admin = create_admin()
        self._status = self._status_admin.create_failed_status("no server has answered yet")
        self._status_time: float | None = None
        self._series = RecentSeries()
        self._overview: Overview | None = None
        self._client_rows: list[ClientRow] = []
        self._releases: ReleasesReply | None = None
        self._releases_time = 0.0
        self.token = load_token(token_file)
        self.application = web.Application(middlewares=[create_access_check(self.token)])
        self.application.cleanup_ctx.append(self._poll_in_background)
        self.application.router.add_get("/", _get_page, name="page")
        self.application.router.add_static("/static", _STATIC_DIRECTORY, name="static")
        self.application.router.add_get("/data", self._get_data)
        self.application.router.add_post("/history", self._get_history)
        self.application.router.add_get("/metrics", self._get_metrics)

    async def _poll_in_background(self, application: web.Application) -> AsyncIterator[None]:
        tasks = [asyncio.create_task(poll()) for poll in (self._poll_status, self._poll_releases)]
        yield
        for task in tasks:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
        for admin in (self._status_admin, self._release_admin, self._history_admin):
            await admin.close()

    async def _poll_status(self) -> None:
        while True:
            try:
                status = await self._status_admin.get_status()
            except (CutlayerError, OSError) as error:
                status = self._status_admin.create_failed_status(str(error))
            self._record_status(status, time.time())
            await asyncio.sleep(POLL_SECONDS)

    def _record_status(self, status: StatusReply, now: float) -> None:
        self._status, self._status_time = status, now
        self._series.add_status(status, now)
        if status.can_commit:
            self._overview, self._client_rows = summarize_status(status, now)
            # Only a status carries a change of the servers' addresses.
            for admin in (self._release_admin, self._history_admin):
                admin.router.routes = self._status_admin.router.routes

    async def _poll_releases(self) -> None:
        while True:
            with contextlib.suppress(CutlayerError):
                self._releases = await list_releases(self._release_admin, STATUS_TIMEOUT_SECONDS)
                self._releases_time = time.time()
            await asyncio.sleep(POLL_SECONDS)

    async def _get_data(self, request: web.Request) -> web.Response:
        try:
            query = msgspec.convert(dict(request.query), ClientQuery, strict=False)
        except msgspec.ValidationError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        status = self._status
        # Without a majority, warnings about clients rest on a part of the scores.
        omitted_count = 0 if status.can_commit else status.client_warning_count
        return _create_json_response(
            {
                "time": time.time(),
                "status_time": self._status_time,
                "max_age_seconds": MAX_AGE_SECONDS,
                "can_commit": status.can_commit,
                "problem": status.problem,
                "warnings": status.warnings[: len(status.warnings) - omitted_count],
                "servers": list_server_rows(status),
                "points": list(self._series.points),
                "overview": self._overview,
                "clients": select_page(self._client_rows, query),
                "releases": self._releases,
                "releases_time": self._releases_time,
            }
        )

    async def _get_history(self, request: web.Request) -> web.Response:
        try:
            query = msgspec.json.decode(await request.read(), type=HistoryRequest)
            history = await self._history_admin.call(
                "POST", HISTORY_PATH, query, HistoryReply, HISTORY_TIMEOUT_SECONDS
            )
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        except CutlayerError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        return _create_json_response(history)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        if self._status_time and abs(time.time() - self._status_time) > MAX_AGE_SECONDS:
            raise web.HTTPServiceUnavailable(text=f"the status is over {MAX_AGE_SECONDS:g} s old")
        return web.Response(text=await asyncio.to_thread(format_metrics, self._status))


async def _get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC_DIRECTORY / "index.html")


def _create_json_response(value: object) -> web.Response:
    response = web.Response(body=msgspec.json.encode(value), content_type="application/json")
    response.enable_compression()
    return response


def run_dashboard(
    admin_directory: Path, port: int, token_file: Path, report_url: Callable[[str], None]
) -> None:
    """Serve until SIGINT or SIGTERM. With `port` 0 the system chooses one."""
    dashboard = Dashboard(lambda: AsyncAdmin(admin_directory), token_file)
    with socket.create_server(("127.0.0.1", port)) as listener:
        report_url(f"http://127.0.0.1:{listener.getsockname()[1]}/#{dashboard.token}")
        web.run_app(dashboard.application, sock=listener, print=None, access_log=None)
