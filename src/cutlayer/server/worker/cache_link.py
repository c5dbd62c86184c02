"""A worker's connection to whichever cache process is running."""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.inbox import WorkerConnection, send_connection, serve_row_file
from cutlayer.server.ipc.row_file import RowFile, create_memory_file

_RETRY_SECONDS = 0.1


class CacheLink:
    """Each side reads until the other has sent EOF, so only a crash loses a report."""

    def __init__(self, inbox: socket.socket) -> None:
        self._rows_descriptor = create_memory_file()
        self.rows = RowFile(self._rows_descriptor)
        self._inbox = inbox
        self._channel: MessageChannel[bytes] | None = None
        self._unsent_payloads: list[bytes] = []
        self._is_closing = False

    def send(self, payload: bytes) -> None:
        self._unsent_payloads.append(payload)
        self._flush_reports()

    def close(self) -> None:
        """Have `run` return once the cache process has read every report."""
        self._is_closing = True
        self._flush_reports()

    async def run(
        self,
        version_number: int,
        on_message: Callable[[bytes], None],
        on_disconnect: Callable[[], None],
    ) -> None:
        """The worker gets no key of a client that has left in version `version_number`."""
        while self._unsent_payloads or not self._is_closing:
            with contextlib.closing(await self._open_channel(version_number)) as channel:
                self._channel = channel
                self._flush_reports()
                while payload := await channel.receive():
                    on_message(payload)
                self._channel = None
                on_disconnect()
                await channel.flush_and_close()

    async def _open_channel(self, version_number: int) -> MessageChannel[bytes]:
        while True:
            try:
                own_end, cache_end = socket.socketpair()
                break
            except OSError:  # The worker is at its limit of descriptors.
                await asyncio.sleep(_RETRY_SECONDS)
        with cache_end:
            message = WorkerConnection(version_number)
            while not send_connection(self._inbox, message, cache_end.fileno()):
                await asyncio.sleep(_RETRY_SECONDS)
        own_end.setblocking(False)
        await serve_row_file(own_end, self._rows_descriptor)
        return await MessageChannel.open(own_end, bytes)

    def _flush_reports(self) -> None:
        if self._channel:
            for payload in self._unsent_payloads:
                self._channel.send(payload)
            self._unsent_payloads.clear()
            if self._is_closing:
                self._channel.send_eof()
