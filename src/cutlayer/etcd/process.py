"""Runs the etcd binary, and tells from its last output why it exited."""

import asyncio
import collections
import re
import shutil
import socket
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import ServerAddress
from cutlayer.system.processes import start_child, stop_child

QUOTA_BYTES = 1 << 30

# etcd 3.4 to 3.7 accept all of these.
_FIXED_FLAGS = (
    "--pre-vote=true",
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    "--snapshot-count=2000",
    "--max-wals=2",
    "--logger=zap",
    "--log-level=error",
    "--log-outputs=stderr",
    "--client-cert-auth",
    "--peer-client-cert-auth",
)
# Nothing is inherited: ETCD_* variables conflict with flags, and HTTPS_PROXY reroutes peers.
_ENVIRONMENT = {"GOMAXPROCS": "2", "ETCD_UNSUPPORTED_ARCH": "arm64"}

# A log record, the Go runtime's message before its stack dump, or the one before the usage text.
_FATAL_LINE_PATTERN = re.compile(
    r'^(?:\{"level":"(?:fatal|panic)"|panic: |fatal error: |runtime/cgo: '
    r"|flag provided but not defined|invalid value ).*",
    re.MULTILINE,
)
# Before its JSON logger exists, etcd 3.4 prints a timestamp and one letter for the level.
_SURVIVED_LINE_PATTERN = re.compile(r'\{"level":|\S+ \S+ [INW] \| ')
_LOST_STATE_PATTERN = re.compile(
    r"tocommit\(\d+\) is out of range|permanently removed|already been bootstrapped"
)
_ENVIRONMENT_PATTERN = re.compile(
    r"address already in use|cannot assign requested address|no space left|quota exceeded"
    r"|file too large|too many open files|permission denied|read-only file system|already locked"
    r"|out of memory|cannot allocate memory|flag provided but not defined|tls: |\.pem"
    r"|pthread_create failed|newosproc|for flag -"
)


@dataclass(frozen=True)
class EtcdExit:
    """How an etcd process ended."""

    exit_code: int
    output: str

    @property
    def reason(self) -> str:
        """The line that ended the process. Errors that it survived say nothing about the exit."""
        if match := _FATAL_LINE_PATTERN.search(self.output):
            return match.group()
        last_line = self.output.rpartition("\n")[2]
        return "" if _SURVIVED_LINE_PATTERN.match(last_line) else last_line

    @property
    def proves_lost_state(self) -> bool:
        """Whether the cluster knows more about this member than its disk does."""
        return _LOST_STATE_PATTERN.search(self.output) is not None

    @property
    def suggests_damage(self) -> bool:
        """False for a signal, a port in use, a full disk and the like."""
        return self.exit_code >= 0 and _ENVIRONMENT_PATTERN.search(self.reason) is None

    def __str__(self) -> str:
        return f"etcd exited with code {self.exit_code}: {self.reason[:600] or 'no fatal message'}"


def find_etcd_command() -> list[str]:
    """Return the etcd on PATH, with the flags that depend on its version."""
    binary = shutil.which("etcd")
    version: tuple[int, ...] = ()
    if binary:
        output = subprocess.run([binary, "--version"], env=_ENVIRONMENT, capture_output=True).stdout
        if match := re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output):
            version = tuple(map(int, match.groups()))
    # Earlier releases can lose writes or diverge after a crash, according to etcd's changelog.
    # 3.5.6 and 3.5.7 do not speak TLS 1.3. `database` and `wal` parse etcd's files, so
    # run tests/etcd on a new minor release before accepting it.
    if not binary or not ((3, 4, 22) <= version < (3, 5) or (3, 5, 8) <= version < (3, 8)):
        found = f"{binary} has version {'.'.join(map(str, version)) or 'unknown'}"
        raise ConfigurationError(
            "a cluster of several servers needs the program `etcd` on PATH, in a version from "
            "3.4.22 to 3.7 other than 3.5.0 to 3.5.7, "
            f"but {found if binary else 'there is none'}; "
            "install it, for example with `apt-get install etcd-server`"
        )
    # The CA authenticates a peer. Its source address differs from its certificate behind NAT.
    prefix = "experimental-" if version < (3, 6) else ""
    tls_flag = "--tls-min-version=TLS1.3"
    if version < (3, 4, 25):
        # That flag is missing. This list applies to TLS 1.2 alone, and no handshake can select its
        # one suite, which needs an RSA certificate: the servers' certificates are ECDSA.
        tls_flag = "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"
    return [binary, f"--{prefix}peer-skip-client-san-verification", tls_flag]


def build_flags(
    server_directory: ServerDirectory,
    etcd_directory: Path,
    trust_file: Path,
    listen_host: str,
    address: ServerAddress,
) -> list[str]:
    """Return the flags that do not depend on the membership. Resolves `listen_host`."""
    listen_ip = str(socket.getaddrinfo(listen_host or "0.0.0.0", None)[0][4][0])
    # etcd waits for one to two election timeouts, so on average as long as the nodes do.
    heartbeat_milliseconds = round(1000 * server_directory.config.failure_timeout_seconds / 15)
    flags = [
        *_FIXED_FLAGS,
        f"--heartbeat-interval={heartbeat_milliseconds}",
        f"--election-timeout={10 * heartbeat_milliseconds}",
        f"--quota-backend-bytes={QUOTA_BYTES}",
        f"--data-dir={etcd_directory}",
        f"--listen-client-urls=https://{ServerAddress(listen_ip, address.etcd_client_port)}",
        f"--listen-peer-urls=https://{ServerAddress(listen_ip, address.etcd_peer_port)}",
        f"--advertise-client-urls=https://{ServerAddress(address.host, address.etcd_client_port)}",
    ]
    for prefix in ("", "peer-"):
        flags += [
            f"--{prefix}cert-file={server_directory.certificate_file}",
            f"--{prefix}key-file={server_directory.key_file}",
            f"--{prefix}trusted-ca-file={trust_file}",
        ]
    return flags


async def run_etcd(arguments: Sequence[str], proxy_variables: Mapping[str, str]) -> EtcdExit:
    """Run etcd until it exits. Cancellation kills it."""
    environment = {**_ENVIRONMENT, **proxy_variables}
    process = await start_child(arguments, environment=environment, stderr=asyncio.subprocess.PIPE)
    assert process.stderr is not None
    chunks: collections.deque[bytes] = collections.deque(maxlen=256)
    try:
        while chunk := await process.stderr.read(4096):
            chunks.append(chunk)
        return EtcdExit(await process.wait(), b"".join(chunks).decode(errors="replace").strip())
    finally:
        await stop_child(process)
