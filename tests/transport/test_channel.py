"""Routing, failover and proxies, against scripted servers."""

import asyncio
import collections
import itertools
import socket
import time
from asyncio import sslproto

import pytest

from cutlayer import AuthenticationError, ConfigurationError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.api import Route
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.call import Call, generate_backoff_delays
from cutlayer.transport.connection import LinkOptions, select_proxy
from cutlayer.transport.router import Router
from tests.client.mock_cluster import MockCluster, apply_then_disconnect, hang
from tests.client.steps.test_pending_steps import wait_until


def test_first_server_follows_the_route_weights():
    routes = [Route(ServerAddress("host", 1), weight) for weight in (0, 1, 3)]
    router = Router(routes, LinkOptions(False))
    counts = collections.Counter(router.shuffle_indexes()[0] for _ in range(8000))
    assert counts[0] < 5
    assert counts[2] / 8000 == pytest.approx(0.75, abs=0.04)


@pytest.mark.parametrize(("probe_seconds", "factor"), [(0.1, 1), (0.45, 3), (8, 5)])
def test_probe_delays_stretch_after_a_slow_probe(probe_seconds, factor):
    router = Router([Route(ServerAddress("host", 1), 1)] * 3, LinkOptions(False))
    router.probe_seconds = probe_seconds
    delays = sorted(router.schedule_probes(0).values())
    assert delays == pytest.approx([0, factor * 0.36, factor * 0.42])


def test_backoff_is_jittered_and_capped():
    delays = list(itertools.islice(generate_backoff_delays(), 50))
    assert delays[0] <= 0.05 and max(delays) <= 1 and len(set(delays)) == 50


async def test_paused_minority_is_left_for_an_answering_server(tmp_path, make_batch):
    async def pause_minority(attempt):
        await attempt.apply()
        mock.paused_indexes = {(attempt.index + offset) % 9 for offset in range(4)}
        await hang()

    async with MockCluster(tmp_path, 9) as mock:
        client = await mock.join()
        mock.faults.append(pause_minority)
        assert (await client.train_step(*make_batch(), timeout=20)).duplicate
        assert len(mock.attempts) == 2


async def test_silence_within_the_failure_timeout_of_the_cluster_causes_no_resend(mock, make_batch):
    async def answer_late(attempt):
        await asyncio.sleep(1.5)
        return await attempt.answer()

    mock.failure_timeout_seconds = 5.0
    client = await mock.join()
    mock.faults.append(answer_late)
    await client.train_step(*make_batch(), timeout=20)
    assert len(mock.attempts) == 1


async def test_servers_that_never_complete_a_handshake_are_skipped(mock, make_batch):
    await mock.join()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent = ServerAddress(*listener.getsockname())
        client = mock.open_client(addresses={0: silent, 1: silent})
        assert not (await client.train_step(*make_batch(), timeout=20)).duplicate
    assert [attempt.index for attempt in mock.attempts] == [2]


async def test_silence_of_all_servers_does_not_abandon_the_attempt(mock, make_batch):
    async def stall_link(attempt):
        mock.paused_indexes = {0, 1, 2}
        await asyncio.sleep(1.5)
        await attempt.answer()

    client = await mock.join()
    mock.faults.append(stall_link)
    assert not (await client.train_step(*make_batch(), timeout=20)).duplicate
    assert len(mock.attempts) == 1


async def test_half_open_connection_to_the_only_server_is_replaced(tmp_path, make_batch):
    async with MockCluster(tmp_path, 1) as mock:
        client = await mock.join()
        mock.faults.append(lambda attempt: hang())
        assert (await client.train_step(*make_batch(), timeout=20)).step_id == 1


async def test_client_survives_a_transport_whose_abort_fails_after_close(
    mock, make_batch, monkeypatch
):
    def abort_like_python_3_11_2(transport):
        if transport.is_closing():
            raise AttributeError("'NoneType' object has no attribute '_abort'")
        abort(transport)

    abort, client = sslproto._SSLProtocolTransport.abort, await mock.join()
    monkeypatch.setattr(sslproto._SSLProtocolTransport, "abort", abort_like_python_3_11_2)
    mock.faults.append(apply_then_disconnect)
    assert (await client.train_step(*make_batch(), timeout=20)).duplicate
    assert (await client.train_step(*make_batch(), timeout=20)).step_id == 2
    await client.close()


async def test_silence_limit_widens_until_a_late_reply_arrives(mock, make_batch):
    async def answer_late(attempt):
        await asyncio.sleep(1)
        await attempt.answer()

    client = await mock.join()
    mock.faults += [answer_late] * 100
    await client.train_step(*make_batch(), timeout=20)
    assert len(mock.attempts) <= 3


async def test_outage_warns_once_and_training_resumes(mock, make_batch, caplog):
    client = await mock.join()
    mock.unavailable_indexes = {0, 1, 2}
    step = asyncio.create_task(client.train_step(*make_batch()))
    while not caplog.records:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.5)
    assert not mock.attempts
    mock.unavailable_indexes = set()
    assert (await step).step_id == 1
    assert [record.levelname for record in caplog.records] == ["WARNING"]


async def test_move_to_changes_the_server(mock, make_batch):
    client = await mock.join()
    await client.get_session()
    target = (client.server_index + 1) % 3
    mock.unavailable_indexes = {0, 1, 2} - {target}
    mock.faults.append(lambda attempt: attempt.answer(move_to=target))
    mock.faults.append(lambda attempt: attempt.answer(move_to=99))
    await client.train_step(*make_batch())
    await wait_until(lambda: client._channel.move_prepared_at)
    for _ in range(2):
        await client.train_step(*make_batch())
    assert [attempt.index for attempt in mock.attempts[1:]] == [target, target]


