"""The steps that a program may repeat without knowing their outcome. See docs/client.md.

A step's record follows what the program has been told, not what the client has received. It is SENT
until a call reports the commit, and UNKNOWN once an error has left the outcome open. It is removed
when the program confirms a reported result, by starting another step or by ending cleanly.
"""

import asyncio
import contextlib
import os
from collections import deque
from collections.abc import Iterable, Iterator

import psutil

from cutlayer.client.state import StateDirectory
from cutlayer.client.steps.acknowledged import store_acknowledgement
from cutlayer.client.steps.file import StepFile, StepKey, StepRecord, StepState
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import MAX_PENDING_STEPS
from cutlayer.transport.call import logger

MAX_RECORD_COUNT = 1024


class UnresolvedSteps:
    """One client instance's access to the records, which all instances of a directory share."""

    def __init__(self, state: StateDirectory) -> None:
        self._file = StepFile(state.steps_file)
        self._acknowledged_file = state.acknowledged_file
        self._process = (os.getpid(), psutil.Process().create_time())
        self._sent_record = StepRecord(StepState.SENT, *self._process)
        self._acknowledged_record = StepRecord(StepState.ACKNOWLEDGED, *self._process)
        # Each step of this instance passes through these sets in turn.
        self._unreported_keys: set[StepKey] = set()
        self._reported_keys: set[StepKey] = set()
        self._confirmed_keys: set[StepKey] = set()
        self._new_step_ids: deque[int] = deque(maxlen=MAX_PENDING_STEPS)

    def list_step_ids(self, digest: bytes) -> list[int]:
        """Return the IDs of the steps that a payload with `digest` repeats, in ascending order."""
        with self._convert_file_error():
            records = self._file.read_records()
        keys = [key for key in records if key.digest == digest]
        return sorted(key.step_id for key in keys if self._is_repeatable(key, records[key]))

    def has_conflicting_record(self, key: StepKey) -> bool:
        """Return whether another payload may be applied under the ID of `key`."""
        with self._convert_file_error():
            keys = self._file.read_records()
        return any(other.step_id == key.step_id and other != key for other in keys)

    def record_send(self, key: StepKey) -> bool:
        """Return whether `key` repeats a step. Await `sync_records` before sending it."""
        with self._convert_file_error(), self._file.edit_records() as records:
            is_repeat = key in records and self._is_repeatable(key, records[key])
            # A recovery from a backup makes the ledger reuse step IDs.
            while not is_repeat and self._new_step_ids and self._new_step_ids[-1] >= key.step_id:
                self._new_step_ids.pop()
            self._remove_obsolete_records(records)
            records[key] = self._sent_record
        self._unreported_keys.add(key)
        return is_repeat

    async def sync_records(self) -> None:
        with self._convert_file_error():
            await asyncio.to_thread(self._file.sync_records)

    def record_commit(self, key: StepKey, *, is_duplicate: bool) -> None:
        """Remove the other payloads with the ID of `key`, none of which was applied under it."""
        if not is_duplicate:
            self._new_step_ids.append(key.step_id)
        with self._log_file_error(), self._file.edit_records() as records:
            for other_key in {other for other in records if other.step_id == key.step_id} - {key}:
                del records[other_key]
        with self._log_file_error():
            store_acknowledgement(self._acknowledged_file, key)

    def record_report(self, last_step_id: int) -> None:
        """Record that the program is told of the commit of its steps up to `last_step_id`."""
        keys = {key for key in self._unreported_keys if key.step_id <= last_step_id}
        self._unreported_keys -= keys
        self._reported_keys |= keys
        self._write_records(keys, self._acknowledged_record)

    def record_unknown_outcomes(self, keys: Iterable[StepKey]) -> None:
        self._write_records(keys, StepRecord(StepState.UNKNOWN, *self._process))

    def record_failure(self, key: StepKey, *, may_be_applied: bool) -> None:
        """Record that no call of this instance will report the commit of `key`."""
        self._unreported_keys.discard(key)
        if may_be_applied:
            self.record_unknown_outcomes([key])
            return
        with self._log_file_error(), self._file.edit_records() as records:
            if records.get(key) == self._sent_record:
                del records[key]

    def record_conflict(self, key: StepKey) -> None:
        """Remove a step that the ledger rules out."""
        with self._log_file_error(), self._file.edit_records() as records:
            records.pop(key, None)

    def confirm_results(self) -> None:
        """Mark the reported results as used. The next write of a new step removes their records."""
        self._confirmed_keys |= self._reported_keys
        self._reported_keys.clear()

    def confirm_all_steps(self) -> None:
        """Like `confirm_results`, after a complete flush. An UNKNOWN record stays."""
        self._confirmed_keys |= self._unreported_keys | self._reported_keys
        self._unreported_keys.clear()

    def record_close(self) -> None:
        """Let any later call, in this process too, repeat the steps that are not confirmed."""
        if (self._confirmed_keys or self._reported_keys) and self._file.path.exists():
            with self._log_file_error(), self._file.edit_records() as records:
                self._remove_obsolete_records(records)
                for key in self._reported_keys:
                    if records.get(key) == self._acknowledged_record:
                        records[key] = self._sent_record
        self._unreported_keys.clear()
        self._reported_keys.clear()

    def _write_records(self, keys: Iterable[StepKey], record: StepRecord) -> None:
        if new_records := dict.fromkeys(keys, record):
            with self._log_file_error(), self._file.edit_records() as records:
                records.update(new_records)

    def _remove_obsolete_records(self, records: dict[StepKey, StepRecord]) -> None:
        for key in self._confirmed_keys:
            if records.get(key) in (self._sent_record, self._acknowledged_record):
                del records[key]
        self._confirmed_keys.clear()
        if len(self._new_step_ids) == MAX_PENDING_STEPS:
            # A frozen head sends the same bytes in its next epoch, and they must train again.
            # Only a step whose call has failed stays: its program may have postponed it.
            for key in [key for key in records if key.step_id < self._new_step_ids[0]]:
                if records[key].state != StepState.UNKNOWN or key in self._unreported_keys:
                    del records[key]
            self._unreported_keys &= records.keys()
        if len(records) >= MAX_RECORD_COUNT:
            del records[
                min(records, key=lambda key: (records[key].state == StepState.UNKNOWN, key))
            ]

    def _is_repeatable(self, key: StepKey, record: StepRecord) -> bool:
        if record.state == StepState.ACKNOWLEDGED:
            return not self._is_process_running(record)
        return record.state == StepState.UNKNOWN or key not in self._unreported_keys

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
