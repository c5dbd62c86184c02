"""One recovered server runs while the original ones, which were taken for lost, return."""

import contextlib

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, write_config
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import ServerAddress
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


def start_recovered_server(stack, cluster, directory, addresses):
    """Run only server 0 of a recovery from the file `backup` beside `directory`."""
    recovered = LocalCluster(directory, len(addresses))
    recovered.addresses = addresses
    directory.mkdir()
    arguments = (directory.with_name("backup"), recovered.admin_directory.parent)
    run_command(cluster, "recover", *arguments, "--servers", ",".join(map(str, addresses)))
    stack.callback(recovered.kill, 0)
    recovered.start(0)
    wait_until(lambda: "needs every server" in recovered.get_log_file(0).read_text())
    return recovered


def replace_server(cluster, index, address):
    cluster.kill(index)
    directory = cluster.get_server_directory(index)
    directory.rename(directory.with_name("replaced"))
    cluster.addresses[index] = address
    run_command(cluster, "replace-server", index, address, directory)
    return ServerDirectory(directory).config


def test_admin_stores_no_addresses_of_a_recovered_server_without_a_majority(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "original", 2, COUNTING_TASK_FILE))
        run_command(cluster, "backup", tmp_path / "backup")
        expected = AdminDirectory(cluster.admin_directory).config
        cluster.kill(0)
        cluster.kill(1)
        address = ServerAddress("127.0.0.1", stack.enter_context(reserve_port_block()))
        addresses = [cluster.addresses[0], address]
        start_recovered_server(stack, cluster, tmp_path / "recovered", addresses)

        def has_recovered_status():
            with contextlib.suppress(UnavailableError):
                return cluster.admin.get_status().servers_revision > 0

        wait_until(has_recovered_status)
        assert AdminDirectory(cluster.admin_directory).config == expected


def test_admin_that_stored_a_recovered_revision_moves_an_original_server(tmp_path):
    with LocalCluster(tmp_path, 3, COUNTING_TASK_FILE) as cluster, reserve_port_block() as port:
        admin = AdminDirectory(cluster.admin_directory)
        write_config(admin.config_file, replace(admin.config, servers_revision=18 * 10**13))
        config = replace_server(cluster, 2, ServerAddress("127.0.0.1", port))
        assert list(config.servers) == cluster.addresses
        assert config.servers_revision == cluster.admin.get_status().servers_revision
        assert AdminDirectory(admin.path).config.servers == config.servers


@pytest.mark.parametrize(("revision", "generation"), [(11, UNSET), (18 * 10**13, 18 * 10**11)])
def test_admin_keeps_its_addresses_if_the_servers_start_over_on_empty_disks(
    tmp_path, revision, generation
):
    with LocalCluster(tmp_path, 1, COUNTING_TASK_FILE) as cluster:
        admin = AdminDirectory(cluster.admin_directory)
        config = replace(admin.config, servers_revision=revision, min_server_generation=generation)
        write_config(admin.config_file, config)
        run_command(cluster, "status")
        assert AdminDirectory(admin.path).config.servers_revision == revision


def test_replacement_of_an_original_server_refuses_a_recovered_server(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "original", 3, COUNTING_TASK_FILE))
        run_command(cluster, "backup", tmp_path / "backup")
        address = ServerAddress("127.0.0.1", stack.enter_context(reserve_port_block()))
        addresses = [address, *cluster.addresses[1:]]
        start_recovered_server(stack, cluster, tmp_path / "recovered", addresses)
        replace_server(cluster, 2, cluster.addresses[2])
        cluster.start(2)
        cluster.wait_until_healthy()
        cluster.kill(1)
        assert cluster.admin.invite("clinic", timeout=90)
