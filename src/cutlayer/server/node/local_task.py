"""The task in a server's own directory, and its comparison with the committed one."""

import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import msgspec

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.settings import TUNABLE_KEYS, change_settings, list_settings
from cutlayer.protocol.task import convert_task, load_task
from cutlayer.server.node.replication.handshake import announce_exit
from cutlayer.state.profile import Profile, find_conflict
from cutlayer.state.task_state import TaskRecord
from cutlayer.state.version import Candidate, Delta, Tensors, Version
from cutlayer.storage.task_code import TaskCode, compute_code_digest, read_task_files
from cutlayer.tail.merge import get_state_sizes


class LocalTask:
    """`record` is what this server proposes to a cluster that has no committed task yet."""

    def __init__(self, directory: ServerDirectory, data_directory: Path) -> None:
        self._directory = directory
        self.code = TaskCode(directory.task, directory.task_directory, data_directory)
        self.record = TaskRecord(
            msgspec.msgpack.encode(directory.task),
            self.code.digest,
            directory.task_file.read_text(encoding="utf-8-sig"),
        )
        former_defaults = {"task.finding_offsets": "false"}
        if "clinic.wire_format" not in _list_explicit_keys(self.record.file_text):
            former_defaults["clinic.wire_format"] = "int4"  # A client of 0.3.0 refuses any other.
        self._record_of_trained_tail = self.record.replace_tables(
            change_settings(self.record.decode_tables(), former_defaults)
        )

    def select_record(self, version: Version) -> TaskRecord:
        """A tail with batches and no task is of release 0.3.0, which had no finding offsets."""
        return version.task or (
            self._record_of_trained_tail if version.batch_count else self.record
        )

    def check_stored(self, snapshot: Version | None, candidates: Sequence[Candidate]) -> None:
        """Check the snapshot, and each delta that a child proves committed."""
        if snapshot:
            self.check_committed(snapshot)
        parents = {candidate.delta.parent for candidate in candidates}
        for candidate in candidates:
            if candidate.digest in parents:
                self.check_committed(candidate.delta)

    def check_committed(self, state: Version | Delta) -> None:
        """Raise ConfigurationError unless this server may run with the committed `state`."""
        expected = Profile.from_record(state.task or self.record, state.feature_level)
        if conflict := find_conflict(Profile.from_record(self.record), expected):
            self.refuse_to_run(conflict)

    def check_tensors(self, stored: Tensors, expected: Tensors) -> None:
        """Data of release 0.3.0 names no task, and a library's tail can change with the library."""
        stored_sizes, expected_sizes = get_state_sizes(stored), get_state_sizes(expected)
        if stored_sizes != expected_sizes:
            self.refuse_to_run(
                f"its tail and merge.rule need a state of {expected_sizes} bytes, and the stored "
                f"one has {stored_sizes}; give it the task directory that the cluster trains with"
            )

    def refuse_to_run(self, reason: str) -> NoReturn:
        announce_exit(self._directory, reason)
        raise ConfigurationError(f"{self._directory.path} cannot run: {reason}")

    def list_ignored_edits(self, committed: TaskRecord) -> list[str]:
        """Read the task directory again, and return a warning for each edit that has no effect.

        A value that `cutlayer configure` has since replaced is no edit.
        """
        try:
            task = load_task(self._directory.task_file)
            keys = _list_explicit_keys(self._directory.task_file.read_text(encoding="utf-8-sig"))
            files = read_task_files(self._directory.task_directory)
            code_digest = compute_code_digest(committed.settings, files)
        except (ConfigurationError, OSError, ValueError) as error:
            return [f"it will not start again: {error}"]
        adopted = list_settings(convert_task(tomllib.loads(committed.file_text)))
        current = list_settings(committed.settings)
        # The default of an omitted key can have been another one when the text was adopted.
        added_keys = keys - _list_explicit_keys(committed.file_text)
        revert = "undo the edit, or this server will not start again"
        warnings = []
        for key, value in list_settings(task).items():
            if value != current[key] and (value != adopted[key] or key in added_keys):
                configure = f"undo the edit, or run `cutlayer configure {key}={value}`"
                warnings.append(
                    f"its task.toml has {key} = {value}, but the cluster uses {current[key]}; "
                    f"{configure if key in TUNABLE_KEYS else revert}"
                )
        if code_digest != committed.code_digest:
            warnings.append(f"the tail's code or files changed on its disk; {revert}")
        return warnings


def _list_explicit_keys(file_text: str) -> set[str]:
    return {
        f"{table}.{name}" for table, names in tomllib.loads(file_text).items() for name in names
    }
