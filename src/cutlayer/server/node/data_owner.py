"""The file that names the server to which a data directory belongs."""

from pathlib import Path

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.etcd import disk_identity
from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.state.version import Version
from cutlayer.system.files import write_atomically

FORMAT_VERSION = 1
FILE_NAME = "owner"


def check_owner(directory: ServerDirectory, data_directory: Path, snapshot: Version | None) -> None:
    """Raise ConfigurationError if `data_directory`, with `snapshot`, is another server's."""
    owner = _read_owner(data_directory) or _infer_owner(directory, data_directory, snapshot)
    disk_identity.require_same_server(data_directory, owner, directory.config.server_name)


def store_owner(directory: ServerDirectory, data_directory: Path) -> None:
    if not _read_owner(data_directory):
        content = encode_checked(directory.config.server_name.encode(), FORMAT_VERSION)
        write_atomically(data_directory / FILE_NAME, content)


def _read_owner(data_directory: Path) -> str:
    """Return "" if the file is missing or damaged."""
    path = data_directory / FILE_NAME
    content = decode_checked(path.read_bytes(), FORMAT_VERSION, path) if path.exists() else None
    return (content or b"").decode()


def _infer_owner(directory: ServerDirectory, data_directory: Path, snapshot: Version | None) -> str:
    """Before 0.6.0, only the disk marker of a replicated cluster held a cluster ID."""
    config = directory.config
    marker = disk_identity.read_marker(data_directory / disk_identity.MARKER_NAME)
    has_embedded_log = (data_directory / "log").exists()
    if marker and marker.state != "empty" and (len(config.servers) > 1 or not has_embedded_log):
        return marker.server_name
    if has_embedded_log and len(config.servers) > 1:
        return "a cluster of one server"
    is_default = data_directory == directory.default_data_directory
    if has_embedded_log and snapshot and snapshot.servers != config.servers and not is_default:
        return f"the cluster at {snapshot.servers[0]}"
    return config.server_name
