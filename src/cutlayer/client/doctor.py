"""Diagnosis of a clinic's connection to its servers: each problem with its cause and its fix."""

import asyncio
import datetime
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass

import aiohttp
import msgspec

from cutlayer.client.state import StateDirectory
from cutlayer.deployment.certificates import load_certificate
from cutlayer.protocol.api import HealthReply, SessionReply
from cutlayer.protocol.errors import AuthenticationError, CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.channel import create_caller_context
from cutlayer.transport.connection import (
    CONNECTION_ERRORS,
    MAX_MESSAGE_SIZE,
    Connection,
    LinkOptions,
    Request,
    decode_message,
    describe_error,
    select_proxy,
)

MAX_CLOCK_OFFSET_SECONDS = 300

_REQUEST_ERRORS = (*CONNECTION_ERRORS, CutlayerError)
_VALIDITY_VERIFY_CODES = (9, 10)  # OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and _HAS_EXPIRED.
_REJOIN_FIX = "Ask the operator for a new invitation for this clinic, and run `cutlayer join`."
_CLOCK_FIX = "Correct this machine's date, time and time zone, and turn on time synchronization."
_INSPECTION_FIX = (
    "Ask the network's administrator to exempt this address from TLS inspection; "
    "cutlayer authenticates both ends and cannot work through it."
)


class Diagnosis(msgspec.Struct, frozen=True):
    """The result of one check. `code` is "ok" or names the problem, and then `fix` is set."""

    subject: str
    code: str
    cause: str
    fix: str = ""


async def diagnose_client(
    state: StateDirectory, proxy: str | None = None, timeout: float = 10.0
) -> list[Diagnosis]:
    """Check every server, the clock and the certificate. `timeout` is per request, in seconds.

    Raises ConfigurationError if the state directory's files are missing or do not match.
    """
    servers = state.read_config().servers
    anonymous_context = create_caller_context(state.server_ca_file)
    identity_context = create_caller_context(state.server_ca_file, state.identity_file)
    probes = [_ServerProbe(state, address, proxy, timeout) for address in servers]
    diagnoses = await asyncio.gather(*(probe.check_health(anonymous_context) for probe in probes))
    offsets = [probe.clock_offset for probe in probes if probe.clock_offset is not None]
    clock_offset = min(offsets, key=abs, default=0.0)
    if offsets:
        diagnoses.append(_check_clock(clock_offset))
    usable = [probe for probe, result in zip(probes, diagnoses, strict=False) if not result.fix]
    certificate = _check_validity(state, time.time() - clock_offset)
    if usable and not certificate.fix:
        certificate = await usable[0].check_identity(identity_context) or certificate
    return [*diagnoses, certificate]


async def diagnose_failed_join(
    state: StateDirectory,
    servers: Sequence[ServerAddress],
    proxy: str | None,
    timeout: float = 10.0,
) -> list[Diagnosis]:
    """Check every server. A join that never got the CA leaves nothing to verify them with."""
    context = state.server_ca_file.exists() and create_caller_context(state.server_ca_file)
    probes = [_ServerProbe(state, address, proxy, timeout) for address in servers]
    return await asyncio.gather(*(probe.check_health(context) for probe in probes))


def _check_clock(offset: float) -> Diagnosis:
    if abs(offset) <= MAX_CLOCK_OFFSET_SECONDS:
        return Diagnosis("clock", "ok", f"within {abs(offset):.0f} s of the servers' clock")
    difference = datetime.timedelta(seconds=round(abs(offset)))
    direction = "ahead of" if offset > 0 else "behind"
    cause = f"this machine's clock is {difference} {direction} the servers' clock"
    return Diagnosis("clock", "wrong_clock", cause, _CLOCK_FIX)


def _check_validity(state: StateDirectory, server_time: float) -> Diagnosis:
    certificate = load_certificate(state.identity_file)
    start, expiry = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    fix = (
        "Run `cutlayer train` or another command that connects; it renews the certificate. "
        f"If the servers refuse, the key was replaced. {_REJOIN_FIX}"
    )
    if expiry.timestamp() < server_time:
        cause = f"this clinic's certificate expired on {expiry:%Y-%m-%d}"
        return Diagnosis("certificate", "expired_certificate", cause, fix)
    if server_time < start.timestamp():
        cause = f"this clinic's certificate is not valid before {start:%Y-%m-%d}"
        return Diagnosis("certificate", "future_certificate", cause, fix)
    return Diagnosis("certificate", "ok", f"valid until {expiry:%Y-%m-%d}")


