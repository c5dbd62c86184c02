"""The tail's code and files as a node read them at start-up."""

import importlib.util
import os
from pathlib import Path

import msgspec
from blake3 import blake3

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import MANIFEST_NAME, PublicFiles
from cutlayer.protocol.task import Task

# Their code changes with each upgrade, so a function in them is identified by its name alone.
_RUNTIME_PACKAGES = {"cutlayer", "torch", "torchvision"}
_COPY_NAME = "code"


class TaskCode:
    """Keeps the files of `task_directory` in memory, and a copy to import in `directory`."""

    def __init__(self, task: Task, task_directory: Path, data_directory: Path) -> None:
        self.directory = data_directory / _COPY_NAME
        self._files = read_task_files(task_directory)
        self.digest = compute_code_digest(task, self._files)

    def get_public_files(self) -> PublicFiles:
        return msgspec.json.decode(self._files.get(MANIFEST_NAME, b"{}"), type=PublicFiles)

    def write_copy(self) -> None:
        """Make `directory` hold exactly the files. Those that are intact may be in use."""
        present_files = read_task_files(self.directory)
        for name in present_files.keys() - self._files.keys():
            (self.directory / name).unlink()
        # Bytecode has no checksum. Python runs it if the source's size and time are unchanged.
        for path in self.directory.rglob("__pycache__/*.pyc"):
            path.unlink(missing_ok=True)
        for name, content in self._files.items() - present_files.items():
            (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
            (self.directory / name).write_bytes(content)


def check_code_copy(task: Task, data_directory: Path, expected_digest: str) -> Path:
    """Return the directory that a worker imports from. Raises ConfigurationError."""
    directory = data_directory / _COPY_NAME
    if compute_code_digest(task, read_task_files(directory)) != expected_digest:
        raise ConfigurationError(
            f"the installed package of tail {task.task.tail!r} or loss {task.task.loss!r} has "
            "changed since this server started; install the version that the cluster trains with"
        )
    return directory


def read_task_files(directory: Path) -> dict[str, bytes]:
    """Return the files by relative path, without the task file, bytecode and editors' copies."""
    files: dict[str, bytes] = {}
    for path in directory.glob("*"):
        if path.name.startswith((".", "task.toml", "__pycache__")) or path.name.endswith("~"):
            continue
        if path.name.encode(errors="replace") != os.fsencode(path.name):
            raise ConfigurationError(f"the name of {str(path)!a} is not UTF-8; rename it")
        if path.is_dir():
            files |= {f"{path.name}/{name}": data for name, data in read_task_files(path).items()}
        else:
            files[path.name] = path.read_bytes()
    return files


def compute_code_digest(task: Task, files: dict[str, bytes]) -> str:
    """Digest `files`, and the packages on the Python path that hold the tail and the loss."""
    references = [each for each in (task.task.tail, task.task.loss) if ":" in each]
    packages = {reference.partition(":")[0].partition(".")[0] for reference in references}
    packages -= {name.partition("/")[0].removesuffix(".py") for name in files}
    sources = {package: _read_package_sources(package) for package in packages - _RUNTIME_PACKAGES}
    return blake3(msgspec.msgpack.encode((files, sources), order="sorted")).hexdigest(16)


def _read_package_sources(package: str) -> dict[str, bytes]:
    spec = importlib.util.find_spec(package)
    if spec is None:
        return {}
    if spec.submodule_search_locations is None:
        return {"": Path(spec.origin).read_bytes()} if spec.origin and spec.has_location else {}
    return {
        path.relative_to(root).as_posix(): path.read_bytes()
        for root in spec.submodule_search_locations
        for path in Path(root).rglob("*.py")
    }
