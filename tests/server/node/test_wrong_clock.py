"""One server of three is ten days ahead, and answers every request."""

import contextlib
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
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.client.state import StateDirectory
from cutlayer.deployment.certificates import load_certificate
from cutlayer.deployment.directories import AdminDirectory, write_config
from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.node.replication.clock import ClusterClock
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import run_command
from tests.task.task_harness import TASK_FILE


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    local_cluster = LocalCluster(tmp_path_factory.mktemp("clock"), 3, TASK_FILE)
    local_cluster.command_prefixes[2] = [
        *("env", f"LD_PRELOAD={library}", "FAKETIME=+10d"),
        *("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"),
    ]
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


@pytest.mark.xfail(strict=True, reason="of two clocks, the earlier one wins")
async def test_a_slow_clock_dates_nothing_while_another_server_is_down():
    slow_time = time.time() - 30 * 86400
    clock = ClusterClock(Mock(), Mock(collect_replies=AsyncMock(return_value={1: slow_time})), 3)
    with contextlib.suppress(UnavailableError):
        assert await clock.fetch_time() > slow_time + 86400
