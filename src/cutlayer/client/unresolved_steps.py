"""The steps that a program may repeat without knowing their outcome. See docs/client.md.

A step is unresolved from before its first send until it is known not to be applied, or until its
program confirms the result: it starts another step, or closes the client without an exception.
"""

import asyncio
import contextlib
import os
from collections import deque
from collections.abc import Iterator

import psutil

from cutlayer.client.acknowledged_steps import store_acknowledgement
from cutlayer.client.call import logger
from cutlayer.client.state import StateDirectory
from cutlayer.client.step_file import StepFile, StepKey, StepRecord, StepState
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import MAX_PENDING_STEPS

MAX_RECORD_COUNT = 1024


class UnresolvedSteps:
    """One client instance's access to the records, which all instances of a directory share."""

    def __init__(self, state: StateDirectory) -> None:
        self._file = StepFile(state.steps_file)
        self._acknowledged_file = state.acknowledged_file
        self._process = (os.getpid(), psutil.Process().create_time())
        self._acknowledged_keys: list[StepKey] = []
        self._confirmed_keys: list[StepKey] = []
        self._new_step_ids: deque[int] = deque(maxlen=MAX_PENDING_STEPS)

    def list_step_ids(self, digest: bytes) -> list[int]:
        """Return the IDs of the steps that a payload with `digest` repeats, in ascending order."""
        with self._convert_file_error():
            records = self._file.read_records()
        keys = [key for key in records if key.digest == digest]
        return sorted(key.step_id for key in keys if self._is_repeatable(records[key]))

    def is_contested(self, key: StepKey) -> bool:
        """Return whether another payload may be applied under the ID of `key`."""
        with self._convert_file_error():
            keys = self._file.read_records()
        return any(other.step_id == key.step_id and other != key for other in keys)

    def record_send(self, key: StepKey) -> bool:
        """Return whether `key` repeats a step. Await `sync_records` before sending it."""
        with self._convert_file_error(), self._file.edit_records() as records:
            is_repeat = key in records and self._is_repeatable(records[key])
            self._remove_obsolete_records(records)
            records[key] = StepRecord(StepState.SENT, *self._process)
        return is_repeat

    async def sync_records(self) -> None:
        with self._convert_file_error():
            await asyncio.to_thread(self._file.sync_records)

    def record_acknowledgement(self, key: StepKey, *, is_duplicate: bool) -> None:
        self._acknowledged_keys.append(key)
        if not is_duplicate:
            self._new_step_ids.append(key.step_id)
        with self._log_file_error(), self._file.edit_records() as records:
            # This payload holds the ID, so no other one was applied under it.
            for other_key in [other for other in records if other.step_id == key.step_id]:
                del records[other_key]
            records[key] = StepRecord(StepState.ACKNOWLEDGED, *self._process)
        with self._log_file_error():
            store_acknowledgement(self._acknowledged_file, key)

    def record_conflict(self, key: StepKey) -> None:
        """Remove a step that the ledger rules out. Raises ConfigurationError."""
        with self._convert_file_error(), self._file.edit_records() as records:
            records.pop(key, None)

    def record_failure(self, key: StepKey, *, may_be_applied: bool) -> None:
        with self._log_file_error(), self._file.edit_records() as records:
            if may_be_applied:
                records[key] = StepRecord(StepState.UNKNOWN, *self._process)
            elif records.get(key) == StepRecord(StepState.SENT, *self._process):
                del records[key]

    def confirm_results(self) -> None:
        """Mark the results so far as used. The next write of a new step removes their records."""
        self._confirmed_keys += self._acknowledged_keys
        self._acknowledged_keys.clear()

    def remove_acknowledged_steps(self) -> None:
        self.confirm_results()
        if self._confirmed_keys and self._file.path.exists():
            with self._log_file_error(), self._file.edit_records() as records:
                self._remove_obsolete_records(records)

    def _remove_obsolete_records(self, records: dict[StepKey, StepRecord]) -> None:
        for key in self._confirmed_keys:
            if records.get(key) == StepRecord(StepState.ACKNOWLEDGED, *self._process):
                del records[key]
        self._confirmed_keys.clear()
        for key in [key for key, record in records.items() if self._is_skipped(key, record)]:
            del records[key]
        if len(records) >= MAX_RECORD_COUNT:
            acknowledged = [key for key in records if records[key].state == StepState.ACKNOWLEDGED]
            del records[min(acknowledged or records)]

    def _is_repeatable(self, record: StepRecord) -> bool:
        return record.state != StepState.ACKNOWLEDGED or not self._is_process_running(record)

    def _is_skipped(self, key: StepKey, record: StepRecord) -> bool:
        """Return whether this program followed a crashed one, and did not resume at `key`."""
        return (
            len(self._new_step_ids) == MAX_PENDING_STEPS
            and key.step_id < self._new_step_ids[0]
            and record.state != StepState.UNKNOWN
            and not self._is_process_running(record)
        )

    def _is_process_running(self, record: StepRecord) -> bool:
        if (record.process_id, record.process_start_time) == self._process:
            return True
        try:
            process = psutil.Process(record.process_id)
            is_same_process = process.create_time() == record.process_start_time
            return is_same_process and process.status() != psutil.STATUS_ZOMBIE
        except psutil.Error:
            return False

    @contextlib.contextmanager
    def _log_file_error(self) -> Iterator[None]:
        """A failed update leaves the step unresolved, and must not replace the call's outcome."""
        try:
            yield
        except OSError as error:
            logger.warning("cannot store a step's outcome in %s: %s", self._file.path.parent, error)

    @contextlib.contextmanager
    def _convert_file_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise ConfigurationError(
                f"cannot record the step in {self._file.path}: {error}. This call trained "
                "nothing; make the state directory writable"
            ) from error
