"""One server of three has a wrong clock."""

import json
import shutil
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.admin.client import Admin
from cutlayer.admin.releases import create_release
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.client.state import StateDirectory
from cutlayer.deployment.certificates import (
    create_certificate_request,
    generate_key,
    load_certificate,
)
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, write_config
from cutlayer.protocol.api import JoinRequest
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.invitation import digest_secret
from cutlayer.protocol.records import InvitationRecord
from cutlayer.server.node.control.enrollment import Enrollment
from cutlayer.server.node.replication.clock import ClusterClock
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import run_command
from tests.task.task_harness import TASK_FILE


def build_clock_prefix(offset):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return [
        *("env", f"LD_PRELOAD={library}", f"FAKETIME={offset}"),
        *("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"),
    ]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    local_cluster = LocalCluster(tmp_path_factory.mktemp("clock"), 3, TASK_FILE)
    local_cluster.command_prefixes[2] = build_clock_prefix("+10d")
    with local_cluster:
        yield local_cluster


def copy_admin(cluster, index, directory):
    """Return an admin directory that knows only server `index`."""
    admin = AdminDirectory(shutil.copytree(cluster.admin_directory, directory / f"admin-{index}"))
    write_config(admin.config_file, replace(admin.config, servers=(cluster.addresses[index],)))
    return admin.path


def test_it_expires_no_invitation_and_dates_no_certificate(cluster, tmp_path):
    with Admin(copy_admin(cluster, 0, tmp_path)) as admin:
        invitation = admin.invite("earlier")["earlier"]
    wrong_admin = copy_admin(cluster, 2, tmp_path)
    run_command(cluster, "invite", "later", "--admin", wrong_admin)
    listed = json.loads(run_command(cluster, "invitations", "--json", "--admin", wrong_admin))
    assert [each["name"] for each in listed] == ["earlier", "later"]

    Client.join(invitation, tmp_path / "state", addresses=[cluster.addresses[2]] * 3).close()
    certificate = load_certificate(StateDirectory(tmp_path / "state").identity_file)
    assert certificate.not_valid_before_utc.timestamp() < time.time()


def test_it_dates_no_release(cluster, tmp_path):
    with Admin(copy_admin(cluster, 2, tmp_path)) as admin:
        assert (
            run_blocking(create_release(admin.async_admin, "first")).created_at < time.time() + 3600
        )


def test_its_backup_can_be_recovered(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup", "--admin", copy_admin(cluster, 2, tmp_path))
    run_command(cluster, "recover", tmp_path / "backup", tmp_path / "recovered")


def test_slow_clock_dates_nothing_while_another_server_is_down(tmp_path):
    with LocalCluster(tmp_path, 3, TASK_FILE) as cluster:
        invitations = cluster.admin.invite("valid")
        cluster.kill(2)
        cluster.command_prefixes[2] = build_clock_prefix("-36h")
        cluster.start(2)
        cluster.wait_until_healthy()
        cluster.kill(0)
        wait_until(lambda: cluster.admin.get_status().can_commit)
        with pytest.raises(
            UnavailableError, match=r"clocks of the running servers differ by 129\d+ s"
        ):
            cluster.admin.invite("new", timeout=10)

        started_at = time.time()
        Client.join(invitations["valid"], tmp_path / "state").close()
        certificate = load_certificate(StateDirectory(tmp_path / "state").identity_file)
        days = ServerDirectory(cluster.get_server_directory(1)).config.client_certificate_days
        assert certificate.not_valid_after_utc.timestamp() > started_at + days * 86400 - 60
        assert certificate.not_valid_before_utc.timestamp() < started_at - 36 * 3600


async def test_invitation_that_only_a_slow_clock_finds_valid_is_not_redeemed():
    now, node = time.time(), Mock(driver=AsyncMock())
    peers = Mock(collect_replies=AsyncMock(return_value={1: now - 30 * 86400}))
    node.clock = ClusterClock(Mock(), peers, 3)
    node.driver.version.invitations = {digest_secret("secret"): InvitationRecord("a", now - 3600)}
    request = JoinRequest(
        secret="secret", certificate_request=create_certificate_request(generate_key())
    )
    with pytest.raises(UnavailableError, match="clocks of the running servers differ"):
        await Enrollment(node)._handle_join(Mock(), request)
    node.driver.submit.assert_not_called()
