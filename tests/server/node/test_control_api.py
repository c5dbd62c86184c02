import asyncio

import pytest

from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import Identity
from cutlayer.server.ipc.worker_messages import ControlRequest, Failed
from cutlayer.server.node.control import downloads
from cutlayer.server.node.control.api import ControlApi


class BackupServer:
    """Each build waits for `finish_build`. Its body names `version` as it was at its start."""

    def __init__(self):
        self.api, self.version, self.build_count = ControlApi(), 1, 0
        self.running_builds = []
        self.api.add_download_route("/backup", self.create_backup)

    async def create_backup(self):
        body, error = f"version {self.version}".encode(), asyncio.Future()
        self.build_count += 1
        self.running_builds.append(error)
        if await error:
            raise error.result()
        return body

    async def start_request(self, etag="", offset=0, download_id="", role="admin"):
        fields = (1, Identity(role), "GET", "/v1/backup", b"", "", etag, offset, download_id)
        task = asyncio.create_task(self.api.answer(ControlRequest(*fields)))
        await run_ready_tasks()
        return task

    async def finish_build(self, error=None):
        (build,) = self.running_builds
        self.running_builds.clear()
        build.set_result(error)
        await run_ready_tasks()

    async def download(self, *arguments, **options):
        task = await self.start_request(*arguments, **options)
        if self.running_builds:
            await self.finish_build()
        return task.result()


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


async def test_a_backup_from_before_a_leave_cannot_be_resumed_after_it():
    server = BackupServer()
    first = await server.download(download_id="a")
    server.version = 2
    server.api.discard_retained_replies()
    resumed = await server.download(first.etag, 5, "a")
    assert (resumed.offset, resumed.body) == (0, b"version 2")


async def test_a_backup_that_is_built_during_a_leave_is_not_sent():
    server = BackupServer()
    request = await server.start_request()
    server.version = 2
    server.api.discard_retained_replies()
    await server.finish_build()
    await server.finish_build()
    assert request.result().body == b"version 2"


async def test_two_admins_both_resume_their_downloads():
    server = BackupServer()
    first = await server.download()
    server.version = 2
    second = await server.download()
    assert (await server.download(first.etag, 5)).body == b"on 1"
    assert (await server.download(second.etag, 5)).body == b"on 2"


@pytest.mark.parametrize(("max_bytes", "expected_count"), [(0, 2), (30, 3), (1000, 8)])
async def test_only_the_most_recently_used_replies_are_retained(
    monkeypatch, max_bytes, expected_count
):
    monkeypatch.setattr(downloads, "MAX_RETAINED_BYTES", max_bytes)
    server = BackupServer()
    slow, replies = await server.download(), []
    for _ in range(10):
        replies.append(await server.download())
        assert (await server.download(slow.etag, 5)).offset == 5
    for reply in replies[1 - expected_count :]:
        assert (await server.download(reply.etag, 5)).offset == 5
    assert (await server.download(replies[-expected_count].etag, 5)).offset == 0


async def test_a_repeated_request_gets_the_build_of_the_first():
    server = BackupServer()
    abandoned, repeated = [await server.start_request(download_id="a") for _ in range(2)]
    await server.finish_build()
    assert isinstance(abandoned.result(), Failed)
    assert repeated.result().body == (await server.download(download_id="a")).body == b"version 1"
    assert server.build_count == 1


@pytest.mark.parametrize("download_ids", [("a", "b", "c"), ("", "", "")])
async def test_new_downloads_share_the_next_build_which_has_every_earlier_commit(download_ids):
    server, requests = BackupServer(), []
    for download_id in download_ids:
        requests.append(await server.start_request(download_id=download_id))
        server.version += 1
    await server.finish_build()
    await server.finish_build()
    assert [each.result().body for each in requests] == [b"version 1", b"version 4", b"version 4"]
    assert server.build_count == 2


async def test_a_failed_build_is_repeated_for_the_next_request():
    server = BackupServer()
    request = await server.start_request(download_id="a")
    await server.finish_build(UnavailableError("no majority"))
    assert isinstance(request.result(), Failed)
    assert (await server.download(download_id="a")).body == b"version 1"


async def test_only_an_admin_can_resume_a_backup():
    server = BackupServer()
    reply = await server.download(download_id="a")
    assert isinstance(await server.download(reply.etag, 5, "a", role="client"), Failed)
