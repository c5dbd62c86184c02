"""One round as a pure function: a version and checked contributions give the next candidate."""

from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import replace

from cutlayer.commit.actions import CachePolicy, MergeResult
from cutlayer.commit.messages import Contribution
from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.protocol.records import LedgerEntry, Restore
from cutlayer.state.ledger import EMPTY_ENTRY, record_step
from cutlayer.state.registry import RegistryChanges
from cutlayer.state.restored_offsets import restore_offsets
from cutlayer.state.task_state import TaskCommand, find_feature_level, find_new_task
from cutlayer.state.version import (
    Cursor,
    Delta,
    MergeArithmetic,
    Version,
    apply_changes,
    compute_checksum,
    seal_delta,
)


def merge_round(
    version: Version,
    epoch: int,
    contributions: Sequence[tuple[int, Contribution]],
    rule: MergeArithmetic,
    update_cache: CachePolicy,
    is_new_epoch: bool = False,
) -> MergeResult:
    """Merge `contributions`, given as (node, contribution). Return None if that overflows.

    An epoch's first round raises the escrow revision. A server that restarted may have lost files
    that it had confirmed, so no cache command may commit that rests on an earlier reply.
    """
    ledger: dict[str, LedgerEntry] = {}
    batch_count, sample_count = version.batch_count, version.sample_count
    registry = RegistryChanges(version)
    cache_commands: list[CacheCommand] = []
    task_commands: list[TaskCommand] = []
    replica_counts: dict[int, int] = {}
    is_outdated = is_new_epoch and bool(version.escrow_keys)
    valid_revisions = (None,) if is_outdated else (None, version.escrow_revision)
    for node, contribution in contributions:
        replica_counts[node] = max(replica_counts.get(node, 0), contribution.replica_count)
        for step in contribution.steps:
            batch_count += 1
            sample_count += step.row_count
            entry = ledger.get(step.client) or version.ledger.get(step.client, EMPTY_ENTRY)
            round_digests = ledger.get(step.client, EMPTY_ENTRY).recent_digests
            ledger[step.client] = record_step(entry, step, batch_count, round_digests)
        for command in contribution.commands:
            if isinstance(command, TaskCommand):
                task_commands.append(command)
            elif not isinstance(command, CacheCommand):
                registry.apply(command)
            elif command.escrow_revision in valid_revisions:
                cache_commands.append(command)
    if is_outdated and not registry.escrow_keys:
        index, key = min(version.escrow_keys.items())
        registry.escrow_keys[index] = replace(key, generation=key.generation + 1)

    if registry.backup_number is not None and registry.restored_offsets is not UNSET:
        releases = registry.releases or version.get_releases()
        restore = Restore(registry.backup_number, version.number + 1)
        for name, entry in (version.ledger | ledger).items():
            if entry.fitted_offsets:  # A leaver has none.
                offsets = registry.restored_offsets.get(name, ())
                ledger[name] = replace(
                    restore_offsets(entry, offsets, restore, releases),
                    recent_digests=ledger.get(name, EMPTY_ENTRY).recent_digests,
                )
    for name, record in registry.clients.items():
        if record.state == "left":
            # Only the last step ID outlives a leave: the rest derives from the client's data.
            entry = ledger.get(name) or version.ledger.get(name, EMPTY_ENTRY)
            ledger[name] = LedgerEntry(step_id=entry.step_id)
    new_task = find_new_task(version.task, task_commands, version.number + 1)
    task = new_task or version.task
    cache = {}
    if cache_commands or new_task or registry.clients:
        clients = apply_changes(version.clients, registry.clients)
        cache = update_cache(
            version.cache, clients, cache_commands, task.settings.replay if task else None
        )

    tensors, update = registry.tensors or version.tensors, None
    trained = [contribution for _, contribution in contributions if contribution.steps]
    if trained and registry.tensors is None:
        if version.task:
            rule = rule.with_settings(version.task.settings.merge)
        update = rule.compute_update(
            tensors,
            [contribution.gradient_sum for contribution in trained],
            batch_count=batch_count - version.batch_count,
            replica_count=sum(replica_counts.values()),
            merged_sample_count=version.sample_count,
        )
        if update is None:
            return None
        tensors = rule.apply_update(tensors, update)

    delta = Delta(
        number=version.number + 1,
        parent=version.digest,
        epoch=epoch,
        batch_count=batch_count,
        sample_count=sample_count,
        cursors={node: Cursor(last.incarnation, last.sequence) for node, last in contributions},
        ledger=ledger,
        clients=registry.clients,
        invitations=registry.invitations,
        cache=cache,
        servers=registry.servers,
        retired_servers=registry.retired_servers,
        update=update,
        escrow_keys=registry.escrow_keys,
        releases=registry.releases,
        tensors=registry.tensors,
        checksum=None if update is None else compute_checksum(tensors),
        backup_number=registry.backup_number,
        task=new_task,
        feature_level=find_feature_level(version.feature_level, task_commands),
    )
    return seal_delta(version, delta, tensors)
