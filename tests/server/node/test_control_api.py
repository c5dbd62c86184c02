import asyncio
from unittest.mock import AsyncMock

import pytest

from cutlayer.protocol.records import Identity
from cutlayer.server.ipc.worker_messages import ControlRequest
from cutlayer.server.node.control.api import ControlApi


async def test_a_backup_from_before_a_leave_cannot_be_resumed_after_it():
    api, contents = ControlApi(), iter([b"with the client", b"without it"])

    async def create_backup_during_leave(identity, body):
        api.discard_retained_replies()
        return next(contents)

    api.add_route("GET", "/backup", "admin", create_backup_during_leave)
    fields = (1, Identity("admin"), "GET", "/v1/backup", b"", "")
    first = await api.answer(ControlRequest(*fields))
    resumed = await api.answer(ControlRequest(*fields, first.etag, 5))
    assert (resumed.offset, resumed.body) == (0, b"without it")


@pytest.mark.xfail(strict=True, reason="a server retains one reply for each path")
async def test_two_admins_both_resume_their_downloads():
    api = ControlApi()
    api.add_route("GET", "/backup", "admin", AsyncMock(return_value=b"0123456789"))
    fields = (1, Identity("admin"), "GET", "/v1/backup", b"", "")
    replies = [await api.answer(ControlRequest(*fields)) for _ in range(2)]
    for reply in replies:
        assert (await api.answer(ControlRequest(*fields, reply.etag, 5))).offset == 5


@pytest.mark.xfail(strict=True, reason="a repeated request neither joins nor cancels the first")
async def test_a_repeated_request_builds_no_second_backup_at_the_same_time():
    api, builds, max_build_count = ControlApi(), set(), 0

    async def create_backup(identity, body):
        nonlocal max_build_count
        builds.add(asyncio.current_task())
        try:
            await asyncio.sleep(0)
            max_build_count = max(max_build_count, len(builds))
            return b"backup"
        finally:
            builds.remove(asyncio.current_task())

    api.add_route("GET", "/backup", "admin", create_backup)
    request = ControlRequest(1, Identity("admin"), "GET", "/v1/backup", b"", "")
    await asyncio.gather(api.answer(request), api.answer(request), return_exceptions=True)
    assert max_build_count == 1
