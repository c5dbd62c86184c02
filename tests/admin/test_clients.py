"""Managing clients and the tail on one server under load. Certificates last a few seconds."""

import datetime
import functools
import json
import shutil
import time

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from cutlayer import AuthenticationError, Client, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.monitor import export_counts
from cutlayer.bench.counting.tail import CELL_COUNT, COUNTING_TASK_FILE, ROW_COUNT
from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import History
from cutlayer.bench.load.launcher import read_final_entries
from cutlayer.client.state import StateDirectory
from cutlayer.deployment.certificates import encode_certificate, load_certificate, load_key
from cutlayer.deployment.directories import AdminConfig, AdminDirectory, ServerDirectory
from cutlayer.protocol import operations
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.server.setup import initialize
from cutlayer.storage import backup as backup_module
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import (
    BackgroundLoad,
    get_client_status,
    make_counting_batch,
    read_backup,
    recover_cluster,
    run_command,
)
from tests.server.raw_http import open_connection, send_request

CERTIFICATE_SECONDS = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    create_config = functools.partial(
        AdminConfig, client_certificate_days=CERTIFICATE_SECONDS / 86400
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(initialize, "AdminConfig", create_config)
        with LocalCluster(
            tmp_path_factory.mktemp("clients"), 1, COUNTING_TASK_FILE
        ) as local_cluster:
            patch.undo()
            yield local_cluster


@pytest.fixture
def load(cluster):
    first_row = len(cluster.admin.get_status().clients)
    with BackgroundLoad(cluster, range(first_row, first_row + 3)).run() as running_load:
        yield running_load
    running_load.assert_promises_hold()


def read_expiry_time(state_directory):
    certificate = load_certificate(StateDirectory(state_directory).identity_file)
    return certificate.not_valid_after_utc.timestamp()


def send_admin_request(cluster, path, request):
    return run_blocking(cluster.admin.async_admin.call("POST", path, request, bytes, 15))


def test_suspend_and_resume(cluster, load, client):
    batch = make_counting_batch()
    seen_version = client.train_step(*batch).version
    for _ in range(2):
        run_command(cluster, "suspend", client.name)
    assert get_client_status(cluster, client.name).state == "suspended"
    with pytest.raises(AuthenticationError, match="suspended"):
        client.train_step(*make_counting_batch())
    run_command(cluster, "resume", client.name)
    delayed_request = operations.ClientStateRequest(client.name, "suspended", seen_version)
    with pytest.raises(InvalidRequestError, match="another request"):
        send_admin_request(cluster, "/admin/client-state", delayed_request)
    assert client.train_step(*make_counting_batch()).step_id == 2

    assert "no client is named" in run_command(cluster, "suspend", "unknown", exit_code=1)
    run_command(cluster, "remove", client.name)
    assert "has left" in run_command(cluster, "resume", client.name, exit_code=1)


def test_invitations_are_listed_and_revoked(cluster, load, tmp_path):
    revoked, kept = (run_command(cluster, "invite", name) for name in ("<revoked>", "kept"))
    run_command(cluster, "revoke", "<revoked>")
    listed = json.loads(run_command(cluster, "invitations", "--json"))
    assert [invitation["name"] for invitation in listed] == ["kept"]
    with pytest.raises(AuthenticationError, match="revoked"):
        Client.join(revoked, tmp_path / "revoked")
    Client.join(kept, tmp_path / "kept").close()
    assert "It has joined" in run_command(cluster, "revoke", "kept", exit_code=1)


def test_new_key_revokes_the_old_one_and_keeps_the_ledger_entry(cluster, load, client, tmp_path):
    invitation = run_command(cluster, "invite", client.name, "--replace-key")
    assert client.train_step(*make_counting_batch()).step_id == 1
    with Client.join(invitation, tmp_path / "new") as successor:
        with pytest.raises(AuthenticationError, match="not in the registry"):
            client.train_step(*make_counting_batch())
        assert successor.train_step(*make_counting_batch()).step_id == 2


def test_certificates_renew_before_and_after_expiry(cluster, load, client, tmp_path):
    active_directory, offline_directory = cluster.join_clients(["active", "offline"])
    invitation = run_command(cluster, "invite", client.name, "--replace-key")
    Client.join(invitation, tmp_path / "new").close()
    first_expiry = read_expiry_time(offline_directory)
    with Client(active_directory) as active:
        while time.time() < first_expiry + 1:
            active.train_step(*make_counting_batch())
    assert read_expiry_time(active_directory) > first_expiry
    assert get_client_status(cluster, "active").certificate_expires_at > first_expiry
    assert any("expire" in warning for warning in cluster.admin.get_status().warnings)
    with pytest.raises(OSError):
        send_request(cluster, offline_directory, "GET", "/v1/session")
    with Client(offline_directory) as offline:
        assert offline.train_step(*make_counting_batch()).step_id == 1
    with pytest.raises(AuthenticationError, match=r"cannot renew.*not in the registry"):
        client.train_step(*make_counting_batch())


def test_restore_rolls_back_only_the_tail(cluster, client, tmp_path):
    client.train_step(*make_counting_batch())
    with BackgroundLoad(cluster, range(500, 503)).run() as load:
        wait_until(lambda: get_client_status(cluster, client.name).cached_samples)
        backup = read_backup(cluster, tmp_path / "backup")
        run_command(cluster, "remove", client.name)
        load.wait_for_steps()
        restored_number = int(run_command(cluster, "restore", tmp_path / "backup").split()[1])
        load.wait_for_steps()
        repeated = operations.RestoreRequest(backup.encode(), restored_number - 1)
        reply = send_admin_request(cluster, "/admin/restore", repeated)
        assert json.loads(reply)["version"] == restored_number
    load.assert_no_step_failed()
    assert backup.version.cache == {}
    removed = get_client_status(cluster, client.name)
    assert (removed.state, removed.last_step_id, removed.cached_samples) == ("left", 1, 0)

    expected = np.frombuffer(backup.version.tensors["weights"], np.float32, ROW_COUNT * CELL_COUNT)
    expected = expected.reshape(ROW_COUNT, CELL_COUNT).copy()
    rows = {each.name: each.row for each in load.participants}
    for call in load.list_calls():
        expected[rows[call.client], call.batch_number % CELL_COUNT] += (
            call.version > restored_number
        )
    assert np.array_equal(export_counts(cluster.admin)[0], expected)
    # The weights are meant to go backward, so the checker gets only the replies and the ledger.
    final_events = read_final_entries(cluster.admin, load.participants, is_counting=False)
    assert check_history(History(load.events + final_events)) == []


def test_unusable_backups_are_refused(cluster, tmp_path, monkeypatch):
    path = tmp_path / "backup"
    backup = read_backup(cluster, path)
    encoded = backup.encode()
    contents_by_message = {
        "not a backup": b"",
        "truncated or damaged": encoded[:-1],
        "is of cluster other": replace(backup, cluster_id="other").encode(),
        "is of the task": replace(backup, task_summary="other").encode(),
        "cutlayer recover": replace(backup, version=replace(backup.version, number=10**9)).encode(),
    }
    monkeypatch.setattr(backup_module, "FORMAT_VERSION", 99)
    contents_by_message["format version 99"] = backup.encode()
    for message, content in contents_by_message.items():
        path.write_bytes(content)
        assert message in run_command(cluster, "restore", path, exit_code=1)
    monkeypatch.undo()
    assert read_backup(cluster, path).version.restored_number == backup.version.restored_number

    recovered_later = replace(backup.version, number=int(time.time() + 3600) * 100_000)
    path.write_bytes(replace(backup, version=recovered_later).encode())
    assert "clock" in run_command(cluster, "recover", path, tmp_path / "new", exit_code=1)
    assert not (tmp_path / "new").exists()


def test_backup_from_a_server_with_a_fast_clock_is_recovered(cluster, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(replace(read_backup(cluster, path), created_at=time.time() + 3600).encode())
    run_command(cluster, "recover", path, tmp_path / "new")


def test_metrics_need_the_admin_and_count_every_step(cluster, load):
    name = 'quote " and \\ 診'
    with Client(*cluster.join_clients([name])) as client:
        client.train_step(*make_counting_batch())
    assert send_request(cluster, None, "GET", "/v1/admin/metrics")[0] == 403
    with open_connection(cluster, cluster.admin_directory) as connection:
        connection.request("GET", "/v1/admin/metrics")
        response = connection.getresponse()
        assert response.getheader("Content-Type") == "text/plain"
        families = text_string_to_metric_families(response.read().decode())
    values = {
        (sample.name, sample.labels.get("client")): sample.value
        for family in families
        for sample in family.samples
    }
    assert values["cutlayer_can_commit", None] == 1
    assert values["cutlayer_client_steps_total", name] == 1
    assert values["cutlayer_server_replica_drift", None] > 0
    batch_count = values["cutlayer_batches_total", None]
    step_count = values["cutlayer_step_latency_seconds_count", None]
    assert batch_count - len(load.participants) <= step_count <= batch_count


def test_server_log_is_json_and_records_commands(cluster, client):
    run_command(cluster, "suspend", client.name)
    records = [json.loads(line) for line in cluster.get_log_file(0).read_text().splitlines()]
    assert any(record.get("client") == client.name and record["timestamp"] for record in records)


def shorten_certificate(directory, authority, server_host=None):
    key, lifetime = load_key(directory.key_file).public_key(), datetime.timedelta(days=1)
    certificate = authority.issue_certificate("short-lived", key, lifetime, server_host)
    directory.certificate_file.write_bytes(encode_certificate(certificate))


def test_status_warns_before_server_and_admin_certificates_expire(cluster, tmp_path):
    assert "expires on" not in run_command(cluster, "status")
    admin = AdminDirectory(shutil.copytree(cluster.admin_directory, tmp_path / "admin"))
    shorten_certificate(admin, admin.load_authority("admin"))
    server = ServerDirectory(cluster.get_server_directory(0))
    shorten_certificate(server, admin.load_authority("server"), "127.0.0.1")
    cluster.kill(0)
    cluster.start(0)
    cluster.wait_until_healthy()
    output = run_command(cluster, "status", "--admin", admin.path)
    assert "a certificate of the admin expires on" in output
    assert f"a certificate of server 0 ({cluster.addresses[0]}) expires on" in output


def test_lost_recovery_raises_the_alarm_and_is_repeated(cluster, client, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "first")
    for _ in range(30):
        seen_version = client.train_step(*make_counting_batch()).version
    cluster.wipe(0)
    cluster.start(0)
    cluster.wait_until_healthy()
    with pytest.raises(UnavailableError):
        client.predict(make_counting_batch()[0], timeout=3)
    assert "ALARM" in run_command(cluster, "status", exit_code=1)
    assert cluster.admin.get_status().servers[0].report.has_alarm
    recover_cluster(cluster, tmp_path / "backup", tmp_path / "second")
    result = client.train_step(*make_counting_batch(), timeout=30)
    assert (result.step_id, result.duplicate) == (1, False)
    assert result.version > seen_version
