"""The directories that `cutlayer init` writes: one for the admin and one for each server."""

import contextlib
import datetime
import functools
import ipaddress
import itertools
import re
import ssl
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, ClassVar, TypeVar

import msgspec
import xxhash
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from cutlayer.deployment import certificates
from cutlayer.deployment.certificates import Authority, create_tls_context
from cutlayer.protocol.api import DEFAULT_FAILURE_SECONDS, FailureSeconds
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError, UnavailableError
from cutlayer.protocol.records import Identity, Role, ServerAddress
from cutlayer.protocol.task import Task, load_task
from cutlayer.system.files import write_atomically

FORMAT_VERSION = 1
PORTS_PER_SERVER = 4

_ADDRESS_PATTERN = re.compile(r"(?:\[(?P<ipv6>.+)\]|(?P<host>\w[\w.-]*)):(?P<port>\d{1,5})", re.A)


def parse_address(text: str) -> ServerAddress:
    """Parse "host:port" or "[IPv6]:port". Raises ConfigurationError."""
    match = _ADDRESS_PATTERN.fullmatch(text.strip())
    if match is None:
        raise ConfigurationError(f"address {text!r} is not HOST:PORT or [IPV6]:PORT in ASCII")
    port, max_port = int(match["port"]), 65536 - PORTS_PER_SERVER
    if not 1 <= port <= max_port:
        raise ConfigurationError(f"address {text!r} has port {port}; use 1 to {max_port}")
    try:
        host = match["host"] or str(ipaddress.IPv6Address(match["ipv6"]))
        host.encode("idna")
    except ValueError as error:
        raise ConfigurationError(f"address {text!r} has an invalid host: {error}") from error
    return ServerAddress(host.lower(), port)


def check_addresses(addresses: Sequence[ServerAddress]) -> None:
    """Raise ConfigurationError unless `addresses` can be the servers of one cluster."""
    if not addresses:
        raise ConfigurationError("servers is empty; pass at least one HOST:PORT")
    for first, second in itertools.combinations(addresses, 2):
        if first.host == second.host and abs(first.port - second.port) < PORTS_PER_SERVER:
            raise ConfigurationError(
                f"servers {first} and {second} overlap; each uses {PORTS_PER_SERVER} consecutive "
                f"ports, so ports on one host must differ by at least {PORTS_PER_SERVER}"
            )


class ConfigFile(msgspec.Struct, frozen=True, kw_only=True):
    """Base class of the JSON files that carry FORMAT_VERSION."""

    max_format_version: ClassVar[int] = FORMAT_VERSION

    format_version: int = FORMAT_VERSION


class AdminConfig(ConfigFile, frozen=True, kw_only=True):
    """admin.json

    `recover` sets `min_server_generation`, which the certificates of the lost cluster are below.
    """

    cluster_id: str
    servers: Annotated[tuple[ServerAddress, ...], msgspec.Meta(min_length=1)]
    servers_revision: int = 0
    client_certificate_days: Annotated[float, msgspec.Meta(gt=0, le=3650)] = 90.0
    failure_timeout_seconds: FailureSeconds = DEFAULT_FAILURE_SECONDS
    min_server_generation: int | msgspec.UnsetType = msgspec.UNSET


class ServerConfig(AdminConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """server.json"""

    index: Annotated[int, msgspec.Meta(ge=0)]

    @property
    def server_name(self) -> str:
        """Data directories store this as their owner."""
        return f"server {self.index} of cluster {self.cluster_id}"


ConfigT = TypeVar("ConfigT", bound=ConfigFile)
AdminConfigT = TypeVar("AdminConfigT", bound=AdminConfig)


def read_config(
    path: Path,
    config_type: type[ConfigT],
    hint: str,
    check_content: Callable[[bytes], None] | None = None,
) -> ConfigT:
    """Read a versioned JSON file. `hint` tells the user what to do when it is missing."""
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=ConfigFile).format_version
        max_version = config_type.max_format_version
        if not FORMAT_VERSION <= version <= max_version:
            raise FormatVersionError(
                f"{path} has format_version {version}; this release reads {max_version}"
            )
        if check_content:
            check_content(content)
        return msgspec.json.decode(content, type=config_type)
    except (FileNotFoundError, NotADirectoryError) as error:
        raise ConfigurationError(f"{path} does not exist; {hint}") from error
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error


