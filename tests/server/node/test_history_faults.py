"""One server's damaged history file or wrong clock harms neither the other servers nor training."""

import contextlib
import sqlite3
import time

import pytest

from cutlayer import Admin, Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.storage.history import FILE_NAME, HistoryPoint, HistoryStore
from tests.admin.harness import get_client_status
from tests.server.node.test_history import read_history_files, report_accuracy
from tests.server.node.test_wrong_clock import build_clock_prefix

DAY = 86400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("history_faults"), 3) as local_cluster:
        yield local_cluster


@contextlib.contextmanager
def edit_history_file(cluster, index):
    cluster.kill(index)
    with contextlib.closing(sqlite3.connect(cluster.get_data_directory(index) / FILE_NAME)) as file:
        yield file
        file.commit()
    cluster.start(index)
    cluster.wait_until_healthy(60)


def read_history(cluster, index, name):
    with Admin(cluster.admin_directory) as admin:
        router = admin.async_admin.router
        router.routes = [router.routes[index]]
        return admin.get_history(name)


def test_damaged_points_are_replaced_and_not_copied(cluster, client):
    report_accuracy(client, 0.625)
    wait_until(lambda: b"0.625" in read_history_files(cluster, 2))
    with edit_history_file(cluster, 2) as file:
        file.execute("UPDATE points SET kind = 'repost' WHERE kind = 'report'")
        file.execute("UPDATE points SET time = time + 0.01, content = '{\"accuracy\":0.125}'")
    wait_until(lambda: b"0.125" not in read_history_files(cluster, 2))
    for index in range(3):
        series = read_history(cluster, index, client.name).clients[client.name]
        assert [value for _, value in series["accuracy"]] == [0.625]


def test_single_server_loses_only_its_damaged_point(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        for directory in cluster.join_clients(["intact", "damaged"]):
            with Client(directory) as client:
                report_accuracy(client, 0.625)
        with edit_history_file(cluster, 0) as file:
            file.execute(
                "UPDATE points SET content = '{\"accuracy\":0.125}' WHERE client = 'damaged'"
            )
        clients = cluster.admin.get_history(["intact", "damaged"], metrics="accuracy").clients
        assert [value for _, value in clients["intact"]["accuracy"]] == [0.625]
        assert not clients["damaged"]
        assert b"0.125" not in read_history_files(cluster, 0)


def test_single_server_keeps_its_history_without_the_schema_page(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        with Client(*cluster.join_clients(["clinic"])) as client:
            report_accuracy(client, 0.625)
        cluster.kill(0)
        HistoryStore(cluster.get_data_directory(0)).close()  # Checkpoints the WAL's schema page.
        with (cluster.get_data_directory(0) / FILE_NAME).open("r+b") as file:
            file.write(bytes(4096))
        cluster.start(0)
        cluster.wait_until_healthy(60)
        series = cluster.admin.get_history("clinic").clients["clinic"]
        assert [value for _, value in series.get("accuracy", ())] == [0.625]


def test_unusable_file_is_a_warning(cluster, client, make_batch):
    def list_warnings():
        return [each for each in cluster.admin.get_status().warnings if FILE_NAME in each]

    with edit_history_file(cluster, 2) as file:
        file.execute("PRAGMA user_version = 99")
    wait_until(list_warnings)
    assert "format version 99" in list_warnings()[0]
    client.train_step(*make_batch())
    for path in cluster.get_data_directory(2).glob(f"{FILE_NAME}*"):
        path.unlink()
    wait_until(lambda: not list_warnings())


def test_wrong_clock_neither_dates_nor_expires_points(cluster, state_directory, client_name):
    cluster.kill(2)
    with contextlib.closing(HistoryStore(cluster.get_data_directory(2))) as store:
        old_point = HistoryPoint("scores", client_name, time.time() - 365 * DAY, '{"accuracy":0.5}')
        store.add_points([old_point])
    cluster.command_prefixes[2] = build_clock_prefix("+10d")
    cluster.start(2)
    cluster.wait_until_healthy()
    with Client(state_directory, addresses=[cluster.addresses[2]] * 3) as client:
        report_accuracy(client, 0.75)
    history = read_history(cluster, 2, client_name)
    series = history.clients[client_name]["accuracy"]
    assert [value for _, value in series] == [0.5, 0.75]
    assert max(series[-1][0], history.network["sample_count"][-1][0]) < time.time()


def test_report_has_the_true_time_after_a_majority_of_clocks_was_ahead(
    cluster, state_directory, client_name
):
    wait_until(lambda: cluster.admin.get_status().feature_level >= 4)
    for prefix, accuracy in ((build_clock_prefix("+1d"), 0.5), ([], 0.75)):
        for index in (1, 2):
            cluster.kill(index)
            cluster.command_prefixes[index] = prefix
            cluster.start(index)
        cluster.wait_until_healthy(60)
        with Client(state_directory) as client:
            report_accuracy(client, accuracy)
        quality = get_client_status(cluster, client_name).quality
        assert quality.accuracy == accuracy
        assert (quality.reported_at > time.time()) == bool(prefix)
    for index in range(3):
        series = read_history(cluster, index, client_name).clients[client_name]
        assert series["accuracy"] == [(quality.reported_at, 0.75)]
