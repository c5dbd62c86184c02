"""Copies of requests that a stalled worker delivers after their sender has moved on."""

import msgspec
import pytest

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.client.state import StateDirectory
from cutlayer.deployment.certificates import create_certificate_request, load_key
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import RenewalRequest
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import get_client_status, read_backup, run_command
from tests.task.task_harness import TASK_FILE, train_step


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("late"), 1, TASK_FILE) as local_cluster:
        wait_until(lambda: local_cluster.admin.get_status().feature_level >= 3)
        yield local_cluster


@pytest.fixture
def resend_request(cluster, monkeypatch):
    """A function that sends the latest request to a path again, as the admin library made it."""
    admin, requests = cluster.admin.async_admin, {}
    call = type(admin).call

    async def record_call(self, method, path, body, *arguments, **options):
        requests[path] = body
        return await call(self, method, path, body, *arguments, **options)

    monkeypatch.setattr(type(admin), "call", record_call)
    return lambda path: run_blocking(call(admin, "POST", path, requests[path], bytes, 60))


def list_invitations(cluster, name):
    invitations = msgspec.json.decode(run_command(cluster, "invitations", "--json"))
    return [each for each in invitations if each["name"] == name]


def test_a_repeated_invite_succeeds_and_changes_nothing(cluster, client_name, resend_request):
    cluster.admin.invite(client_name)
    expected = list_invitations(cluster, client_name)
    resend_request("/admin/invite")
    assert list_invitations(cluster, client_name) == expected


def test_a_revoked_invitation_does_not_reopen(cluster, client_name, resend_request, tmp_path):
    cluster.admin.invite(client_name)
    run_command(cluster, "revoke", client_name)
    with pytest.raises(InvalidRequestError, match="revoked"):
        resend_request("/admin/invite")
    assert list_invitations(cluster, client_name) == []
    Client.join(cluster.admin.invite(client_name)[client_name], tmp_path).close()


def test_a_used_invitation_does_not_reopen(cluster, client, resend_request, tmp_path):
    invitation = cluster.admin.invite(client.name, replaces_key=True)[client.name]
    Client.join(invitation, tmp_path).close()
    with pytest.raises(InvalidRequestError, match="used"):
        resend_request("/admin/invite")
    assert list_invitations(cluster, client.name) == []


def test_a_revocation_leaves_a_later_invitation_open(cluster, client_name, resend_request):
    cluster.admin.invite(client_name)
    run_command(cluster, "revoke", client_name)
    cluster.admin.invite(client_name)
    resend_request("/admin/revoke")
    assert len(list_invitations(cluster, client_name)) == 1


def test_a_refused_removal_does_not_remove_a_later_joiner(cluster, client_name, resend_request):
    assert "no client is named" in run_command(cluster, "remove", client_name, exit_code=1)
    cluster.join_clients([client_name])
    with pytest.raises(InvalidRequestError, match="was not removed"):
        resend_request("/admin/remove")
    assert get_client_status(cluster, client_name).state == "active"


def test_a_departed_clients_renewal_leaves_its_tombstone_unchanged(
    cluster, state_directory, client_name, tmp_path
):
    key = load_key(StateDirectory(state_directory).identity_file)
    with Client(state_directory) as client:
        train_step(client)
        client.leave()
    expected = read_backup(cluster, tmp_path / "before").version
    request = RenewalRequest(client_name, create_certificate_request(key))
    run_blocking(cluster.admin.async_admin.call("POST", "/renew", request, bytes, 60))
    version = read_backup(cluster, tmp_path / "after").version
    assert (version.number, version.clients) == (expected.number, expected.clients)


def test_a_repeated_restore_names_the_releases_that_it_left_out(cluster, resend_request, tmp_path):
    run_command(cluster, "release", "reused")
    run_command(cluster, "backup", tmp_path / "backup")
    run_command(cluster, "release", "reused", "--delete", "--yes")
    run_command(cluster, "release", "reused")
    assert "'reused' already exists" in run_command(cluster, "restore", tmp_path / "backup")
    assert b"'reused' already exists" in resend_request("/admin/restore")
