"""The releases that a version lists. Their files are stored beside the versions."""

import msgspec

from cutlayer.protocol.releases import MAX_RELEASE_BYTES, MAX_RELEASE_COUNT, Release

RELEASES_FEATURE_LEVEL = 2
ATOMIC_RESTORE_FEATURE_LEVEL = 5


class ReleaseRecord(Release, frozen=True, forbid_unknown_fields=True):
    """A server must know every field that it stores, while a client ignores newer ones."""


class ReleaseTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every server fetches the files that this lists, and deletes all others.

    A release is `staged` until a majority has fsynced its file, and only then `confirmed`. Each
    change raises `revision` by one, and `deleted_revision` is that of the latest deletion.
    """

    confirmed: tuple[ReleaseRecord, ...] = ()
    staged: tuple[ReleaseRecord, ...] = ()
    revision: int = 0
    deleted_revision: int = 0

    @property
    def digests(self) -> set[str]:
        return {release.digest for release in self.confirmed + self.staged}

    def get_release(self, name: str) -> ReleaseRecord | None:
        return next((release for release in self.confirmed if release.name == name), None)

    def stage_releases(self, releases: tuple[ReleaseRecord, ...]) -> "ReleaseTable":
        """Any releases that were staged before are abandoned."""
        return ReleaseTable(self.confirmed, releases, self.revision + 1, self.deleted_revision)

    def confirm_staged(self) -> "ReleaseTable":
        confirmed = self.confirmed + self.staged
        return ReleaseTable(confirmed, (), self.revision + 1, self.deleted_revision)

    def delete_release(self, name: str) -> "ReleaseTable":
        confirmed = tuple(release for release in self.confirmed if release.name != name)
        return ReleaseTable(confirmed, (), self.revision + 1, self.revision + 1)

    def find_addition_error(self, release: ReleaseRecord) -> str:
        """Return why `release` cannot join the confirmed and the staged ones, or ""."""
        releases = self.confirmed + self.staged
        if existing := self.get_release(release.name):
            return (
                f"release {release.name!r} already exists, with the tail of version "
                f"{existing.version}, and a release never changes"
            )
        byte_count = sum(each.byte_count for each in (*releases, release))
        if len(releases) >= MAX_RELEASE_COUNT or byte_count > MAX_RELEASE_BYTES:
            return (
                f"with {release.name!r} there would be {len(releases) + 1} releases of "
                f"{byte_count >> 20} MiB, and the limits are {MAX_RELEASE_COUNT} and "
                f"{MAX_RELEASE_BYTES >> 20} MiB; run `cutlayer release --delete` for an old one"
            )
        return ""


EMPTY_TABLE = ReleaseTable()
