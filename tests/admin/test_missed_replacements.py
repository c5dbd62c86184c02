"""A server that was off while others moved learns their addresses from them."""

import contextlib

import pytest

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.protocol.records import ServerAddress
from tests.admin.harness import recover_cluster, run_command


@pytest.mark.parametrize("is_recovered", [False, True])
def test_server_forms_a_majority_with_two_that_have_moved(tmp_path, is_recovered):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path, 5, COUNTING_TASK_FILE))
        if is_recovered:
            run_command(cluster, "backup", tmp_path / "backup")
            recover_cluster(cluster, tmp_path / "backup", tmp_path / "recovered")
        cluster.kill(4)
        for index in (2, 3):
            cluster.kill(index)
            directory = cluster.get_server_directory(index)
            directory.rename(tmp_path / f"old-{index}")
            address = ServerAddress("127.0.0.1", stack.enter_context(reserve_port_block()))
            cluster.addresses[index] = address
            run_command(cluster, "replace-server", index, address, directory)
            cluster.start(index)
            wait_until(lambda index=index: cluster.admin.get_status().servers[index].healthy, 120)
        cluster.kill(0)
        cluster.kill(1)
        cluster.start(4)
        assert cluster.admin.invite("clinic", timeout=90)
