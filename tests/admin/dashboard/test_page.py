"""The page in headless Chromium, served by a dashboard whose cluster is scripted."""

import asyncio
import re
import threading
import time
import types

import pytest
from aiohttp.test_utils import TestServer
from playwright.sync_api import expect

from cutlayer.admin.dashboard import server
from cutlayer.admin.dashboard.series import Point, RecentSeries
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.quality import ClientQuality, HistoryReply, NetworkQuality, ScoreSummary
from cutlayer.protocol.releases import Release, ReleasesReply
from tests.admin.dashboard.statuses import (
    create_cache_score,
    create_client,
    create_server,
    create_server_with_clock,
    create_status,
)

MARKUP = "<img src=x onerror=document.title=1>"
HEALTHY = "Accepting batches: 3 of 3 servers healthy"


class ScriptedAdmin:
    """With `status` None no server answers. While `is_hung`, `get_status` does not return."""

    def __init__(self):
        self.router = types.SimpleNamespace(routes=[])
        self.status = create_status([create_client(f"Clinic {index}") for index in range(60)])
        self.releases = ReleasesReply(0, (), {}, 3)
        self.history = HistoryReply({}, {})
        self.history_requests = []
        self.is_hung = False

    async def get_status(self):
        while self.is_hung:
            await asyncio.sleep(0.01)
        if self.status is None:
            raise UnavailableError("connection refused")
        return self.status

    def create_failed_status(self, reason):
        servers = [create_server(index, healthy=False, report=None) for index in range(3)]
        return create_status(servers=servers, can_commit=False, problem=reason)

    async def call(self, method, path, body, reply_type, timeout):
        if not (self.status and self.status.can_commit):
            raise UnavailableError("no majority")
        if reply_type is HistoryReply:
            self.history_requests.append(body)
            return self.history
        return self.releases

    async def close(self):
        pass


@pytest.fixture
def admin(tmp_path, monkeypatch):
    """`open_page` opens its dashboard, which runs on a thread."""
    monkeypatch.setattr(server, "POLL_SECONDS", 0.05)
    scripted, loop = ScriptedAdmin(), asyncio.new_event_loop()
    dashboard = server.Dashboard(lambda: scripted, tmp_path / "token")
    http_server = TestServer(dashboard.application)
    thread = threading.Thread(target=loop.run_forever)
    thread.start()

    def open_page(page):
        asyncio.run_coroutine_threadsafe(http_server.start_server(), loop).result()
        page.clock.install()
        page.goto(f"{http_server.make_url('/')}#{dashboard.token}")

    scripted.open_page, scripted.server, scripted.token = open_page, http_server, dashboard.token
    yield scripted
    asyncio.run_coroutine_threadsafe(http_server.close(), loop).result()
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def get_cells(page, selector, row_index):
    return page.locator(f"{selector} tbody tr").nth(row_index).locator("td")


def expect_outdated_page(page):
    expect(page.get_by_role("status")).to_contain_text("out of date since")
    expect(get_cells(page, "#servers", 0)).to_have_text(["server-0:1", "unknown", *"\u2013" * 5])
    expect(page.locator("#clients")).to_contain_text("not current")
    assert not re.search(r"healthy|coordinator|\d samples/s", page.locator("body").inner_text())


def test_page_updates_while_text_is_selected_and_keeps_the_selection(admin, page):
    admin.open_page(page)
    get_cells(page, "#clients", 3).first.select_text()
    warnings = {"warnings": ("of a server", "of a client"), "client_warning_count": 1}
    admin.status = create_status(can_commit=False, problem="no majority", **warnings)
    expect(page.get_by_role("status")).to_contain_text("batches are refused")
    expect(page.locator("#warnings li")).to_have_text(["Cannot commit: no majority", "of a server"])
    assert page.evaluate("getSelection().toString()") == "Clinic 3"


def test_stalled_tunnel_makes_the_page_outdated_until_it_recovers(admin, page):
    admin.open_page(page)
    expect(page.get_by_role("status")).to_have_text(HEALTHY)
    stalled_routes = []
    page.route("**/data?*", lambda route: stalled_routes.append(route))
    with page.expect_request("**/data?*"):
        page.clock.run_for(2000)
    page.clock.run_for(9000)
    expect_outdated_page(page)
    page.unroute("**/data?*")
    page.clock.run_for(12_000)
    expect(page.get_by_role("status")).to_have_text(HEALTHY)


