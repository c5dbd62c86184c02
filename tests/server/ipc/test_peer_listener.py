import asyncio
import contextlib
import resource
import socket

import pytest

from cutlayer.server.ipc import peer_listener


async def test_idle_connections_hold_only_a_part_of_the_descriptors(monkeypatch):
    accepted, may_close = asyncio.Queue(), asyncio.Event()

    async def wait_until_readable(connection):
        accepted.put_nowait(connection)
        await may_close.wait()
        raise TimeoutError

    monkeypatch.setattr(resource, "getrlimit", lambda kind: (16, 16))
    monkeypatch.setattr(peer_listener, "wait_until_readable", wait_until_readable)
    monkeypatch.setattr(peer_listener, "HANDSHAKE_TIMEOUT_SECONDS", 600)
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        listener.setblocking(False)
        for _ in range(6):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        server = asyncio.create_task(
            peer_listener.serve_peer_port(listener, None, pytest.fail, None)
        )
        for _ in range(2):
            await accepted.get()
        await asyncio.sleep(0.1)
        assert accepted.empty()
        may_close.set()
        for _ in range(4):
            await accepted.get()
        server.cancel()
        await asyncio.wait([server])
