"""Reads from a server that passes its health probes, and answers late or never."""

import asyncio
import collections

import pytest
import torch
from aiohttp import web

from cutlayer import AuthenticationError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.transport import channel
from cutlayer.transport.download import Download
from cutlayer.transport.router import Router
from tests.client.mock_cluster import MockCluster, hang


class DelayingCluster(MockCluster):
    """Each status or session request first awaits the next of `read_faults`."""

    def __init__(self, directory, server_count):
        super().__init__(directory, server_count)
        self.read_faults = collections.deque()
        self.read_indexes = []
        self.faulty_index = None

    async def _run_read_fault(self, request):
        self.read_indexes.append(request.match_info["index"])
        if self.read_indexes[-1] == self.faulty_index:
            await hang()
        if self.read_faults:
            await self.read_faults.popleft()()

    async def _handle_status(self, request):
        await self._run_read_fault(request)
        return await super()._handle_status(request)

    async def _handle_session(self, request):
        await self._run_read_fault(request)
        return await super()._handle_session(request)


@pytest.mark.parametrize("server_count", [3, 5])
async def test_status_is_answered_although_a_minority_loses_its_replies(tmp_path, server_count):
    async with DelayingCluster(tmp_path, server_count) as mock:
        admin = mock.open_admin()
        mock.read_faults += [hang] * (server_count // 2)
        assert (await admin.get_status()).can_commit


async def test_read_is_not_repeated_only_on_unavailable_servers(tmp_path, monkeypatch):
    monkeypatch.setattr(Router, "shuffle_indexes", lambda router: list(range(len(router.routes))))
    async with DelayingCluster(tmp_path, 7) as mock:
        client = await mock.join()
        await client.get_session()
        mock.faulty_index = mock.read_indexes[-1]
        other_indexes = [index for index in range(7) if index != mock.faulty_index]
        mock.unavailable_indexes.update(other_indexes[:3])
        mock.read_indexes.clear()
        await client.get_session(timeout=30)
        assert mock.read_indexes[0] == mock.faulty_index
        assert mock.read_indexes[-1] in other_indexes[3:]


async def test_session_is_read_from_another_server(tmp_path):
    async with DelayingCluster(tmp_path, 3) as mock:
        client = await mock.join()
        mock.read_indexes.clear()
        mock.read_faults.append(hang)
        await client.get_session(timeout=30)
        assert mock.read_indexes[1] != mock.read_indexes[0]


async def test_pending_step_leaves_a_server_that_loses_its_session_replies(tmp_path):
    class SessionLosingCluster(DelayingCluster):
        is_faulty = False

        async def _run_read_fault(self, request):
            await super()._run_read_fault(request)
            if self.is_faulty and self.read_indexes[-1] == self.read_indexes[0]:
                await hang()

    async def disconnect_after_gradient(attempt):
        await attempt.apply()
        await attempt.send_gradient()
        await is_gradient_returned.wait()
        mock.read_indexes.clear()
        mock.is_faulty = True
        attempt.disconnect()

    is_gradient_returned = asyncio.Event()
    async with SessionLosingCluster(tmp_path, 3) as mock:
        client = await mock.join()
        mock.faults.append(disconnect_after_gradient)
        await client.submit_step(torch.ones(2, 64, 16, 16), torch.zeros(2, dtype=torch.long))
        is_gradient_returned.set()
        await client.flush(timeout=30)
        assert mock.read_indexes[-1] != mock.read_indexes[0]


async def test_slow_reply_is_used_if_the_other_servers_fail(tmp_path):
    is_last_hedge_sent = asyncio.Event()

    async def refuse_request():
        raise AuthenticationError("refused")

    async def release_original():
        is_last_hedge_sent.set()
        await hang()

    async with DelayingCluster(tmp_path, 3) as mock:
        mock.read_faults += [is_last_hedge_sent.wait, refuse_request, release_original]
        assert (await mock.open_admin().get_status(timeout=30)).can_commit
        assert sorted(mock.read_indexes) == [0, 1, 2]


async def test_reply_that_arrives_slowly_is_not_requested_again(tmp_path):
    class SlowLinkCluster(DelayingCluster):
        async def _handle_status(self, request):
            body, response = (await super()._handle_status(request)).body, web.StreamResponse()
            await response.prepare(request)
            for _ in range(25):
                await response.write(b" ")
                await asyncio.sleep(0.1)
            await response.write(body)
            return response

    async with SlowLinkCluster(tmp_path, 3) as mock:
        assert (await mock.open_admin().get_status(timeout=30)).can_commit
        assert len(mock.read_indexes) == 1


@pytest.mark.parametrize("prefix", [b"", b" "])
async def test_download_leaves_a_server_of_which_only_the_headers_arrive(tmp_path, prefix):
    class BodyLosingCluster(DelayingCluster):
        async def _handle_status(self, request):
            response = await super()._handle_status(request)
            if self.read_indexes[-1] == self.read_indexes[0]:
                stream = web.StreamResponse()
                if "Range" in request.headers:
                    stream.set_status(206)
                    stream.headers["Content-Range"] = "bytes 1-99/100"
                if prefix:
                    stream.etag = "first"
                await stream.prepare(request)
                if prefix and "Range" not in request.headers:
                    await stream.write(prefix)
                await hang()
            return response

    async with BodyLosingCluster(tmp_path, 3) as mock:
        assert b"can_commit" in await mock.open_admin().download("/admin/status", timeout=20)


async def test_command_leaves_a_server_that_loses_its_replies(tmp_path):
    class ReplyLosingCluster(DelayingCluster):
        async def _handle_invite(self, request):
            await self._run_read_fault(request)
            if self.read_indexes[-1] == self.read_indexes[0]:
                await hang()
            return await super()._handle_invite(request)

    async with ReplyLosingCluster(tmp_path, 3) as mock:
        assert await mock.open_admin().invite(["clinic"], timeout=20)


@pytest.mark.parametrize(("is_sticky", "expected_server_count"), [(False, 3), (True, 1)])
async def test_stalled_command_tries_each_server_unless_it_is_sticky(
    tmp_path, monkeypatch, is_sticky, expected_server_count
):
    class SlowCommitCluster(DelayingCluster):
        async def _handle_invite(self, request):
            await self._run_read_fault(request)
            return web.Response(body=b"committed")

    monkeypatch.setattr(channel, "_CONTROL_SILENCE_SECONDS", 0.5)
    async with SlowCommitCluster(tmp_path, 3) as mock:
        mock.read_faults += [hang] * 2
        await mock.open_admin().call("POST", "/admin/invite", None, bytes, is_sticky=is_sticky)
        assert len(set(mock.read_indexes)) == expected_server_count


class StallingBodyCluster(DelayingCluster):
    """Only the first request gets the first byte of CONTENT. The rest waits for `is_body_lost`."""

    CONTENT = b"content"

    async def _handle_status(self, request):
        await self._run_read_fault(request)
        etag = f'"{self.read_indexes[-1]}"'
        is_resumed = "Range" in request.headers and request.headers.get("If-Range", etag) == etag
        offset = request.http_range.start if is_resumed else 0
        stream = web.StreamResponse(status=206 if is_resumed else 200, headers={"ETag": etag})
        await stream.prepare(request)
        if len(self.read_indexes) == 1:
            await stream.write(self.CONTENT[:1])
            await hang()
        while self.is_body_lost(request.match_info["index"]) and request.transport:
            await asyncio.sleep(0.05)
        await stream.write(self.CONTENT[offset:] if offset else b"another build")
        return stream


@pytest.mark.parametrize("lost_body_count", [1, 2, 3])
async def test_download_keeps_its_bytes_while_the_callers_own_link_loses_the_bodies(
    tmp_path, lost_body_count
):
    async with StallingBodyCluster(tmp_path, 3) as mock:
        mock.is_body_lost = lambda index: len(mock.read_indexes) <= lost_body_count
        assert await mock.open_admin().download("/admin/status", 60) == mock.CONTENT


async def test_public_file_is_resumed_at_another_server(tmp_path, monkeypatch):
    monkeypatch.setattr(channel, "_CONTROL_SILENCE_SECONDS", 1.0)
    async with StallingBodyCluster(tmp_path, 3) as mock:
        mock.is_body_lost = lambda index: index == mock.read_indexes[0]
        digest = compute_file_digest(mock.CONTENT)
        assert await mock.open_admin().download("/admin/status", 20, digest) == mock.CONTENT


def test_restarted_download_counts_as_progress_once_for_each_source():
    sizes = []
    download = Download(lambda: sizes.append(len(download.content)), is_immutable=False)
    for source_index, size in ((0, 4), (1, 3), (0, 2), (1, 1)):
        download.add_chunk(bytes(size), source_index)
        download.abandon_source()
    assert sizes == [4, 3, 2]
