"""A control request whose upload takes longer than its timeout and its silence limit."""

import asyncio
import math
import socket

import msgspec
import pytest
from aiohttp import web

from cutlayer import UnavailableError
from cutlayer.transport import channel
from cutlayer.transport.connection import Connection
from tests.client.mock_cluster import MockCluster, hang

CHUNK_SIZE = 1 << 20


class LongMessage(msgspec.Struct):
    content: bytes = bytes(80 * CHUNK_SIZE)


class SlowReaderCluster(MockCluster):
    """Reads 10 chunks a second, and stops after `max_chunk_count`."""

    upload_count, max_chunk_count = 0, math.inf

    async def _handle_invite(self, request):
        self.upload_count += 1
        for index, offset in enumerate(range(0, request.content_length, CHUNK_SIZE)):
            await (asyncio.sleep(0.1) if index < self.max_chunk_count else hang())
            await request.content.readexactly(min(CHUNK_SIZE, request.content_length - offset))
        return web.Response(body=b"received")


async def test_steady_upload_is_neither_restarted_nor_timed_out(tmp_path, monkeypatch):
    monkeypatch.setattr(channel, "_MIN_COMMIT_BYTES_PER_SECOND", math.inf)
    async with SlowReaderCluster(tmp_path, 1) as mock:
        reply = await mock.open_admin().call("POST", "/admin/invite", LongMessage(), bytes, 6)
    assert (reply, mock.upload_count) == (b"received", 1)


async def test_upload_that_stops_times_out(tmp_path):
    async with SlowReaderCluster(tmp_path, 1) as mock:
        mock.max_chunk_count = 2
        with pytest.raises(UnavailableError, match="timeout=1 s"):
            await mock.open_admin().call("POST", "/admin/invite", LongMessage(), bytes, 1)


async def test_upload_ends_at_its_first_failed_send(tmp_path, monkeypatch, caplog):
    async def write_to_broken_socket(connection, body, writer, *callbacks):
        monkeypatch.setattr(Connection, "write_body", write_body)
        writer.transport.get_extra_info("socket").shutdown(socket.SHUT_WR)
        await write_body(connection, body, writer, *callbacks)

    write_body, message = Connection.write_body, LongMessage(bytes(3 * CHUNK_SIZE))
    monkeypatch.setattr(Connection, "write_body", write_to_broken_socket)
    async with SlowReaderCluster(tmp_path, 1) as mock:
        reply = await mock.open_admin().call("POST", "/admin/invite", message, bytes, 30)
    assert reply == b"received"
    assert "socket.send() raised exception" not in caplog.text
