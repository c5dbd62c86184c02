"""`cutlayer init`: writes the admin's and the servers' directories of a new cluster."""

import contextlib
import itertools
import secrets
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import safetensors
import safetensors.torch
import xxhash

from cutlayer.deployment.certificates import Authority, encode_certificate, encode_key
from cutlayer.deployment.directories import (
    AdminConfig,
    AdminDirectory,
    ServerConfig,
    ServerDirectory,
    check_addresses,
    write_config,
)
from cutlayer.deployment.generations import create_generation, get_certificate_name
from cutlayer.deployment.min_version import write_min_version
from cutlayer.model.layout import Layout, build_tail
from cutlayer.model.normalization import calibrate_statistics
from cutlayer.model.safetensors_file import add_checksum, read_safetensors
from cutlayer.protocol.api import DEFAULT_FAILURE_SECONDS, MAX_FAILURE_SECONDS
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.operations import GenerationsReply
from cutlayer.protocol.public_files import MANIFEST_NAME, PublicFiles, compute_file_digest
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE, Task, load_task
from cutlayer.server.setting_checks import list_invalid_values
from cutlayer.server.setup.clinic_files import read_public_files
from cutlayer.system.files import sync_directory, write_atomically
from cutlayer.tail.validation import report_tail_failure, validate_task

ROLES = ("server", "admin", "client")


def create_cluster_directory(
    directory: Path,
    addresses: Sequence[ServerAddress],
    task_file: Path | None = None,
    failure_timeout: float = DEFAULT_FAILURE_SECONDS,
) -> None:
    """Write `directory`/admin and `directory`/server-N for each address.

    Raises ConfigurationError, having written none of them, if the addresses or the task are
    invalid or if `directory` already holds a cluster.
    """
    check_addresses(addresses)
    if not DEFAULT_FAILURE_SECONDS <= failure_timeout <= MAX_FAILURE_SECONDS:
        raise ConfigurationError(
            f"--failure-timeout is {failure_timeout:g}; "
            f"use {DEFAULT_FAILURE_SECONDS:g} to {MAX_FAILURE_SECONDS:g} seconds"
        )
    task_file = (task_file or REFERENCE_TASK_FILE).absolute()
    task, task_files = load_task(task_file), _read_task_files(task_file)
    public_files = read_public_files(task, task_file.parent)
    digests = {key: compute_file_digest(content) for key, content in public_files.items()}
    if public_files:
        task_files[Path(MANIFEST_NAME)] = msgspec.json.encode(msgspec.convert(digests, PublicFiles))
    if "tail" in public_files:
        task_files[Path(task.task.tail)] = public_files["tail"]
    with _copy_task_files(task_files) as task_directory:
        initial_weights = _build_initial_weights(task, task_directory, task_file.parent)
    with stage_cluster_directory(directory) as staging_directory:
        admin = AdminDirectory(staging_directory / "admin")
        _write_admin_directory(admin, addresses, failure_timeout)
        write_atomically(admin.receipt_key_file, receipt_key := secrets.token_bytes(32))
        write_atomically(admin.receipt_checksum_file, xxhash.xxh3_64_digest(receipt_key))
        write_atomically(admin.initial_weights_file, initial_weights)
        _write_files(admin.task_directory, task_files)
        _write_files(
            admin.public_directory, {Path(digests[key]): public_files[key] for key in digests}
        )
        for index in range(len(addresses)):
            write_server_directory(staging_directory / f"server-{index}", admin, index)


