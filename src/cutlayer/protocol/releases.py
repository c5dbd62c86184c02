"""Releases: named, immutable copies of the tail. See docs/releases.md."""

from collections.abc import Iterable

import msgspec

from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import VersionNumber
from cutlayer.protocol.public_files import Digest

RELEASES_PATH = "/releases"
LABEL_COUNTS_HEADER = "Cutlayer-Label-Counts"
FITTED_OFFSETS_HEADER = "Cutlayer-Fitted-Offsets"
RELEASE_NAME_KEY, FINDING_OFFSETS_KEY = "release", "finding_offsets"
"""Metadata of an export. Only a release's file has a name."""
MISSING_GAUGE = "missing_releases"
"""A server's number of releases of which it has no intact file."""

MAX_RELEASE_COUNT = 32
MAX_RELEASE_BYTES = 2 << 30
"""Of all releases together. A backup holds them, and must stay under 4 GiB."""
MAX_NAME_LENGTH = 64


class Release(msgspec.Struct, frozen=True):
    """The tail of `version`, in a file with the SHA-256 `digest`. It holds nothing of any client.

    `finding_offsets` is the task's setting at that time. `request_id` recognizes a retry.
    """

    name: str
    digest: Digest
    byte_count: int
    version: int
    batch_count: int
    sample_count: int
    created_at: float
    finding_offsets: bool
    request_id: str

    @property
    def tail_name(self) -> str:
        return format_tail_name(self.name, self.digest)


class ReleaseRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/create-release and /v1/admin/delete-release.

    It fails if a release was deleted after `seen_revision`, so a late copy undoes nothing.
    """

    name: str
    seen_revision: VersionNumber
    request_id: str


class ReleasesReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/admin/releases. `holders` has the servers with an intact copy, by name."""

    revision: int
    releases: tuple[Release, ...]
    holders: dict[str, list[int]]
    server_count: int


def format_tail_name(release_name: str, digest: str) -> str:
    """A name is free again after a deletion, so the digest is part of it."""
    return f"release {release_name} ({digest[:12]})"


def check_release_name(name: str) -> None:
    if not (0 < len(name) <= MAX_NAME_LENGTH and name.isprintable() and name == name.strip()):
        raise InvalidRequestError(
            f"the release's name is {name[: 2 * MAX_NAME_LENGTH]!r}; use 1 to {MAX_NAME_LENGTH} "
            "printable characters, with no space at either end"
        )


def find_release(releases: Iterable[Release], name: str) -> Release:
    """Raises InvalidRequestError, which lists the names."""
    by_name = {release.name: release for release in releases}
    if name not in by_name:
        hint = f"the releases are {list(by_name)}" if by_name else "the operator has created none"
        raise InvalidRequestError(f"no release is named {name!r}; {hint}")
    return by_name[name]
