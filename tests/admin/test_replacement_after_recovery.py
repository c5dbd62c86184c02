"""A directory from `replace-server` has no recovery file, yet belongs to the recovered cluster."""

import contextlib
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.admin.client import AsyncAdmin
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.commit.chain import DELTAS_PER_SNAPSHOT
from cutlayer.deployment.directories import ServerDirectory, write_config
from cutlayer.deployment.min_version import compute_min_version
from cutlayer.protocol.errors import InvalidRequestError, UnavailableError
from tests.admin.harness import make_counting_batch, recover_cluster, run_command


def train_until_snapshot(cluster, name):
    with Client(cluster.join_clients([name])[0]) as client:
        for _ in range(DELTAS_PER_SNAPSHOT + 8):
            client.train_step(*make_counting_batch())


@pytest.mark.parametrize("is_old_recovery", [False, True])
def test_replacement_opens_only_data_from_after_the_recovery(tmp_path, is_old_recovery):
    with LocalCluster(tmp_path / "cluster", 1, COUNTING_TASK_FILE) as cluster:
        directory, data_directory = cluster.get_server_directory(0), cluster.get_data_directory(0)
        train_until_snapshot(cluster, "earlier")
        run_command(cluster, "backup", tmp_path / "backup")
        cluster.kill(0)
        old_data = data_directory.rename(tmp_path / "old-data")
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        train_until_snapshot(cluster, "later")
        arguments = (0, cluster.addresses[0], tmp_path / "replacement")
        assert "Keep the data directory" in run_command(cluster, "replace-server", *arguments)
        cluster.kill(0)
        new_data = data_directory.rename(tmp_path / "new-data")
        shutil.rmtree(directory)
        (tmp_path / "replacement").rename(directory)
        if is_old_recovery:
            server = ServerDirectory(directory)
            write_config(server.config_file, replace(server.config, min_server_generation=UNSET))

        def has_exited_or_started():
            with contextlib.suppress(UnavailableError):
                return not cluster.is_running(0) or cluster.admin.get_status().can_commit

        old_data.rename(data_directory)
        cluster.start(0)
        wait_until(has_exited_or_started)
        assert "is from before the recovery" in cluster.get_log_file(0).read_text()

        shutil.rmtree(data_directory)
        new_data.rename(data_directory)
        cluster.start(0)
        assert {each.name for each in cluster.wait_until_healthy().clients} == {"earlier", "later"}


def test_bound_separates_two_recoveries_also_after_a_later_change_of_address():
    first_number, second_number = 18 * 10**13, 18 * 10**13 + 10**7
    latest_number = second_number + 10**8
    bound = compute_min_version(latest_number, latest_number, epoch=second_number + 500)
    assert first_number + 10**6 < bound <= second_number
    assert compute_min_version(10**8, 10**8, epoch=10**6) == 0


def test_replacement_is_written_if_the_server_lacks_the_generations_route(tmp_path, monkeypatch):
    call = AsyncAdmin.call

    async def call_release_0_5_0(admin, method, path, *arguments, **options):
        if path == "/admin/server-generations":
            raise InvalidRequestError(f"there is no operation {method} {path!r}")
        return await call(admin, method, path, *arguments, **options)

    monkeypatch.setattr(AsyncAdmin, "call", call_release_0_5_0)
    with LocalCluster(tmp_path / "cluster", 1, COUNTING_TASK_FILE) as cluster:
        run_command(cluster, "replace-server", 0, cluster.addresses[0], tmp_path / "replacement")
        expected = ServerDirectory(cluster.get_server_directory(0)).config
    assert ServerDirectory(tmp_path / "replacement").config == expected