def test_hung_poll_makes_the_page_and_the_metrics_outdated(admin, page, monkeypatch):
    admin.open_page(page)
    expect(page.get_by_role("status")).to_have_text(HEALTHY)
    admin.is_hung = True
    monkeypatch.setattr(server, "time", types.SimpleNamespace(time=lambda: time.time() + 11))
    expect_outdated_page(page)
    headers = {"Authorization": f"Bearer {admin.token}"}
    assert page.request.get(str(admin.server.make_url("/metrics")), headers=headers).status == 503


def test_nothing_is_zero_when_no_server_has_answered(admin, page):
    admin.status = None
    admin.open_page(page)
    expect(page.get_by_role("status")).to_contain_text("no server answers")
    expect(get_cells(page, "#servers", 0)).to_have_text(
        ["server-0:1", "unreachable", *"\u2013" * 5]
    )
    expect(page.locator(".answer")).to_have_text(["Unknown"] * 4)
    assert not re.search(r"(?<![\w:-])0(?![\w:])", page.locator("body").inner_text())


def test_banner_stays_in_view_on_a_phone(admin, page):
    page.set_viewport_size({"width": 360, "height": 640})
    admin.open_page(page)
    expect(page.get_by_role("status")).to_have_text(HEALTHY)
    admin.status = None
    expect(page.get_by_role("status")).to_contain_text("Outage")
    get_cells(page, "#clients", 49).first.scroll_into_view_if_needed()
    assert page.evaluate("scrollY") > 1000
    expect(page.get_by_role("status")).to_be_in_viewport(ratio=1)
    assert page.evaluate("document.documentElement.scrollWidth") <= 360


def test_page_answers_the_three_questions_and_keeps_text_as_text(admin, page):
    now = time.time()
    scores = {
        "accuracy": create_cache_score(0.8, 0.05),
        "sensitivity": create_cache_score(0.3, 0.59),
    }
    quality = ClientQuality(patient_count=100, accuracy=0.9, reported_at=now - 3 * 86400)
    clients = [
        create_client(
            MARKUP, cache_scores=scores, scored_at=now - 400, forgotten=True, quality=quality
        ),
        create_client("__proto__", harm_share=0.8, labels_suspect=True),
        create_client("innocent", harm_share=0.1),
    ]
    summary = {"accuracy": ScoreSummary(0.9, 0.9, 0.85, 2)}
    network = NetworkQuality(2, 200, now, now, summary, {})
    admin.status = create_status(clients, quality=network, warnings=(MARKUP,))
    release = Release(MARKUP, "0" * 64, 1, 5, 1, 1, now - 7200, False, "")
    admin.releases = ReleasesReply(1, (release,), {MARKUP: [0, 2]}, 3)
    admin.history = HistoryReply(
        {"accuracy": [(now - 9000, 0.6), (now - 5000, 0.95)], "loss": [(now - 10, 0.4)]},
        {MARKUP: {"cache_sensitivity": [(now - 600, 0.89)]}},
    )
    admin.open_page(page)
    expect(page.locator("#quality .answer")).to_have_text("Accuracy 90.0%, up 30.0 points")
    expect(page.locator("#forgetting td")).to_have_text(
        [MARKUP, "sensitivity", "30.0%", "-59.0", "__proto__", "80%", "__proto__"]
    )
    expect(page.locator("#forgetting")).to_contain_text(re.compile("oldest score [67] min ago"))
    expect(get_cells(page, "#clients", 0)).to_contain_text([MARKUP, "90.0%", "3 d ago", "30.0%"])
    expect(page.locator("#quality")).to_contain_text("Some clinics are being forgotten")
    expect(page.locator("#releases td")).to_have_text([MARKUP, "2 h ago", "5", "2 of 3"])
    expect(page.locator("#warnings li")).to_have_text([MARKUP])
    expect(page.locator("#clients").get_by_label(re.compile("From 0.89 .* to 0.3"))).to_be_visible()
    loss_path = page.get_by_role("img", name="Training loss").locator("path")
    expect(loss_path).to_have_attribute("d", re.compile("M"))
    page.get_by_label("Period").select_option(label="Last hour")
    expect(page.locator("#quality .answer")).to_have_text("Accuracy 90.0%, down 5.0 points")
    assert (page.locator("img").count(), page.title()) == (0, "cutlayer")


def test_trend_loses_the_scores_of_a_clinic_that_leaves(admin, page):
    def set_scores(client_count, first_mean):
        admin.history = HistoryReply({"accuracy": [(now - 60, first_mean)]}, {})
        summary = {"accuracy": ScoreSummary(0.9, 0.9, 0.9, client_count)}
        admin.status = create_status(
            quality=NetworkQuality(client_count, 50, now, now, summary, {})
        )

    now = time.time()
    set_scores(2, 0.6)
    admin.open_page(page)
    expect(page.locator("#quality .answer")).to_contain_text("up 30.0 points")
    set_scores(1, 0.8)
    expect(page.locator("#quality")).to_contain_text("Mean of 1 clinic ")
    assert "up 30.0 points" not in page.locator("#quality").inner_text()
    expect(page.locator("#quality .answer")).to_contain_text("up 10.0 points")


