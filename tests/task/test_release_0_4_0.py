"""Data directories, backups and exports that 0.4.0 and 0.5.0 wrote (write_release_*.py)."""

import contextlib
import shutil

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.admin.operations import restore_backup
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.clinic.offline_model import is_offset_setting_missing, load_export
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, write_config
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.api import Route
from cutlayer.protocol.task import ClinicSettings, TaskSettings
from cutlayer.server.setup.recovery import create_recovery_directory
from cutlayer.storage import history
from cutlayer.transport.blocking import run_blocking
from cutlayer.transport.router import Router
from tests.admin.harness import run_command
from tests.task import write_release_0_5_0
from tests.task.normalized_task.normalized_tail import build_tail
from tests.task.write_release_0_4_0 import (
    BATCH_SIZE,
    FIXTURE_DIRECTORY,
    GAINS_AND_OFFSETS,
    STEP_COUNT,
    TASK_FILE,
    create_batch,
    train_steps,
)


@pytest.fixture(
    params=[FIXTURE_DIRECTORY, write_release_0_5_0.FIXTURE_DIRECTORY], ids=["0.4", "0.5"]
)
def fixture_directory(request):
    return request.param


@pytest.fixture
def predictions(fixture_directory):
    return safetensors.torch.load_file(fixture_directory / "predictions.safetensors")


@pytest.fixture
def cluster(tmp_path, fixture_directory):
    """A stopped server with the fixture's cluster ID. The fixture holds no certificates."""
    with LocalCluster(tmp_path, 1, TASK_FILE) as cluster:
        cluster.wipe(0)
        cluster_id = (fixture_directory / "cluster-id").read_text()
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


def read_weights(cluster):
    tensors = safetensors.torch.load(cluster.admin.export())
    return {name: tensor for name, tensor in tensors.items() if tensor.is_floating_point()}


def check_predictions(clients, predictions):
    for name, client in clients.items():
        outputs = client.predict(predictions[f"{name}.activations"])
        torch.testing.assert_close(outputs, predictions[f"{name}.outputs"], atol=1e-4, rtol=0)


def test_data_directory_opens_whole_and_restores_its_backup(
    cluster, fixture_directory, predictions, monkeypatch
):
    shutil.copytree(fixture_directory / "data", cluster.get_data_directory(0))
    # The stored files name the port on which they were written, which clients must not follow.
    routes = property(lambda _: [Route(cluster.addresses[0], 1.0)], lambda *_: None)
    monkeypatch.setattr(Router, "routes", routes, raising=False)
    cluster.start(0)
    check_records(cluster, STEP_COUNT * BATCH_SIZE)
    wait_until(lambda: cluster.admin.get_status().servers[0].gauges["cache_keys"] == 4)
    if fixture_directory == write_release_0_5_0.FIXTURE_DIRECTORY:
        assert "first" in run_command(cluster, "releases")
        run_command(cluster, "revoke", "invited")
    weights = read_weights(cluster)
    with rejoin_clients(cluster) as clients:
        check_predictions(clients, predictions)
        train_steps(clients, [STEP_COUNT])
        with pytest.raises(AssertionError):
            check_predictions(clients, predictions)
        run_blocking(
            restore_backup(cluster.admin.async_admin, (fixture_directory / "backup").read_bytes())
        )
        if fixture_directory == FIXTURE_DIRECTORY:  # Later tasks add offsets from the new labels.
            check_predictions(clients, predictions)
        torch.testing.assert_close(read_weights(cluster), weights)
    assert "skipped the replay" not in cluster.get_log_file(0).read_text()


def test_cluster_recovers_from_the_backup(cluster, fixture_directory, predictions, tmp_path):
    admin_directory = AdminDirectory(cluster.admin_directory)
    create_recovery_directory(
        tmp_path / "new",
        admin_directory,
        (fixture_directory / "backup").read_bytes(),
        cluster.addresses,
    )
    shutil.rmtree(cluster.get_server_directory(0))
    shutil.move(tmp_path / "new/server-0", cluster.get_server_directory(0))
    cluster.start(0)
    check_records(cluster, 0)
    with rejoin_clients(cluster) as clients:
        check_predictions(clients, predictions)
        train_steps(clients, [STEP_COUNT])


def test_history_of_release_0_5_0_opens(tmp_path):
    shutil.copytree(write_release_0_5_0.FIXTURE_DIRECTORY / "data", tmp_path, dirs_exist_ok=True)
    with contextlib.closing(history.HistoryStore(tmp_path)) as store:
        [(_, auroc)] = store.read_series("plain")["mean_auroc"]
    assert auroc == write_release_0_5_0.REPORTED_AUROC


@pytest.mark.parametrize("fixture_directory", [FIXTURE_DIRECTORY])
def test_export_gives_the_predictions_of_the_median_client(fixture_directory, predictions):
    tail = build_tail().eval()
    tail.load_state_dict(safetensors.torch.load_file(fixture_directory / "export.safetensors"))
    torch.testing.assert_close(tail(predictions["plain.activations"]), predictions["plain.outputs"])


@pytest.mark.parametrize("fixture_directory", [write_release_0_5_0.FIXTURE_DIRECTORY])
def test_export_of_release_0_5_0_opens_and_gives_its_predictions(fixture_directory, predictions):
    export, tail = read_safetensors(fixture_directory / "export.safetensors"), build_tail().eval()
    task = TaskSettings("normalized_tail:build_tail", (4, 2, 2), 3, "multilabel")
    assert load_export(tail, export, TaskDescription(task, ClinicSettings()))
    assert is_offset_setting_missing(export)
    labels = torch.cat([create_batch("plain", seed)[1] for seed in range(STEP_COUNT)])
    positives, negatives = labels.sum(dim=0), (1 - labels).sum(dim=0)
    offsets = (positives / negatives * (negatives + 1) / (positives + 1)).log()
    outputs = tail.eval()(predictions["plain.activations"]) + offsets
    torch.testing.assert_close(outputs, predictions["plain.outputs"])
