"""One recovered server runs while the original ones, which were taken for lost, return."""

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from tests.admin.harness import run_command


def test_original_servers_keep_what_they_committed_after_the_backup(tmp_path):
    with LocalCluster(tmp_path / "original", 3, COUNTING_TASK_FILE) as cluster:
        run_command(cluster, "backup", tmp_path / "backup")
        cluster.join_clients(["later"])
        for index in range(3):
            cluster.kill(index)
        recovered = LocalCluster(tmp_path / "recovered", 3)
        recovered.addresses = cluster.addresses
        recovered.directory.mkdir(exist_ok=True)
        run_command(cluster, "recover", tmp_path / "backup", recovered.admin_directory.parent)
        recovered.start(0)
        try:
            log_file = recovered.get_log_file(0)
            wait_until(lambda: "needs every server" in log_file.read_text())
            cluster.start(1)
            cluster.start(2)
            wait_until(lambda: "is refused as server 2" in log_file.read_text())
            wait_until(lambda: "is refused as server 1" in log_file.read_text())
        finally:
            recovered.kill(0)
        cluster.start(0)
        assert [client.name for client in cluster.wait_until_healthy().clients] == ["later"]
