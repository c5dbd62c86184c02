"""Runs the etcd binary, and tells from its last output why it exited."""

import asyncio
import collections
import re
import shutil
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from cutlayer.protocol.deployment import ServerDirectory
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.processes import start_child, stop_child

QUOTA_BYTES = 1 << 30

# etcd 3.4 to 3.6 accept all of these. journal/etcd.md has the measurements behind the values.
_FIXED_FLAGS = (
    "--heartbeat-interval=40",
    "--election-timeout=400",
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
    # The CA authenticates a peer. Its source address differs from its certificate behind NAT.
    "--experimental-peer-skip-client-san-verification",
)
# Nothing is inherited: ETCD_* variables conflict with flags, and HTTPS_PROXY reroutes peers.
_ENVIRONMENT = {"GOMAXPROCS": "2", "ETCD_UNSUPPORTED_ARCH": "arm64"}

_LOST_STATE_PATTERN = re.compile(
    r"tocommit\(\d+\) is out of range|permanently removed|already been bootstrapped"
)
_ENVIRONMENT_PATTERN = re.compile(
    r"address already in use|cannot assign requested address|no space left|quota exceeded"
    r"|file too large|too many open files|permission denied|read-only file system|already locked"
    r"|out of memory|cannot allocate memory|flag provided but not defined|tls: |\.pem"
)


@dataclass(frozen=True)
class EtcdExit:
    """How an etcd process ended."""

    exit_code: int
    output: str

    @property
    def proves_lost_state(self) -> bool:
        """Whether the cluster knows more about this member than its disk does."""
        return _LOST_STATE_PATTERN.search(self.output) is not None

    @property
    def suggests_damage(self) -> bool:
        """False for a signal, a port in use, a full disk and the like."""
        return self.exit_code >= 0 and _ENVIRONMENT_PATTERN.search(self.output) is None

    def __str__(self) -> str:
        return f"etcd exited with code {self.exit_code}: {self.output[:600] or 'no output'}"


def find_etcd_binary() -> str:
    binary = shutil.which("etcd")
    if binary is None:
        raise ConfigurationError(
            "a cluster of several servers needs the program `etcd` (3.4.23 to 3.6) on PATH; "
            "install it, for example with `apt-get install etcd-server`"
        )
    return binary


def build_flags(
    server_directory: ServerDirectory,
    etcd_directory: Path,
    listen_host: str,
    address: ServerAddress,
) -> list[str]:
    """Return the flags that do not depend on the membership. Resolves `listen_host`."""
    listen_ip = str(socket.getaddrinfo(listen_host or "0.0.0.0", None)[0][4][0])
    flags = [
        *_FIXED_FLAGS,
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
            f"--{prefix}trusted-ca-file={server_directory.server_ca_file}",
        ]
    return flags


async def run_etcd(arguments: Sequence[str]) -> EtcdExit:
    """Run etcd until it exits. Cancellation kills it."""
    process = await start_child(arguments, environment=_ENVIRONMENT, stderr=asyncio.subprocess.PIPE)
    assert process.stderr is not None
    chunks: collections.deque[bytes] = collections.deque(maxlen=256)
    try:
        while chunk := await process.stderr.read(4096):
            chunks.append(chunk)
        return EtcdExit(await process.wait(), b"".join(chunks).decode(errors="replace").strip())
    finally:
        await stop_child(process)
