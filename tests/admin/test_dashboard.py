"""The dashboard in headless Chromium, against a running cluster."""

import http.client
import re
import shutil
import subprocess
import sys
import urllib.parse

import msgspec
import psutil
import pytest
from playwright.sync_api import expect, sync_playwright

from cutlayer import Client
from cutlayer.admin.dashboard.series import compute_point, estimate_latency_ms
from cutlayer.bench.cluster.processes import start_process
from cutlayer.protocol.api import (
    LATENCY_BOUNDS_SECONDS,
    ClientStatus,
    ServerReport,
    ServerStatus,
    StatusReply,
)

MARKUP_NAME = "<img src=x onerror=document.title=1> & 診療所"
TIMEOUT_MILLISECONDS = 60_000


@pytest.fixture(scope="module")
def dashboard(cluster):
    command = [sys.executable, "-m", "cutlayer", "dashboard", "--port", "0"]
    with start_process(
        [*command, "--admin", str(cluster.admin_directory)], stdout=subprocess.PIPE
    ) as process:
        process.url = process.stdout.readline().decode().split()[0]
        yield process
        process.terminate()
        assert process.wait(30) == 0


@pytest.fixture
def page():
    assert shutil.which("chromium"), "install chromium"
    expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page()
        browser.close()


def test_page_follows_training_and_keeps_names_as_text(cluster, dashboard, page, make_batch):
    urls, errors = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: errors.append(message.text))
    page.on("pageerror", errors.append)
    page.goto(dashboard.url)
    expect(page.locator("#servers tbody tr")).to_contain_text(["coordinator"])
    with Client(*cluster.join_clients([MARKUP_NAME])) as client:
        client.train_step(*make_batch())
    page.get_by_label("Search").fill("<IMG")
    cells = page.locator("#clients tbody td")
    percent = re.compile("%")
    expect(cells).to_have_text(
        [MARKUP_NAME, "active", re.compile("s ago"), "1", re.compile(r"\d"), percent, percent]
    )
    for title in ("Throughput", "Server latency", "Loss", "Replica drift"):
        expect(page.get_by_label(title).locator("path").first).to_have_attribute(
            "d", re.compile("M")
        )
    assert page.locator("img").count() == 0
    assert page.title() == "cutlayer"
    assert all(url.startswith(dashboard.url) for url in urls)
    assert errors == []


def test_page_searches_and_sorts_1000_clinics_and_shows_failures(cluster, dashboard, page):
    clients = [
        ClientStatus(f"Clinic {index}", "active", index, 0, 0.5, 0, 0, 1.0, 1.0, 0.0)
        for index in range(1000)
    ]
    status = StatusReply(False, "no majority", 1, 0, 0, (), tuple(clients), ("<b>warning</b>",))
    data = msgspec.json.encode({"time": 2.0, "status": status, "points": []})
    page.route("**/data", lambda route: route.fulfill(body=data))
    page.goto(dashboard.url)
    rows = page.locator("#clients tbody tr")
    expect(rows).to_have_count(1000)
    expect(page.get_by_role("status")).to_have_text("Cannot commit: no majority")
    expect(page.locator("#warnings li")).to_have_text(["<b>warning</b>"])
    page.get_by_label("Search").fill("clinic 99")
    expect(page.locator("#client-count")).to_have_text("11 of 1,000")
    page.locator("#clients").get_by_role("button", name="Steps").dblclick()
    expect(rows.first).to_contain_text("Clinic 999")
    page.route("**/data", lambda route: route.abort())
    expect(page.get_by_role("status")).to_contain_text("out of date")


def test_only_loopback_reads_are_served(dashboard):
    address = urllib.parse.urlsplit(dashboard.url).netloc

    def send_request(method, path, host):
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request(method, path, headers={"Host": host})
        with connection.getresponse() as response:
            return response.status, response.read()

    status, body = send_request("GET", "/metrics", "localhost:9000")
    assert status == 200
    assert b"cutlayer_can_commit" in body
    for path in ("/", "/data", "/metrics", "/static/dashboard.js"):
        assert send_request("GET", path, "localhost.example")[0] == 403
    assert send_request("POST", "/data", address)[0] == 405
    connections = psutil.Process(dashboard.pid).net_connections()
    assert [each.laddr.ip for each in connections if each.status == "LISTEN"] == ["127.0.0.1"]


def test_point_ignores_a_restarted_server():
    def create_status(sample_count, *step_counts):
        servers = []
        for count in step_counts:
            counts = (0, count, *[0] * (len(LATENCY_BOUNDS_SECONDS) - 2))
            report = ServerReport("", False, 0.0, counts, 0.0, 0, drift=0.02)
            servers.append(ServerStatus("", True, False, 0, "", 0, {}, report))
        return StatusReply(True, "", 0, 0, sample_count, tuple(servers), ())

    point = compute_point(create_status(100, 10, 50), create_status(500, 20, 1), 0.0, 2.0)
    assert (point.samples_per_second, point.drift_percent) == (200, 2)
    assert point.latency_p50_ms == pytest.approx(17.5)
    assert estimate_latency_ms([0] * (len(LATENCY_BOUNDS_SECONDS) - 1) + [3], 0.99) == 5000