def test_page_gets_50_of_10000_clinics_and_searches_and_sorts_all(admin, page):
    admin.status = create_status(
        create_client(f"São João {index}", last_step_id=index, loss=index)
        for index in range(10_000)
    )
    admin.open_page(page)
    rows = page.locator("#clients tbody tr")
    expect(rows).to_have_count(50)
    page.get_by_role("button", name="Next").click()
    expect(rows.first).to_contain_text("São João 50")
    page.locator("#clients").get_by_role("button", name="Loss").dblclick()
    expect(rows.first).to_contain_text("São João 9999")
    page.get_by_label("Search").fill("999 joao sao")
    expect(page.locator("#client-count")).to_have_text("19 of 10,000")
    expect(rows.last).to_contain_text("São João 999")
    assert max(len(request.clients) for request in admin.history_requests) == 50


def test_page_without_the_token_shows_no_data(admin, page):
    admin.open_page(page)
    page.goto("about:blank")
    page.goto(str(admin.server.make_url("/")))
    expect(page.get_by_role("status")).to_contain_text("open the whole address")
    assert "Clinic 0" not in page.content()


def test_forgetting_is_unknown_until_every_cached_clinic_is_scored(admin, page):
    scored = create_client("scored", cache_scores={"accuracy": create_cache_score(0.9, 0)})
    admin.status = create_status([scored, create_client("waiting", cached_samples=128)])
    admin.open_page(page)
    expect(page.locator("#forgetting .answer")).to_have_text("Unknown for 1 of 2 clinics")
    admin.status = create_status([scored])
    expect(page.locator("#forgetting .answer")).to_have_text("None detected")


@pytest.mark.parametrize("clock_error", [-7200, 7200])
def test_ages_do_not_depend_on_the_dashboards_clock(admin, page, clock_error):
    now = time.time() - clock_error
    servers = [create_server_with_clock(index, now + 86400 * (index == 0)) for index in range(3)]
    admin.status = create_status([create_client("training", seen_at=now - 1200)], servers)
    admin.releases = ReleasesReply(
        1, (Release("v1", "0" * 64, 1, 5, 1, 1, now - 1800, False, ""),), {"v1": [0]}, 3
    )
    admin.open_page(page)
    expect(get_cells(page, "#clients", 0).nth(8)).to_have_text("20 min ago")
    expect(get_cells(page, "#releases", 0).nth(1)).to_have_text("30 min ago")


def test_training_loss_is_shown_with_its_age(admin, page, monkeypatch):
    point = Point(time.time(), samples_per_second=100.0)
    monkeypatch.setattr(RecentSeries, "add_status", lambda self, *_: self.points.append(point))
    now = 1e9
    admin.status = create_status(servers=[create_server_with_clock(0, now)])
    admin.history = HistoryReply({"loss": [(now - 20, 0.4)]}, {})
    admin.open_page(page)
    expect(page.locator("#charts")).to_contain_text(
        re.compile(r"0.4 mean of last steps, 2\d s ago")
    )


def test_one_report_is_no_trend_and_a_resume_reloads_the_means(admin, page):
    def set_scores(state, points):
        admin.history = HistoryReply({"accuracy": points}, {})
        quality = NetworkQuality(1, 50, now, now, {"accuracy": ScoreSummary(0.9, 0.9, 0.9, 1)}, {})
        admin.status = create_status([create_client(state, state=state)], quality=quality)

    now = time.time()
    set_scores("suspended", [(now - 60, 0.9)])
    with page.expect_response("**/history"):
        admin.open_page(page)
    page.clock.run_for(2000)
    assert page.locator("#quality .answer").inner_text() == "Accuracy 90.0%"
    set_scores("active", [(now - 60, 0.6)])
    expect(get_cells(page, "#clients", 0).first).to_have_text("active")
    expect(page.locator("#quality .answer")).to_contain_text("up 30.0 points")


def test_two_equal_reports_are_shown_as_unchanged(admin, page):
    now = time.time()
    admin.history = HistoryReply({"accuracy": [(now - 120, 0.9), (now - 60, 0.9)]}, {})
    quality = NetworkQuality(1, 50, now, now, {"accuracy": ScoreSummary(0.9, 0.9, 0.9, 1)}, {})
    admin.status = create_status([create_client("clinic")], quality=quality)
    admin.open_page(page)
    expect(page.locator("#quality .answer")).to_have_text("Accuracy 90.0%, unchanged")
