"""`cutlayer init`, and the trust between the directories that it writes."""

import contextlib
import ssl
import time
from unittest.mock import Mock

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from cutlayer import ConfigurationError, FormatVersionError, InvalidRequestError
from cutlayer.deployment import certificates, directories
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, parse_address
from cutlayer.protocol.records import Identity, ServerAddress
from cutlayer.server.setup.initialize import create_cluster_directory, stage_cluster_directory

ADDRESSES = [ServerAddress("127.0.0.1", 7000), ServerAddress("b.example", 7000)]
TASK = '[task]\ntail = "init_tail:build"\nactivation_shape = [3]\nclass_count = 2\n'


@pytest.fixture
def directory(tmp_path):
    create_cluster_directory(tmp_path / "cluster", ADDRESSES)
    return tmp_path / "cluster"


@pytest.fixture
def task_file(tmp_path):
    (tmp_path / "init_tail.py").write_text("import torch\nbuild = lambda: torch.nn.Linear(3, 2)\n")
    (tmp_path / "custom.toml").write_text(TASK)
    return tmp_path / "custom.toml"


def run_handshake(client_context, server_context):
    """Return the certificate that the server verified."""
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(downstream, upstream, False, certificates.SERVER_NAME)
    server = server_context.wrap_bio(upstream, downstream, True)
    for side in (client, server) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    assert server.cipher()[:2] == ("TLS_AES_256_GCM_SHA384", "TLSv1.3")
    return server.getpeercert(binary_form=True)


def test_each_role_is_admitted_only_to_its_port(directory, tmp_path):
    server, admin = ServerDirectory(directory / "server-1"), AdminDirectory(directory / "admin")
    name, key = "診" * 64, certificates.generate_key()
    request = certificates.create_certificate_request(key)
    pem, expires_at = server.issue_client_certificate(name, request)
    assert expires_at == pytest.approx(time.time() + 90 * 86400, abs=600)
    (tmp_path / "identity.pem").write_bytes(certificates.encode_key(key) + pem.encode())
    client_context, admin_context, anonymous_context = (
        certificates.create_tls_context([server.server_ca_file], *files)
        for files in ([tmp_path / "identity.pem"], [admin.certificate_file, admin.key_file], [])
    )
    peer_context = ServerDirectory(directory / "server-0").create_peer_client_context()

    def identify(context):
        return server.identify(run_handshake(context, server.create_client_port_context()))

    fingerprint = certificates.get_request_fingerprint(request)
    assert identify(client_context) == Identity("client", name, fingerprint)
    assert identify(admin_context).role == "admin"
    assert identify(anonymous_context).role == "anonymous"
    with pytest.raises(ssl.SSLError):
        identify(peer_context)
    assert run_handshake(peer_context, server.create_peer_server_context())
    for context in (client_context, admin_context, anonymous_context):
        with pytest.raises(ssl.SSLError):
            run_handshake(context, server.create_peer_server_context())


def test_servers_hold_only_the_client_ca_key_and_files_are_private(directory):
    assert [path.name for path in directory.glob("server-0/*-ca-key.pem")] == ["client-ca-key.pem"]
    paths = [*directory.iterdir(), *(path for path in directory.rglob("*") if path.is_file())]
    assert {path.stat().st_mode & 0o077 for path in paths} == {0}


def test_existing_cluster_is_not_overwritten(directory):
    key = (directory / "admin" / "key.pem").read_bytes()
    with pytest.raises(ConfigurationError, match="already exists"):
        create_cluster_directory(directory, ADDRESSES)
    assert (directory / "admin" / "key.pem").read_bytes() == key


def test_task_modules_and_initial_weights_are_copied(task_file, tmp_path):
    weights = {"weight": torch.ones(2, 3), "bias": torch.zeros(2)}
    safetensors.torch.save_file(weights, tmp_path / "start.safetensors")
    task_file.write_text(TASK + 'initial_weights = "start.safetensors"\n')
    create_cluster_directory(tmp_path, ADDRESSES, task_file)
    server = ServerDirectory(tmp_path / "server-1")
    assert {path.name for path in server.task_directory.iterdir()} == {"task.toml", "init_tail.py"}
    torch.testing.assert_close(safetensors.torch.load_file(server.initial_weights_file), weights)


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (TASK.replace("[3]", "[4]"), "activation_shape"),
        (TASK.replace("= 2", "= 5"), "class_count"),
        (TASK + 'loss = "init_tail:missing"', "loss"),
        (TASK + 'initial_weights = "init_tail.py"', "initial_weights"),
    ],
)
def test_invalid_task_writes_nothing(task_file, tmp_path, content, expected_message):
    task_file.write_text(content)
    with pytest.raises(ConfigurationError, match=expected_message):
        create_cluster_directory(tmp_path / "cluster", ADDRESSES, task_file)
    assert not (tmp_path / "cluster").exists()


def test_overlapping_ports_are_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="overlap"):
        create_cluster_directory(tmp_path, [parse_address("a:7000"), parse_address("A:7003")])


def test_addresses_are_parsed():
    assert parse_address(" [0::1]:7000") == ServerAddress("::1", 7000)
    for text in ("host", "host:0", "host:65533", "::1:7000", "a/b:1", "a..b:1", "[x]:1", "-a:1"):
        with pytest.raises(ConfigurationError, match="address"):
            parse_address(text)


def test_other_format_version_is_refused(directory):
    (directory / "server-0" / "server.json").write_text('{"format_version": 2}')
    with pytest.raises(FormatVersionError):
        _ = ServerDirectory(directory / "server-0").config


def test_key_of_another_type_is_refused_without_verifying_its_signature(monkeypatch):
    request = Mock(spec=["public_key"])
    monkeypatch.setattr(certificates.x509, "load_pem_x509_csr", lambda content: request)
    with pytest.raises(InvalidRequestError, match="P-256"):
        certificates.get_request_key("")


def test_malformed_certificate_request_is_refused():
    with pytest.raises(InvalidRequestError, match="certificate_request"):
        certificates.get_request_fingerprint("-----BEGIN CERTIFICATE REQUEST-----")


def test_only_one_of_two_concurrent_commands_succeeds(tmp_path):
    with pytest.raises(ConfigurationError, match="admin"), stage_cluster_directory(tmp_path) as new:
        (new / "admin").mkdir()
        create_cluster_directory(tmp_path, ADDRESSES)
    assert not (tmp_path / "admin" / "admin").exists()


def test_new_addresses_keep_an_edit_of_the_file(directory):
    server = ServerDirectory(directory / "server-0")
    edited = replace(server.config, client_certificate_days=7)
    directories.write_config(server.config_file, edited)
    addresses = (ADDRESSES[0], ServerAddress("c.example", 7000))
    directories.store_addresses(server.config_file, server.config, addresses, 5)
    expected = replace(edited, servers=addresses, servers_revision=5)
    assert ServerDirectory(server.path).config == expected
