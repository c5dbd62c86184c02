"""What a cluster that is recovered from an older backup knows of later events (P1, P7)."""

import contextlib
import shutil
from pathlib import Path

import msgspec
import pytest

from cutlayer import AuthenticationError, Client
from cutlayer.admin.dashboard.access import load_token
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import RevokeRequest
from cutlayer.protocol.records import LedgerEntry
from cutlayer.server.setup.initialize import create_cluster_directory
from cutlayer.storage.backup import Backup
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import get_client_status, read_backup, recover_cluster, run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("recovery")) as local_cluster:
        yield local_cluster


def replace_key(cluster, name, directory):
    Client.join(run_command(cluster, "invite", name, "--replace-key"), directory).close()


def test_revocation_after_a_redemption_fails(cluster, client, tmp_path):
    request = RevokeRequest(client.name, cluster.admin.get_status().version)
    replace_key(cluster, client.name, tmp_path)
    with pytest.raises(InvalidRequestError, match="before the revocation"):
        run_blocking(cluster.admin.async_admin.call("POST", "/admin/revoke", request, bool, 15))


def test_each_source_of_evidence_keeps_later_registry_changes(cluster, make_batch, tmp_path):
    names = ["removed", "suspended", "resumed", "new-key", "retiring-key", "revoked"]
    with Client(cluster.join_clients(names)[0]) as removed:
        removed.train_step(*make_batch())
    run_command(cluster, "suspend", "resumed")
    backup = read_backup(cluster, tmp_path / "older")
    stale_admin = shutil.copytree(cluster.admin_directory, tmp_path / "stale-admin")
    cluster.join_clients(["late", "late-removed"])
    replace_key(cluster, "new-key", tmp_path / "new-key")
    for arguments in (
        ("remove", "removed"),
        ("remove", "late-removed"),
        ("suspend", "suspended"),
        ("resume", "resumed"),
        ("invite", "revoked", "--replace-key"),
        ("revoke", "revoked"),
        ("invite", "retiring-key", "--replace-key"),
    ):
        run_command(cluster, *arguments)
    current_admin = shutil.copytree(cluster.admin_directory, tmp_path / "current-admin")
    expected = dict(read_backup(cluster, tmp_path / "newer").version.clients)
    del expected["late"]
    expected["retiring-key"] = msgspec.structs.replace(expected["retiring-key"], key_fingerprint="")
    cluster.stop(0)
    server = shutil.copytree(cluster.get_server_directory(0), tmp_path / "survivor")
    cluster.start(0)

    def recover_version(admin, *options):
        directory = tmp_path / "recovered"
        shutil.rmtree(directory, ignore_errors=True)
        run_command(cluster, "recover", tmp_path / "older", directory, "--admin", admin, *options)
        content = (directory / "server-0" / "recovery").read_bytes()
        return Backup.decode(content, backup.cluster_id).version

    assert recover_version(stale_admin).clients == backup.version.clients
    assert recover_version(current_admin).clients == expected
    for evidence in (current_admin, server, server / "data", tmp_path / "newer"):
        version = recover_version(stale_admin, "--evidence", evidence)
        assert version.clients == expected
        assert version.ledger["removed"] == LedgerEntry(step_id=1)
    server.rename(tmp_path / "server-0")
    assert recover_version(stale_admin).clients == expected
    cluster.wait_until_healthy()


