"""`cutlayer dashboard` against running clusters."""

import contextlib
import http.client
import re
import subprocess
import sys
import urllib.parse

import psutil
import pytest
from playwright.sync_api import expect

from cutlayer import Client
from cutlayer.admin.dashboard.access import load_token
from cutlayer.admin.erasure import remove_client
from cutlayer.admin.releases import create_release
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.processes import start_process
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.quality import QualityReport
from cutlayer.transport.blocking import run_blocking

MARKUP_NAME = "<img src=x onerror=document.title=1> & 診療所"


@contextlib.contextmanager
def run_dashboard(cluster):
    command = [sys.executable, "-m", "cutlayer", "dashboard", "--port", "0"]
    with start_process(
        [*command, "--admin", str(cluster.admin_directory)], stdout=subprocess.PIPE
    ) as process:
        try:
            process.url = process.stdout.readline().decode().split()[0]
            yield process
        finally:
            process.terminate()
        assert process.wait(30) == 0


def test_page_follows_training_an_erasure_and_an_outage(tmp_path, page, make_batch):
    urls, messages = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    with LocalCluster(tmp_path, 3) as cluster, run_dashboard(cluster) as dashboard:
        admin, banner = cluster.admin.async_admin, page.get_by_role("status")
        page.goto(dashboard.url)
        expect(banner).to_have_text("Accepting batches: 3 of 3 servers healthy")
        wait_until(lambda: cluster.admin.get_status().feature_level >= 3)
        with Client(*cluster.join_clients([MARKUP_NAME])) as client:
            client.train_step(*make_batch())
            for accuracy in (0.5, 0.75):
                client.report_quality(QualityReport(patient_count=50, accuracy=accuracy))
        run_blocking(create_release(admin, "first"))
        cells = page.locator("#clients tbody td")
        expect(cells).to_contain_text([MARKUP_NAME, "active", "75.0%", "s ago", "1"])
        expect(page.locator("#releases td")).to_contain_text(["first", "3 of 3"])
        page.reload()
        expect(page.locator("#quality .answer")).to_have_text("Accuracy 75.0%, up 25.0 points")
        for title in ("Held-out score", "Throughput", "Server latency", "Replica drift"):
            path = page.get_by_role("img", name=title).locator("path").first
            expect(path).to_have_attribute("d", re.compile("M"))
        assert messages == []

        cluster.kill(2)
        run_blocking(remove_client(admin, MARKUP_NAME, 60))
        pending = f"left; keys destroyed; erasure pending on {cluster.addresses[2]}"
        expect(cells.nth(1)).to_have_text(pending)
        expect(banner).to_have_text("Accepting batches: 2 of 3 servers healthy")

        cells.first.select_text()
        cluster.kill(1)
        expect(banner).to_have_text("Outage: batches are refused. 1 of 3 servers reachable.")
        rows = page.locator("#servers tbody tr")
        expect(rows).to_contain_text(["up, refusing batches", "unreachable", "unreachable"])
        expect(rows.last.locator("td")).to_contain_text(["\u2013"] * 5)
        expect(page.locator("#clients")).to_contain_text("not current")
    expect(banner).to_contain_text("out of date")
    assert all(url.startswith(dashboard.url.split("#")[0]) for url in urls)


def test_only_loopback_reads_with_the_token_are_served(cluster):
    def send_request(method, path, token, host="localhost:9000"):
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        headers = {"Host": host} | ({"Authorization": f"Bearer {token}"} if token else {})
        connection.request(method, path, headers=headers)
        with connection.getresponse() as response:
            return response.status, response.read()

    with run_dashboard(cluster) as dashboard:
        url = urllib.parse.urlsplit(dashboard.url)
        token, token_file = url.fragment, cluster.admin_directory / "dashboard-token"
        assert (token_file.read_text(), token_file.stat().st_mode & 0o777) == (token, 0o600)
        status, body = send_request("GET", "/metrics", token)
        assert (status, b"cutlayer_can_commit" in body) == (200, True)
        for method, path in (("GET", "/data"), ("GET", "/metrics"), ("POST", "/history")):
            for wrong_token in (None, token[:-1], "é"):
                assert send_request(method, path, wrong_token)[0] == 401
        for path in ("/", "/data", "/metrics", "/static/dashboard.js"):
            assert send_request("GET", path, token, "localhost.example")[0] == 403
        assert send_request("POST", "/data", token)[0] == 405
        assert send_request("POST", "/history", token)[0] == 400
        for query in ("sort=missing", "page=-1", f"search={'a' * 201}"):
            assert send_request("GET", f"/data?{query}", token)[0] == 400
        connections = psutil.Process(dashboard.pid).net_connections()
        assert [each.laddr.ip for each in connections if each.status == "LISTEN"] == ["127.0.0.1"]


def test_token_is_random_lasting_and_private(tmp_path):
    path = tmp_path / "token"
    assert load_token(path) == load_token(path) != load_token(tmp_path / "other")
    path.write_text("\n")
    with pytest.raises(InvalidRequestError, match="must hold 32 to 256"):
        load_token(path)
    path.chmod(0o644)
    with pytest.raises(InvalidRequestError, match="every user has access"):
        load_token(path)
    with pytest.raises(InvalidRequestError, match="pass another --token-file"):
        load_token(tmp_path / "missing" / "token")
