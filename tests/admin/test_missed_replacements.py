"""A server that was off while others moved learns their addresses from them."""

import contextlib

from msgspec.structs import replace

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.node.replication.handshake import AddressList
from tests.admin.harness import run_command


def test_server_forms_a_majority_with_two_that_have_moved(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path, 5, COUNTING_TASK_FILE))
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


def test_addresses_from_before_a_recovery_are_not_adopted():
    own = AddressList(first_version_number=50, revision=50, servers=(ServerAddress("a", 1),))
    assert replace(own, revision=60).is_later_than(own)
    assert not replace(own, first_version_number=0, revision=60).is_later_than(own)
    assert not replace(own, revision=40).is_later_than(own)
