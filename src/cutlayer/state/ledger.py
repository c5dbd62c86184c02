"""The step ledger: one entry per client decides whether a step is new."""

import itertools
import statistics

import msgspec

from cutlayer.protocol.errors import (
    AuthenticationError,
    StepConflictError,
    StepExpiredError,
    StepGapError,
)
from cutlayer.protocol.records import (
    SHORT_DIGEST_SIZE,
    ClientRecord,
    Identity,
    InputScaling,
    LedgerEntry,
    find_short_digest,
)
from cutlayer.protocol.task import Task
from cutlayer.state.version import Version

EMPTY_ENTRY = LedgerEntry()
FITTED_OFFSETS_FEATURE_LEVEL = 4
RECENT_COUNTS_FEATURE_LEVEL = SOFTMAX_OFFSETS_FEATURE_LEVEL = RESTORED_OFFSETS_FEATURE_LEVEL = 5
MIN_TRAINED_BATCH_COUNT = 32
"""A client whose first step follows this many batches joins a trained tail."""
MIN_SHARED_LABEL_COUNT = 128
MIN_REFERENCE_CLIENT_COUNT = 3
MAX_REFERENCE_CLIENT_COUNT = 255


class Step(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A trained batch, as a contribution lists it.

    Its key and its limits were checked against `admitted_version`, and its weights are no older.
    """

    client: str
    step_id: int
    digest: bytes
    row_count: int
    label_counts: tuple[int, ...]
    loss: float
    clipped: bool
    time: float
    input_scaling: InputScaling | None = None
    admitted_version: int | msgspec.UnsetType = msgspec.UNSET
    fitted_offsets: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    recent_counts: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET


def is_admission_outdated(step: Step, version: Version) -> bool:
    """Whether the client's record, the task or a restore is newer than the admission of `step`."""
    changed_version = max(
        version.clients[step.client].changed_version,
        version.task.revision if version.task else 0,
        version.restored_number,
    )
    return step.admitted_version is not msgspec.UNSET and step.admitted_version < changed_version


def authenticate_client(version: Version, identity: Identity) -> ClientRecord:
    """Return the registry entry of `identity`, in any state. Raises AuthenticationError."""
    record = version.clients.get(identity.name)
    if record is None or record.key_fingerprint != identity.key_fingerprint:
        raise AuthenticationError(
            f"the certificate of client {identity.name!r} is not in the registry; "
            f"ask the operator for a new invitation{' with --replace-key' if record else ''}"
        )
    return record


def require_active_client(version: Version, identity: Identity) -> None:
    """Raise AuthenticationError unless `identity` is a client that may send batches."""
    record = authenticate_client(version, identity)
    if record.suspension_reason:
        raise AuthenticationError(
            f"client {identity.name!r} was suspended automatically: {record.suspension_reason}; "
            "check its labels, and then ask the operator to run `cutlayer resume`"
        )
    if (state := record.state) != "active":
        reason = "has left the network" if state == "left" else "is suspended by the operator"
        raise AuthenticationError(f"client {identity.name!r} {reason}")


def is_new_step(entry: LedgerEntry, step_id: int, digest: bytes, was_acknowledged: bool) -> bool:
    """Return True for the next step and False for a resent one. Raises on a conflict or a gap.

    A step whose digest the ledger has dropped is a resend only if the client `was_acknowledged`.
    """
    next_step = f"the next step_id is {entry.step_id + 1}"
    if step_id == entry.step_id + 1:
        return True
    if step_id > entry.step_id:
        raise StepGapError(f"step_id is {step_id}; {next_step}")
    applied_digest = find_short_digest(entry.get_short_digests(), entry.step_id, step_id)
    if applied_digest is None and not was_acknowledged:
        raise StepExpiredError(
            f"step_id {step_id} was applied, but its payload is no longer known, so this batch may "
            f"or may not have been trained; {next_step}"
        )
    if applied_digest not in (None, digest[:SHORT_DIGEST_SIZE]):
        raise StepConflictError(f"step_id {step_id} was applied with another payload; {next_step}")
    return False


def record_step(
    entry: LedgerEntry, step: Step, batch_index: int, round_digests: bytes = b""
) -> LedgerEntry:
    """Return the entry for a delta. `round_digests` are of the client's earlier steps in it."""
    return LedgerEntry(
        step_id=step.step_id,
        digest=step.digest,
        label_counts=step.label_counts,
        batch_index=batch_index,
        sample_count=entry.sample_count + step.row_count,
        clipped_count=entry.clipped_count + step.clipped,
        loss=step.loss,
        seen_at=step.time,
        recent_digests=round_digests + step.digest[:SHORT_DIGEST_SIZE],
        input_scaling=step.input_scaling,
        fitted_offsets=step.fitted_offsets,
        recent_counts=step.recent_counts,
        replaced_offsets=entry.replaced_offsets,
    )


def can_fit_offsets(entry: LedgerEntry, version: Version, task: Task) -> bool:
    """With a softmax, only a joiner with a frozen head gets offsets.

    A trained head learns them by itself, and the earliest clients' predictions equal an export's.
    """
    if task.task.is_multilabel:
        return version.feature_level >= FITTED_OFFSETS_FEATURE_LEVEL
    return bool(entry.fitted_offsets) or (
        version.feature_level >= SOFTMAX_OFFSETS_FEATURE_LEVEL
        and task.clinic.freeze_head
        and task.task.balance_labels
        and not entry.sample_count
        and version.batch_count >= MIN_TRAINED_BATCH_COUNT
    )


def find_unshared_classes(ledger: dict[str, LedgerEntry], class_count: int) -> tuple[int, ...]:
    """Return the classes of which no client without offsets has MIN_SHARED_LABEL_COUNT labels."""
    unshared = tuple(range(class_count))
    for entry in ledger.values():
        if unshared and not entry.fitted_offsets and (counts := entry.label_counts):
            unshared = tuple(index for index in unshared if counts[index] < MIN_SHARED_LABEL_COUNT)
    return unshared


def find_reference_scaling(ledger: dict[str, LedgerEntry]) -> InputScaling:
    """Return the earliest clients' median gain and `expected_rms`, for a client without a step.

    The gain is 1 if at least half of them have that. `expected_rms` is 0 until there are enough
    values that no single client determines their median.
    """
    entries = (entry for entry in ledger.values() if entry.sample_count)
    scalings = [
        entry.input_scaling or InputScaling()
        for entry in itertools.islice(entries, MAX_REFERENCE_CLIENT_COUNT)
    ]
    gains = [scaling.gain for scaling in scalings]
    gain = statistics.median_high(gains) if 2 * gains.count(1) < len(gains) else 1.0
    values = [scaling.expected_rms for scaling in scalings if scaling.expected_rms]
    expected_rms = statistics.median(values) if len(values) >= MIN_REFERENCE_CLIENT_COUNT else 0.0
    return InputScaling(gain, expected_rms=expected_rms)
