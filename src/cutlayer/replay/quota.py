"""Equal quotas under a byte budget: which blocks a version lists. No I/O."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from cutlayer.protocol.cache_records import BlockRef, CacheCommand, CacheEntry
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings

EMPTY_CACHE_ENTRY = CacheEntry()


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
    budget = int(settings.budget_mib * 2**20)
    return Quota(settings.max_samples_per_client, budget // max(1, client_count))


class QuotaPolicy:
    """Scans all entries only for a new registry or new settings: nothing else changes the quota."""

    def __init__(self, settings: ReplaySettings) -> None:
        self._settings = settings
        # One value, since a deposed round's merge can overlap the next in another thread.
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
                if entry.row_count > quota.row_count
                or entry.byte_count > quota.byte_count
                or (entry.blocks and clients[name].state == "left")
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


def _apply_command(entry: CacheEntry, record: ClientRecord, command: CacheCommand) -> CacheEntry:
    if record.state == "left":
        confirmed = {erasure.server_index for erasure in entry.erasures}
        if command.erasure and command.erasure.server_index not in confirmed:
            return replace(entry, erasures=(*entry.erasures, command.erasure))
        return entry
    blocks = {block.block_id: block for block in entry.blocks}
    if command.block and command.block.replaced_block_id:
        if replaced := blocks.get(command.block.replaced_block_id):
            block = command.block.truncate_rows(replaced.row_count)
            blocks[replaced.block_id] = replace(block, replaced_block_id="")
    elif command.block and command.block.step_id > entry.evicted_step_id:
        blocks.setdefault(command.block.block_id, command.block)
    for block_id in command.lost_block_ids:
        blocks.pop(block_id, None)
    return replace(entry, blocks=tuple(sorted(blocks.values(), key=lambda block: block.step_id)))


def _evict_rows(entry: CacheEntry, quota: Quota) -> CacheEntry:
    """Keep the newest rows that fit. The oldest block that remains may lose its last rows."""
    kept: list[BlockRef] = []
    row_count = byte_count = 0
    evicted_step_id = entry.evicted_step_id
    for block in reversed(entry.blocks):
        remaining = Quota(quota.row_count - row_count, quota.byte_count - byte_count)
        kept_rows = min(block.row_count, remaining.get_row_limit(block.row_size))
        if kept_rows == 0:
            evicted_step_id = max(evicted_step_id, block.step_id)
            continue
        kept.append(block.truncate_rows(kept_rows))
        row_count += kept_rows
        byte_count += kept[-1].byte_count
    return CacheEntry(tuple(reversed(kept)), row_count, byte_count, evicted_step_id)
