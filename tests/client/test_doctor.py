"""Each fault is staged on loopback, between a real server and a real state directory."""

import asyncio
import contextlib
import datetime
import subprocess
import sys
import time
import types

import msgspec
import pytest
from click.testing import CliRunner

from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.cli.main import main
from cutlayer.client import doctor
from cutlayer.client.enrollment import write_identity
from cutlayer.client.state import StateDirectory
from cutlayer.deployment import certificates
from cutlayer.deployment.certificates import Authority
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.invitation import Invitation
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.channel import create_caller_context
from tests.scan_files import write_scans

DAY = datetime.timedelta(days=1)


@pytest.fixture
def state(state_directory):
    return StateDirectory(state_directory)


async def list_problems(state, proxy=None, timeout=30):
    diagnoses = await doctor.diagnose_client(state, proxy, timeout)
    assert "secret" not in repr(diagnoses)
    return [diagnosis.code for diagnosis in diagnoses if diagnosis.fix]


def set_server_port(state, port):
    servers = (ServerAddress("127.0.0.1", port),)
    state.write_config(msgspec.structs.replace(state.read_config(), servers=servers))


def replace_identity(state, authority, lifetime=DAY):
    key = certificates.generate_key()
    certificate = authority.issue_certificate(
        state.read_config().name, key.public_key(), lifetime, server_host="127.0.0.1"
    )
    write_identity(state, key, certificates.encode_certificate(certificate))


@contextlib.asynccontextmanager
async def serve(handle_connection, ssl_context=None):
    async def handle_and_close(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            await handle_connection(reader, writer)

    server = await asyncio.start_server(handle_and_close, "127.0.0.1", 0, ssl=ssl_context)
    with contextlib.closing(server):
        yield server.sockets[0].getsockname()[1]


async def relay(reader, writer, port, ssl_context=None):
    async def copy_stream(source, destination):
        with contextlib.closing(destination):
            while chunk := await source.read(1 << 16):
                destination.write(chunk)

    upstream = await asyncio.open_connection("127.0.0.1", port, ssl=ssl_context)
    copies = copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer)
    await asyncio.gather(*copies, return_exceptions=True)


def test_command_exits_1_with_a_fix_only_for_a_problem(state):
    arguments = ["doctor", "--state", str(state.path)]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    with reserve_port_block() as port:
        set_server_port(state, port)
        result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 1
    assert "unreachable" in result.output and f"outbound TCP port {port}" in result.output


async def test_silent_server(state):
    async with serve(lambda reader, _: reader.read()) as port:
        set_server_port(state, port)
        assert await list_problems(state, timeout=0.1) == ["unreachable"]


@pytest.mark.parametrize(
    ("status", "expected"),
    [(200, []), (407, ["proxy_authentication"]), (403, ["proxy_refused"]), (502, ["unreachable"])],
)
async def test_proxy(cluster, state, status, expected):
    async def handle_connect(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 %d Status\r\n\r\n" % status)
        if status == 200:
            await relay(reader, writer, cluster.addresses[0].port)

    async with serve(handle_connect) as port:
        assert await list_problems(state, f"http://user:secret@127.0.0.1:{port}") == expected


async def test_training_passes_through_a_proxy(cluster, state, tmp_path):
    async def handle_connect(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        tunnels.append(writer)
        await relay(reader, writer, cluster.addresses[0].port)

    tunnels = []
    images, labels = write_scans(tmp_path, 4)
    async with serve(handle_connect) as port:
        options = {"state": state.path, "images": images, "labels": labels, "epochs": 1}
        arguments = [f"--{name}={value}" for name, value in options.items()]
        arguments = ["train", *arguments, f"--proxy=127.0.0.1:{port}"]
        command = [sys.executable, "-m", "cutlayer", *arguments]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert result.returncode == 0 and tunnels
    assert "epoch 1/1: loss" in result.stderr


@pytest.mark.parametrize(("command", "expected"), [("suspend", "suspended"), ("remove", "left")])
def test_inactive_clinic(cluster, state, client_name, command, expected):
    arguments = [command, client_name, "--admin", str(cluster.admin_directory)]
    assert CliRunner().invoke(main, arguments, input="y\n").exit_code == 0
    assert asyncio.run(list_problems(state)) == [expected]


async def test_unreachable_proxy(state):
    with reserve_port_block() as port:
        assert await list_problems(state, f"user:secret@127.0.0.1:{port}") == ["proxy_unreachable"]


async def run_failing_join(cluster, name, port, tmp_path, *options):
    """Join through `port` instead of the server's, and return the error output."""
    invitations = await asyncio.to_thread(cluster.admin.invite, [name])
    servers = (ServerAddress("127.0.0.1", port),)
    invitation = msgspec.structs.replace(Invitation.decode(invitations[name]), servers=servers)
    arguments = ["join", invitation.encode(), f"--state={tmp_path / 'new'}", "--timeout=2"]
    result = await asyncio.to_thread(CliRunner().invoke, main, [*arguments, *options])
    assert result.exit_code == 1
    return result.stderr


async def test_failed_join_names_the_fix(cluster, client_name, tmp_path):
    with reserve_port_block() as port:
        output = await run_failing_join(cluster, f"{client_name}b", port, tmp_path)
    assert f"outbound TCP port {port}" in output


async def test_malformed_proxy(state):
    assert await list_problems(state, "http://user:secret@[x") == ["proxy_unreachable"]


async def test_tls_inspection(cluster, state, client_name, tmp_path):
    replace_identity(state, Authority.generate("Inspecting firewall"))
    context = certificates.create_tls_context([], state.identity_file, server_side=True)
    context.verify_mode = 0
    upstream = cluster.addresses[0].port, create_caller_context(state.server_ca_file)
    async with serve(lambda reader, writer: relay(reader, writer, *upstream), context) as port:
        set_server_port(state, port)
        assert await list_problems(state) == ["tls_inspection"]
        output = await run_failing_join(cluster, f"{client_name}b", port, tmp_path)
    assert "exempt this address from TLS inspection" in output


async def test_server_of_another_cluster(state):
    other_ca = Authority.generate("Another cluster").certificate
    state.server_ca_file.write_bytes(certificates.encode_certificate(other_ca))
    assert await list_problems(state) == ["foreign_server"]


async def test_foreign_certificate(state):
    replace_identity(state, Authority.generate("Another cluster"))
    assert await list_problems(state) == ["foreign_certificate"]


@pytest.mark.parametrize(
    ("lifetime", "expected"), [(-DAY, "expired_certificate"), (DAY, "rejected_certificate")]
)
async def test_expired_or_unregistered_certificate(cluster, state, lifetime, expected):
    authority = ServerDirectory(cluster.get_server_directory(0)).load_authority("client")
    replace_identity(state, authority, lifetime)
    assert await list_problems(state) == [expected]


async def test_certificate_that_is_not_yet_valid(cluster, state, monkeypatch):
    monkeypatch.setattr(certificates, "_CLOCK_SKEW_ALLOWANCE", -DAY)
    authority = ServerDirectory(cluster.get_server_directory(0)).load_authority("client")
    replace_identity(state, authority, 9 * DAY)
    assert await list_problems(state) == ["future_certificate"]


@pytest.mark.parametrize("offset", [-3600, 10 * 365 * 86400])
async def test_wrong_clock_is_not_taken_for_an_expired_certificate(state, monkeypatch, offset):
    monkeypatch.setattr(doctor, "time", types.SimpleNamespace(time=lambda: time.time() + offset))
    assert await list_problems(state) == ["wrong_clock"]