def test_evidence_from_elsewhere_is_refused(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    create_cluster_directory(tmp_path / "other", cluster.addresses)
    (tmp_path / "other" / "server-0" / "data" / "versions").mkdir(parents=True)
    for name, message in {
        "admin": "is of cluster",
        "server-0": "is of cluster",
        "admin/task": "no client of the backup",
        "admin/admin.json": "not a backup",
    }.items():
        arguments = (tmp_path / "backup", tmp_path / "new", "--evidence", tmp_path / "other" / name)
        assert message in run_command(cluster, "recover", *arguments, exit_code=1)
    assert not (tmp_path / "new").exists()


def test_admin_directory_with_another_task_is_refused(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    admin = shutil.copytree(cluster.admin_directory, tmp_path / "admin")
    task_file = admin / "task" / "task.toml"
    task_file.write_text(task_file.read_text().replace("class_count = 10", "class_count = 11"))
    (admin / "task" / "layers.py").write_text("WIDTH = 1\n")
    arguments = (tmp_path / "backup", tmp_path / "new", "--admin", admin)
    output = run_command(cluster, "recover", *arguments, exit_code=1)
    assert "task.class_count is 11, not 10" in output and "code and files have digest" in output
    assert not (tmp_path / "new").exists()


def test_backup_with_lost_steps_is_not_restored(cluster, client, make_batch, tmp_path):
    for name in ("older", "newer"):
        client.train_step(*make_batch())
        run_command(cluster, "backup", tmp_path / name)
    recover_cluster(cluster, tmp_path / "older", tmp_path / "recovered")
    assert "apply twice" in run_command(cluster, "restore", tmp_path / "newer", exit_code=1)
    run_command(cluster, "restore", tmp_path / "older")
    assert get_client_status(cluster, client.name).last_step_id == 1


def test_backup_with_lost_steps_is_not_restored_once_their_ids_are_reused(
    cluster, client, make_batch, tmp_path
):
    client.train_step(*make_batch())
    run_command(cluster, "backup", tmp_path / "older")
    run_command(cluster, "resume", client.name)
    run_command(cluster, "backup", tmp_path / "same-steps")
    client.train_step(*make_batch())
    run_command(cluster, "backup", tmp_path / "newer")
    previous_number = client.get_session().recovery_number
    recover_cluster(cluster, tmp_path / "older", tmp_path / "recovered")
    assert client.get_session().recovery_number > previous_number
    assert client.train_step(*make_batch()).step_id == 2

    assert "apply twice" in run_command(cluster, "restore", tmp_path / "newer", exit_code=1)
    run_command(cluster, "restore", tmp_path / "same-steps")


def test_second_recovery_revokes_a_key_that_later_evidence_shows_as_retiring(
    cluster, client, tmp_path
):
    lost = tmp_path / "lost"
    backup = read_backup(cluster, tmp_path / "backup")
    stale_admin = shutil.copytree(cluster.admin_directory, lost / "stale")
    current_admin = shutil.copytree(cluster.admin_directory, lost / "current")
    run_command(cluster, "invite", client.name, "--replace-key", "--admin", current_admin)

    def recover_key(directory, *options):
        run_command(cluster, "recover", tmp_path / "backup", directory, *options)
        content = (directory / "server-0" / "recovery").read_bytes()
        return (
            Backup.decode(content, backup.cluster_id).version.clients[client.name].key_fingerprint
        )

    assert recover_key(tmp_path / "first", "--admin", stale_admin)
    options = ("--admin", tmp_path / "first" / "admin", "--evidence", current_admin)
    assert not recover_key(tmp_path / "second", *options)
    run_command(cluster, "revoke", client.name)


def test_second_recovery_keeps_the_new_key_of_a_client_that_the_first_dropped(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "older")
    cluster.join_clients(["dropped"])
    backup = read_backup(cluster, tmp_path / "newer")
    replace_key(cluster, "dropped", tmp_path / "new-key")
    expected = read_backup(cluster, tmp_path / "newest").version.clients["dropped"]
    admin = shutil.copytree(cluster.admin_directory, tmp_path / "lost" / "admin")
    first, second = tmp_path / "first", tmp_path / "second"
    run_command(cluster, "recover", tmp_path / "older", first, "--admin", admin)
    run_command(cluster, "recover", tmp_path / "newer", second, "--admin", first / "admin")
    recovered = Backup.decode((second / "server-0" / "recovery").read_bytes(), backup.cluster_id)
    assert recovered.version.clients["dropped"].key_fingerprint == expected.key_fingerprint


def test_state_directory_repeats_a_leave_that_the_cluster_lost(cluster, make_batch, tmp_path):
    running, restarted, removed = cluster.join_clients(["running", "restarted", "notified"])
    run_command(cluster, "backup", tmp_path / "backup")
    lost_admin = shutil.copytree(cluster.admin_directory, tmp_path / "lost-admin")
    run_command(cluster, "remove", "notified", "--admin", lost_admin)
    with Client(removed) as client:
        assert client.get_session().state == "left"
    with Client(restarted) as client:
        client.leave()
    running_client = Client(running)
    running_client.train_step(*make_batch())
    running_client.leave()
    cluster.wipe(0)
    (cluster.get_server_directory(0) / "recovery").unlink(missing_ok=True)
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
    for client in (running_client, Client(restarted), Client(removed)):
        name = client.name
        assert get_client_status(cluster, name).state == "active"
        with client, pytest.raises(AuthenticationError, match="has left"):
            client.train_step(*make_batch())
        status = get_client_status(cluster, name)
        assert (status.state, status.last_step_id) == ("left", 0)


def test_open_client_repeats_a_leave_of_another_process(cluster, client, make_batch, tmp_path):
    client.train_step(*make_batch())
    run_command(cluster, "backup", tmp_path / "backup")
    with Client(client.state_directory) as leaving_client:
        leaving_client.leave()
    cluster.wipe(0)
    (cluster.get_server_directory(0) / "recovery").unlink(missing_ok=True)
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
    assert get_client_status(cluster, client.name).state == "active"
    with pytest.raises(AuthenticationError, match="has left"):
        client.train_step(*make_batch())
    status = get_client_status(cluster, client.name)
    assert (status.state, status.last_step_id) == ("left", 1)


def test_erasure_keeps_its_time_through_two_recoveries(cluster, client, make_batch, tmp_path):
    client.train_step(*make_batch())
    report = client.leave()
    for name in ("first", "second"):
        run_command(cluster, "backup", tmp_path / f"{name}.backup")
        recover_cluster(cluster, tmp_path / f"{name}.backup", tmp_path / name)
        assert client.leave().unrecoverable_at == report.unrecoverable_at


def test_no_file_of_an_idle_server_keeps_label_counts_after_a_leave(
    cluster, client, make_batch, tmp_path
):
    client.train_step(*make_batch(64))
    marker = msgspec.msgpack.encode(client.get_session().label_counts)
    run_command(cluster, "backup", tmp_path / "backup")
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")

    def list_files_with_marker():
        """Return None if the server deleted a file during the search."""
        paths = filter(Path.is_file, cluster.get_server_directory(0).rglob("*"))
        with contextlib.suppress(FileNotFoundError):
            return {path.name for path in paths if marker in path.read_bytes()}

    wait_until(lambda: list_files_with_marker() == {"recovery", "snapshot"})
    client.leave()
    wait_until(lambda: list_files_with_marker() == set())
    cluster.kill(0)
    cluster.start(0)
    cluster.wait_until_healthy()
    assert get_client_status(cluster, client.name).state == "left"

    # The rewritten file proves that versions are missing, so the leave is not silently undone.
    cluster.wipe(0)
    cluster.start(0)
    wait_until(lambda: "ALARM" in cluster.admin.get_status(timeout=60).problem)
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "again")
    assert get_client_status(cluster, client.name).state == "left"


def test_a_cluster_that_lost_its_disk_does_not_replace_the_backup(tmp_path, make_batch):
    with LocalCluster(tmp_path / "cluster") as cluster:
        with Client(*cluster.join_clients(["clinic"])) as client:
            client.train_step(*make_batch())
        run_command(cluster, "backup", tmp_path / "backup")
        expected = (tmp_path / "backup").read_bytes()
        cluster.wipe(0)
        cluster.start(0)
        cluster.wait_until_healthy()
        assert "has seen version" in run_command(
            cluster, "backup", tmp_path / "backup", exit_code=1
        )
        assert (tmp_path / "backup").read_bytes() == expected


def test_recovery_keeps_the_dashboards_token(cluster, tmp_path):
    token = load_token(cluster.admin_directory / "dashboard-token")
    run_command(cluster, "backup", tmp_path / "backup")
    run_command(cluster, "recover", tmp_path / "backup", tmp_path / "new")
    assert load_token(tmp_path / "new" / "admin" / "dashboard-token") == token


def test_cluster_recovered_before_its_first_step_restarts_after_a_leave(tmp_path, make_batch):
    with LocalCluster(tmp_path / "cluster") as cluster:
        (state_directory,) = cluster.join_clients(["leaving"])
        cluster_id = read_backup(cluster, tmp_path / "backup").cluster_id
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        with Client(state_directory) as client:
            client.train_step(*make_batch())
            client.leave()
        path = cluster.get_server_directory(0) / "recovery"
        wait_until(lambda: Backup.decode(path.read_bytes(), cluster_id).first_record)
        cluster.kill(0)
        cluster.start(0)
        assert cluster.wait_until_healthy().batch_count == 1


def test_suspension_after_a_recovery_does_not_bring_a_replaced_key_back(tmp_path):
    with LocalCluster(tmp_path / "cluster") as cluster:
        wait_until(lambda: cluster.admin.get_status().feature_level >= 3)
        cluster.join_clients(["clinic"])
        run_command(cluster, "backup", tmp_path / "older")
        spare_admin = shutil.copytree(cluster.admin_directory, tmp_path / "spare" / "admin")
        replace_key(cluster, "clinic", tmp_path / "new-key")
        newer = read_backup(cluster, tmp_path / "newer")
        cluster.wipe(0)
        shutil.copy(spare_admin / "membership.json", cluster.admin_directory)
        recover_cluster(cluster, tmp_path / "older", tmp_path / "first")
        run_command(cluster, "suspend", "clinic")
        run_command(cluster, "recover", tmp_path / "newer", tmp_path / "second")
    content = (tmp_path / "second" / "server-0" / "recovery").read_bytes()
    record = Backup.decode(content, newer.cluster_id).version.clients["clinic"]
    expected_key = newer.version.clients["clinic"].key_fingerprint
    assert (record.state, record.key_fingerprint) == ("suspended", expected_key)
