"""P-256 keys, X.509 certificates and TLS 1.3 contexts. See docs/security.md."""

import datetime
import hashlib
import ipaddress
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cutlayer.protocol.errors import ConfigurationError, InvalidRequestError

SERVER_NAME = "server.cutlayer.internal"
"""A subject alternative name of every server certificate."""

CLUSTER_LIFETIME = datetime.timedelta(days=20 * 365)
"""Validity of the CAs and of the server and admin certificates."""

_EXPIRY_WARNING_SECONDS = 90 * 86400
_CLOCK_SKEW_ALLOWANCE = datetime.timedelta(days=2)

PrivateKey = ec.EllipticCurvePrivateKey


def generate_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def load_key(path: Path) -> PrivateKey:
    """Read the private key in a PEM file. Raises ConfigurationError."""
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(f"cannot read a private key from {path}: {error}") from error
    if not isinstance(key, PrivateKey):
        raise ConfigurationError(f"{path} holds a {type(key).__name__}; expected a P-256 key")
    return key


def load_certificate(path: Path) -> x509.Certificate:
    """Read the first certificate in a PEM file. Raises ConfigurationError."""
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read a certificate from {path}: {error}") from error


def get_key_fingerprint(key: PublicKeyTypes) -> str:
    """Return the SHA-256 of the key's SubjectPublicKeyInfo in hexadecimal."""
    encoded = key.public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return hashlib.sha256(encoded).hexdigest()


def get_certificate_fingerprint(certificate: x509.Certificate) -> str:
    return certificate.fingerprint(hashes.SHA256()).hex()


def get_subject_name(certificate: x509.Certificate) -> str:
    """Return the `name` that was passed to Authority.issue_certificate."""
    return str(certificate.subject.get_attributes_for_oid(NameOID.USER_ID)[0].value)


def get_lifetime(certificate: x509.Certificate) -> float:
    """Return the seconds from the certificate's issue to its expiry."""
    validity = certificate.not_valid_after_utc - certificate.not_valid_before_utc
    return (validity - _CLOCK_SKEW_ALLOWANCE).total_seconds()


def list_expiry_warnings(owner: str, expires_at: float) -> list[str]:
    """Return a warning if a certificate that does not renew by itself expires soon."""
    if expires_at > time.time() + _EXPIRY_WARNING_SECONDS:
        return []
    return [f"a certificate of {owner} expires on {time.ctime(expires_at)}"]


def create_certificate_request(key: PrivateKey) -> str:
    """Return a PEM request. Its subject is empty, because the invitation decides the name."""
    request = x509.CertificateSigningRequestBuilder(x509.Name([])).sign(key, hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM).decode()


def get_request_key(certificate_request_pem: str) -> ec.EllipticCurvePublicKey:
    """Return the key of a correctly signed P-256 request. Raises InvalidRequestError."""
    try:
        request = x509.load_pem_x509_csr(certificate_request_pem.encode())
        key = request.public_key()
        # Verifying a huge RSA key would block the node's event loop.
        if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(
            key.curve, ec.SECP256R1
        ):
            raise InvalidRequestError("certificate_request must hold a P-256 (prime256v1) key")
        is_signed = request.is_signature_valid
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise InvalidRequestError(f"certificate_request is not a PEM request: {error}") from error
    if not is_signed:
        raise InvalidRequestError("certificate_request is not signed by its own key")
    return key


def get_request_fingerprint(certificate_request_pem: str) -> str:
    """Return what Identity.key_fingerprint will be. Raises InvalidRequestError."""
    return get_key_fingerprint(get_request_key(certificate_request_pem))


@dataclass(frozen=True)
class Authority:
    """A certificate authority that signs leaf certificates only."""

    certificate: x509.Certificate
    key: PrivateKey

    @classmethod
    def generate(cls, common_name: str) -> Self:
        key = generate_key()
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        builder = _start_certificate(subject, key.public_key(), CLUSTER_LIFETIME, is_ca=True)
        return cls(builder.issuer_name(subject).sign(key, hashes.SHA256()), key)

    def issue_certificate(
        self,
        name: str,
        key: ec.EllipticCurvePublicKey,
        lifetime: datetime.timedelta = CLUSTER_LIFETIME,
        server_host: str | None = None,
        generation: int = 0,
        issued_at: float | None = None,
    ) -> x509.Certificate:
        """Sign a TLS client certificate; with `server_host` it is a server certificate too."""
        # A common name holds at most 64 bytes, and `name` up to 64 characters.
        attributes = [
            x509.NameAttribute(NameOID.USER_ID, name),
            x509.NameAttribute(NameOID.COMMON_NAME, "cutlayer"),
        ]
        if generation:
            attributes.append(x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(generation)))
        builder = _start_certificate(
            x509.Name(attributes), key, lifetime, is_ca=False, issued_at=issued_at
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if server_host is not None:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            hosts = dict.fromkeys([SERVER_NAME, server_host, "localhost", "127.0.0.1", "::1"])
            alternative_names = x509.SubjectAlternativeName(map(_parse_general_name, hosts))
            builder = builder.add_extension(alternative_names, critical=False)
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return (
            builder.issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer_id, critical=False)
            .sign(self.key, hashes.SHA256())
        )


def _parse_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _start_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePublicKey,
    lifetime: datetime.timedelta,
    *,
    is_ca: bool,
    issued_at: float | None = None,
) -> x509.CertificateBuilder:
    now = datetime.datetime.fromtimestamp(issued_at or time.time(), datetime.UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(is_ca, 0 if is_ca else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def create_tls_context(
    ca_files: Sequence[Path],
    certificate_file: Path | None = None,
    key_file: Path | None = None,
    *,
    server_side: bool = False,
) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a peer certificate from one of `ca_files`.

    OpenSSL's first TLS 1.3 cipher suite is AES-256-GCM. Raises ConfigurationError.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if server_side:
        # Without resumption, every connection verifies the certificate's validity period.
        context.num_tickets = 0
    try:
        for ca_file in ca_files:
            context.load_verify_locations(ca_file)
        if certificate_file is not None:
            context.load_cert_chain(certificate_file, key_file)
    except OSError as error:
        paths = ", ".join(str(path) for path in (*ca_files, certificate_file, key_file) if path)
        raise ConfigurationError(f"cannot load the TLS files {paths}: {error}") from error
    return context
