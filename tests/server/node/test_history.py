"""Reported scores and the history on three servers, with restarts, a lost disk and a leave."""

import json

import pytest
from tensorboard.backend.event_processing.event_multiplexer import EventMultiplexer

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.errors import AuthenticationError, InvalidRequestError
from cutlayer.protocol.quality import QUALITY_PATH, QualityReport
from cutlayer.server.node.control.history import compute_rates
from cutlayer.server.node.control.quality import MAX_REPORTS_PER_MINUTE
from cutlayer.storage.history import FILE_NAME
from cutlayer.transport.connection import Connection
from tests.admin.harness import get_client_status, run_command
from tests.server.raw_http import open_connection


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("history"), 3) as local_cluster:
        wait_until(lambda: local_cluster.admin.get_status().feature_level >= 3)
        yield local_cluster


def report_accuracy(client, accuracy):
    client.report_quality(QualityReport(patient_count=50, accuracy=accuracy))


def read_history_files(cluster, index):
    paths = cluster.get_data_directory(index).glob(f"{FILE_NAME}*")
    try:
        return b"".join(path.read_bytes() for path in paths)
    except FileNotFoundError:  # The server has renamed or deleted a listed file.
        return read_history_files(cluster, index)


def read_event_files(directory):
    reader = EventMultiplexer().AddRunsFromDirectory(str(directory)).Reload()
    return {
        run: {tag: reader.Scalars(run, tag) for tag in tags["scalars"]}
        for run, tags in reader.Runs().items()
    }


def test_history_survives_failures_and_a_leave_erases_it(cluster, make_batch, tmp_path):
    directories = cluster.join_clients(["remaining", "../São João"])
    with Client(directories[0]) as remaining, Client(directories[1]) as leaving:
        for client, accuracy in ((remaining, 0.5), (leaving, 0.876543)):
            client.train_step(*make_batch())
            report_accuracy(client, accuracy)
        status = json.loads(run_command(cluster, "status", "--json"))
        assert {each["quality"]["accuracy"] for each in status["clients"]} == {0.5, 0.876543}
        assert status["quality"]["scores"]["accuracy"]["mean"] == pytest.approx(0.6882715)
        assert "accuracy 0.688 (lowest 0.500)" in run_command(cluster, "status")
        assert "0.877" in run_command(cluster, "history", "--client", leaving.name)
        export = ("history", "--all-clients", "--json", "--tensorboard", tmp_path)
        history = json.loads(run_command(cluster, *export).splitlines()[-1])
        runs = read_event_files(tmp_path)
        assert len(runs) == 3
        assert runs["clients/remaining"]["accuracy"][0].value == 0.5
        assert {"accuracy", "loss", "sample_count"} <= history["network"].keys()
        for metric, points in history["network"].items():
            expected = [(at, pytest.approx(value)) for at, value in points]
            assert [(each.wall_time, each.value) for each in runs["network"][metric]] == expected

        cluster.kill(2)
        report_accuracy(remaining, 0.625)
        leaving.leave()
        with pytest.raises(AuthenticationError):
            report_accuracy(leaving, 0.876543)

    def has_marker(index):
        content = read_history_files(cluster, index)
        return b"0.876543" in content or "São João".encode() in content

    wait_until(lambda: not has_marker(0) and not has_marker(1))
    assert has_marker(2)
    cluster.start(2)
    wait_until(lambda: not has_marker(2) and b"0.625" in read_history_files(cluster, 2))

    # Only server 2 keeps its history, and it was off when the last report arrived.
    for index in range(3):
        cluster.kill(index)
    for index in (0, 1):
        for path in cluster.get_data_directory(index).glob(f"{FILE_NAME}*"):
            path.unlink()
    (cluster.get_data_directory(1) / FILE_NAME).write_bytes(b"damaged" * 1000)
    for index in range(3):
        cluster.start(index)
    cluster.wait_until_healthy()
    wait_until(lambda: all(b"0.625" in read_history_files(cluster, index) for index in range(3)))
    assert cluster.admin.get_status().quality.scores["accuracy"].mean == 0.625
    after = cluster.admin.get_history(["remaining", "../São João"])
    assert after.clients["../São João"] == {}
    assert after.clients["remaining"]["accuracy"][-1][1] == 0.625
    assert [value for _, value in after.network["accuracy"]] == [0.5, 0.625]
    assert after.network["loss"][0][0] < status["quality"]["newest_reported_at"] + 10
    run_command(cluster, *export)
    assert read_event_files(tmp_path).keys() == {"network", "clients/remaining"}
    assert not any(map(has_marker, range(3)))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"accuracy": float("nan")}, "no score"),  # JSON has no NaN, so it is sent as null.
        ({"auroc": {"0": float("inf")}}, r"\$\.auroc"),
        ({"accuracy": 1.5}, r"\$\.accuracy"),
        ({"patient_count": 19}, r"\$\.patient_count"),
        ({"auroc": {"patient 17": 0.5}}, "class names"),
        ({"auroc": dict.fromkeys(map(str, range(65)), 0.5)}, "length <= 64"),
        ({"auroc": {"x" * 20_000: 0.5}}, "Content-Length"),
    ],
)
def test_invalid_report_is_refused(cluster, client, fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        client.report_quality(QualityReport(**{"patient_count": 50, "accuracy": 0.5} | fields))
    assert get_client_status(cluster, client.name).quality is None


def test_late_attempt_does_not_replace_a_later_report(cluster, state_directory, monkeypatch):
    async def record_exchange(connection, request):
        if request.path == QUALITY_PATH:
            bodies.append(request.body)
        return await exchange(connection, request)

    bodies, exchange = [], Connection.exchange
    monkeypatch.setattr(Connection, "exchange", record_exchange)
    for accuracy in (0.95, 0.55):
        with Client(state_directory) as client:
            report_accuracy(client, accuracy)
            name = client.name
    with open_connection(cluster, state_directory) as connection:
        connection.request("POST", f"/v1{QUALITY_PATH}", bodies[0])
        assert connection.getresponse().status == 200
    wait_until(lambda: get_client_status(cluster, name).quality.accuracy == 0.55)
    assert cluster.admin.get_history([name]).clients[name]["accuracy"][-1][1] == 0.55


def test_report_reaches_a_server_that_issues_no_stamps(cluster, client, monkeypatch):
    monkeypatch.setattr("cutlayer.client.quality.REPORT_STAMP_PATH", "/unknown")
    report_accuracy(client, 0.25)
    wait_until(lambda: get_client_status(cluster, client.name).quality)


def test_report_rate_is_limited(client):
    with pytest.raises(InvalidRequestError, match="reports in a minute"):
        for _ in range(2 * MAX_REPORTS_PER_MINUTE + 1):
            report_accuracy(client, 0.5)


def test_suspended_client_is_in_no_aggregate(cluster, client):
    report_accuracy(client, 0.0)
    assert cluster.admin.get_status().quality.scores["accuracy"].min == 0
    run_command(cluster, "suspend", client.name)
    quality = cluster.admin.get_status().quality
    assert quality is None or quality.scores["accuracy"].min > 0
    assert "no client is named" in run_command(cluster, "history", "--client", "?", exit_code=1)


def test_rates_are_means_between_points():
    totals = [(0, 0), (10, 100), (10.01, 132), (20, 300), (3620, 7500), (3630, 0)]
    assert compute_rates(totals) == [(10, 10), (20, 20), (3620, 2), (3630, 0)]
    assert compute_rates([]) == []
