"""Fitted offsets calibrate one tail, so a restore replaces them together with its weights."""

from msgspec.structs import replace

from cutlayer.protocol.records import LedgerEntry, ReplacedOffsets, Restore, find_replaced_offsets
from cutlayer.state.release_table import ReleaseTable

RECENT_RESTORE_COUNT = 4


def restore_offsets(
    entry: LedgerEntry, saved_offsets: tuple[float, ...], restore: Restore, table: ReleaseTable
) -> LedgerEntry:
    """Return `entry` with the backup's `saved_offsets`, or zeros if the backup has none.

    Replaced offsets are kept for each rolled-back release, and for the recent restores' exports.
    """
    replaced = (
        *(entry.replaced_offsets or ()),
        ReplacedOffsets(restore, entry.get_fitted_offsets()),
    )
    kept = {
        find_replaced_offsets(replaced, each.version) for each in table.confirmed + table.staged
    }
    kept.update(replaced[-RECENT_RESTORE_COUNT:])
    return replace(
        entry,
        fitted_offsets=saved_offsets or (0.0,) * len(entry.get_fitted_offsets()),
        replaced_offsets=tuple(each for each in replaced if each in kept),
    )
