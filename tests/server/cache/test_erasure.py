"""Leaving, on real clusters (P7)."""

import json

import pytest
from click.testing import CliRunner

from cutlayer import AuthenticationError, Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.cli.main import main
from cutlayer.protocol.tensors import encode_batch
from cutlayer.replay.block_store import encrypt_block
from cutlayer.replay.key_shares import create_key
from cutlayer.replay.owned_files import get_owner_tag
from experiments import erasure
from tests.server.raw_http import open_connection, read_reply, send_request, start_upload


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Not the shared one, since a leave replaces the workers."""
    with LocalCluster(tmp_path_factory.mktemp("erasure")) as own_cluster:
        yield own_cluster


def run(*arguments, exit_code=0):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def list_cache_files(cluster, name):
    return list(cluster.get_data_directory(0).glob(f"cache/*/{get_owner_tag(name)}-*"))


def test_markers_are_recoverable_before_a_leave_and_never_after(tmp_path):
    result = erasure.run_experiment(tmp_path, server_count=3, seed=0)
    assert erasure.is_erasure_proven(result), result
    assert result["pending_server_count"] == 1
    assert result["seconds"]["leave"] < 60


@pytest.mark.parametrize(("share_count", "expected"), [(1, 0), (2, erasure.ROW_COUNT)])
def test_recovery_detects_one_share_too_many_and_plaintext(tmp_path, share_count, expected):
    markers, key = erasure.create_markers(0), create_key(3)
    block, content = encrypt_block(key, 1, markers.tobytes(), len(markers))
    disks = [{tmp_path / "x": key.shares[index] * (index < share_count)} for index in range(3)]
    disks[2][tmp_path / "blocks" / f"a-{block.block_id}.v1"] = content
    assert erasure.recover_markers(disks, markers)[0] == expected
    disks[0][tmp_path / "log"] = markers.astype("<f4").tobytes()
    assert erasure.recover_markers(disks, markers)[0] == erasure.ROW_COUNT


def test_leave_prints_a_receipt_and_can_be_repeated(cluster, client, make_batch):
    client.train_step(*make_batch(32))
    wait_until(lambda: len(list_cache_files(cluster, client.name)) == 2)
    audit = ("audit", client.name, "--admin", cluster.admin_directory)
    assert "has not left" in run(*audit)

    assert "became unrecoverable at" in run("leave", "--state", client.state_directory)
    assert list_cache_files(cluster, client.name) == []
    receipt, report = client.leave(), json.loads(run(*audit, "--json"))
    assert receipt.left_at <= receipt.unrecoverable_at == report["unrecoverable_at"]
    assert list(report["erased_servers"]) == [str(cluster.addresses[0])]
    [status] = [each for each in cluster.admin.get_status().clients if each.name == client.name]
    assert (status.state, status.last_step_id, status.cached_samples) == ("left", 1, 0)


def test_upload_that_ends_after_the_leave_is_refused(cluster, client, make_batch):
    body = encode_batch(*make_batch(32), "float32")
    with open_connection(cluster, client.state_directory) as connection:
        start_upload(connection, "/v1/steps/1", len(body), body[:-1])
        client.leave()
        connection.send(body[-1:])
        assert read_reply(connection)[0] == 403
    assert client.get_session().last_step_id == 0


def test_admin_removes_a_client_whose_name_is_no_path(cluster, client_name, make_batch):
    name = f"../{client_name} é*"
    with Client(cluster.join_clients([name])[0]) as client:
        client.train_step(*make_batch(32))
        wait_until(lambda: len(list_cache_files(cluster, name)) == 2)
        body = json.dumps({"name": name})
        assert (
            send_request(cluster, client.state_directory, "POST", "/v1/admin/remove", body)[0]
            == 403
        )
        assert f"{name} left at" in run("remove", name, "--admin", cluster.admin_directory)
        assert list_cache_files(cluster, name) == []
        with pytest.raises(AuthenticationError, match="has left"):
            client.train_step(*make_batch())


@pytest.mark.parametrize("command", ["remove", "audit"])
def test_unknown_name_is_an_error(cluster, command):
    output = run(command, "nobody", "--admin", cluster.admin_directory, exit_code=1)
    assert "no client is named 'nobody'" in output


def test_replaced_key_cannot_make_its_client_leave(cluster, client, tmp_path):
    invitation = cluster.admin.invite([client.name], replaces_key=True)[client.name]
    with Client.join(invitation, tmp_path / "new") as successor:
        with pytest.raises(AuthenticationError):
            client.leave()
        assert successor.get_session().state == "active"
