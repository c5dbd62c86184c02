import asyncio
import socket
from unittest.mock import Mock

import pytest
import torch
from aiohttp import StreamReader, web
from msgspec.structs import replace

from cutlayer import Client, UnavailableError
from cutlayer.admin.releases import create_release
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.server.worker.http import server as http_server
from cutlayer.server.worker.http.uploads import read_body
from cutlayer.transport.blocking import run_blocking
from tests.server.raw_http import create_context


async def answer_request(request):
    return web.Response(status=204)


async def request_status_line(reader, writer):
    writer.write(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
    return (await reader.readuntil(b"\r\n\r\n")).splitlines()[0]


@pytest.mark.timeout(60)
async def test_only_an_authenticated_connection_stays_open(cluster, monkeypatch):
    monkeypatch.setattr(http_server, "FIRST_REQUEST_SECONDS", 2.0)
    context = ServerDirectory(cluster.get_server_directory(0)).create_client_port_context()
    server = http_server.HttpServer(context, answer_request)
    streams = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for directory in (cluster.admin_directory, None):
            connection = socket.create_connection(listener.getsockname())
            _, stream = await asyncio.gather(
                server.add_connection(listener.accept()[0]),
                asyncio.open_connection(
                    sock=connection,
                    ssl=create_context(cluster, directory),
                    server_hostname="localhost",
                ),
            )
            assert b"204" in await request_status_line(*stream)
            streams.append(stream)
    authenticated, anonymous = streams
    assert await anonymous[0].read() == b""
    assert b"204" in await request_status_line(*authenticated)
    for _, writer in streams:
        writer.close()


@pytest.mark.timeout(60)
@pytest.mark.parametrize(
    "request_start",
    [b"", b"GET / HTTP/1.1\r\n", b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n"],
    ids=["no request line", "bad header", "body longer than Content-Length"],
)
async def test_a_malformed_request_is_refused_and_not_logged(cluster, caplog, request_start):
    context = ServerDirectory(cluster.get_server_directory(0)).create_client_port_context()
    server = http_server.HttpServer(context, answer_request)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connection = socket.create_connection(listener.getsockname())
        _, (reader, writer) = await asyncio.gather(
            server.add_connection(listener.accept()[0]),
            asyncio.open_connection(
                sock=connection, ssl=create_context(cluster), server_hostname="localhost"
            ),
        )
    assert b"204" in await request_status_line(reader, writer)
    writer.write(request_start + b"\0\0private activations\r\n\r\n")
    assert b"400 Bad Request" in await reader.read()
    assert "private activations" not in caplog.text
    writer.close()


async def test_anonymous_connection_that_ignores_the_close_is_dropped_at_once(cluster, monkeypatch):
    monkeypatch.setattr(http_server, "FIRST_REQUEST_SECONDS", 600.0)
    context = ServerDirectory(cluster.get_server_directory(0)).create_client_port_context()
    server = http_server.HttpServer(context, answer_request)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connection = socket.create_connection(listener.getsockname())
        accepted = listener.accept()[0]
    wrap_socket = create_context(cluster).wrap_socket
    _, client = await asyncio.gather(
        server.add_connection(accepted),
        asyncio.to_thread(wrap_socket, connection, server_hostname="localhost"),
    )
    with client:
        server._close_if_unauthenticated(*server._unauthenticated)
        for _ in range(10):
            await asyncio.sleep(0)
        assert accepted.fileno() == -1


async def test_body_of_a_lost_connection_is_truncated():
    content = StreamReader(Mock(connected=False), 1 << 16, loop=asyncio.get_running_loop())
    with pytest.raises(UnavailableError, match="truncated after 0 of 10 bytes"):
        await read_body(content, 10)


def test_release_gradient_takes_the_label_counts_of_1000_findings(tmp_path):
    (tmp_path / "task").mkdir()
    task_file = tmp_path / "task" / "task.toml"
    task_file.write_text(
        'task = {tail = "wide_tail:build_tail", loss = "multilabel", activation_shape = [4], '
        "class_count = 1000}"
    )
    task_file.with_name("wide_tail.py").write_text(
        "import torch\ndef build_tail():\n    return torch.nn.Linear(4, 1000)\n"
    )
    with LocalCluster(tmp_path, task_file=task_file) as cluster:
        wait_until(lambda: cluster.admin.get_status().feature_level >= 2)
        run_blocking(create_release(cluster.admin.async_admin, "first"))
        with Client(*cluster.join_clients(["clinic"])) as client:
            release = replace(client.pin_release("first"), label_counts=(100_000,) * 2000)
            activations = torch.ones(2, 4, requires_grad=True)
            client.backpropagate_release(release, activations, torch.ones(2, 1000))
    assert activations.grad.abs().sum() > 0
