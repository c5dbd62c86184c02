import asyncio
import mmap
import random
import socket
import time
from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from cutlayer.server.ipc.channel import MAX_SMALL_FRAME_BYTES, MessageChannel, encode_frame
from cutlayer.server.ipc.worker_messages import ControlReply
from cutlayer.server.node.supervision import worker_pool

MESSAGE = ControlReply(1, "", random.Random(0).randbytes(MAX_SMALL_FRAME_BYTES + 1))


async def test_large_message_arrives_whole_or_not_at_all():
    reader = asyncio.StreamReader()
    channel = MessageChannel(reader, None, ControlReply)
    reader.feed_data((2 * encode_frame(MESSAGE))[:-1])
    reader.feed_eof()
    assert await channel.receive() == MESSAGE
    assert await channel.receive() is None


async def test_worker_stalls_only_once_its_large_message_does(tmp_path, monkeypatch):
    reader, now = asyncio.StreamReader(), time.monotonic()
    channel = MessageChannel(reader, Mock(), ControlReply)
    reader.feed_data(encode_frame(MESSAGE)[:100])
    receiving = asyncio.create_task(channel.receive())
    stall_times = asyncio.Queue()
    callbacks = Mock(on_stall=lambda worker: stall_times.put_nowait(time.monotonic()))
    pool = worker_pool.WorkerPool(tmp_path, tmp_path, "cpu", Mock(size=1), None, callbacks)
    pool.workers[1] = worker_pool.WorkerHandle(
        0, 1, None, channel, None, None, last_message_at=now - 5
    )
    monkeypatch.setattr(worker_pool, "STALL_SECONDS", 0.3)
    detecting = asyncio.create_task(pool._detect_stalls())
    assert await stall_times.get() > now + worker_pool.STALL_SECONDS
    detecting.cancel()
    receiving.cancel()


def test_a_message_of_over_2_gib_arrives_in_order():
    body = mmap.mmap(-1, (1 << 31) + (1 << 26), mmap.MAP_PRIVATE)  # Unwritten pages take no memory.

    async def count_bytes():
        sending_end, receiving_end = socket.socketpair()
        channel = await MessageChannel.open(sending_end, ControlReply)
        channel.send(ControlReply(1, "", memoryview(body)))
        channel.send(ControlReply(2, "", b"last"))
        channel.send_eof()
        reader, writer = await asyncio.open_connection(sock=receiving_end, limit=1 << 20)
        byte_count, ending = 0, b""
        while chunk := await reader.read(1 << 20):
            byte_count, ending = byte_count + len(chunk), (ending + chunk[-200:])[-200:]
        writer.close()
        await channel.flush_and_close()
        return byte_count, ending

    byte_count, ending = uvloop.run(count_bytes())
    assert byte_count > len(body)
    assert ending.endswith(encode_frame(ControlReply(2, "", b"last")))


async def test_an_http_request_is_a_malformed_message():
    reader = asyncio.StreamReader()
    reader.feed_data(b"GET /health HTTP/1.1\r\n\r\n")
    with pytest.raises(msgspec.DecodeError):
        await MessageChannel(reader, None, ControlReply).receive()
