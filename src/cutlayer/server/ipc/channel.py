"""Length-prefixed MessagePack messages on a stream, between nodes and within a node."""

import asyncio
import contextlib
import math
import socket
import ssl
import struct
import time
from collections import deque
from typing import Any, Generic, TypeVar

import msgspec

from cutlayer.system.buffers import Buffer, allocate_buffer, encode_parts, split_chunks

# One iteration of the event loop reads up to twice this from each connection.
STREAM_BUFFER_BYTES = 1 << 20
MAX_SMALL_FRAME_BYTES = 4 << 20
MAX_DIRECT_FRAME_BYTES = 64 << 20
"""A larger frame is written in chunks, since libuv closes a stream at a write of over 2 GiB."""
MAX_FRAME_BYTES = 1 << 40
LISTEN_BACKLOG = 4096
_LENGTH = struct.Struct(">Q")

MessageT = TypeVar("MessageT")
Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def encode_frame_parts(message: object) -> list[Buffer]:
    parts = encode_parts(message)
    return [_LENGTH.pack(sum(map(len, parts))) + parts[0], *filter(None, parts[1:])]


def encode_frame(message: object) -> bytes:
    return b"".join(encode_frame_parts(message))


def set_stall_timeout(connection: socket.socket, seconds: float) -> None:
    """Have the kernel close `connection` when what it sends stays unacknowledged or unread."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(seconds * 1000))


def create_listener(host: str, port: int) -> socket.socket:
    """An empty `host` stands for all IPv4 and IPv6 addresses of this machine."""
    is_dual_stack = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if is_dual_stack or ":" in host else socket.AF_INET
    listener = socket.create_server(
        (host, port), family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=is_dual_stack
    )
    listener.setblocking(False)
    return listener


async def wait_until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection)


async def accept_tls_stream(connection: socket.socket, ssl_context: ssl.SSLContext) -> Streams:
    """Complete the server's side of the handshake. Raises OSError, and closes `connection`."""
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(STREAM_BUFFER_BYTES)
    transport, protocol = await loop.connect_accepted_socket(
        lambda: asyncio.StreamReaderProtocol(reader), connection, ssl=ssl_context
    )
    return reader, asyncio.StreamWriter(transport, protocol, reader, loop)


class MessageChannel(Generic[MessageT]):
    """Receives messages of `message_type`, a union of tagged structs.

    `chunk_received_at` is the monotonic time at which a part of a large message last arrived.
    """

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, message_type: Any
    ) -> None:
        self.chunk_received_at = -math.inf
        self._reader = reader
        self._writer = writer
        self._has_sent_eof = False
        self._queued_frames: deque[list[Buffer]] = deque()
        self._write_task: asyncio.Task[None] | None = None
        self._decoder: msgspec.msgpack.Decoder[MessageT] = msgspec.msgpack.Decoder(message_type)

    @classmethod
    async def open(cls, connection: socket.socket, message_type: Any) -> "MessageChannel[MessageT]":
        streams = await asyncio.open_connection(sock=connection, limit=STREAM_BUFFER_BYTES)
        return cls(*streams, message_type)

    @property
    def is_open(self) -> bool:
        return not (self._reader.at_eof() or self._writer.is_closing())

    def send(self, message: object) -> None:
        if self._has_sent_eof or self._writer.is_closing():
            return
        frame = encode_frame_parts(message)
        if self._write_task or sum(map(len, frame)) > MAX_DIRECT_FRAME_BYTES:
            self._queued_frames.append(frame)
            self._write_task = self._write_task or asyncio.create_task(self._write_queued_frames())
        else:
            for part in frame:
                self._writer.write(part)

    async def _write_queued_frames(self) -> None:
        with contextlib.suppress(OSError):
            while self._queued_frames:
                async for chunk in split_chunks(self._queued_frames.popleft()):
                    if not self._writer.is_closing():
                        self._writer.write(chunk)
                        await self._writer.drain()
            if self._has_sent_eof and not self._writer.is_closing():
                self._writer.write_eof()
        self._queued_frames.clear()
        self._write_task = None

    def send_eof(self) -> None:
        """End this direction of a stream without TLS. Later messages are dropped."""
        if not (self._has_sent_eof or self._writer.is_closing()):
            self._has_sent_eof = True
            if not self._write_task:
                self._writer.write_eof()

    async def receive(self) -> MessageT | None:
        """Return the next message, or None once the connection has ended."""
        try:
            (length,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
            if length > MAX_FRAME_BYTES:
                raise msgspec.DecodeError(f"a frame has the length {length}, as text would have")
            if length <= MAX_SMALL_FRAME_BYTES:
                return self._decoder.decode(await self._reader.readexactly(length))
            # Decoding a snapshot verifies its checksum.
            return await asyncio.to_thread(self._decoder.decode, await self._read_chunks(length))
        except (OSError, EOFError):
            return None

    async def _read_chunks(self, length: int) -> memoryview:
        """`readexactly` would copy all of a large frame in one iteration of the event loop."""
        frame, offset = allocate_buffer(length), 0
        while offset < length:
            if not (chunk := await self._reader.read(length - offset)):
                raise EOFError
            frame[offset : offset + len(chunk)] = chunk
            offset += len(chunk)
            self.chunk_received_at = time.monotonic()
        return frame.toreadonly()

    async def flush_and_close(self) -> None:
        if self._write_task:
            await self._write_task
        self._writer.close()
        with contextlib.suppress(OSError):
            await self._writer.wait_closed()

    def close(self) -> None:
        self._writer.transport.abort()
