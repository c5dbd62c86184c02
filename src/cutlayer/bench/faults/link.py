"""A TCP proxy between one client and the servers, which can be slow, cut or silent."""

import asyncio
import contextlib
import functools
import math
import socket
import time
from asyncio import StreamReader, StreamWriter
from collections import deque
from collections.abc import Sequence
from typing import Literal, NamedTuple

from cutlayer.protocol.records import ServerAddress

Direction = Literal["upload", "download"]
DIRECTIONS: tuple[Direction, ...] = ("upload", "download")

_CHUNK_BYTES = 16 * 1024
# A small receive buffer makes the sender feel a slow link, as it would a real one.
_RECEIVE_BUFFER_BYTES = 128 * 1024
_UPLOAD_SECONDS = 0.2
_REPLY_SECONDS = 1.0


class LinkFault(NamedTuple):
    """What happens to the connection that next carries byte number `offset` in `direction`.

    "cut" closes both ends. "black-hole" forwards nothing for `seconds` and then closes them.
    "late-original" takes the rest of an upload, closes the client's end, and delivers the upload
    `seconds` later.
    """

    action: Literal["cut", "black-hole", "late-original"]
    direction: Direction
    offset: int
    seconds: float = 0.0


class Link:
    """Listens on one loopback port per server. `delay_seconds` applies in each direction."""

    def __init__(self, bytes_per_second: float = math.inf, delay_seconds: float = 0.0) -> None:
        self.pending_fault: LinkFault | None = None
        self._bytes_per_second = bytes_per_second
        self._delay_seconds = delay_seconds
        self._idle_at = dict.fromkeys(DIRECTIONS, 0.0)
        self._down_until = 0.0
        self._listeners: list[asyncio.Server] = []
        self._relays: set[asyncio.Task[None]] = set()

    async def open(self, servers: Sequence[ServerAddress]) -> list[ServerAddress]:
        """Return the addresses that stand in for `servers`."""
        for server in servers:
            accept = functools.partial(self._accept_connection, server)
            self._listeners.append(await asyncio.start_server(accept, "127.0.0.1", 0))
        return [ServerAddress(*listener.sockets[0].getsockname()) for listener in self._listeners]

    def disconnect(self, seconds: float) -> None:
        """Close every connection, and every new one for `seconds`."""
        self._down_until = time.monotonic() + seconds
        for relay in self._relays:
            relay.cancel()

    def close(self) -> None:
        for listener in self._listeners:
            listener.close()
        self.disconnect(math.inf)

    def _accept_connection(
        self, server: ServerAddress, reader: StreamReader, writer: StreamWriter
    ) -> None:
        if time.monotonic() < self._down_until:
            writer.close()
            return
        relay = asyncio.create_task(self._relay_connection(server, reader, writer))
        self._relays.add(relay)
        relay.add_done_callback(self._relays.discard)
        relay.add_done_callback(lambda _: writer.close())

    async def _relay_connection(
        self, server: ServerAddress, client_reader: StreamReader, client_writer: StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            server_reader, server_writer = await asyncio.open_connection(server.host, server.port)
            stack.callback(server_writer.close)
            for writer in (client_writer, server_writer):
                if not writer.is_closing():
                    writer.get_extra_info("socket").setsockopt(
                        socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES
                    )
            pumps = [
                asyncio.create_task(self._forward_bytes("upload", client_reader, server_writer)),
                asyncio.create_task(self._forward_bytes("download", server_reader, client_writer)),
            ]
            try:
                done, _ = await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for pump in pumps:
                    pump.cancel()
            fault, held_bytes = done.pop().result()
            if fault and fault.action == "black-hole":
                await asyncio.sleep(fault.seconds)
            elif fault and fault.action == "late-original":
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_UPLOAD_SECONDS):
                        while chunk := await client_reader.read(_RECEIVE_BUFFER_BYTES):
                            held_bytes += chunk
                client_writer.close()
                await asyncio.sleep(fault.seconds)
                _write_bytes(server_writer, held_bytes)
                await asyncio.sleep(_REPLY_SECONDS)

    async def _forward_bytes(
        self, direction: Direction, reader: StreamReader, writer: StreamWriter
    ) -> tuple[LinkFault | None, bytes]:
        """Forward until the stream ends, or return an injected fault and the bytes behind it."""
        loop = asyncio.get_running_loop()
        delayed: deque[bytes] = deque()
        with contextlib.suppress(OSError):
            while not writer.is_closing() and (chunk := await reader.read(_CHUNK_BYTES)):
                if (fault := self.pending_fault) and fault.direction == direction:
                    if fault.offset < len(chunk):
                        self.pending_fault = None
                        _write_bytes(writer, chunk[: fault.offset])
                        return fault, chunk[fault.offset :]
                    self.pending_fault = fault._replace(offset=fault.offset - len(chunk))
                start = max(self._idle_at[direction], time.monotonic())
                self._idle_at[direction] = start + len(chunk) / self._bytes_per_second
                await asyncio.sleep(self._idle_at[direction] - time.monotonic())
                delayed.append(chunk)
                loop.call_later(
                    self._delay_seconds, lambda: _write_bytes(writer, delayed.popleft())
                )
                await writer.drain()
        await asyncio.sleep(self._delay_seconds)
        return None, b""


def _write_bytes(writer: StreamWriter, content: bytes) -> None:
    if not writer.is_closing():
        writer.write(content)