def write_config(path: Path, config: ConfigFile) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(config)) + b"\n")


def store_addresses(
    path: Path, config: AdminConfigT, servers: tuple[ServerAddress, ...], servers_revision: int
) -> AdminConfigT:
    """Return `config` with new addresses, and put them in `path` unless that is read-only.

    The file is read again, because the operator may have edited it for the next start.
    It keeps a later revision that another process has stored since `config` was read.
    """
    addresses = {"servers": servers, "servers_revision": servers_revision}
    with contextlib.suppress(OSError, ConfigurationError, FormatVersionError):
        stored = read_config(path, type(config), "")
        if stored.servers_revision <= max(config.servers_revision, servers_revision):
            write_config(path, msgspec.structs.replace(stored, **addresses))
    return msgspec.structs.replace(config, **addresses)


class CredentialDirectory:
    """The file names that the admin's and the servers' directories share."""

    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).absolute()
        self.certificate_file = self.path / "certificate.pem"
        self.key_file = self.path / "key.pem"
        self.server_ca_file = self.get_ca_file("server")
        self.task_directory = self.path / "task"
        self.task_file = self.task_directory / "task.toml"
        self.initial_weights_file = self.path / "initial-weights.safetensors"
        self.public_directory = self.path / "public-files"
        self.receipt_key_file = self.path / "receipt-key"
        self.receipt_checksum_file = self.path / "receipt-key.xxh3"

    def read_expiry_time(self) -> float:
        """Return the Unix time at which this directory's certificate or a CA first expires."""
        paths = (self.certificate_file, *self.path.glob("*-ca.pem"))
        return min(
            certificates.load_certificate(path).not_valid_after_utc for path in paths
        ).timestamp()

    def get_ca_file(self, role: str) -> Path:
        return self.path / f"{role}-ca.pem"

    def get_ca_key_file(self, role: str) -> Path:
        return self.path / f"{role}-ca-key.pem"

    def load_authority(self, role: str) -> Authority:
        """Raises ConfigurationError."""
        ca_file, key_file = self.get_ca_file(role), self.get_ca_key_file(role)
        certificate, key = certificates.load_certificate(ca_file), certificates.load_key(key_file)
        if key.public_key() != certificate.public_key():
            raise ConfigurationError(f"{key_file} is not the key of {ca_file}")
        return Authority(certificate, key)

    def write_credentials(
        self, authority: Authority, name: str, server_host: str | None = None, generation: int = 0
    ) -> None:
        """Generate this directory's key, and have `authority` certify it."""
        key = certificates.generate_key()
        certificate = authority.issue_certificate(
            name, key.public_key(), server_host=server_host, generation=generation
        )
        write_atomically(self.key_file, certificates.encode_key(key))
        write_atomically(self.certificate_file, certificates.encode_certificate(certificate))


class AdminDirectory(CredentialDirectory):
    """DIR/admin: the admin's certificate, the keys of all three CAs, and the task."""

    def __init__(self, path: Path | str) -> None:
        super().__init__(path)
        self.config_file = self.path / "admin.json"
        self.dashboard_token_file = self.path / "dashboard-token"

    @functools.cached_property
    def config(self) -> AdminConfig:
        return read_config(self.config_file, AdminConfig, "pass DIR/admin of `cutlayer init DIR`")


