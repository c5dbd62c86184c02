"""`recover` and `restore` with incomplete evidence: of older releases, damaged or missing."""

import shutil
import time

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.deployment.directories import write_config
from cutlayer.deployment.membership import RegistrySnapshot
from cutlayer.protocol.records import LedgerEntry
from cutlayer.storage.backup import Backup
from tests.admin.harness import read_backup, run_command
from tests.admin.test_recovery import replace_key


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("evidence")) as local_cluster:
        yield local_cluster


def test_recovered_cluster_starts_at_this_releases_feature_level(cluster, tmp_path):
    """Below level 3, a `suspend` would outrank the newer key of later evidence."""
    backup = read_backup(cluster, tmp_path / "backup")
    backup = replace(backup, version=replace(backup.version, feature_level=2))
    assert backup.prepare_recovery(backup.version.servers).version.feature_level >= 3


def remove_recovery_record(backup):
    """Return what release 0.5.0 would have written in place of `backup`."""
    return replace(backup, version=replace(backup.version, recoveries=msgspec.UNSET))


def test_backup_is_refused_if_a_recovery_by_release_0_5_0_lost_its_steps(tmp_path, make_batch):
    with LocalCluster(tmp_path / "cluster") as cluster:
        (state_directory,) = cluster.join_clients(["clinic"])
        with Client(state_directory) as client:
            for name in ("oldest", "recovered", "lost"):
                client.train_step(*make_batch())
                cluster_id = read_backup(cluster, tmp_path / name).cluster_id
        cluster.kill(0)
        run_command(cluster, "recover", tmp_path / "recovered", tmp_path / "new")
        path = tmp_path / "new" / "server-0" / "recovery"
        path.write_bytes(
            remove_recovery_record(Backup.decode(path.read_bytes(), cluster_id)).encode()
        )
        shutil.rmtree(cluster.get_server_directory(0))
        path.parent.rename(cluster.get_server_directory(0))
        cluster.start(0)
        cluster.wait_until_healthy()
        with Client(state_directory) as client:
            client.train_step(*make_batch())
            assert "could apply twice" in run_command(
                cluster, "restore", tmp_path / "lost", exit_code=1
            )
            run_command(cluster, "backup", tmp_path / "later")
            for _ in range(70):  # The ledger keeps 64 digests.
                client.train_step(*make_batch())
        assert "could apply twice" in run_command(
            cluster, "restore", tmp_path / "lost", exit_code=1
        )
        for name in ("oldest", "recovered", "later"):
            run_command(cluster, "restore", tmp_path / name)


def test_replaced_server_is_not_taken_for_a_recovery(cluster, client, make_batch, tmp_path):
    client.train_step(*make_batch())
    backup = remove_recovery_record(read_backup(cluster, tmp_path / "backup"))
    ledger = {name: LedgerEntry(step_id=1000) for name in backup.version.ledger}
    for number in (100, int((backup.created_at - 86400) * 100_000)):
        backup = replace(backup, version=replace(backup.version, number=number))
        later = number + 10**7
        backup.check_history(
            replace(backup.version, number=later, servers_revision=later, ledger=ledger)
        )


