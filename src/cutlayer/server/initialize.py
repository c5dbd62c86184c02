"""`cutlayer init`: writes the admin's and the servers' directories of a new cluster."""

import itertools
import secrets
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

import safetensors
import safetensors.torch
import torch

from cutlayer.protocol.certificates import Authority, encode_certificate, encode_key
from cutlayer.protocol.deployment import (
    PORTS_PER_SERVER,
    AdminConfig,
    AdminDirectory,
    ServerConfig,
    ServerDirectory,
    write_config,
)
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.files import sync_directory, write_atomically
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE, Task, TaskSettings, load_task
from cutlayer.tail.model import Layout, build_tail
from cutlayer.tail.replica import Replica

_ROLES = ("server", "admin", "client")


def create_cluster_directory(
    directory: Path, addresses: Sequence[ServerAddress], task_file: Path | None = None
) -> None:
    """Write `directory`/admin and `directory`/server-N for each address.

    Raises ConfigurationError, having written none of them, if the addresses or the task are
    invalid or if `directory` already holds a cluster.
    """
    _check_addresses(addresses)
    for path in (*directory.glob("admin"), *directory.glob("server-[0-9]*")):
        raise ConfigurationError(f"{path} already exists; choose another directory")
    task_file = (task_file or REFERENCE_TASK_FILE).absolute()
    task = load_task(task_file)
    initial_weights = _build_initial_weights(task, task_file.parent)
    task_files = _read_task_files(task_file)
    receipt_key = secrets.token_bytes(32)

    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory, prefix=".init-") as staging_name:
        staging_directory = Path(staging_name)
        admin = AdminDirectory(staging_directory / "admin")
        _write_admin_directory(admin, addresses)
        for index in range(len(addresses)):
            server = ServerDirectory(staging_directory / f"server-{index}")
            write_server_credentials(server, admin, index)
            write_atomically(server.receipt_key_file, receipt_key)
            write_atomically(server.initial_weights_file, initial_weights)
            for relative_path, content in task_files.items():
                (server.task_directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
                write_atomically(server.task_directory / relative_path, content)
        for path in sorted(staging_directory.iterdir()):
            shutil.move(path, directory / path.name)
    sync_directory(directory)


def _check_addresses(addresses: Sequence[ServerAddress]) -> None:
    if not addresses:
        raise ConfigurationError("servers is empty; pass at least one HOST:PORT")
    for first, second in itertools.combinations(addresses, 2):
        if first.host == second.host and abs(first.port - second.port) < PORTS_PER_SERVER:
            raise ConfigurationError(
                f"servers {first} and {second} overlap; each uses {PORTS_PER_SERVER} consecutive "
                f"ports, so ports on one host must differ by at least {PORTS_PER_SERVER}"
            )


def _read_task_files(task_file: Path) -> dict[Path, bytes]:
    """Return the task file and the Python modules and packages beside it, by relative path."""
    files = {Path("task.toml"): task_file.read_bytes()}
    if task_file != REFERENCE_TASK_FILE:
        root = task_file.parent
        packages = [path.parent.rglob("*.py") for path in root.glob("*/__init__.py")]
        for path in itertools.chain(root.glob("*.py"), *packages):
            files[path.relative_to(root)] = path.read_bytes()
    return files


def _build_initial_weights(task: Task, task_directory: Path) -> bytes:
    tail = build_tail(task, task_directory)
    layout, state = Layout(tail), tail.state_dict()
    if task.task.initial_weights is not None:
        path = task_directory / task.task.initial_weights
        try:
            state = safetensors.torch.load_file(path)
        except (OSError, safetensors.SafetensorError) as error:
            raise ConfigurationError(
                f"initial_weights {path} is not the tail's state_dict as safetensors: {error}"
            ) from error
    state = layout.build_state_dict(layout.flatten_state(state), batch_count=0)
    _check_forward_pass(tail, task.task)
    Replica(task, task_directory)  # Raises what a worker would, for example for the loss.
    return safetensors.torch.save(state)


def _check_forward_pass(tail: torch.nn.Module, task: TaskSettings) -> None:
    activations = torch.ones(2, *task.activation_shape)
    try:
        outputs = tail.eval()(activations)
    except Exception as error:
        raise ConfigurationError(
            f"tail {task.tail!r} fails on activation_shape {list(task.activation_shape)}: {error}"
        ) from error
    expected_shape = (2, task.class_count)
    shape = tuple(outputs.shape) if isinstance(outputs, torch.Tensor) else type(outputs).__name__
    if task.loss in ("cross_entropy", "multilabel") and shape != expected_shape:
        raise ConfigurationError(
            f"tail {task.tail!r} returns {shape} for 2 rows; loss {task.loss!r} with class_count "
            f"{task.class_count} expects {expected_shape}"
        )


def _write_admin_directory(admin: AdminDirectory, addresses: Sequence[ServerAddress]) -> None:
    admin.path.mkdir(mode=0o700)
    cluster_id = secrets.token_hex(8)
    for role in _ROLES:
        authority = Authority.generate(f"cutlayer {role} CA {cluster_id}")
        write_atomically(admin.get_ca_file(role), encode_certificate(authority.certificate))
        write_atomically(admin.get_ca_key_file(role), encode_key(authority.key))
    admin.write_credentials(admin.load_authority("admin"), "admin")
    write_config(admin.config_file, AdminConfig(cluster_id=cluster_id, servers=tuple(addresses)))


def write_server_credentials(server: ServerDirectory, admin: AdminDirectory, index: int) -> None:
    """Create `server` with its config and TLS files. Of the CA keys it gets only the clients'."""
    server.path.mkdir(mode=0o700)
    for path in (*map(admin.get_ca_file, _ROLES), admin.get_ca_key_file("client")):
        write_atomically(server.path / path.name, path.read_bytes())
    servers = admin.config.servers
    server.write_credentials(admin.load_authority("server"), f"server-{index}", servers[index].host)
    config = ServerConfig(cluster_id=admin.config.cluster_id, servers=servers, index=index)
    write_config(server.config_file, config)
