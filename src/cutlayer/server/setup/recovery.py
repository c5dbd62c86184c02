"""`cutlayer recover`: writes the directories of a cluster that continues from a backup."""

import logging
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cutlayer.deployment.directories import (
    AdminDirectory,
    ServerDirectory,
    check_addresses,
    write_config,
)
from cutlayer.deployment.membership import (
    MIN_RECOVERED_VERSION,
    VERSIONS_PER_GENERATION,
    RegistrySnapshot,
    get_membership_file,
    may_span_recovery,
    merge_evidence,
    merge_records,
    read_membership,
)
from cutlayer.protocol.cache_records import RetiredServer
from cutlayer.protocol.errors import ConfigurationError, CutlayerError
from cutlayer.protocol.records import LedgerEntry, ServerAddress
from cutlayer.protocol.settings import list_settings
from cutlayer.protocol.task import load_task
from cutlayer.server.setup.initialize import (
    ROLES,
    copy_shared_files,
    stage_cluster_directory,
    write_server_directory,
)
from cutlayer.state.profile import Profile, find_conflict
from cutlayer.state.version import Version, apply_changes
from cutlayer.storage.backup import Backup, decode_recovery_file, describe_membership
from cutlayer.storage.releases import ReleaseStore
from cutlayer.storage.task_code import compute_code_digest, read_task_files
from cutlayer.storage.versions import VersionStore
from cutlayer.system.files import write_atomically

logger = logging.getLogger(__name__)


def create_recovery_directory(
    directory: Path,
    old_admin: AdminDirectory,
    encoded_backup: bytes,
    addresses: Sequence[ServerAddress] | None = None,
    evidence_paths: Iterable[Path] = (),
) -> tuple[Backup, list[str]]:
    """Write `directory`/admin and `directory`/server-N.

    Return what the servers start from, and a description of each registry change that `old_admin`
    or `evidence_paths` added to the backup.
    """
    backup = Backup.decode(encoded_backup, old_admin.config.cluster_id)
    saved = backup.version
    _check_task_directory(old_admin, saved)
    is_admin_newer = old_admin.config.servers_revision >= saved.servers_revision
    servers = tuple(addresses or (old_admin.config if is_admin_newer else saved).servers)
    check_addresses(servers)
    evidence = [_read_evidence(path, backup) for path in (old_admin.path, *evidence_paths)]
    membership = merge_evidence(backup.membership, evidence[0], evidence[1:])
    evidence = sorted([backup.membership, *evidence], key=lambda each: each.version)
    membership = _revoke_unordered_keys(membership, evidence)
    version = _retire_unconfirmed_servers(_apply_membership(saved, membership), membership)
    backup = replace(backup, version=version)
    min_number = ((old_admin.config.min_server_generation or 0) + 1) * VERSIONS_PER_GENERATION
    backup = backup.prepare_recovery(servers, max(membership.version, min_number))
    parents = {backup.version.number: frozenset(each.version for each in evidence)}
    recovered = replace(describe_membership(backup.version), recovery_parents=parents)
    encoded = replace(backup, release_files={}).encode()
    config = replace(
        old_admin.config,
        servers=servers,
        servers_revision=backup.version.number,
        min_server_generation=backup.version.number // VERSIONS_PER_GENERATION,
    )
    with stage_cluster_directory(directory) as staging_directory:
        admin = AdminDirectory(staging_directory / "admin")
        keys = (old_admin.key_file, *map(old_admin.get_ca_key_file, ROLES))
        tokens = filter(Path.exists, [old_admin.dashboard_token_file])
        copy_shared_files(old_admin, (old_admin.certificate_file, *keys, *tokens), admin.path)
        write_config(admin.config_file, config)
        write_config(get_membership_file(admin), membership.merge(recovered))
        for index in range(len(servers)):
            server = write_server_directory(staging_directory / f"server-{index}", admin, index)
            write_atomically(server.recovery_file, encoded)
            for digest, content in backup.release_files.items():
                ReleaseStore(server.path).write_file(digest, content)
    return backup, _describe_changes(saved, backup.version)


def _check_task_directory(admin: AdminDirectory, saved: Version) -> None:
    """The operator deletes the old servers next, and they may hold the only matching task."""
    if saved.task is None:
        return
    task = load_task(admin.task_file)
    code_digest = compute_code_digest(task, read_task_files(admin.task_directory))
    actual = Profile(list_settings(task), code_digest, is_committed=False, feature_level=0)
    if conflict := find_conflict(actual, Profile.from_record(saved.task, saved.feature_level)):
        raise ConfigurationError(f"{admin.path} cannot recover this backup: {conflict}")


def _read_evidence(path: Path, backup: Backup) -> RegistrySnapshot:
    """Return the registry in a backup file, or in an admin, server or data directory."""
    admin, server = AdminDirectory(path), ServerDirectory(path)
    try:
        if path.is_file():
            return Backup.decode(path.read_bytes(), backup.cluster_id).membership
        if admin.config_file.exists():
            _check_cluster_id(admin.config.cluster_id, backup)
            return read_membership(admin)
        if server.config_file.exists():
            _check_cluster_id(server.config.cluster_id, backup)
            membership = _read_data_directory(server.default_data_directory, backup)
            if recovered := decode_recovery_file(server):
                membership = membership.merge(recovered.membership)
            return membership
        # Version files hold no cluster ID, but a client's key belongs to one cluster.
        membership = _read_data_directory(path, backup)
        keys = {record.key_fingerprint for record in backup.version.clients.values()} - {""}
        if not any(record.key_fingerprint in keys for record in membership.clients.values()):
            raise ConfigurationError(
                "it holds no client of the backup; "
                "pass a backup, or an admin, server or data directory, of this cluster"
            )
        return membership
    except (CutlayerError, OSError) as error:
        raise ConfigurationError(f"cannot use {path} as evidence: {error}") from error


