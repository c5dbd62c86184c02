"""Clinics have used a recovered cluster, and the operator returns to the original one."""

import shutil

import pytest

from cutlayer import AuthenticationError, Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.protocol.errors import UnavailableError
from tests.admin.harness import make_counting_batch, recover_cluster, run_command


def train_one_step(state_directory):
    with Client(state_directory) as client:
        return client.train_step(*make_counting_batch()).step_id


def join_again(cluster, name, state_directory, replaces_key=False):
    invitation = cluster.admin.invite(name, replaces_key=replaces_key)[name]
    Client.join(invitation, state_directory).close()


def test_errors_name_remedies_with_which_the_clinics_continue(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, COUNTING_TASK_FILE) as cluster:
        server_directory = cluster.get_server_directory(0)
        (early,) = cluster.join_clients(["early"])
        run_command(cluster, "backup", tmp_path / "backup")
        (late,) = cluster.join_clients(["late"])
        assert [train_one_step(each) for each in (early, early, late)] == [1, 2, 1]
        cluster.kill(0)
        shutil.copytree(server_directory, tmp_path / "original")
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        join_again(cluster, "late", late)
        assert [train_one_step(each) for each in (early, late, late)] == [1, 1, 2]
        cluster.kill(0)
        shutil.rmtree(server_directory)
        (tmp_path / "original").rename(server_directory)
        cluster.start(0)
        cluster.wait_until_healthy()

        def has_logged_client():
            with Client(early) as client, pytest.raises(UnavailableError):
                client.get_session(timeout=1)
            return "client 'early' holds a receipt" in cluster.get_log_file(0).read_text()

        wait_until(has_logged_client)
        assert "delete the file `receipt`" in cluster.admin.get_status().problem
        for state_directory in (early, late):
            (state_directory / "receipt").unlink()
        cluster.kill(0)
        cluster.start(0)
        assert train_one_step(early) == 3
        with pytest.raises(AuthenticationError, match="--replace-key"):
            train_one_step(late)
        join_again(cluster, "late", late, replaces_key=True)
        assert train_one_step(late) == 2