@dataclass
class _ServerProbe:
    """Requests to one server. `clock_offset` is this machine's time minus the server's."""

    state: StateDirectory
    address: ServerAddress
    proxy: str | None
    timeout: float
    clock_offset: float | None = None

    async def check_health(self, context: ssl.SSLContext | bool) -> Diagnosis:
        subject = f"server {self.address}"
        try:
            health = await self._fetch_health(context)
        except aiohttp.ClientConnectorCertificateError as error:
            return Diagnosis(subject, *await self._explain_server_certificate(error))
        except _REQUEST_ERRORS as error:
            return Diagnosis(subject, *self._explain_connection_error(error))
        if not health.available:
            cause = "it answers, but cannot commit: it is stopping, or its cluster has no majority"
            fix = "Tell the operator. Training waits and resumes by itself."
            return Diagnosis(subject, "unavailable", cause, fix)
        return Diagnosis(subject, "ok", f"reachable{self._describe_route()}")

    async def check_identity(self, context: ssl.SSLContext) -> Diagnosis | None:
        """Return a problem with this clinic's certificate, given that `check_health` passed."""
        try:
            session = decode_message(await self._fetch_body("/session", context), SessionReply)
        except AuthenticationError as error:
            return Diagnosis("certificate", "rejected_certificate", str(error), _REJOIN_FIX)
        except (CutlayerError, TimeoutError) as error:
            cause = f"server {self.address} opened no session: {describe_error(error)}"
            return Diagnosis("session", "unavailable", cause, "Try again, then tell the operator.")
        except CONNECTION_ERRORS:
            cause = (
                f"server {self.address} drops connections that present {self.state.identity_file}: "
                "it is a foreign certificate, which this cluster did not issue"
            )
            return Diagnosis("certificate", "foreign_certificate", cause, _REJOIN_FIX)
        if session.state == "suspended":
            fix = "Ask the operator to run `cutlayer resume`."
            return Diagnosis("clinic", "suspended", "this clinic is suspended", fix)
        if session.state == "left":
            fix = "To train again, ask the operator for an invitation under a new name."
            return Diagnosis("clinic", "left", "this clinic has left the network", fix)
        return None

    async def _fetch_body(self, path: str, context: ssl.SSLContext | bool) -> bytes:
        connection = Connection(0, self.address, LinkOptions(context, self.proxy))
        try:
            async with asyncio.timeout(self.timeout):
                request = Request("GET", path, max_reply_size=16 * MAX_MESSAGE_SIZE)
                return (await connection.exchange(request)).body
        finally:
            await connection.close()

    async def _fetch_health(self, context: ssl.SSLContext | bool) -> HealthReply:
        health = decode_message(await self._fetch_body("/health", context), HealthReply)
        self.clock_offset = time.time() - health.time
        return health

    def _describe_route(self) -> str:
        proxy = select_proxy(self.address, self.proxy)
        authority = (proxy or "").rpartition("@")[2].rpartition("//")[2].rstrip("/")  # No password.
        return f" through the proxy {authority}" if proxy else ""

    async def _explain_server_certificate(
        self, error: aiohttp.ClientConnectorCertificateError
    ) -> tuple[str, str, str]:
        """Ask again without verification. Nothing secret is sent, and the replies only inform."""
        is_outside_validity = (
            getattr(error.certificate_error, "verify_code", None) in _VALIDITY_VERIFY_CODES
        )
        try:
            served_ca = await self._fetch_body("/ca", False)
        except _REQUEST_ERRORS:
            served_ca = b""
        is_own_cluster = served_ca.split() == self.state.server_ca_file.read_bytes().split()
        if is_outside_validity and is_own_cluster:
            cause = f"its certificate is expired or not yet valid by this clock ({time.ctime()})"
            return "wrong_clock", cause, f"{_CLOCK_FIX} If they are right, tell the operator."
        if served_ca.startswith(b"-----BEGIN CERTIFICATE") and not is_own_cluster:
            cause = "it has a foreign certificate: it belongs to another cluster than this clinic"
            fix = "Ask the operator for a new invitation, and join with a new --state directory."
            return "foreign_server", cause, fix
        cause = "TLS inspection: a device on the path answers with its own certificate"
        return "tls_inspection", cause, _INSPECTION_FIX

    def _explain_connection_error(self, error: Exception) -> tuple[str, str, str]:
        route, port = self._describe_route(), self.address.port
        if isinstance(error, aiohttp.ClientHttpProxyError) and error.status == 407:
            fix = "Set HTTPS_PROXY or --proxy to http://USER:PASSWORD@HOST:PORT."
            return "proxy_authentication", "the proxy requires a user name and password", fix
        if isinstance(error, aiohttp.ClientHttpProxyError) and error.status < 500:
            fix = f"Ask the proxy's administrator to allow CONNECT to {self.address}."
            return "proxy_refused", describe_error(error), fix
        if isinstance(error, aiohttp.ClientSSLError):
            cause = f"TLS inspection or another service breaks the TLS 1.3 handshake: {error}"
            return "tls_inspection", cause, _INSPECTION_FIX
        is_connect_error = isinstance(error, aiohttp.ClientConnectorError)
        if isinstance(error, aiohttp.InvalidURL) or (is_connect_error and route):
            fix = "Correct HTTPS_PROXY or --proxy, or unset it if this network has no proxy."
            return "proxy_unreachable", f"the proxy is unreachable: {describe_error(error)}", fix
        if isinstance(error, aiohttp.ClientConnectorDNSError):
            cause = f"unreachable: the host name {self.address.host!r} does not resolve"
            return "unresolved_host", cause, "Check this machine's DNS, or set HTTPS_PROXY."
        is_timeout = isinstance(error, TimeoutError)
        detail = f"no answer within {self.timeout:g} s" if is_timeout else describe_error(error)
        fix = (
            f"Ask the operator whether the server runs, and allow outbound TCP port {port} in the "
            "firewall. If this network requires a proxy, set HTTPS_PROXY or pass --proxy."
        )
        return "unreachable", f"unreachable{route}: {detail}", fix
