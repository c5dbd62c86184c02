"""Restarting, replacing and recovering the servers of one replicated cluster, under load."""

import asyncio
import json
import shutil

import pytest

from cutlayer import AuthenticationError, Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.monitor import export_counts
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.client.state import StateDirectory
from cutlayer.commit.messages import Synced
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory
from cutlayer.deployment.generations import GenerationTable
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.ipc.inbox import create_inbox
from cutlayer.server.node.replication.peers import PeerNetwork
from cutlayer.server.setup.initialize import create_cluster_directory
from tests.admin.harness import (
    BackgroundLoad,
    get_client_status,
    make_counting_batch,
    read_backup,
    recover_cluster,
    run_command,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("servers"), 3, COUNTING_TASK_FILE) as local_cluster:
        yield local_cluster


@pytest.fixture(scope="module")
def port():
    with reserve_port_block() as reserved_port:
        yield reserved_port


def test_rolling_restart_fails_no_step(cluster):
    with BackgroundLoad(cluster, range(4)).run() as load:
        coordinator = cluster.get_coordinator()
        for index in (coordinator, (coordinator + 1) % 3, (coordinator + 2) % 3):
            assert cluster.stop(index) == 0
            load.wait_for_steps()
            cluster.start(index)
            cluster.wait_until_healthy()
    load.assert_promises_hold()
    # A step that a stopping server had accepted but not answered would come back as a duplicate.
    assert not any(call.duplicate for call in load.list_calls())


def test_server_is_replaced_at_a_new_address(cluster, port, tmp_path):
    other_admin = shutil.copytree(cluster.admin_directory, tmp_path / "admin")
    old_machine = LocalCluster(tmp_path / "old", 3)
    with BackgroundLoad(cluster, range(4, 8)).run() as load:
        address, directory = ServerAddress("127.0.0.1", port), tmp_path / "new"
        for arguments, message in (
            ((2, address), "is running"),
            ((3, address), "use 0 to 2"),
            ((2, cluster.addresses[0]), "overlap"),
        ):
            output = run_command(cluster, "replace-server", *arguments, directory, exit_code=1)
            assert message in output
            assert not directory.exists()

        cluster.join_clients(["leaver"])
        cluster.stop(2)
        run_command(cluster, "remove", "leaver")
        run_command(cluster, "replace-server", 2, address, directory)
        receipt = json.loads(run_command(cluster, "audit", "leaver", "--json"))
        assert receipt["pending_servers"] == [str(address), str(cluster.addresses[2])]
        assert f"server 2 ({address}) is unreachable" in run_command(cluster, "status")
        old_machine.addresses = list(cluster.addresses)
        old_machine.admin_directory.parent.mkdir(parents=True)
        cluster.get_server_directory(2).rename(old_machine.get_server_directory(2))
        directory.rename(cluster.get_server_directory(2))
        # The replaced machine comes back with its disk, and must disturb nobody.
        old_machine.start(2)
        try:
            cluster.start(2)
            cluster.wait_until_healthy()
            # The new server must vote, or nothing commits without server 0.
            cluster.kill(0)
            load.wait_for_steps()
        finally:
            old_machine.kill(2)
            cluster.start(0)
    load.assert_promises_hold()
    for state_directory in load.state_directories:
        assert StateDirectory(state_directory).read_config().servers[2] == address
    run_command(cluster, "status", "--admin", other_admin)
    assert AdminDirectory(other_admin).config.servers[2] == address
    cluster.wait_until_healthy()


async def test_peers_ignore_a_replaced_machine(tmp_path):
    with reserve_port_block() as own, reserve_port_block() as old, reserve_port_block() as new:
        old_servers, new_servers = (
            [ServerAddress("127.0.0.1", port) for port in ports]
            for ports in ((own, old), (own, new))
        )
        create_cluster_directory(tmp_path, old_servers)
        received = []
        _, old_machine, new_machine = networks = [
            PeerNetwork(
                ServerDirectory(tmp_path / f"server-{index}"),
                servers,
                lambda: None,
                lambda sender, message: received.append(message.digest),
                GenerationTable(tmp_path),
            )
            for index, servers in ((0, new_servers), (1, old_servers), (1, new_servers))
        ]
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            running = [
                tasks.create_task(network.run("127.0.0.1", create_inbox())) for network in networks
            ]
            while len(received) < 50:
                old_machine.send([0], Synced(b"old"))
                new_machine.send([0], Synced(b"new"))
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
    assert set(received) == {b"new"}


def test_recovery_after_a_majority_of_the_disks_is_lost(cluster, tmp_path):
    backup_file, batch = tmp_path / "backup", make_counting_batch()
    (removed_directory,) = cluster.join_clients(["removed"])
    run_command(cluster, "remove", "removed")
    run_command(cluster, "invite", "invited")
    with BackgroundLoad(cluster, range(8, 12)).run() as load:
        backup = read_backup(cluster, backup_file)
        load.wait_for_steps()
        (late_directory,) = cluster.join_clients(["late"])
        cluster.wipe(0)
        cluster.wipe(1)
        cluster.start(0)

        def reports_lost_disk():
            output = run_command(cluster, "status", "--json", exit_code=1)
            return "cannot vote" in " ".join(json.loads(output)["warnings"])

        wait_until(lambda: not cluster.admin.get_status().can_commit)
        wait_until(reports_lost_disk)
        lost_calls = load.list_calls()
        recover_cluster(cluster, backup_file, tmp_path / "recovered")
    load.assert_no_step_failed()

    counts, _ = export_counts(cluster.admin)
    new_calls = load.list_calls()[len(lost_calls) :]
    assert min(call.version for call in new_calls) > max(call.version for call in lost_calls)
    for name, row in ((each.name, each.row) for each in load.participants):
        saved_step_id = backup.version.ledger[name].step_id
        assert saved_step_id < max(call.step_id for call in lost_calls if call.client == name)
        step_ids = [call.step_id for call in new_calls if call.client == name]
        assert step_ids == list(range(saved_step_id + 1, step_ids[-1] + 1))
        assert counts[row].sum() == step_ids[-1] == get_client_status(cluster, name).last_step_id
    assert not any(call.error_text or call.duplicate for call in new_calls)
    assert "invited" not in run_command(cluster, "invitations")
    with pytest.raises(AuthenticationError, match="has left"), Client(removed_directory) as client:
        client.train_step(*batch)
    with pytest.raises(AuthenticationError, match="invitation"), Client(late_directory) as client:
        client.train_step(*batch)
    with Client.join(run_command(cluster, "invite", "late"), late_directory) as client:
        assert client.train_step(*batch).step_id == 1
