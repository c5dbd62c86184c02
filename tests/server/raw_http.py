"""HTTP requests that bypass the client library."""

import contextlib
import http.client
import json

from cutlayer.client.state import StateDirectory
from cutlayer.deployment.directories import CredentialDirectory
from cutlayer.transport.channel import create_caller_context


def create_context(cluster, directory=None):
    """Present the certificate of a client's, the admin's or a server's directory, or none."""
    ca_file = cluster.admin_directory / "server-ca.pem"
    if directory is None:
        return create_caller_context(ca_file)
    if (identity_file := StateDirectory(directory).identity_file).exists():
        return create_caller_context(ca_file, identity_file)
    credentials = CredentialDirectory(directory)
    return create_caller_context(ca_file, credentials.certificate_file, credentials.key_file)


def open_connection(cluster, directory=None, port_offset=0):
    address = cluster.addresses[0]
    connection = http.client.HTTPSConnection(
        address.host,
        address.port + port_offset,
        context=create_context(cluster, directory),
        timeout=15,
    )
    return contextlib.closing(connection)


def read_reply(connection):
    """Return the status, and the error if there is one or else the body."""
    response = connection.getresponse()
    body = response.read()
    return response.status, body if response.status == 200 else json.loads(body)


def send_request(cluster, directory, method, path, body=None, headers=None):
    with open_connection(cluster, directory) as connection:
        connection.request(method, path, body, headers or {})
        return read_reply(connection)


def start_upload(connection, path, content_length, prefix=b""):
    connection.putrequest("POST", path)
    connection.putheader("Content-Length", str(content_length))
    connection.endheaders(prefix)