@pytest.mark.parametrize(
    ("lost_command", "has_key_version", "expected_state"),
    [
        ("invite", False, "active"),
        ("join", False, "active"),
        ("join", True, "active"),
        ("suspend", False, "suspended"),
    ],
)
def test_second_recovery_revokes_a_key_that_a_recovery_by_release_0_5_0_can_have_readmitted(
    cluster, client, tmp_path, lost_command, has_key_version, expected_state
):
    cluster.join_clients([bystander := f"{client.name}-peer"])
    older = read_backup(cluster, tmp_path / "older").version
    if lost_command == "invite":
        run_command(cluster, "invite", client.name, "--replace-key")
    else:
        replace_key(cluster, client.name, tmp_path / "new-key")
    if lost_command == "suspend":
        run_command(cluster, "suspend", client.name)
    newer = read_backup(cluster, tmp_path / "newer")

    def remove_versions(record):
        return replace(record, key_version=msgspec.UNSET, state_version=msgspec.UNSET)

    clients = {name: remove_versions(record) for name, record in newer.version.clients.items()}
    newer = replace(newer, version=replace(newer.version, clients=clients))
    (tmp_path / "newer").write_bytes(newer.encode())
    number = int((time.time() - 60) * 100_000)
    clients = {name: remove_versions(record) for name, record in older.clients.items()}
    for name in (bystander,) if lost_command == "invite" else (bystander, client.name):
        key_version = number if has_key_version else msgspec.UNSET
        clients[name] = replace(clients[name], changed_version=number, key_version=key_version)
    admin = shutil.copytree(cluster.admin_directory, tmp_path / "first" / "admin")
    write_config(admin / "membership.json", RegistrySnapshot(version=number, clients=clients))
    output = run_command(
        cluster, "recover", tmp_path / "newer", tmp_path / "second", "--admin", admin
    )
    content = (tmp_path / "second" / "server-0" / "recovery").read_bytes()
    records = Backup.decode(content, newer.cluster_id).version.clients
    assert (records[client.name].key_fingerprint, records[client.name].state) == (
        "",
        expected_state,
    )
    assert f"{client.name} has no valid key" in output
    assert records[bystander].key_fingerprint == older.clients[bystander].key_fingerprint


def test_recovery_with_a_clock_behind_its_evidence_is_refused(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    admin = shutil.copytree(cluster.admin_directory, tmp_path / "admin")
    number = int((time.time() + 3600) * 100_000)
    write_config(admin / "membership.json", RegistrySnapshot(version=number))
    arguments = (tmp_path / "backup", tmp_path / "new", "--admin", admin)
    assert "correct the clock" in run_command(cluster, "recover", *arguments, exit_code=1)
    assert not (tmp_path / "new").exists()


def test_evidence_is_not_modified_and_must_have_data(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    server = shutil.copytree(
        cluster.get_server_directory(0),
        tmp_path / "survivor",
        ignore=shutil.ignore_patterns("data"),
    )
    arguments = (tmp_path / "backup", tmp_path / "new", "--evidence", server)
    assert "--data-dir" in run_command(cluster, "recover", *arguments, exit_code=2)
    (server / "data" / "versions").mkdir(parents=True)
    (temporary_file := server / "data" / "versions" / ".snapshot.tmp").touch()
    run_command(cluster, "recover", *arguments)
    assert temporary_file.exists()


@pytest.mark.parametrize("damaged_file", ["snapshot", "invitation"])
def test_damaged_survivor_does_not_hide_a_retiring_key(tmp_path, make_batch, damaged_file):
    with LocalCluster(tmp_path / "cluster") as cluster:
        _, other_directory = cluster.join_clients(["stolen", "other"])
        versions = cluster.get_data_directory(0) / "versions"
        cluster_id = read_backup(cluster, tmp_path / "backup").cluster_id
        run_command(cluster, "invite", "stolen", "--replace-key")
        invitation_file = max(versions.glob("*.delta"))
        with Client(other_directory) as client:
            client.train_step(*make_batch())
        cluster.kill(0)
        (versions / "snapshot" if damaged_file == "snapshot" else invitation_file).write_bytes(b"0")
        if damaged_file == "snapshot":
            for path in versions.glob("*.delta"):
                if path < invitation_file:  # A later snapshot would have replaced these.
                    path.unlink()
        run_command(cluster, "recover", tmp_path / "backup", tmp_path / "new")
    content = (tmp_path / "new" / "server-0" / "recovery").read_bytes()
    clients = Backup.decode(content, cluster_id).version.clients
    assert clients["other"].key_fingerprint and not clients["stolen"].key_fingerprint
