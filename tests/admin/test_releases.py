"""Releases on three servers, through the operator's commands and `Client.predict`."""

import json

import pytest
import torch
from safetensors.torch import load_file

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.errors import AuthenticationError, InvalidRequestError
from cutlayer.protocol.releases import Release, ReleaseRequest
from cutlayer.reference.model import build_tail
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import recover_cluster, run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("releases"), 3) as local_cluster:
        yield local_cluster


def list_releases(cluster):
    return {each["name"]: each for each in json.loads(run_command(cluster, "releases", "--json"))}


def get_release_file(cluster, index, name):
    return cluster.get_data_directory(index) / "releases" / list_releases(cluster)[name]["digest"]


def test_release_never_changes(cluster, client, make_batch, tmp_path):
    activations, _ = make_batch()
    client.train_step(*make_batch())
    expected = client.predict(activations)
    run_command(cluster, "release", "../Frühling 1")
    client.train_step(*make_batch())
    assert "never changes" in run_command(cluster, "release", "../Frühling 1", exit_code=1)
    outputs = client.predict(activations, release="../Frühling 1")
    torch.testing.assert_close(outputs, expected)
    assert not torch.allclose(outputs, client.predict(activations), atol=1e-3)
    run_command(cluster, "export", tmp_path / "tail", "--release", "../Frühling 1")
    (tail := build_tail()).load_state_dict(load_file(tmp_path / "tail"))
    torch.testing.assert_close(tail(activations), outputs)
    assert client.get_session().last_step_id == 2
    with pytest.raises(InvalidRequestError, match="Frühling"):
        client.predict(activations, release="autumn")


def test_retry_succeeds_but_does_not_undo_a_deletion(cluster, client):
    def send_request(request):
        admin = cluster.admin.async_admin
        return run_blocking(admin.call("POST", "/admin/create-release", request, Release))

    release = send_request(request := ReleaseRequest("retried", 0, "request"))
    assert send_request(request) == release
    pinned = client.pin_release("retried")
    paths = [get_release_file(cluster, index, "retried") for index in range(3)]
    run_command(cluster, "release", "retried", "--delete", exit_code=1)
    run_command(cluster, "release", "retried", "--delete", "--yes")
    with pytest.raises(InvalidRequestError, match="deleted"):
        send_request(request)
    assert "retried" not in list_releases(cluster)
    wait_until(lambda: not any(path.exists() for path in paths))
    with pytest.raises(InvalidRequestError, match="may have deleted it"):
        client.predict(torch.zeros(1, 64, 16, 16), release=pinned, timeout=30)


def test_only_an_allowed_and_active_clinic_downloads(cluster, client):
    run_command(cluster, "release", "download")
    release = list_releases(cluster)["download"]
    with pytest.raises(AuthenticationError, match="allow_release_download"):
        client.download_file(release["digest"])
    run_command(cluster, "configure", "clinic.allow_release_download=true")
    assert len(client.download_file(release["digest"])) == release["byte_count"]
    run_command(cluster, "suspend", client.name)
    with pytest.raises(AuthenticationError, match="suspended"):
        client.download_file(release["digest"])
    with pytest.raises(AuthenticationError, match="suspended"):
        client.predict(torch.zeros(1, 64, 16, 16), release="download")


def test_release_is_not_confirmed_on_a_minority_of_the_disks(cluster):
    directories = [cluster.get_data_directory(index) / "releases" for index in (0, 1)]
    for directory in directories:
        directory.mkdir(exist_ok=True)
        directory.rename(directory.with_name("moved"))
        directory.touch()
    run_command(cluster, "release", "minority", "--timeout", 4, exit_code=1)
    assert "minority" not in list_releases(cluster)
    for directory in directories:
        directory.unlink()
    run_command(cluster, "release", "majority")
    assert len(list_releases(cluster)["majority"]["servers"]) >= 2


def test_release_survives_damage_and_the_loss_of_every_disk_in_turn(cluster, client, make_batch):
    activations, _ = make_batch()
    cluster.kill(2)
    run_command(cluster, "release", "durable")
    expected = client.predict(activations, release="durable")
    client.train_step(*make_batch())
    cluster.start(2)
    cluster.wait_until_healthy()
    for index in (0, 1):
        cluster.wipe(index)
        wait_until(lambda i=index: not cluster.admin.get_status().servers[i].healthy)
        cluster.start(index)
        cluster.wait_until_healthy()
    assert list_releases(cluster)["durable"]["servers"] == [0, 1, 2]
    path = get_release_file(cluster, client.server_index or 0, "durable")
    content = path.read_bytes()
    path.write_bytes(content[:-4] + b"\x00\x00\x80\x7e")
    assert torch.equal(client.predict(activations, release="durable"), expected)
    wait_until(lambda: path.read_bytes() == content)


def test_restore_and_recover_bring_releases_back(cluster, state_directory, make_batch, tmp_path):
    activations, _ = make_batch()
    for name in ("deleted", "reused"):
        run_command(cluster, "release", name)
    saved = list_releases(cluster)
    with Client(state_directory) as client:
        expected = client.predict(activations, release="deleted")
        run_command(cluster, "backup", tmp_path / "backup")
        client.train_step(*make_batch())
        for name in ("deleted", "reused"):
            run_command(cluster, "release", name, "--delete", "--yes")
        reused = run_command(cluster, "release", "reused")
        assert "'reused' already exists" in run_command(cluster, "restore", tmp_path / "backup")
        assert list_releases(cluster)["reused"]["digest"][:12] in reused
        assert torch.equal(client.predict(activations, release="deleted"), expected)
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        assert torch.equal(client.predict(activations, release="deleted"), expected)
    assert list_releases(cluster) == {
        name: release | {"servers": [0, 1, 2]} for name, release in saved.items()
    }
