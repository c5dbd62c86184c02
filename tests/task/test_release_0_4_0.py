"""A data directory, a backup and an export that release 0.4.0 wrote (write_release_0_4_0.py)."""

import contextlib
import shutil

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.admin.operations import restore_backup
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, write_config
from cutlayer.protocol.api import Route
from cutlayer.server.setup.recovery import create_recovery_directory
from cutlayer.transport.blocking import run_blocking
from cutlayer.transport.router import Router
from tests.task.normalized_task.normalized_tail import build_tail
from tests.task.write_release_0_4_0 import (
    BATCH_SIZE,
    FIXTURE_DIRECTORY,
    GAINS_AND_OFFSETS,
    STEP_COUNT,
    TASK_FILE,
    train_steps,
)

BACKUP = (FIXTURE_DIRECTORY / "backup").read_bytes()
PREDICTIONS = safetensors.torch.load_file(FIXTURE_DIRECTORY / "predictions.safetensors")


@pytest.fixture
def cluster(tmp_path):
    """A stopped server with the fixture's cluster ID. The fixture holds no certificates."""
    with LocalCluster(tmp_path, 1, TASK_FILE) as cluster:
        cluster.wipe(0)
        cluster_id = (FIXTURE_DIRECTORY / "cluster-id").read_text()
        server = ServerDirectory(cluster.get_server_directory(0))
        for directory in (server, AdminDirectory(cluster.admin_directory)):
            write_config(directory.config_file, replace(directory.config, cluster_id=cluster_id))
        yield cluster


@contextlib.contextmanager
def rejoin_clients(cluster):
    invitations = cluster.admin.invite(GAINS_AND_OFFSETS, replaces_key=True)
    with contextlib.ExitStack() as stack:
        yield {
            name: stack.enter_context(Client.join(invitation, cluster.directory / name))
            for name, invitation in invitations.items()
        }


def check_records(cluster, cached_sample_count):
    records = {
        client.name: (client.state, client.last_step_id, client.cached_samples)
        for client in cluster.wait_until_healthy().clients
    }
    assert records.pop("leaver")[0] == "left"
    assert records == dict.fromkeys(GAINS_AND_OFFSETS, ("active", STEP_COUNT, cached_sample_count))
    settings = cluster.admin.get_settings()
    assert (settings["merge.learning_rate"], settings["replay.ratio"]) == (0.02, 1.0)


def check_predictions(clients):
    for name, client in clients.items():
        outputs = client.predict(PREDICTIONS[f"{name}.activations"])
        torch.testing.assert_close(outputs, PREDICTIONS[f"{name}.outputs"], atol=1e-4, rtol=0)


def test_data_directory_opens_whole_and_restores_its_backup(cluster, monkeypatch):
    shutil.copytree(FIXTURE_DIRECTORY / "data", cluster.get_data_directory(0))
    # The stored files name the port on which they were written, which clients must not follow.
    routes = property(lambda _: [Route(cluster.addresses[0], 1.0)], lambda *_: None)
    monkeypatch.setattr(Router, "routes", routes, raising=False)
    cluster.start(0)
    check_records(cluster, STEP_COUNT * BATCH_SIZE)
    wait_until(lambda: cluster.admin.get_status().servers[0].gauges["cache_keys"] == 4)
    with rejoin_clients(cluster) as clients:
        check_predictions(clients)
        train_steps(clients, [STEP_COUNT])
        with pytest.raises(AssertionError):
            check_predictions(clients)
        run_blocking(restore_backup(cluster.admin.async_admin, BACKUP))
        check_predictions(clients)
    assert "skipped the replay" not in cluster.get_log_file(0).read_text()


def test_cluster_recovers_from_the_backup(cluster, tmp_path):
    admin_directory = AdminDirectory(cluster.admin_directory)
    create_recovery_directory(tmp_path / "new", admin_directory, BACKUP, cluster.addresses)
    shutil.rmtree(cluster.get_server_directory(0))
    shutil.move(tmp_path / "new/server-0", cluster.get_server_directory(0))
    cluster.start(0)
    check_records(cluster, 0)
    with rejoin_clients(cluster) as clients:
        check_predictions(clients)
        train_steps(clients, [STEP_COUNT])


def test_export_gives_the_predictions_of_the_median_client():
    tail = build_tail().eval()
    tail.load_state_dict(safetensors.torch.load_file(FIXTURE_DIRECTORY / "export.safetensors"))
    torch.testing.assert_close(tail(PREDICTIONS["plain.activations"]), PREDICTIONS["plain.outputs"])