def _check_cluster_id(cluster_id: str, backup: Backup) -> None:
    if cluster_id != backup.cluster_id:
        raise ConfigurationError(
            f"it is of cluster {cluster_id}, and the backup is of cluster {backup.cluster_id}"
        )


def _read_data_directory(path: Path, backup: Backup) -> RegistrySnapshot:
    """Uncommitted deltas count too: a client or the operator requested each of their changes.

    Deltas after a missing or damaged file only add changes. They cannot show that an invitation
    in other evidence is closed.
    """
    if not (path / "versions").is_dir():
        return RegistrySnapshot()
    snapshot, candidates = VersionStore(path / "versions").read_files()
    version = snapshot or replace(backup.version, number=0, clients={}, invitations={})
    complete = describe_membership(snapshot) if snapshot else RegistrySnapshot()
    for delta in (candidate.delta for candidate in candidates):
        if delta.number >= version.number:
            version = replace(
                version,
                number=delta.number,
                clients=merge_records(version.clients, delta.clients),
                invitations=apply_changes(version.invitations, delta.invitations),
                cache=apply_changes(version.cache, delta.cache),
                servers=delta.servers or version.servers,
                retired_servers=delta.retired_servers or version.retired_servers,
            )
            if snapshot and delta.number <= complete.version + 1:
                complete = describe_membership(version)
    if complete.version == version.number:
        return complete
    logger.warning(
        "%s has missing or damaged versions, so it may not show every change before version %d",
        *(path, version.number),
    )
    clients = merge_records(backup.version.clients, version.clients)
    retiring_keys = describe_membership(replace(version, clients=clients)).retiring_keys
    return replace(complete, clients=version.clients, earlier_retiring_keys=retiring_keys)


def _revoke_unordered_keys(
    membership: RegistrySnapshot, evidence: Sequence[RegistrySnapshot]
) -> RegistrySnapshot:
    """Revoke a key that can be from before an earlier recovery, and keep a lost suspension.

    A record of a release before 0.6.0 does not say whether its key or its state changed last. If
    such a release ran the recovery, a later `key_version` can be a copy of that upper bound.
    """
    clients = dict(membership.clients)
    for name, record in membership.clients.items():
        earlier_records = [
            each.clients[name]
            for each in evidence
            if name in each.clients
            and may_span_recovery(each.version, record.get_key_version())
            and (
                record.key_version is msgspec.UNSET
                or (each.version < MIN_RECOVERED_VERSION and not membership.recovery_number)
            )
        ]
        earlier = earlier_records[-1] if earlier_records else record
        if record.state != "left" and earlier.key_fingerprint != record.key_fingerprint:
            state = "suspended" if earlier.state == "suspended" else record.state
            clients[name] = replace(record, key_fingerprint="", state=state)
    return replace(membership, clients=clients)


def _apply_membership(version: Version, membership: RegistrySnapshot) -> Version:
    """A retiring key is revoked, because its invitation may have been redeemed since."""
    clients, ledger = dict(membership.clients), dict(version.ledger)
    retiring_keys = membership.retiring_keys | membership.earlier_retiring_keys
    for name, record in clients.items():
        if record.state == "left" and name in ledger:
            ledger[name] = LedgerEntry(step_id=ledger[name].step_id)
        elif record.state != "left" and record.key_fingerprint in retiring_keys:
            clients[name] = replace(record, key_fingerprint="")
    # An active client that joined after the backup joins again with a new invitation.
    clients = {
        name: record
        for name, record in clients.items()
        if name in version.clients or record.state != "active"
    }
    return replace(version, clients=clients, ledger=ledger)


def _retire_unconfirmed_servers(version: Version, membership: RegistrySnapshot) -> Version:
    """The new servers confirm every erasure, which proves nothing about the old disks.

    Receipts do not use the `index` of a server that was retired before a recovery.
    """
    retired_servers = version.retired_servers or ()
    recorded = {(each.address, name) for each in retired_servers for name in each.pending_clients}
    names_by_address: dict[str, list[str]] = {}
    for name, addresses in sorted(membership.pending_erasures.items()):
        for address in addresses:
            if (address, name) not in recorded:
                names_by_address.setdefault(address, []).append(name)
    retired_servers += tuple(
        RetiredServer(0, address, version.number, tuple(names))
        for address, names in sorted(names_by_address.items())
    )
    return replace(version, retired_servers=retired_servers or msgspec.UNSET)


def _describe_changes(saved: Version, recovered: Version) -> list[str]:
    changes = []
    for name, record in sorted(recovered.clients.items()):
        previous = saved.clients.get(name)
        if previous is None or record.state != previous.state:
            changes.append(f"{name} {'has' if record.state == 'left' else 'is'} {record.state}")
        if previous and record.key_fingerprint != previous.key_fingerprint:
            changes.append(
                f"{name} has a new key"
                if record.key_fingerprint
                else f"{name} has no valid key; run `cutlayer invite --replace-key` for it"
            )
    return changes
