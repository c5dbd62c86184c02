"""The file that `cutlayer recover` gave a server is damaged."""

import shutil

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.deployment.directories import ServerDirectory
from tests.admin.harness import make_counting_batch, recover_cluster, run_command


def damage_recovery_file(cluster, index):
    """Return the file and its damaged content."""
    path = ServerDirectory(cluster.get_server_directory(index)).recovery_file
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    return path, content


def read_exit_message(cluster):
    cluster.get_log_file(0).unlink()
    cluster.start(0)
    wait_until(lambda: not cluster.is_running(0))
    return cluster.get_log_file(0).read_text()


def test_servers_repair_the_file_and_can_rejoin_with_it(tmp_path):
    with LocalCluster(tmp_path / "cluster", 3, COUNTING_TASK_FILE) as cluster:
        (state_directory,) = cluster.join_clients(["clinic"])
        run_command(cluster, "backup", tmp_path / "backup")
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        with Client(state_directory) as client:
            client.train_step(*make_counting_batch())
        cluster.kill(0)
        path, damaged_content = damage_recovery_file(cluster, 0)
        cluster.start(0)
        wait_until(lambda: path.read_bytes() != damaged_content or not cluster.is_running(0))
        assert cluster.wait_until_healthy().servers[0].healthy

        cluster.wipe(0)
        cluster.start(0)
        wait_until((cluster.get_data_directory(0) / "versions" / "snapshot").exists, timeout=120)
        cluster.wait_until_healthy()
        cluster.kill(1)
        with Client(state_directory) as client:
            assert client.train_step(*make_counting_batch()).step_id == 2


def test_damaged_file_admits_neither_empty_nor_older_data_and_allows_a_recovery(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, COUNTING_TASK_FILE) as cluster:
        cluster.join_clients(["clinic"])
        run_command(cluster, "backup", tmp_path / "backup")
        cluster.kill(0)
        old_data = cluster.get_data_directory(0).rename(tmp_path / "old-data")
        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        cluster.wipe(0)
        path, _ = damage_recovery_file(cluster, 0)
        assert f"{path} is unreadable or damaged" in read_exit_message(cluster)

        shutil.rmtree(cluster.get_data_directory(0))
        old_data.rename(cluster.get_data_directory(0))
        assert "is from before the recovery" in read_exit_message(cluster)

        recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered-again")
        assert [client.name for client in cluster.admin.get_status().clients] == ["clinic"]
