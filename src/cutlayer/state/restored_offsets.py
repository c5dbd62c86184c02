"""Fitted offsets calibrate one tail, so a restore replaces them together with its weights."""

from msgspec import UNSET
from msgspec.structs import replace

from cutlayer.protocol.records import LedgerEntry, ReleaseOffsets
from cutlayer.state.release_table import ReleaseTable


def restore_offsets(
    entry: LedgerEntry, saved_offsets: tuple[float, ...], backup_number: int, table: ReleaseTable
) -> LedgerEntry:
    """Return `entry` with the backup's `saved_offsets`, or zeros if the backup has none.

    The replaced offsets are kept for each rolled-back release, so that it does not move.
    """
    releases = table.confirmed + table.staged
    listed_versions = {release.version for release in releases}
    kept = [each for each in entry.release_offsets or () if listed_versions & {*each.versions}]
    versions = {
        release.version for release in releases if release.version > backup_number
    }.difference(*(each.versions for each in kept))
    if versions:
        kept.append(ReleaseOffsets(tuple(sorted(versions)), entry.get_fitted_offsets()))
    offsets = saved_offsets or (0.0,) * len(entry.get_fitted_offsets())
    return replace(entry, fitted_offsets=offsets, release_offsets=tuple(kept) or UNSET)
