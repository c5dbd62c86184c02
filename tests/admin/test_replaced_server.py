"""Server 2 gets a new directory under its current address, and the old machine comes back."""

import asyncio
import contextlib
import types

import pytest
from msgspec.structs import replace

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.deployment import generations
from cutlayer.deployment.directories import ServerDirectory, write_config
from cutlayer.etcd.gateway import EtcdError, EtcdGateway
from cutlayer.protocol.records import ServerAddress
from tests.admin.harness import BackgroundLoad, run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("replaced"), 3, COUNTING_TASK_FILE) as local_cluster:
        yield local_cluster


@pytest.fixture(scope="module")
def old_machine(cluster, tmp_path_factory):
    """It has lost the address, and listens on another one. The admin's clock was set back."""
    machine = LocalCluster(tmp_path_factory.mktemp("old"), 3)
    machine.addresses = [ServerAddress("127.0.0.2", each.port) for each in cluster.addresses]
    machine.admin_directory.parent.mkdir()
    new_directory = cluster.directory / "new"
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(generations, "time", types.SimpleNamespace(time_ns=lambda: 0))
        run_command(cluster, "replace-server", 2, cluster.addresses[2], new_directory)
    cluster.wait_until_healthy()
    cluster.kill(2)
    cluster.get_server_directory(2).rename(machine.get_server_directory(2))
    new_directory.rename(cluster.get_server_directory(2))
    cluster.start(2)
    cluster.wait_until_healthy()
    yield machine
    machine.kill(2)


def test_old_machine_is_refused_and_disturbs_nobody(cluster, old_machine):
    old_machine.start(2)
    wait_until(lambda: "is refused as server 2" in cluster.get_log_file(0).read_text())
    with BackgroundLoad(cluster, range(2)).run() as load:
        cluster.kill(1)
        load.wait_for_steps()
    load.assert_promises_hold()
    assert not cluster.wait_until_healthy().servers[2].refusal

    # Server 0 remembers the successor through a restart, and tells server 1.
    cluster.kill(2)
    cluster.kill(0)
    (cluster.get_data_directory(1) / "server-generations").unlink()
    cluster.start(0)
    cluster.start(1)
    cluster.wait_until_healthy()
    wait_until(lambda: "has replaced" in cluster.admin.get_status().servers[2].refusal)
    wait_until((cluster.get_data_directory(1) / "server-generations").exists)
    old_machine.kill(2)
    cluster.start(2)
    assert not cluster.wait_until_healthy().servers[2].refusal


async def test_etcd_refuses_the_old_key(cluster, old_machine):
    context = ServerDirectory(old_machine.get_server_directory(2)).create_peer_client_context()
    gateway = EtcdGateway(cluster.addresses, context)
    context = ServerDirectory(cluster.get_server_directory(2)).create_peer_client_context()
    successor_gateway = EtcdGateway(cluster.addresses, context)
    try:
        for index in range(3):
            await successor_gateway.call(index, "maintenance/status", {}, timeout=60)
            await successor_gateway.probe_peer_port(index, timeout=60)
            with pytest.raises(EtcdError):
                await gateway.call(index, "maintenance/status", {}, timeout=60)
            with pytest.raises(EtcdError):
                await gateway.probe_peer_port(index, timeout=60)
    finally:
        await successor_gateway.close()
        await gateway.close()


async def test_etcd_refuses_an_old_key_that_no_node_has_seen(cluster, tmp_path):
    directory, admin = ServerDirectory(tmp_path), cluster.admin.async_admin.directory
    directory.write_credentials(admin.load_authority("server"), "server-2", "127.0.0.1")
    directory.server_ca_file.write_bytes(admin.server_ca_file.read_bytes())
    gateway = EtcdGateway(cluster.addresses, directory.create_peer_client_context())
    try:
        with pytest.raises(EtcdError):
            await gateway.call(0, "maintenance/status", {}, timeout=60)
        with pytest.raises(EtcdError):
            await gateway.probe_peer_port(0, timeout=60)
    finally:
        await gateway.close()


async def test_etcd_closes_the_connections_of_a_replaced_key(tmp_path):
    with LocalCluster(tmp_path, 3, COUNTING_TASK_FILE) as cluster:
        directory, new_directory = cluster.get_server_directory(2), tmp_path / "new"
        context = ServerDirectory(directory).create_peer_client_context()
        gateway = EtcdGateway(cluster.addresses, context)

        def replace_server():
            run_command(cluster, "replace-server", 2, cluster.addresses[2], new_directory)
            cluster.kill(2)
            directory.rename(tmp_path / "old")
            new_directory.rename(directory)
            cluster.start(2)
            cluster.wait_until_healthy()

        try:
            await gateway.call(0, "maintenance/status", {}, timeout=60)
            replacement = asyncio.create_task(asyncio.to_thread(replace_server))
            while not replacement.done():  # The calls keep the connection open.
                with contextlib.suppress(EtcdError):
                    await gateway.call(0, "maintenance/status", {}, timeout=60)
                await asyncio.sleep(0.2)
            await replacement
            with pytest.raises(EtcdError):
                await gateway.call(0, "maintenance/status", {}, timeout=60)
        finally:
            await gateway.close()


def test_machine_exits_instead_of_adopting_its_successors_address(cluster, old_machine):
    """Its data has the change of address and its directory lacks it, as after a hang."""
    directory = ServerDirectory(cluster.get_server_directory(2))
    with reserve_port_block() as port:
        cluster.kill(2)
        new_directory = cluster.directory / "moved"
        run_command(cluster, "replace-server", 2, f"127.0.0.1:{port}", new_directory)
        moved = ServerDirectory(new_directory).config
        write_config(directory.config_file, replace(moved, servers_revision=0))
        cluster.start(2)
        cluster.wait_until_healthy()
        cluster.kill(2)
        write_config(
            directory.config_file,
            replace(moved, servers=tuple(cluster.addresses), servers_revision=0),
        )
        cluster.start(2)
        wait_until(lambda: not cluster.is_running(2))
    assert f"has moved to 127.0.0.1:{port}" in cluster.get_log_file(2).read_text()
