"""Redeems an invitation. Repeating a join after any crash or lost reply is safe."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import Path

import filelock
import msgspec
from cryptography import x509

from cutlayer.client.state import ClientConfig, StateDirectory
from cutlayer.deployment import certificates
from cutlayer.protocol.api import CertificateReply, JoinRequest, Route
from cutlayer.protocol.errors import AuthenticationError, ConfigurationError
from cutlayer.protocol.invitation import Invitation, digest_secret
from cutlayer.protocol.records import ServerAddress
from cutlayer.system.files import write_atomically
from cutlayer.transport.call import Call, limit_call
from cutlayer.transport.channel import Channel, create_caller_context
from cutlayer.transport.connection import (
    MAX_MESSAGE_SIZE,
    BadReplyError,
    LinkOptions,
    Reply,
    Request,
    WrongServerError,
    decode_message,
)
from cutlayer.transport.router import Router


async def redeem_invitation(
    invitation: Invitation,
    state: StateDirectory,
    *,
    timeout: float | None = None,
    addresses: Mapping[int, ServerAddress] | None = None,
    proxy: str | None = None,
) -> None:
    """Store an identity in `state`. Raises ConfigurationError if it holds another client's."""
    config = ClientConfig(
        name=invitation.name,
        server_ca_fingerprint=invitation.server_ca_fingerprint,
        invitation_digest=digest_secret(invitation.secret),
        servers=invitation.servers,
    )
    # The key is durable before a server can commit it, and every retry presents the same one.
    pending_key_file = state.path / f"pending-{config.invitation_digest[:16]}.pem"
    state.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    async with limit_call("the join", timeout) as call, contextlib.AsyncExitStack() as cleanup:
        await cleanup.enter_async_context(
            filelock.AsyncFileLock(state.path / ".join.lock", mode=0o600, run_in_executor=False)
        )
        if not _is_joined(state, config, pending_key_file):
            routes = [Route(address, 1.0) for address in invitation.servers]
            router = Router(routes, LinkOptions(False, proxy), addresses)
            channel = Channel(router)
            cleanup.push_async_callback(channel.close)
            server_ca = await _fetch_server_ca(channel, invitation, call)
            key = await asyncio.to_thread(_prepare_files, state, server_ca, pending_key_file)
            await channel.close()
            router.options = LinkOptions(create_caller_context(state.server_ca_file), proxy)
            certificate = await _request_certificate(channel, invitation, key, call)
            await asyncio.to_thread(write_identity, state, key, certificate)
            await asyncio.to_thread(state.write_config, config)
        pending_key_file.unlink(missing_ok=True)


def write_identity(state: StateDirectory, key: certificates.PrivateKey, certificate: bytes) -> None:
    write_atomically(state.identity_file, certificates.encode_key(key) + certificate)


def parse_certificate_reply(reply: Reply, key: certificates.PrivateKey) -> bytes:
    """Return the PEM certificate. Raises BadReplyError unless it certifies `key`."""
    certificate = _parse_certificate(
        decode_message(reply.body, CertificateReply).certificate.encode()
    )
    if certificate.public_key() != key.public_key():
        raise BadReplyError("the certificate is for another key")
    return certificates.encode_certificate(certificate)


def _is_joined(state: StateDirectory, config: ClientConfig, pending_key_file: Path) -> bool:
    """A new invitation for the same client of the same cluster may replace its key."""
    if state.config_file.exists():
        stored = state.read_config()
        is_same_cluster = stored.server_ca_fingerprint == config.server_ca_fingerprint
        if is_same_cluster and stored.name == config.name:
            return stored.invitation_digest == config.invitation_digest
        owner = f"client {stored.name!r}" + ("" if is_same_cluster else " of another cluster")
    elif state.identity_file.exists() and not pending_key_file.exists():
        owner = f"an identity without its {state.config_file.name}"
    else:
        return False
    raise ConfigurationError(
        f"state directory {state.path} already holds {owner}; "
        f"choose another directory for {config.name!r}"
    )


def _prepare_files(
    state: StateDirectory, server_ca: bytes, pending_key_file: Path
) -> certificates.PrivateKey:
    write_atomically(state.server_ca_file, server_ca)
    if not pending_key_file.exists():
        write_atomically(pending_key_file, certificates.encode_key(certificates.generate_key()))
    return certificates.load_key(pending_key_file)


def _parse_certificate(content: bytes) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(content)
    except (ValueError, x509.InvalidVersion) as error:
        raise BadReplyError(f"invalid certificate: {error}") from error


async def _fetch_server_ca(channel: Channel, invitation: Invitation, call: Call) -> bytes:
    """The connection is unverified, so it carries no secret and only the pinned CA is kept."""
    foreign_indexes: set[int | None] = set()

    def parse_reply(reply: Reply) -> bytes:
        certificate = _parse_certificate(reply.body)
        fingerprint = certificates.get_certificate_fingerprint(certificate)
        if fingerprint == invitation.server_ca_fingerprint:
            return certificates.encode_certificate(certificate)
        foreign_indexes.add(channel.server_index)
        if len(foreign_indexes) < len(invitation.servers):
            raise WrongServerError("it belongs to another cluster")
        raise AuthenticationError(
            f"the invitation is for another cluster than the one at {invitation.servers[0]}; "
            "ask the admin for a new invitation"
        )

    request = Request("GET", "/ca", max_reply_size=MAX_MESSAGE_SIZE)
    return await channel.send(request, parse_reply, call, is_read_only=True)


async def _request_certificate(
    channel: Channel, invitation: Invitation, key: certificates.PrivateKey, call: Call
) -> bytes:
    message = JoinRequest(invitation.secret, certificates.create_certificate_request(key))
    headers = {"Content-Type": "application/json"}
    request = Request("POST", "/join", msgspec.json.encode(message), headers, MAX_MESSAGE_SIZE)
    return await channel.send(
        request, lambda reply: parse_certificate_reply(reply, key), call, is_read_only=False
    )