@contextlib.contextmanager
def stage_cluster_directory(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory, whose entries move to `directory` unless the block raises."""
    for path in (*directory.glob("admin"), *directory.glob("server-[0-9]*")):
        raise ConfigurationError(f"{path} already exists; choose another directory")
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory, prefix=".init-") as staging_name:
        yield Path(staging_name)
        # "admin" is first, and only one of two concurrent commands can rename theirs.
        for path in sorted(Path(staging_name).iterdir()):
            try:
                path.rename(directory / path.name)
            except OSError as error:
                raise ConfigurationError(
                    f"cannot create {directory / path.name} ({error.strerror}); "
                    "choose another directory"
                ) from error
    sync_directory(directory)


def copy_shared_files(admin: AdminDirectory, paths: Iterable[Path], directory: Path) -> None:
    """Copy `paths` and what every directory of a cluster holds from `admin` to a new one."""
    paths = (
        *paths,
        *map(admin.get_ca_file, ROLES),
        admin.receipt_key_file,
        *filter(Path.exists, [admin.receipt_checksum_file]),
        admin.initial_weights_file,
        *filter(Path.is_file, admin.task_directory.rglob("*")),
        *admin.public_directory.glob("*"),
    )
    files = {path.relative_to(admin.path): path.read_bytes() for path in paths}
    directory.mkdir(mode=0o700)
    _write_files(directory, files)


def _write_files(directory: Path, files: Mapping[Path, bytes]) -> None:
    for relative_path, content in files.items():
        (directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        write_atomically(directory / relative_path, content)


def _read_task_files(task_file: Path) -> dict[Path, bytes]:
    """Return the task file and the Python modules and packages beside it, by relative path."""
    files = {Path("task.toml"): task_file.read_bytes()}
    if task_file != REFERENCE_TASK_FILE:
        root = task_file.parent
        packages = [path.parent.rglob("*.py") for path in root.glob("*/__init__.py")]
        for path in itertools.chain(root.glob("*.py"), *packages):
            files[path.relative_to(root)] = path.read_bytes()
    return files


@contextlib.contextmanager
def _copy_task_files(task_files: Mapping[Path, bytes]) -> Iterator[Path]:
    """Yield a temporary directory with only the files that the servers get."""
    with tempfile.TemporaryDirectory() as directory:
        _write_files(Path(directory), task_files)
        try:
            yield Path(directory)
        except ConfigurationError as error:
            if isinstance(error.__cause__, FileNotFoundError | ModuleNotFoundError):
                raise ConfigurationError(
                    f"{str(error).replace(directory, 'TASK_DIRECTORY')}; the servers get only the "
                    "task file and the Python modules and packages beside it, so put settings in "
                    "a module and tensors in initial_weights"
                ) from error
            raise


def _build_initial_weights(task: Task, task_directory: Path, weights_directory: Path) -> bytes:
    tail = build_tail(task, task_directory)
    layout, state = Layout(tail), tail.state_dict()
    if problems := ". ".join(list_invalid_values(task, layout)):
        raise ConfigurationError(problems)
    if task.task.initial_weights is not None:
        path = weights_directory / task.task.initial_weights
        try:
            state = read_safetensors(path).tensors
        except (OSError, ConfigurationError) as error:
            raise ConfigurationError(
                f"initial_weights {path} is not the tail's state_dict as safetensors: {error}"
            ) from None
    else:
        with report_tail_failure(task.task, "to predict"):
            calibrate_statistics(tail, task.task.activation_shape)
            tail.train()  # In evaluation mode, LoRA's weights include its adapters.
    state = layout.build_state_dict(layout.flatten_state(state), batch_count=0)
    validate_task(task, task_directory, state)
    return safetensors.torch.save(state, add_checksum(state, {}))


def _write_admin_directory(
    admin: AdminDirectory, addresses: Sequence[ServerAddress], failure_timeout: float
) -> None:
    admin.path.mkdir(mode=0o700)
    cluster_id = secrets.token_hex(8)
    for role in ROLES:
        authority = Authority.generate(f"cutlayer {role} CA {cluster_id}")
        write_atomically(admin.get_ca_file(role), encode_certificate(authority.certificate))
        write_atomically(admin.get_ca_key_file(role), encode_key(authority.key))
    admin.write_credentials(admin.load_authority("admin"), "admin")
    config = AdminConfig(
        cluster_id=cluster_id, servers=tuple(addresses), failure_timeout_seconds=failure_timeout
    )
    write_config(admin.config_file, config)


def write_server_directory(
    path: Path, admin: AdminDirectory, index: int, cluster: GenerationsReply | None = None
) -> ServerDirectory:
    """Create `path` for server `index`, with a new key. Of the CA keys it gets the clients'.

    For a running `cluster`, its generation is above the replaced one whatever the clock says, and
    its `min_server_generation` is the cluster's, even if `admin` is from another recovery.
    """
    server, config, replaced_generation = ServerDirectory(path), admin.config, 0
    if cluster:
        replaced_generation = cluster.generations[index]
        config = msgspec.structs.replace(
            config, min_server_generation=cluster.min_server_generation
        )
    copy_shared_files(admin, [admin.get_ca_key_file("client")], server.path)
    if cluster and cluster.min_version:
        write_min_version(server, cluster.min_version)
    host = config.servers[index].host
    generation = create_generation(max(replaced_generation + 1, config.min_server_generation or 0))
    server.write_credentials(
        admin.load_authority("server"), get_certificate_name(index), host, generation
    )
    write_config(server.config_file, ServerConfig(**msgspec.structs.asdict(config), index=index))
    return server
