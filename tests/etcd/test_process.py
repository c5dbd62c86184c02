import asyncio
import ssl

import pytest

from cutlayer import ConfigurationError
from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.etcd.process import EtcdExit, find_etcd_command
from tests.etcd_harness import EtcdHarness


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))

    def write_script(version):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        (tmp_path / "etcd").chmod(0o755)

    return write_script


@pytest.mark.parametrize(
    ("version", "is_experimental"),
    [("3.4.23", True), ("3.5.30", True), ("3.6.0-rc.1", False), ("3.7.5", False)],
)
def test_flag_follows_the_version(install_etcd, version, is_experimental):
    install_etcd(version)
    assert find_etcd_command()[1].startswith("--experimental-") == is_experimental


@pytest.mark.parametrize(
    "version", ["3.3.25", "3.4.16", "3.5.5", "3.5.7", "3.8.0", "3.10.1", "unknown"]
)
def test_unsafe_version_is_refused(install_etcd, version):
    install_etcd(version)
    with pytest.raises(ConfigurationError, match=f"has version {version}; install"):
        find_etcd_command()


@pytest.mark.parametrize(
    ("version", "has_flag"), [("3.4.24", False), ("3.4.25", True), ("3.5.8", True)]
)
def test_tls_flag_is_passed_where_it_exists(install_etcd, version, has_flag):
    install_etcd(version)
    assert ("--tls-min-version=TLS1.3" in find_etcd_command()) == has_flag


async def test_both_ports_refuse_tls_1_2_with_a_valid_certificate(tmp_path):
    async def negotiate_version(port, version):
        context = harness.directories[1].create_peer_client_context()
        context.minimum_version = context.maximum_version = version
        _, writer = await asyncio.open_connection(
            "127.0.0.1", port, ssl=context, server_hostname=SERVER_NAME
        )
        negotiated_version = writer.get_extra_info("ssl_object").version()
        writer.transport.abort()
        return negotiated_version

    async with EtcdHarness(tmp_path, 2) as harness:
        await harness.start_all()
        for port in (harness.servers[0].etcd_client_port, harness.servers[0].etcd_peer_port):
            assert await negotiate_version(port, ssl.TLSVersion.TLSv1_3) == "TLSv1.3"
            with pytest.raises((ssl.SSLError, ConnectionResetError)):
                await negotiate_version(port, ssl.TLSVersion.TLSv1_2)


@pytest.mark.parametrize(
    ("fatal_line", "is_damage"),
    [
        ("panic: invalid page type", True),
        ('{"level":"fatal","msg":"failed to read WAL","error":"walpb: crc mismatch"}', True),
        ('{"level":"panic","msg":"failed to commit","error":"no space left on device"}', False),
        ("fatal error: runtime: out of memory", False),
        ("runtime/cgo: pthread_create failed: Resource temporarily unavailable", False),
        ("flag provided but not defined: -max-wals", False),
    ],
)
def test_only_the_fatal_line_explains_an_exit(fatal_line, is_damage):
    earlier_lines = ['{"level":"error","error":"tls: failed to load key.pem"}'] * 50
    stack_dump = ["goroutine 1 [running]:", "encoding/pem.pemStart()"] * 50
    etcd_exit = EtcdExit(2, "\n".join([*earlier_lines, fatal_line, *stack_dump]))
    assert etcd_exit.suggests_damage == is_damage
    assert str(etcd_exit) == f"etcd exited with code 2: {fatal_line}"


@pytest.mark.parametrize(
    "last_line",
    [
        '{"level":"error","error":"tls: bad certificate"}',
        "2027-01-08 04:53:38.695783 W | pkg/flags: unrecognized environment variable",
    ],
)
def test_survived_error_does_not_explain_a_silent_exit(last_line):
    etcd_exit = EtcdExit(1, last_line)
    assert etcd_exit.suggests_damage
    assert str(etcd_exit) == "etcd exited with code 1: no fatal message"


def test_missing_program_is_reported(install_etcd):
    with pytest.raises(ConfigurationError, match="there is none"):
        find_etcd_command()
