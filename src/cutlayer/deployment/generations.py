"""Tells the directories that were written for one server apart: the latest replaces the others.

A server's certificate holds a generation, which increases with each directory. Servers keep the
highest one that they have seen of each peer, pass it on, and refuse lower ones.
"""

import asyncio
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, Self

import msgspec

from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.system.files import write_atomically

FORMAT_VERSION = 1
FILE_NAME = "server-generations"


def get_certificate_name(index: int) -> str:
    return f"server-{index}"


class PeerIdentity(NamedTuple):
    """The subject of a server's certificate. One from before 0.6.0 has generation 0."""

    name: str
    generation: int
    serial_number: str

    @classmethod
    def from_connection(cls, writer: asyncio.StreamWriter) -> Self:
        certificate = writer.get_extra_info("peercert")
        subject = dict(pair for (pair,) in certificate["subject"])
        generation = int(subject.get("generationQualifier", 0))
        return cls(subject["userId"], generation, certificate["serialNumber"])

    def get_certificate_entry(self) -> dict[str, int]:
        """Return the GenerationTable entry that records this certificate's serial number."""
        return {f"{self.name}/{self.serial_number}": self.generation + 1}

    def is_replaced(self, generations: Mapping[str, int]) -> bool:
        return self.generation < generations.get(self.name, 0)


class GenerationTable:
    """`latest` maps certificate names to generations. Peers restore a lost or damaged file.

    It also maps `NAME/SERIAL`, for each certificate that a server has presented, to the lowest
    generation that replaces that certificate. `SERIAL` is hexadecimal.
    """

    def __init__(self, data_directory: Path) -> None:
        self._path = path = data_directory / FILE_NAME
        content = decode_checked(path.read_bytes(), FORMAT_VERSION, path) if path.exists() else None
        self.latest = msgspec.json.decode(content or b"{}", type=dict[str, int])

    def find_replaced_serial_numbers(self) -> set[int]:
        serial_numbers = set()
        for key, replacing_generation in self.latest.items():
            name, _, serial_number = key.partition("/")
            if serial_number and self.latest.get(name, 0) >= replacing_generation:
                serial_numbers.add(int(serial_number, 16))
        return serial_numbers

    def merge_generations(self, generations: Mapping[str, int]) -> bool:
        """Store those that are higher, and return whether there were any. Raises OSError."""
        higher = {
            name: number
            for name, number in generations.items()
            if number > self.latest.get(name, 0)
        }
        if higher:
            self.latest = self.latest | higher
            content = encode_checked(msgspec.json.encode(self.latest), FORMAT_VERSION)
            write_atomically(self._path, content)
        return bool(higher)
