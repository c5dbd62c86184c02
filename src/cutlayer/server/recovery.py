"""`cutlayer recover`: writes the directories of a cluster that continues from a backup."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from cutlayer.protocol.deployment import AdminDirectory, check_addresses, write_config
from cutlayer.protocol.files import write_atomically
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.backup import Backup
from cutlayer.server.initialize import (
    ROLES,
    copy_shared_files,
    stage_cluster_directory,
    write_server_directory,
)


def create_recovery_directory(
    directory: Path,
    old_admin: AdminDirectory,
    encoded_backup: bytes,
    addresses: Sequence[ServerAddress] | None = None,
) -> Backup:
    """Write `directory`/admin and `directory`/server-N, and return what the servers start from."""
    backup = Backup.decode(encoded_backup, old_admin.config.cluster_id)
    latest = backup.version
    is_admin_newer = old_admin.config.servers_revision >= latest.servers_revision
    servers = tuple(addresses or (old_admin.config if is_admin_newer else latest).servers)
    check_addresses(servers)
    backup = backup.prepare_recovery(servers)
    encoded = backup.encode()
    config = replace(old_admin.config, servers=servers, servers_revision=backup.version.number)
    with stage_cluster_directory(directory) as staging_directory:
        admin = AdminDirectory(staging_directory / "admin")
        keys = (old_admin.key_file, *map(old_admin.get_ca_key_file, ROLES))
        copy_shared_files(old_admin, (old_admin.certificate_file, *keys), admin.path)
        write_config(admin.config_file, config)
        for index in range(len(servers)):
            server = write_server_directory(staging_directory / f"server-{index}", admin, index)
            write_atomically(server.recovery_file, encoded)
    return backup
