"""A client's state directory: its identity, the servers' addresses, its receipt and its steps."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import xxhash
from msgspec.structs import replace

from cutlayer.client.checked_config import encode_checked_config, read_checked_config
from cutlayer.deployment.directories import FORMAT_VERSION, ConfigFile
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.records import SHORT_DIGEST_SIZE, ServerAddress, find_short_digest
from cutlayer.system.files import write_atomically

# The file has a fixed size within one disk sector, so that it can be overwritten in place.
_DIRECT_STEPS_FILE_SIZE = 512
_MAX_FIRST_DIGEST_COUNT = 12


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
    """Steps without Trainer have the IDs from `first_step_id` to at most `last_step_id`.

    The ledger had `first_sample_count` samples before them. A stopped Trainer's pending step can
    still take the first ID, so `first_digests` are those of the attempts under it.
    `sent_sample_count` is needed only if the ledger has later steps, of another copy of the state
    directory. `boot_time` is set if updates of the file are not synced.

    If a Trainer has started within these steps, the first digest is unknown. `scheduled_digests`
    are then those of the Trainer's attempts under the first ID, and any other step is direct.
    """

    first_sample_count: int
    sent_sample_count: int = 0
    first_step_id: int = 0
    last_step_id: int = 0
    first_digests: tuple[bytes, ...] = ()
    boot_time: float | None = None
    scheduled_digests: tuple[bytes, ...] | None = None

    def count_samples(self, session: SessionReply) -> int:
        """Return how many of the ledger's samples are of these steps."""
        digests = bytes.fromhex(session.recent_digests)
        digest = find_short_digest(digests, session.last_step_id, self.first_step_id)
        may_lack_steps = self.boot_time not in (None, psutil.boot_time())
        if digest is None and self.first_digests and not may_lack_steps:
            # A program sends a second ID only after the first one's gradient.
            is_direct = self.last_step_id > self.first_step_id
        elif self.scheduled_digests is None:
            is_direct = digest in (None, *self.first_digests)
        else:
            is_direct = digest not in self.scheduled_digests
        if session.last_step_id < self.first_step_id or not is_direct:
            return 0
        sample_count = max(0, session.sample_count - self.first_sample_count)
        if session.last_step_id <= self.last_step_id or may_lack_steps:
            return sample_count
        return min(sample_count, self.sent_sample_count)

    def follow_ledger(self, session: SessionReply) -> "DirectSteps":
        """Return the record to which the step after the ledger's last one is added."""
        next_step_id = session.last_step_id + 1
        if sample_count := self.count_samples(session):
            first_count = session.sample_count - sample_count
            return replace(self, first_sample_count=first_count, sent_sample_count=sample_count)
        if self.first_step_id != next_step_id:
            return DirectSteps(first_sample_count=session.sample_count, first_step_id=next_step_id)
        # The earlier attempts can still commit.
        return replace(self, first_sample_count=session.sample_count, sent_sample_count=0)

    def select_pending(self, session: SessionReply) -> "DirectSteps | None":
        """Return the record of those steps that can still commit, if there are any."""
        next_step_id = session.last_step_id + 1
        if self.first_step_id == next_step_id:
            return replace(self, first_sample_count=session.sample_count)
        if self.last_step_id < next_step_id or not (sample_count := self.count_samples(session)):
            return None
        return DirectSteps(
            first_sample_count=session.sample_count,
            sent_sample_count=max(0, self.sent_sample_count - sample_count),
            first_step_id=next_step_id,
            last_step_id=self.last_step_id,
            scheduled_digests=(),
        )

    def add_step(self, step_id: int, digest: bytes, row_count: int) -> "DirectSteps":
        digests = self.first_digests
        if step_id == self.first_step_id and self.scheduled_digests is None:
            digests = _add_digest(digests, digest)
        return replace(
            self,
            sent_sample_count=self.sent_sample_count + row_count,
            last_step_id=max(self.last_step_id, step_id),
            first_digests=digests,
        )

    def add_scheduled_digest(self, digest: bytes) -> "DirectSteps":
        if self.scheduled_digests is None:
            return self
        return replace(self, scheduled_digests=_add_digest(self.scheduled_digests, digest))

    def encode_padded(self) -> bytes:
        return encode_checked_config(self, indent=-1).ljust(_DIRECT_STEPS_FILE_SIZE)


def _add_digest(digests: tuple[bytes, ...], digest: bytes) -> tuple[bytes, ...]:
    if digest[:SHORT_DIGEST_SIZE] in digests:
        return digests
    return (*digests, digest[:SHORT_DIGEST_SIZE])[-_MAX_FIRST_DIGEST_COUNT:]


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
        self.training_directory = self.path / "training"
        self.direct_steps_lock_file = self.training_directory / "direct-steps.lock"

    def read_config(self) -> ClientConfig:
        hint = "run `cutlayer join INVITATION --state DIR` or Client.join first"
        return read_checked_config(self.config_file, ClientConfig, hint)

    def write_config(self, config: ClientConfig) -> None:
        write_atomically(self.config_file, encode_checked_config(config))

    def read_direct_steps(self) -> DirectSteps | None:
        if not self.direct_steps_file.exists():
            return None
        return read_checked_config(self.direct_steps_file, DirectSteps, "try again")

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
