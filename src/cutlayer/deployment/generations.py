"""Tells the directories that were written for one server apart: the latest replaces the others.

A server's certificate holds a generation, which increases with each directory. Servers keep the
highest one that they have seen of each peer, pass it on, and refuse lower ones.
"""

import asyncio
import ssl
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import msgspec

from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.system.files import write_atomically

FORMAT_VERSION = 1
FILE_NAME = "server-generations"
CERTIFICATES_FILE_NAME = "server-certificates"

_Table = TypeVar("_Table")


def get_certificate_name(index: int) -> str:
    return f"server-{index}"


def create_generation(min_generation: int) -> int:
    """The time in milliseconds also orders directories that have never run."""
    return max(time.time_ns() // 1_000_000, min_generation)


class PeerIdentity(NamedTuple):
    """A server's PEM certificate and its subject. One from before 0.6.0 has generation 0."""

    name: str
    generation: int
    certificate: str

    @classmethod
    def from_connection(cls, writer: asyncio.StreamWriter) -> Self:
        certificate = writer.get_extra_info("peercert")
        subject = dict(pair for (pair,) in certificate["subject"])
        generation = int(subject.get("generationQualifier", 0))
        encoded = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        return cls(subject["userId"], generation, ssl.DER_cert_to_PEM_cert(encoded))

    def is_replaced(self, generations: Mapping[str, int]) -> bool:
        return self.generation < generations.get(self.name, 0)


class GenerationTable:
    """`latest` maps certificate names to generations. Peers restore a lost or damaged file."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._identities_path = data_directory / CERTIFICATES_FILE_NAME
        self.latest = _read_table(self._path, dict[str, int])
        self._identities = _read_table(self._identities_path, dict[str, PeerIdentity])

    def list_current_certificates(self) -> list[str]:
        """Return the certificate of each peer whose latest directory has connected to this one."""
        identities = sorted(self._identities.values())
        return [each.certificate for each in identities if not each.is_replaced(self.latest)]

    def store_identity(self, identity: PeerIdentity) -> None:
        """Record an accepted peer's certificate. Raises OSError."""
        if self._identities.get(identity.name) != identity:
            self._identities[identity.name] = identity
            _write_table(self._identities_path, self._identities)

    def merge_generations(self, generations: Mapping[str, int]) -> bool:
        """Store those that are higher, and return whether there were any. Raises OSError."""
        higher = {
            name: number
            for name, number in generations.items()
            if number > self.latest.get(name, 0)
        }
        if higher:
            self.latest = self.latest | higher
            _write_table(self._path, self.latest)
        return bool(higher)


def _read_table(path: Path, table_type: type[_Table]) -> _Table:
    content = decode_checked(path.read_bytes(), FORMAT_VERSION, path) if path.exists() else None
    return msgspec.json.decode(content or b"{}", type=table_type)


def _write_table(path: Path, table: Mapping[str, object]) -> None:
    write_atomically(path, encode_checked(msgspec.json.encode(table), FORMAT_VERSION))