class ServerDirectory(CredentialDirectory):
    """DIR/server-N: one server's certificate, the client CA's key, and the task."""

    def __init__(self, path: Path | str) -> None:
        super().__init__(path)
        self.config_file = self.path / "server.json"
        self.recovery_file = self.path / "recovery"
        self.min_version_file = self.path / "min-version"
        self.default_data_directory = self.path / "data"
        self.identify = functools.lru_cache(maxsize=4096)(self._identify_caller)

    @functools.cached_property
    def config(self) -> ServerConfig:
        hint = "pass DIR/server-N of `cutlayer init DIR`"
        return read_config(self.config_file, ServerConfig, hint)

    @functools.cached_property
    def task(self) -> Task:
        return load_task(self.task_file)

    @functools.cached_property
    def receipt_key(self) -> bytes:
        """32 random bytes that all servers of a cluster share. 0.5.0 wrote no checksum."""
        key, checksum_file = self.receipt_key_file.read_bytes(), self.receipt_checksum_file
        if checksum_file.exists() and checksum_file.read_bytes() != xxhash.xxh3_64_digest(key):
            raise ConfigurationError(
                f"{self.receipt_key_file} is damaged: it fails its checksum; copy it and "
                f"{checksum_file.name} from the admin directory or another server's"
            )
        return key

    @functools.cached_property
    def _client_authority(self) -> Authority:
        try:
            return self.load_authority("client")
        except ConfigurationError as error:
            # A client tries another server after this error.
            raise UnavailableError(
                f"cannot issue client certificates: {error}; copy the file from the admin directory"
            ) from error

    def find_authority_problem(self) -> str:
        """Return why `issue_client_certificate` would raise UnavailableError, or ""."""
        try:
            _ = self._client_authority
        except UnavailableError as error:
            return str(error)
        return ""

    @functools.cached_property
    def _issuers_by_role(self) -> dict[Role, x509.Certificate]:
        roles: tuple[Role, ...] = ("client", "admin")
        return {role: certificates.load_certificate(self.get_ca_file(role)) for role in roles}

    def create_client_port_context(self) -> ssl.SSLContext:
        """Admit clients, admins and callers without a certificate."""
        ca_files = [self.get_ca_file(role) for role in self._issuers_by_role]
        context = self._create_context(ca_files, server_side=True)
        context.verify_mode = ssl.CERT_OPTIONAL
        return context

    def create_peer_server_context(self) -> ssl.SSLContext:
        """Admit servers only."""
        return self._create_context([self.server_ca_file], server_side=True)

    def create_peer_client_context(self) -> ssl.SSLContext:
        """Connect to a server's peer or etcd port."""
        return self._create_context([self.server_ca_file], server_side=False)

    def _create_context(self, ca_files: list[Path], *, server_side: bool) -> ssl.SSLContext:
        return create_tls_context(
            ca_files, self.certificate_file, self.key_file, server_side=server_side
        )

    def _identify_caller(self, certificate_der: bytes | None) -> Identity:
        """Return the identity in a TLS peer's certificate. The CA that signed it is the role."""
        if certificate_der:
            certificate = x509.load_der_x509_certificate(certificate_der)
            for role, issuer in self._issuers_by_role.items():
                try:
                    certificate.verify_directly_issued_by(issuer)
                except (ValueError, InvalidSignature):
                    continue
                fingerprint = certificates.get_key_fingerprint(certificate.public_key())
                return Identity(role, certificates.get_subject_name(certificate), fingerprint)
        return Identity("anonymous")

    def issue_client_certificate(
        self,
        name: str,
        certificate_request_pem: str,
        issued_at: float | None = None,
        extra_seconds: float = 0.0,
    ) -> tuple[str, float]:
        """Return a PEM certificate and its expiry time. Only the request's key is used."""
        certificate = self._client_authority.issue_certificate(
            name,
            certificates.get_request_key(certificate_request_pem),
            datetime.timedelta(days=self.config.client_certificate_days, seconds=extra_seconds),
            issued_at=issued_at,
        )
        pem = certificates.encode_certificate(certificate).decode()
        return pem, certificate.not_valid_after_utc.timestamp()
