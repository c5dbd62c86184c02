"""Decides whether a payload without a step ID is a new step, repeats one, or is refused.

A step's status follows what its program has been told, not what the client has received. The rule
is the table in docs/client.md, "Restarts". Here it is `_RULES`, for the steps of an open client
instance, and `_get_answer`, for the records that other instances have left.
"""

import asyncio
import contextlib
import enum
import os
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import psutil

from cutlayer.client.state import StateDirectory
from cutlayer.client.steps.acknowledged import store_acknowledgement
from cutlayer.client.steps.file import StepFile, StepFileLockedError, StepKey, StepRecord, StepState
from cutlayer.protocol.errors import AmbiguousStepError, ConfigurationError, FormatVersionError
from cutlayer.protocol.records import MAX_PENDING_STEPS
from cutlayer.transport.call import Call, logger
from cutlayer.transport.finalization import Ending

MAX_RECORD_COUNT = 1024

_LOCK_RETRY_SECONDS = 0.01
_LOCKED_MESSAGE = "another process of this state directory holds the lock, and may be stopped"

ResultT = TypeVar("ResultT")
_Records = dict[StepKey, StepRecord]


class _Status(enum.Enum):
    SENT = "its call has not returned, or its future is unread"
    PENDING = "its call has returned, and no call has reported the commit"
    LISTED = "a timeout has listed it as pending"
    AMBIGUOUS = "it was listed, and the program has continued without resending it"
    UNKNOWN = "it was listed, and the program has resent another listed step"
    REPORTED = "a call has reported the commit"
    FINISHED = "it was reported, and the program has started another step"


class _Answer(enum.Enum):
    TRAIN = enum.auto()
    REPEAT = enum.auto()
    REFUSE = enum.auto()


class _Rule(NamedTuple):
    """The answer to a step's payload while its client is open, and after each Ending."""

    open: _Answer
    normal: _Answer
    failure: _Answer
    ambiguous: _Answer


_TRAIN, _REPEAT, _REFUSE = _Answer
_RULES = {
    _Status.SENT: _Rule(_TRAIN, _TRAIN, _REPEAT, _REFUSE),
    _Status.PENDING: _Rule(_TRAIN, _TRAIN, _REPEAT, _REFUSE),
    _Status.REPORTED: _Rule(_TRAIN, _TRAIN, _REPEAT, _REFUSE),
    _Status.FINISHED: _Rule(_TRAIN, _TRAIN, _TRAIN, _TRAIN),
    _Status.LISTED: _Rule(_REPEAT, _REFUSE, _REPEAT, _REFUSE),
    _Status.AMBIGUOUS: _Rule(_REFUSE, _REFUSE, _REPEAT, _REFUSE),
    _Status.UNKNOWN: _Rule(_REPEAT, _REPEAT, _REPEAT, _REPEAT),
}
_LISTED_STATUSES = (_Status.LISTED, _Status.AMBIGUOUS, _Status.UNKNOWN)
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
_FLUSHED_STATUSES = (_Status.PENDING, _Status.LISTED, _Status.AMBIGUOUS)


