"""No caller can act under another identity or role (P5), on a real cluster."""

import http.client
import json
import ssl
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from cutlayer import AuthenticationError, Client, InvalidRequestError
from cutlayer.client.enrollment import write_identity
from cutlayer.client.state import StateDirectory
from cutlayer.deployment import certificates
from cutlayer.deployment.directories import AdminDirectory
from cutlayer.protocol.invitation import Invitation
from cutlayer.protocol.tensors import encode_batch
from tests.server.raw_http import create_context, open_connection, send_request

CLIENT_OPERATIONS = [("GET", "/v1/session"), ("POST", "/v1/steps/1"), ("POST", "/v1/predictions")]
ADMIN_OPERATIONS = [
    ("GET", "/v1/admin/status"),
    ("GET", "/v1/admin/export"),
    ("POST", "/v1/admin/invite"),
]
REJECTED_CONNECTION = (OSError, http.client.HTTPException)


def write_certificate(directory, authority, name):
    directory.mkdir()
    key = certificates.generate_key()
    certificate = authority.issue_certificate(name, key.public_key())
    write_identity(StateDirectory(directory), key, certificates.encode_certificate(certificate))
    return directory


def test_each_operation_needs_its_role(cluster, tmp_path):
    (client_named_admin,) = cluster.join_clients(["admin"])
    for directory, operations in [
        (None, CLIENT_OPERATIONS + ADMIN_OPERATIONS),
        (client_named_admin, ADMIN_OPERATIONS),
        (cluster.admin_directory, CLIENT_OPERATIONS),
    ]:
        for method, path in operations:
            status, error = send_request(cluster, directory, method, path)
            assert (status, error["code"]) == (403, "authentication"), (directory, path)


def test_certificate_for_another_key_is_not_the_client(cluster, client, make_batch, tmp_path):
    """Even a holder of the client CA's key cannot act as a client: the registry pins its key."""
    authority = AdminDirectory(cluster.admin_directory).load_authority("client")
    activations, labels = make_batch()
    bodies = [None, *(encode_batch(activations, each, "float32") for each in (labels, None))]
    for name in (client.name, "never joined"):
        directory = write_certificate(tmp_path / name, authority, name)
        for (method, path), body in zip(CLIENT_OPERATIONS, bodies, strict=True):
            assert send_request(cluster, directory, method, path, body)[0] == 403
    assert client.get_session().last_step_id == 0


def test_certificate_of_a_lookalike_ca_is_rejected(cluster, tmp_path):
    real_ca = certificates.load_certificate(cluster.admin_directory / "admin-ca.pem")
    lookalike = certificates.Authority.generate(next(iter(real_ca.subject)).value)
    directory = write_certificate(tmp_path / "lookalike", lookalike, "admin")
    with pytest.raises(REJECTED_CONNECTION):
        send_request(cluster, directory, "GET", "/v1/admin/status")


def test_request_cannot_choose_its_name_or_extensions(cluster, client_name):
    secret = Invitation.decode(cluster.admin.invite([client_name])[client_name]).secret
    subject = x509.Name([x509.NameAttribute(x509.NameOID.USER_ID, "someone else")])
    request = (
        x509.CertificateSigningRequestBuilder(subject)
        .add_extension(x509.BasicConstraints(True, None), critical=True)
        .sign(certificates.generate_key(), hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
    )
    body = json.dumps({"secret": secret, "certificate_request": request.decode()})
    _, reply = send_request(cluster, None, "POST", "/v1/join", body)
    certificate = x509.load_pem_x509_certificate(json.loads(reply)["certificate"].encode())
    assert certificates.get_subject_name(certificate) == client_name
    assert not certificate.extensions.get_extension_for_class(x509.BasicConstraints).value.ca


@pytest.mark.parametrize("port_offset", [1, 2, 3], ids=["peer", "etcd client", "etcd peer"])
def test_internal_ports_admit_only_servers(replicated_cluster, client_name, port_offset):
    cluster = replicated_cluster

    def is_admitted(directory):
        # TLS 1.3 reports a rejected certificate only on the first read.
        with open_connection(cluster, directory, port_offset) as connection:
            try:
                connection.connect()
                connection.sock.settimeout(1 if directory == server_directory else 15)
                return connection.sock.recv(1) != b""
            except OSError as error:
                return isinstance(error, TimeoutError)

    server_directory = cluster.get_server_directory(1)
    assert is_admitted(server_directory)
    for directory in (None, *cluster.join_clients([client_name]), cluster.admin_directory):
        assert not is_admitted(directory), directory


def test_plain_http_and_old_tls_are_rejected(cluster):
    address, context = cluster.addresses[0], create_context(cluster)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    for connection in (
        http.client.HTTPConnection(address.host, address.port, timeout=15),
        http.client.HTTPSConnection(address.host, address.port, timeout=15, context=context),
    ):
        with pytest.raises(REJECTED_CONNECTION) as raised:
            connection.request("GET", "/v1/health")
            connection.getresponse()
        connection.close()
        assert not isinstance(raised.value, TimeoutError)


def test_invitation_is_single_use(cluster, client_name, tmp_path, make_batch):
    first, second = (cluster.admin.invite([client_name])[client_name] for _ in range(2))
    with Client.join(first, tmp_path / "state") as client:
        for invitation in (first, second):
            with pytest.raises(AuthenticationError, match="already used"):
                Client.join(invitation, tmp_path / "other")
        with pytest.raises(InvalidRequestError, match="already joined"):
            cluster.admin.invite([client_name])
        assert client.train_step(*make_batch()).step_id == 1


def test_expired_invitation_is_refused(cluster, client_name, tmp_path):
    invitation = cluster.admin.invite([client_name], lifetime_seconds=0.001)[client_name]
    time.sleep(0.01)
    with pytest.raises(AuthenticationError, match="expired"):
        Client.join(invitation, tmp_path)


def test_invitation_of_another_cluster_is_refused(
    cluster, replicated_cluster, client_name, tmp_path
):
    invitation = replicated_cluster.admin.invite([client_name])[client_name]
    with pytest.raises(AuthenticationError, match="another cluster"):
        Client.join(invitation, tmp_path, addresses=cluster.addresses * 3)
    request = certificates.create_certificate_request(certificates.generate_key())
    body = {"secret": Invitation.decode(invitation).secret, "certificate_request": request}
    assert send_request(cluster, None, "POST", "/v1/join", json.dumps(body))[0] == 403


def test_replaced_key_is_refused_on_its_open_connection(cluster, client, make_batch, tmp_path):
    client.train_step(*make_batch())
    invitation = cluster.admin.invite([client.name], replaces_key=True)[client.name]
    with Client.join(invitation, tmp_path) as successor:
        with pytest.raises(AuthenticationError):
            client.train_step(*make_batch())
        assert successor.train_step(*make_batch()).step_id == 2


def test_key_is_replaced_within_its_state_directory(cluster, client, make_batch):
    old_identity = (client.state_directory / "identity.pem").read_bytes()
    invitation = cluster.admin.invite([client.name], replaces_key=True)[client.name]
    with Client.join(invitation, client.state_directory) as successor:
        assert successor.train_step(*make_batch()).step_id == 1
    assert (client.state_directory / "identity.pem").read_bytes()[:200] != old_identity[:200]