async def test_new_addresses_are_fetched_and_stored(mock, make_batch):
    client = await mock.join()
    await client.get_session()
    mock.addresses.reverse()
    mock.servers_revision = 1
    for _ in range(2):
        await client.train_step(*make_batch())
    assert list(client.state.read_config().servers) == mock.addresses


@pytest.mark.parametrize("method", ["train_step", "submit_step"])
async def test_one_step_stores_a_new_address(mock, make_batch, method):
    client = await mock.join()
    await client.train_step(*make_batch())
    mock.addresses.reverse()
    mock.servers_revision = 1
    await getattr(client, method)(*make_batch())
    await client.close()
    assert list(client.state.read_config().servers) == mock.addresses


async def test_stall_after_a_recovery_to_fewer_servers_is_waited_out(mock, make_batch):
    client = await mock.join()
    mock.unavailable_indexes = {0, 1}
    mock.addresses, mock.servers_revision = mock.addresses[2:], 1
    await client.get_session()

    async def stall_server(attempt):
        mock.paused_indexes.add(2)
        await asyncio.sleep(4)
        mock.paused_indexes.clear()
        await attempt.answer()

    mock.faults.append(stall_server)
    assert (await client.train_step(*make_batch())).step_id == 1
    assert client.server_index == 0


async def test_servers_of_another_cluster_get_no_batch(mock, tmp_path, make_batch):
    await mock.join()
    async with MockCluster(tmp_path / "other", 1) as other:
        client = mock.open_client(addresses=other.addresses * 3)
        with pytest.raises(AuthenticationError, match="this cluster's CA"):
            await client.train_step(*make_batch())
        assert not other.attempts


async def test_foreign_certificates_during_a_step_are_an_outage(
    mock, tmp_path, make_batch, monkeypatch
):
    async def redirect_to_portal(attempt):
        await attempt.apply()
        monkeypatch.setattr(Router, "get_address", lambda *arguments: portal.addresses[0])
        await hang()

    client = await mock.join()
    await client.get_session()
    async with MockCluster(tmp_path / "portal", 1) as portal:
        mock.faults.append(redirect_to_portal)
        with pytest.raises(OutcomeUnknownError, match="certificate"):
            await client.train_step(*make_batch(), timeout=3.5)


@pytest.fixture
async def proxy():
    """A CONNECT proxy on loopback that requires the credentials user:secret."""
    targets, tasks = [], set()

    async def copy_stream(reader, writer):
        try:
            while chunk := await reader.read(1 << 16):
                writer.write(chunk)
        finally:
            writer.close()

    async def handle_connect(reader, writer):
        tasks.add(asyncio.current_task())
        header = await reader.readuntil(b"\r\n\r\n")
        if b"Basic dXNlcjpzZWNyZXQ=" not in header:
            writer.write(b"HTTP/1.1 407 Denied\r\nContent-Length: 0\r\n\r\n")
            return writer.close()
        targets.append(header.split()[1].decode())
        port = int(targets[-1].rpartition(":")[2])
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        copies = copy_stream(reader, server_writer), copy_stream(server_reader, writer)
        await asyncio.gather(*copies, return_exceptions=True)

    server = await asyncio.start_server(handle_connect, "127.0.0.1", 0)
    yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}", targets
    server.close()


async def test_join_and_steps_pass_through_a_proxy(proxy, mock, make_batch):
    address, targets = proxy
    client = await mock.join(proxy=f"http://user:secret@{address}")
    targets.clear()
    assert (await client.train_step(*make_batch())).step_id == 1
    assert str(mock.addresses[client.server_index]) in targets


async def test_proxy_refusal_is_named_without_the_password(proxy, mock, make_batch):
    await mock.join()
    client = mock.open_client(proxy=f"http://user:hunter2@{proxy[0]}")
    with pytest.raises(UnavailableError, match="407") as raised:
        await client.train_step(*make_batch(), timeout=1)
    assert "hunter2" not in str(raised.value)


def test_proxy_selection(monkeypatch):
    monkeypatch.setenv("https_proxy", "proxy.example:3128")
    monkeypatch.setenv("no_proxy", "direct.example")
    remote = ServerAddress("server.example", 7000)
    assert select_proxy(remote, None) == "http://proxy.example:3128"
    assert select_proxy(remote, "") is None
    for host in ("127.0.0.2", "::1", "localhost", "a.direct.example"):
        assert select_proxy(ServerAddress(host, 7000), None) is None
    with pytest.raises(ConfigurationError, match="socks5"):
        select_proxy(remote, "socks5://proxy.example:1080")


async def test_busy_event_loop_starts_no_second_probe(mock, monkeypatch):
    """Each loop iteration takes 50 ms, so by the clock one probe outlasts the head start."""

    async def block_loop():
        while True:
            time.sleep(0.05)
            await asyncio.sleep(0)

    def record_probe(index):
        probed_indexes.append(index)
        return mock.addresses[index]

    router = Router([Route(address, 1) for address in mock.addresses], LinkOptions(False))
    probed_indexes = []
    monkeypatch.setattr(router, "get_address", record_probe)
    blocker = asyncio.create_task(block_loop())
    connection = await router.find_server(Call("the probe", 60), {0: 0, 1: 0.45})
    blocker.cancel()
    await connection.close()
    assert probed_indexes == [0]
