"""Public files, exports and backups over links that drop before any transfer is complete."""

import asyncio
import contextlib
import os

import pytest
import safetensors.torch
import torch

from cutlayer import AsyncAdmin, AsyncClient, UnavailableError
from cutlayer.admin.operations import create_backup
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.bench.faults.link import Link, LinkFault
from cutlayer.protocol.api import Route
from cutlayer.protocol.records import Identity
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.server.ipc.worker_messages import ControlRequest, Failed
from cutlayer.server.node.control import downloads
from cutlayer.server.node.control.api import ControlApi
from cutlayer.storage.backup import Backup
from cutlayer.transport.connection import Request
from cutlayer.transport.download import Download

HEAD_WEIGHTS = safetensors.torch.save({"weight": torch.arange(250_000.0)})


class DroppingLink(Link):
    """Ends each connection after 200 kB. Every file here has about 1 MB or more."""

    action = "cut"
    connection_count = 0

    def _accept_connection(self, *arguments):
        self.connection_count += 1
        self.pending_fault = LinkFault(self.action, "download", 200_000, seconds=60)
        super()._accept_connection(*arguments)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("download")
    (directory / "head.safetensors").write_bytes(HEAD_WEIGHTS)
    clinic = {"head": "own_head:build_head", "head_weights": "head.safetensors"}
    task_file = write_task_variant(REFERENCE_TASK_FILE, directory, {"clinic": clinic})
    with LocalCluster(directory, 3, task_file) as cluster:
        (cluster.state_directory,) = cluster.join_clients(["clinic"])
        yield cluster


@contextlib.asynccontextmanager
async def connect_admin(cluster, link, indexes=range(3)):
    admin = AsyncAdmin(cluster.admin_directory)
    addresses = await link.open([cluster.addresses[index] for index in indexes])
    admin.router.routes = [Route(address, 1.0) for address in addresses]
    with contextlib.closing(link):
        yield admin
        await admin.close()


@pytest.mark.parametrize("action", ["cut", "black-hole"])
async def test_public_file_arrives(cluster, action):
    with contextlib.closing(DroppingLink()) as link:
        link.action = action
        addresses = dict(enumerate(map(str, await link.open(cluster.addresses))))
        async with AsyncClient(cluster.state_directory, addresses=addresses) as client:
            digest = (await client.get_session()).public_files.head_weights
            assert await client.download_file(digest, timeout=20) == HEAD_WEIGHTS
    assert link.connection_count > 5


async def test_export_and_backup_hold_one_version_while_the_tail_changes(cluster):
    async def train_until_done(download):
        while not download.done():
            await client.train_step(torch.rand(2, 64, 16, 16), torch.arange(2))
            weights.append(safetensors.torch.load(await direct_admin.export()))
        return download.result()

    weights = [safetensors.torch.load(await asyncio.to_thread(cluster.admin.export))]
    async with (
        AsyncClient(cluster.state_directory) as client,
        connect_admin(cluster, DroppingLink(), [0, 1]) as admin,
        connect_admin(cluster, Link(), [2]) as direct_admin,
    ):
        export = safetensors.torch.load(await train_until_done(asyncio.create_task(admin.export())))
        backup = await train_until_done(asyncio.create_task(create_backup(admin)))
    assert any(all(export[name].equal(each[name]) for name in each) for each in weights)
    assert Backup.decode(backup, admin.directory.config.cluster_id).version.batch_count


async def test_backup_from_before_a_leave_is_not_resumed(cluster):
    (directory,) = await asyncio.to_thread(cluster.join_clients, ["leaver"])
    link = DroppingLink(bytes_per_second=500_000)
    async with AsyncClient(directory) as client, connect_admin(cluster, link, [0]) as admin:
        await client.train_step(torch.rand(2, 64, 16, 16), torch.arange(2))
        download = asyncio.create_task(create_backup(admin))
        while link.connection_count < 3:
            await asyncio.sleep(0.01)
        await client.leave()
        backup = Backup.decode(await download, admin.directory.config.cluster_id)
    assert not backup.version.ledger["leaver"].label_counts


async def test_repeated_request_gets_the_export_that_was_built_for_the_first(cluster):
    async def request_export(download):
        request = Request("GET", "/admin/export", b"", download.get_headers(), 1 << 30)
        async with admin.limit_call("export", 60) as call:
            return await admin.send(request, lambda reply: reply.body, call, is_read_only=True)

    first, second = (Download(lambda: None, is_immutable=False) for _ in range(2))
    async with (
        AsyncClient(cluster.state_directory) as client,
        connect_admin(cluster, Link(), [0]) as admin,
    ):
        export = await request_export(first)
        await client.train_step(torch.rand(2, 64, 16, 16), torch.arange(2))
        assert await request_export(first) == export != await request_export(second)


async def test_timeout_counts_only_the_time_without_progress(cluster):
    size = len(await asyncio.to_thread(cluster.admin.export))
    link = Link(bytes_per_second=size / 6)
    async with connect_admin(cluster, link) as admin:
        assert len(await admin.export(timeout=3)) == size
        asyncio.get_running_loop().call_later(1, link.close)
        with pytest.raises(UnavailableError, match="timeout=1"):
            await admin.export(timeout=1)


async def test_reply_is_resumed_only_for_its_etag_and_role_until_it_expires(monkeypatch):
    async def create_content():
        return os.urandom(10)

    async def send_request(etag="", offset=4, role="admin"):
        return await api.answer(
            ControlRequest(1, Identity(role), "GET", "/v1/a", b"", "", etag, offset)
        )

    monkeypatch.setattr(downloads, "MIN_RETENTION_SECONDS", 0)
    api = ControlApi()
    api.add_download_route("/a", create_content)
    first = await send_request()
    assert (await send_request(first.etag)).body == first.body[4:]
    assert isinstance(await send_request(first.etag, role="client"), Failed)
    second = await send_request('"unknown"')
    assert (second.offset, len(second.body)) == (0, 10)
    await asyncio.sleep(0.05)
    assert (await send_request(second.etag)).offset == 0
