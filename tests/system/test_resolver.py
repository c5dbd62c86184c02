import asyncio
import contextlib
import socket

import pytest

from cutlayer.system.resolver import connect_socket, resolve_host
from tests.etcd_harness import wait_until
from tests.name_service import MockNameService


@pytest.fixture
def names(monkeypatch):
    with contextlib.closing(MockNameService(monkeypatch, {"live.test": ["127.0.0.1"]})) as names:
        yield names


async def test_name_without_an_answer_has_one_lookup_and_delays_no_other_name(names):
    for _ in range(50):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(resolve_host("dead.test"), 0.001)
    assert await asyncio.wait_for(resolve_host("live.test"), 60) == ["127.0.0.1"]
    await wait_until(lambda: names.lookup_counts["dead.test"])
    assert names.lookup_counts["dead.test"] == 1


async def test_last_answer_is_used_until_a_lookup_gives_another(names):
    async with asyncio.timeout(60):
        await resolve_host("live.test")
        names.records["live.test"] = []
        while names.lookup_counts["live.test"] < 3:
            assert await resolve_host("live.test") == ["127.0.0.1"]
            await asyncio.sleep(0.01)
        names.records["live.test"] = ["127.0.0.2"]
        while await resolve_host("live.test") != ["127.0.0.2"]:
            await asyncio.sleep(0.01)
        del names.records["live.test"]
        for _ in range(10):
            assert await resolve_host("live.test") == ["127.0.0.2"]
            await asyncio.sleep(0.01)


async def test_name_that_never_resolved_raises(names):
    names.records["unknown.test"] = []
    with pytest.raises(OSError, match=r"cannot resolve unknown\.test"):
        await resolve_host("unknown.test")


async def test_address_that_drops_packets_does_not_hide_the_next_one(names):
    names.records["live.test"] = ["127.0.0.2", "127.0.0.1"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        # Linux drops connection requests while the backlog is full.
        with (
            socket.create_server(("127.0.0.2", port), backlog=0),
            socket.create_connection(("127.0.0.2", port)),
            await connect_socket("live.test", port, 60) as connection,
        ):
            assert connection.getpeername() == ("127.0.0.1", port)