class UnresolvedSteps:
    """One client instance's access to the records, which all instances of a directory share.

    The queries and `record_send` raise StepFileLockedError. The other updates are deferred then.
    """

    def __init__(self, state: StateDirectory) -> None:
        self._file = StepFile(state.steps_file)
        self._acknowledged_file = state.acknowledged_file
        self._process = (os.getpid(), _get_start_time(psutil.Process()))
        self._statuses: dict[StepKey, _Status] = {}
        # The payload of the last step that timed out, and the steps that its error listed.
        self._timed_out_digest: bytes | None = None
        self._timed_out_keys: set[StepKey] = set()
        self._has_logged_repeat = False

    async def retry_while_locked(
        self, function: Callable[[], ResultT], call: Call | None = None
    ) -> ResultT:
        """Repeat `function` while it raises StepFileLockedError. Only the caller limits this."""
        failures = call.failures_by_server if call else {}
        while True:
            with contextlib.suppress(StepFileLockedError):
                result = function()
                failures.pop(str(self._file.path), None)
                return result
            failures[str(self._file.path)] = _LOCKED_MESSAGE
            if call:
                call.warn_once()
            await asyncio.sleep(_LOCK_RETRY_SECONDS)

    def find_repeated_id(
        self, digest: bytes, content_digest: bytes, step_id: int | None
    ) -> int | None:
        """Return the ID of the step that a call repeats, if any.

        Without `step_id`, it raises AmbiguousStepError if that cannot be decided.
        """
        with self._convert_file_error():
            records = self._file.read_records()
        answers = self._match_payload(records, digest, content_digest)
        if step_id is not None:
            return step_id if StepKey(step_id, digest) in answers else None
        if self._file.damaged_offsets:
            raise ConfigurationError(
                f"{self._file.path} has a damaged record, so this batch may repeat an applied "
                "step. It was not sent; pass step_id, or check get_session().last_step_id and "
                "delete the file"
            )
        if not answers:
            return None
        key = min(answers, key=lambda key: (answers[key] is _REFUSE, key))
        if answers[key] is _REFUSE:
            raise _create_refusal(key.step_id, has_other_digest=key.digest != digest)
        if records[key].state != StepState.UNKNOWN and not self._has_logged_repeat:
            self._has_logged_repeat = True
            logger.warning(
                "this batch repeats step %d of an interrupted run, so it trains once in total, as "
                "do that run's other unfinished steps; pass the next step_id to train it again",
                key.step_id,
            )
        return key.step_id

    def has_conflicting_record(self, key: StepKey) -> bool:
        """Return whether another payload may be applied under the ID of `key`."""
        with self._convert_file_error():
            keys = self._file.read_records()
        return any(other.step_id == key.step_id and other != key for other in keys)

    def record_call(self, digest: bytes) -> None:
        """Record that the program starts a step. The next write removes the finished records."""
        self._replace_status(_Status.REPORTED, _Status.FINISHED)
        if digest == self._timed_out_digest:
            # A program that repeats the call need not resend the listed steps, but it may.
            keys = self._timed_out_keys & self._list_keys(_Status.LISTED)
            self._update_steps(keys, _Status.AMBIGUOUS, StepState.SENT)
            self._timed_out_digest = None

    def record_send(self, key: StepKey, content_digest: bytes, last_step_id: int) -> bool:
        """Return whether `key` repeats a step. Await `sync_records` before sending it."""
        with self._convert_file_error(), self._file.edit_records() as records:
            answers = self._match_payload(records, key.digest, content_digest)
            self._remove_finished_records(records)
            if key not in answers:
                # Only a call with a step ID gets past a refusal, and it has chosen a new step.
                for other_key, answer in answers.items():
                    if answer is _REFUSE and other_key.step_id != key.step_id:
                        del records[other_key]
                # A recovery from a backup can have lowered the ledger's last step.
                self._remove_old_records(records, min(last_step_id, key.step_id - 1))
            elif self._statuses.get(key) is _Status.LISTED:
                self._replace_status(_Status.LISTED, _Status.UNKNOWN)
            records[key] = StepRecord(StepState.SENT, *self._process, content_digest)
        self._statuses = {each: self._statuses[each] for each in self._statuses.keys() & records}
        self._statuses[key] = _Status.SENT
        return key in answers

    async def sync_records(self) -> None:
        with self._convert_file_error():
            await asyncio.to_thread(self._file.sync_records)

    def record_commit(self, key: StepKey, servers_revision: int) -> None:
        """Remove the other payloads with the ID of `key`, none of which was applied under it."""
        with self._log_file_error(), self._file.edit_or_defer_records() as records:
            for other_key in {other for other in records if other.step_id == key.step_id} - {key}:
                del records[other_key]
        with self._log_file_error():
            store_acknowledgement(self._acknowledged_file, key, servers_revision)

    def record_return(self, key: StepKey) -> None:
        """Record that the program receives the gradient of `key`."""
        if self._statuses.get(key) is _Status.SENT:
            self._statuses[key] = _Status.PENDING

    def record_report(self, key: StepKey, *, was_pending: bool = False) -> None:
        """Record that the program is told of the commit of `key`, and so of the steps before it.

        A listed step is reported only by its own result, or by that of a later listed step.
        `was_pending` means that the program has chosen to wait for a step of `submit_step`.
        """
        status = self._statuses.get(key, _Status.SENT)
        if status in (_Status.PENDING, *_LISTED_STATUSES):
            statuses = _FLUSHED_STATUSES if status in _LISTED_STATUSES else (_Status.PENDING,)
            keys = {each for each in self._list_keys(*statuses) if each.step_id < key.step_id}
            self._update_steps(keys | {key}, _Status.REPORTED, StepState.ACKNOWLEDGED)
            if was_pending:
                # A program that waits need not resend the other listed steps, but it may.
                keys = self._list_keys(_Status.LISTED)
                self._update_steps(keys, _Status.AMBIGUOUS, StepState.SENT)

    def record_flush(self, last_step_id: int) -> None:
        """Record that the program is told of the commit of its pending steps."""
        keys = {key for key in self._list_keys(*_FLUSHED_STATUSES) if key.step_id <= last_step_id}
        self._update_steps(keys, _Status.REPORTED, StepState.ACKNOWLEDGED)

    def record_timeout(self, pending_keys: Iterable[StepKey], digest: bytes | None) -> None:
        """Record that an error lists `pending_keys`. `digest` is that of the call, if a step's."""
        keys = self._list_keys(*_FLUSHED_STATUSES).intersection(pending_keys)
        self._update_steps(keys, _Status.LISTED, StepState.UNKNOWN)
        if digest is not None:
            self._timed_out_digest, self._timed_out_keys = digest, keys

    def record_failure(self, key: StepKey, *, may_be_applied: bool) -> None:
        """Record that no call of this instance will report the commit of `key`."""
        with self._log_file_error(), self._file.edit_or_defer_records() as records:
            if may_be_applied:
                self._set_state(records, key, StepState.UNKNOWN)
            elif key in records and self._get_status(key, records[key]):
                del records[key]
        self._statuses.pop(key, None)

    def record_conflict(self, key: StepKey) -> None:
        """Remove a step that the ledger rules out."""
        with self._log_file_error(), self._file.edit_or_defer_records() as records:
            records.pop(key, None)

    async def record_close(self, ending: Ending, timeout: float) -> None:
        """Store the answers that later calls get. `timeout` limits the wait for the file's lock."""
        if not ((self._statuses or self._file.has_deferred_changes) and self._file.path.exists()):
            return
        with self._log_file_error():
            self._store_answers(ending)
            if self._file.has_deferred_changes:
                try:
                    async with asyncio.timeout(timeout):
                        await self.retry_while_locked(self._file.read_records)
                except TimeoutError:
                    raise TimeoutError(_LOCKED_MESSAGE) from None
            # After a power loss, a record that had not been updated would mean a repeat.
            await asyncio.to_thread(self._file.sync_records)

    def record_exit(self, ending: Ending) -> None:
        """Do `record_close` without an event loop."""
        if self._statuses and self._file.path.exists():
            with self._log_file_error():
                self._store_answers(ending)
                self._file.sync_records()

    def _store_answers(self, ending: Ending) -> None:
        try:
            with self._file.edit_or_defer_records() as records:
                for key, record in list(records.items()):
                    if status := self._get_status(key, record):
                        _store_answer(records, key, getattr(_RULES[status], ending.value))
        finally:
            self._statuses.clear()

    def _list_keys(self, *statuses: _Status) -> set[StepKey]:
        return {key for key, status in self._statuses.items() if status in statuses}

    def _replace_status(self, old_status: _Status, new_status: _Status) -> None:
        self._statuses |= dict.fromkeys(self._list_keys(old_status), new_status)

    def _update_steps(self, keys: set[StepKey], status: _Status, state: StepState) -> None:
        if keys:
            self._statuses |= dict.fromkeys(keys, status)
            with self._log_file_error(), self._file.edit_or_defer_records() as records:
                for key in keys:
                    self._set_state(records, key, state)

    def _set_state(self, records: _Records, key: StepKey, state: StepState) -> None:
        content_digest = records[key].content_digest if key in records else b""
        records[key] = StepRecord(state, *self._process, content_digest)

    def _remove_finished_records(self, records: _Records) -> None:
        for key in self._list_keys(_Status.FINISHED):
            if key in records and self._get_status(key, records[key]):
                del records[key]
            del self._statuses[key]

    def _remove_old_records(self, records: _Records, last_step_id: int) -> None:
        """A frozen head sends the same bytes in its next epoch, and they must train again.

        An UNKNOWN record stays, because its program may have postponed the resend.
        """
        for key in [key for key in records if key.step_id <= last_step_id - MAX_PENDING_STEPS]:
            if records[key].state != StepState.UNKNOWN:
                del records[key]
            elif self._statuses.get(key) is _Status.LISTED:
                self._statuses[key] = _Status.AMBIGUOUS
        if len(records) >= MAX_RECORD_COUNT:
            del records[
                min(records, key=lambda key: (records[key].state == StepState.UNKNOWN, key))
            ]

    def _match_payload(
        self, records: _Records, digest: bytes, content_digest: bytes
    ) -> dict[StepKey, _Answer]:
        """Return the records that keep a payload from being a new step."""
        return {
            # The servers cannot recognize the same content under another digest.
            key: answer if key.digest == digest else _REFUSE
            for key, record in records.items()
            if key.digest == digest or (content_digest and record.content_digest == content_digest)
            if (answer := self._get_answer(key, record)) is not _TRAIN
        }

    def _get_answer(self, key: StepKey, record: StepRecord) -> _Answer:
        if status := self._get_status(key, record):
            return _RULES[status].open
        if record.is_ambiguous:
            return _REFUSE
        is_reported = record.state == StepState.ACKNOWLEDGED
        return _TRAIN if is_reported and self._is_process_running(record) else _REPEAT

    def _get_status(self, key: StepKey, record: StepRecord) -> _Status | None:
        """Return None for a step that this instance has not sent, or another has resent since."""
        status = self._statuses.get(key)
        if record.is_ambiguous or (record.process_id, record.process_start_time) != self._process:
            return None
        return status if record.state != StepState.UNKNOWN or status in _LISTED_STATUSES else None

    def _is_process_running(self, record: StepRecord) -> bool:
        if (record.process_id, record.process_start_time) == self._process:
            return True
        try:
            process = psutil.Process(record.process_id)
            # Release 0.5.0 stored the Unix time.
            start_times = (_get_start_time(process), process.create_time())
            is_same_process = record.process_start_time in start_times
            return is_same_process and process.status() != psutil.STATUS_ZOMBIE
        except psutil.Error:
            return False

    @contextlib.contextmanager
    def _log_file_error(self) -> Iterator[None]:
        """A failed update leaves the step unresolved, and must not replace the call's outcome."""
        try:
            yield
        except (OSError, FormatVersionError) as error:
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


