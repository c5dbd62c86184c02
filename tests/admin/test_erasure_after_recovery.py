"""The new servers' confirmations do not stand for an old server that missed a leave."""

import json
import shutil

import pytest
from msgspec.structs import replace

from cutlayer.admin.dashboard.tables import create_client_row
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.deployment.directories import AdminDirectory
from cutlayer.server.node.control.erasure import build_report
from cutlayer.server.setup.recovery import create_recovery_directory
from tests.admin.harness import get_client_status, read_backup, recover_cluster, run_command


def wait_for_all_confirmations(cluster, name):
    def count_confirmations():
        return len(json.loads(run_command(cluster, "audit", name, "--json"))["erased_servers"])

    wait_until(lambda: count_confirmations() == cluster.server_count)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A stopped cluster whose server 2 confirmed the leave of "early", but not that of "late"."""
    directory = tmp_path_factory.mktemp("erasure")
    with LocalCluster(directory, 3, COUNTING_TASK_FILE) as cluster:
        cluster.join_clients(["early", "late"])
        run_command(cluster, "backup", directory / "first-backup")
        shutil.copytree(cluster.admin_directory, directory / "first-admin")
        run_command(cluster, "remove", "early")
        wait_for_all_confirmations(cluster, "early")
        cluster.kill(2)
        run_command(cluster, "remove", "late")
        backup = read_backup(cluster, directory / "backup")
        (directory / "old-backup").write_bytes(replace(backup, pending_erasures={}).encode())
        cluster.kill(0)
        cluster.kill(1)
        shutil.copytree(cluster.admin_directory, directory / "admin")
        shutil.copytree(cluster.get_data_directory(0) / "versions", directory / "data" / "versions")
        yield cluster


def list_replaced_servers(cluster, evidence_name, output_directory):
    directory = cluster.directory
    backup, _ = create_recovery_directory(
        output_directory,
        AdminDirectory(directory / "first-admin"),
        (directory / "first-backup").read_bytes(),
        evidence_paths=[directory / evidence_name],
    )
    return [set(build_report(backup.version, name).replaced_servers) for name in ("early", "late")]


@pytest.mark.parametrize("evidence_name", ["backup", "admin", "data"])
def test_each_kind_of_evidence_shows_the_confirmations(cluster, tmp_path, evidence_name):
    expected = [set(), {str(cluster.addresses[2])}]
    assert list_replaced_servers(cluster, evidence_name, tmp_path / "new") == expected


def test_backup_of_an_earlier_release_proves_no_confirmation(cluster, tmp_path):
    expected = [set(map(str, cluster.addresses))] * 2
    assert list_replaced_servers(cluster, "old-backup", tmp_path / "new") == expected


@pytest.mark.xfail(strict=True, reason="such a backup does not say which servers confirmed")
def test_backup_of_an_earlier_release_reopens_no_confirmed_erasure(cluster, tmp_path):
    early_servers, _ = list_replaced_servers(cluster, "old-backup", tmp_path / "new")
    assert early_servers == set()


def test_dashboard_names_the_unconfirmed_server_through_two_recoveries(cluster, tmp_path):
    backup_file = shutil.copy(cluster.directory / "backup", tmp_path)
    for directory_name in ("first", "second"):
        recover_cluster(cluster, backup_file, tmp_path / directory_name)
        flags = {}
        for name in ("early", "late"):
            wait_for_all_confirmations(cluster, name)
            flags[name] = create_client_row(get_client_status(cluster, name), None).flags
        assert flags == {
            "early": ["cache erased"],
            "late": ["keys destroyed", f"erasure pending on {cluster.addresses[2]}"],
        }
        run_command(cluster, "backup", backup_file)
