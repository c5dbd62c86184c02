"""A data directory and a backup that release 0.3.0 wrote (write_release_fixture.py)."""

import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
import xxhash
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.admin.operations import restore_backup
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, write_config
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.server.node.local_task import LocalTask
from cutlayer.server.node.node import Node
from cutlayer.server.setup.initialize import create_cluster_directory
from cutlayer.server.setup.recovery import create_recovery_directory
from cutlayer.storage.backup import Backup
from cutlayer.transport.blocking import run_blocking
from tests.task.task_harness import TASK_FILE, edit_file, read_weight, train_step

FIXTURE_DIRECTORY = Path(__file__).with_name("release_0_3_0")
BACKUP = (FIXTURE_DIRECTORY / "backup").read_bytes()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A stopped server with the fixture's cluster ID. The fixture holds no keys."""
    with LocalCluster(tmp_path_factory.mktemp("migration"), 1, TASK_FILE) as cluster:
        cluster.kill(0)
        cluster_id = (FIXTURE_DIRECTORY / "cluster-id").read_text()
        server = ServerDirectory(cluster.get_server_directory(0))
        for directory in (server, AdminDirectory(cluster.admin_directory)):
            write_config(directory.config_file, replace(directory.config, cluster_id=cluster_id))
        yield cluster


def replace_stored_addresses(snapshot_file, addresses):
    """Clients would otherwise be sent to the port on which the fixture was written."""
    stored = snapshot_file.read_bytes()
    content = msgspec.msgpack.encode(msgspec.msgpack.decode(stored[12:]) | {"servers": addresses})
    snapshot_file.write_bytes(stored[:4] + xxhash.xxh3_64_digest(content, seed=1) + content)


def check_training_continues(cluster, client_name):
    cluster.start(0)
    (early,) = cluster.wait_until_healthy().clients
    assert (early.name, early.last_step_id, read_weight(cluster)) == ("early", 3, 3.0)
    cluster.admin.configure({"merge.learning_rate": 0.5})
    with Client(cluster.join_clients([client_name])[0]) as client:
        train_step(client)
        cluster.kill(0)
        cluster.start(0)
        cluster.wait_until_healthy()
        train_step(client)
    assert read_weight(cluster) == 4.0


def test_data_directory_opens_with_its_own_task_and_restores_its_backup(cluster):
    cluster.wipe(0)
    shutil.copytree(FIXTURE_DIRECTORY / "data", cluster.get_data_directory(0))
    replace_stored_addresses(cluster.get_data_directory(0) / "versions/snapshot", cluster.addresses)
    with edit_file(cluster.get_server_directory(0) / "task/task.toml", '"sum"', '"muon"'):
        cluster.start(0)
        wait_until(lambda: not cluster.is_running(0), 120)
    assert "its tail and merge.rule need a state of" in cluster.get_log_file(0).read_text()
    check_training_continues(cluster, "upgraded")
    run_blocking(restore_backup(cluster.admin.async_admin, BACKUP))
    assert read_weight(cluster) == 3.0


def test_trained_tail_has_no_finding_offsets_before_its_task_is_committed(tmp_path):
    task_file = REFERENCE_TASK_FILE.with_name("multilabel_task.toml")
    create_cluster_directory(tmp_path / "cluster", [ServerAddress("127.0.0.1", 1000)], task_file)
    directory = ServerDirectory(tmp_path / "cluster" / "server-0")
    local_task = LocalTask(directory, tmp_path)
    version = Backup.decode(BACKUP, (FIXTURE_DIRECTORY / "cluster-id").read_text()).version
    node = Mock(local_task=local_task, driver=Mock(version=version))
    assert version.task is None and not Node.task.fget(node).task.finding_offsets
    assert Node.task.fget(node).clinic.wire_format == "int4"
    node.driver.version = replace(version, batch_count=0)
    assert Node.task.fget(node).task.finding_offsets
    assert Node.task.fget(node).clinic.wire_format == "sparse"
    committed = local_task.select_record(version)
    assert not local_task.list_ignored_edits(committed)
    with directory.task_file.open("a") as file:
        file.write('\n[clinic]\nwire_format = "sparse"\n')
    assert "the cluster uses" in local_task.list_ignored_edits(committed)[0]


def test_cluster_recovers_from_the_backup(cluster, tmp_path):
    cluster.kill(0)
    admin_directory = AdminDirectory(cluster.admin_directory)
    create_recovery_directory(tmp_path, admin_directory, BACKUP, cluster.addresses)
    shutil.rmtree(cluster.get_server_directory(0))
    shutil.move(tmp_path / "server-0", cluster.get_server_directory(0))
    check_training_continues(cluster, "recovered")
