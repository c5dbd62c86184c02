"""Length-prefixed MessagePack messages on a stream, between nodes and within a node."""

import asyncio
import socket
import struct
from typing import Any, Generic, TypeVar

import msgspec

STREAM_BUFFER_BYTES = 4 << 20
_LENGTH = struct.Struct(">Q")
_encoder = msgspec.msgpack.Encoder()

MessageT = TypeVar("MessageT")


def encode_frame(message: object) -> bytearray:
    frame = bytearray(_LENGTH.size)
    _encoder.encode_into(message, frame, _LENGTH.size)
    _LENGTH.pack_into(frame, 0, len(frame) - _LENGTH.size)
    return frame


def set_stall_timeout(connection: socket.socket, seconds: float) -> None:
    """Have the kernel close `connection` when what it sends stays unacknowledged or unread."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(seconds * 1000))


class Channel(Generic[MessageT]):
    """Receives messages of `message_type`, a union of tagged structs."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, message_type: Any
    ) -> None:
        self._reader = reader
        self._writer = writer
        self._decoder: msgspec.msgpack.Decoder[MessageT] = msgspec.msgpack.Decoder(message_type)

    @classmethod
    async def open(cls, connection: socket.socket, message_type: Any) -> "Channel[MessageT]":
        streams = await asyncio.open_connection(sock=connection, limit=STREAM_BUFFER_BYTES)
        return cls(*streams, message_type)

    def send(self, message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_frame(message))

    async def receive(self) -> MessageT | None:
        """Return the next message, or None once the connection has ended."""
        try:
            (length,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
            return self._decoder.decode(await self._reader.readexactly(length))
        except (OSError, asyncio.IncompleteReadError):
            return None

    def close(self) -> None:
        self._writer.transport.abort()
