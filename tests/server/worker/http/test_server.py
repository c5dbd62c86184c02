import asyncio
import socket

import pytest
from aiohttp import web

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.server.worker.http import server as http_server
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
