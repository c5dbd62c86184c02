"""A client's state directory: its identity, the servers' addresses, its receipt and its steps."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

import msgspec
import xxhash

from cutlayer.deployment.directories import FORMAT_VERSION, ConfigFile, read_config, write_config
from cutlayer.protocol.records import ServerAddress
from cutlayer.system.files import write_atomically

# The file has a fixed size within one disk sector, so that it can be overwritten in place.
_DIRECT_STEPS_FILE_SIZE = 256


class ClientConfig(ConfigFile, frozen=True, kw_only=True):
    """client.json. Writing it completes a join."""

    name: str
    server_ca_fingerprint: str
    invitation_digest: str
    servers: Annotated[tuple[ServerAddress, ...], msgspec.Meta(min_length=1)]
    has_left: bool = False


class Observation(ConfigFile, frozen=True, kw_only=True):
    """The highest version seen and the last route weights. Losing them is harmless."""

    version: int = 0
    receipt: str = ""
    weights: tuple[float, ...] = ()


class DirectSteps(ConfigFile, frozen=True, kw_only=True):
    """Steps without Trainer added at most `sent_sample_count` to `first_sample_count`.

    Both counts refer to the ledger of `recovery_number`.
    """

    first_sample_count: int
    sent_sample_count: int = 0
    recovery_number: int = 0

    def rewind_to(self, sample_count: int, recovery_number: int) -> "DirectSteps":
        """Drop the samples past `sample_count`, which the recovery has lost."""
        first_count = min(self.first_sample_count, sample_count)
        return DirectSteps(
            first_sample_count=first_count,
            sent_sample_count=min(self.sent_sample_count, sample_count - first_count),
            recovery_number=recovery_number,
        )

    def encode_padded(self) -> bytes:
        return msgspec.json.encode(self).ljust(_DIRECT_STEPS_FILE_SIZE)


class StateDirectory:
    """`identity_file` holds the key and the certificate, so that one rename replaces both."""

    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).absolute()
        self.config_file = self.path / "client.json"
        self.identity_file = self.path / "identity.pem"
        self.server_ca_file = self.path / "server-ca.pem"
        self.receipt_file = self.path / "receipt"
        self.steps_file = self.path / "steps"
        self.acknowledged_file = self.path / "acknowledged"
        self.direct_steps_file = self.path / "direct-steps.json"

    def read_config(self) -> ClientConfig:
        hint = "run `cutlayer join INVITATION --state DIR` or Client.join first"
        return read_config(self.config_file, ClientConfig, hint)

    def write_config(self, config: ClientConfig) -> None:
        write_config(self.config_file, config)

    def read_direct_steps(self) -> DirectSteps | None:
        if not self.direct_steps_file.exists():
            return None
        return read_config(self.direct_steps_file, DirectSteps, "try again")

    def write_direct_steps(self, steps: DirectSteps) -> None:
        write_atomically(self.direct_steps_file, steps.encode_padded())

    def overwrite_direct_steps(self, steps: DirectSteps) -> None:
        """Update the existing file without a sync."""
        with self.direct_steps_file.open("r+b", buffering=0) as file:
            file.write(steps.encode_padded())

    def read_observation(self) -> Observation:
        """Return the stored observation, or an empty one if the file is missing or torn."""
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            checksum, content, *_ = self.receipt_file.read_bytes().split(b"\n")
            if checksum == xxhash.xxh3_64_hexdigest(content).encode():
                observation = msgspec.json.decode(content, type=Observation)
                if observation.format_version == FORMAT_VERSION:
                    return observation
        return Observation()

    def write_observation(self, observation: Observation) -> None:
        """Overwrite the file in place. A full or read-only disk must not fail a step."""
        content = msgspec.json.encode(observation)
        checksum = xxhash.xxh3_64_hexdigest(content).encode()
        # Neither O_TRUNC nor a rename: ext4 answers both with a flush of the data.
        with contextlib.suppress(OSError):
            descriptor = os.open(self.receipt_file, os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb", buffering=0) as file:
                file.write(b"%s\n%s\n" % (checksum, content))