def _get_start_time(process: psutil.Process) -> float:
    """On Linux it counts from the boot, because setting the clock moves the Unix time of both.

    A service can get the same ID and start time in every boot, so each boot has its own offset.
    """
    if not psutil.LINUX:
        return round(process.create_time(), 2)
    offset = zlib.crc32(_BOOT_ID_FILE.read_bytes())
    return offset + round(process.create_time() - psutil.boot_time(), 2)


def _store_answer(records: _Records, key: StepKey, answer: _Answer) -> None:
    record = records.pop(key)
    if answer is not _TRAIN:
        state = StepState.SENT if record.state == StepState.ACKNOWLEDGED else record.state
        records[key] = record._replace(state=state, is_ambiguous=answer is _REFUSE)


def _create_refusal(step_id: int, *, has_other_digest: bool) -> AmbiguousStepError:
    if has_other_digest:
        cause = "which is not finished and was compressed by another version of Zstandard"
        effect = "which raises StepConflictError if that step has trained"
    else:
        cause = (
            "which its program did not finish by flush() and a normal close(), so the client "
            "cannot tell a resend from a new step"
        )
        effect = "so that it trains once in total"
    error = AmbiguousStepError(
        f"this batch equals step {step_id}, {cause}. Nothing was sent. Pass step_id={step_id} to "
        f"resend it, {effect}, or step_id=client.get_session().last_step_id + 1 to train it again"
    )
    error.step_id = step_id
    return error
