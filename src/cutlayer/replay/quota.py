"""Equal quotas under a byte budget: which blocks a version lists. No I/O."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import astuple, replace

from cutlayer.protocol.cache_records import BlockRef, CacheCommand, CacheEntry
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings

EMPTY_CACHE_ENTRY = CacheEntry()
EXPECTED_CLIENT_COUNT = 600


class Quota(NamedTuple):
    """The limits that apply to every client. Both hold at once."""

    row_count: int
    byte_count: int

    def get_row_limit(self, row_size: int) -> int:
        """Return how many rows of `row_size` bytes a client may hold."""
        return min(self.row_count, self.byte_count // row_size)


def get_quota(settings: ReplaySettings, clients: Mapping[str, ClientRecord]) -> Quota:
    """Divide the budget equally among the clients that have not left."""
    if settings.ratio == 0:
        return Quota(0, 0)
    client_count = sum(record.state != "left" for record in clients.values())
    budget = min(int(settings.budget_mib * 2**20), 2**63 - 1)  # MessagePack holds 64 bits.
    return Quota(settings.max_samples_per_client, budget // max(1, client_count))


def is_budget_binding(settings: ReplaySettings, quota: Quota, row_size: int) -> bool:
    """Return whether bytes limit a client's rows of `row_size`, now or once more clients join.

    It allows for future joins, since an absent client's rows cannot be replaced with smaller ones.
    """
    byte_count = min(quota.byte_count, settings.budget_mib * 2**20 / EXPECTED_CLIENT_COUNT)
    return quota.row_count * row_size > byte_count


class QuotaPolicy:
    """Scans all entries only for a new registry or new settings: nothing else changes the quota."""

    def __init__(self, settings: ReplaySettings) -> None:
        self._settings = settings
        # One value, since a cancelled round's merge can overlap the next in another thread.
        self._enforced: tuple[Mapping[str, ClientRecord] | None, ReplaySettings, Quota]
        self._enforced = (None, settings, Quota(0, 0))

    def update_cache(
        self,
        cache: Mapping[str, CacheEntry],
        clients: Mapping[str, ClientRecord],
        commands: Sequence[CacheCommand],
        settings: ReplaySettings | None = None,
    ) -> dict[str, CacheEntry | None]:
        """Apply `commands` and the current quota. Return the changed entries; None deletes one.

        `clients` is the registry of the new version, and is never modified. Applying a command
        twice changes nothing. `settings` defaults to the constructor's.
        """
        entries = {}
        settings = settings or self._settings
        enforced_clients, enforced_settings, quota = self._enforced
        if clients is not enforced_clients or settings != enforced_settings:
            quota = get_quota(settings, clients)
            entries = {
                name: entry
                for name, entry in cache.items()
                if _is_over_quota(entry, Quota(0, 0) if clients[name].state == "left" else quota)
            }
            # This round may never commit, so only a scan that finds nothing is final.
            self._enforced = (None if entries else clients, settings, quota)
        for command in commands:
            if record := clients.get(command.client):
                entry = entries.get(command.client) or cache.get(command.client, EMPTY_CACHE_ENTRY)
                entries[command.client] = _apply_command(entry, record, command)

        changes: dict[str, CacheEntry | None] = {}
        for name, entry in entries.items():
            has_left = clients[name].state == "left"
            entry = CacheEntry(erasures=entry.erasures) if has_left else _evict_rows(entry, quota)
            if entry != cache.get(name, EMPTY_CACHE_ENTRY):
                changes[name] = None if entry == EMPTY_CACHE_ENTRY else entry
        return changes


def _is_over_quota(entry: CacheEntry, quota: Quota) -> bool:
    if entry.lost_blocks:
        return _evict_rows(entry, quota) != entry
    return entry.row_count > quota.row_count or entry.byte_count > quota.byte_count


def _apply_command(entry: CacheEntry, record: ClientRecord, command: CacheCommand) -> CacheEntry:
    if record.state == "left":
        confirmed = {erasure.server_index for erasure in entry.erasures}
        if command.erasure and command.erasure.server_index not in confirmed:
            return replace(entry, erasures=(*entry.erasures, command.erasure))
        return entry
    blocks = {block.block_id: block for block in entry.retained_blocks}
    sealed_shares = entry.sealed_shares
    if new := command.block:
        if replaced := blocks.get(new.replaced_block_id):
            successor = new.truncate_rows(replaced.row_count)
            blocks[replaced.block_id] = replace(successor, replaced_block_id="")
        elif (
            not new.replaced_block_id
            and new.step_id > entry.evicted_step_id
            and all(block.origin != new.origin for block in blocks.values())
        ):
            blocks.setdefault(new.block_id, new)
        other_shares = [sealed for sealed in sealed_shares if sealed.key_id != new.key_id]
        sealed_shares = tuple(sorted((*other_shares, *command.sealed_shares), key=astuple))
    lost_ids = {block.block_id for block in entry.lost_blocks}.union(command.lost_block_ids)
    lost_ids.difference_update(command.found_block_ids)
    ordered = sorted(blocks.values(), key=lambda block: block.step_id)
    return replace(
        entry,
        blocks=tuple(block for block in ordered if block.block_id not in lost_ids),
        lost_blocks=tuple(block for block in ordered if block.block_id in lost_ids),
        sealed_shares=sealed_shares,
    )


def _evict_rows(entry: CacheEntry, quota: Quota) -> CacheEntry:
    """Keep the newest rows that fit, and then lost ones. A block may lose its last rows."""
    blocks: list[BlockRef] = []
    lost_blocks: list[BlockRef] = []
    evicted_step_id = entry.evicted_step_id
    for candidates, kept in ((entry.blocks, blocks), (entry.lost_blocks, lost_blocks)):
        for candidate in reversed(candidates):
            block = candidate.truncate_rows(quota.get_row_limit(candidate.row_size))
            if block.row_count == 0:
                evicted_step_id = max(evicted_step_id, block.step_id)
                continue
            kept.insert(0, block)
            quota = Quota(quota.row_count - block.row_count, quota.byte_count - block.byte_count)
    key_ids = {block.key_id for block in blocks + lost_blocks}
    return CacheEntry(
        blocks=tuple(blocks),
        row_count=sum(block.row_count for block in blocks),
        byte_count=sum(block.byte_count for block in blocks),
        evicted_step_id=evicted_step_id,
        lost_blocks=tuple(lost_blocks),
        sealed_shares=tuple(sealed for sealed in entry.sealed_shares if sealed.key_id in key_ids),
    )
