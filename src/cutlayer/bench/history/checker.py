"""Checks a history against the promises of docs/guarantees.md.

Only `_check_refusal` and `_check_failover` compare two clocks. The other checks rest on step IDs
and versions, so histories from many machines can be merged.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from cutlayer.bench.faults.kinds import HANG_FAULTS
from cutlayer.bench.history.events import (
    ABANDONED,
    ACKNOWLEDGED,
    Digest,
    Exclusion,
    Export,
    Fault,
    FinalEntry,
    History,
    Participant,
    StepCall,
)
from cutlayer.bench.history.step_bounds import StepBounds
from cutlayer.protocol.errors import (
    AuthenticationError,
    OutcomeUnknownError,
    StepConflictError,
    UnavailableError,
)

_TIMEOUT_TOLERANCE_SECONDS = 3.0
_REFUSAL_SECONDS = 3.0
_FAILOVER_SECONDS = 10.0
"""Less than any hang lasts, and more than a few client faults in a row cost."""
_NOT_APPLIED_OUTCOMES = {UnavailableError.code, StepConflictError.code}
_EXPECTED_OUTCOMES = {ACKNOWLEDGED, ABANDONED, UnavailableError.code, OutcomeUnknownError.code}

Batches = Sequence[Sequence[StepCall]]


class Violation(NamedTuple):
    promise: str
    message: str


def check_history(history: History) -> list[Violation]:
    """Return every violation that `history` proves."""
    batches_by_client = history.group_batches()
    final_entries = {entry.client: entry for entry in history.select(FinalEntry)}
    violations: list[Violation] = []
    for participant in history.select(Participant):
        batches = batches_by_client[participant.name]
        exclusions = [each for each in history.select(Exclusion) if each.client == participant.name]
        for calls in batches:
            for call in calls:
                violations += _check_call(call, participant.timeout, exclusions)
        violations += _check_step_ids(batches)
        violations += _check_order(batches)
        violations += _check_refusal(batches, history.select(Fault))
        violations += _check_failover(batches, history.select(Fault))
        if participant.name in final_entries:
            violations += _check_final_entry(batches, final_entries[participant.name])
        else:
            violations.append(Violation("P2", f"no final ledger entry for {participant.name!r}"))
    if history.select(Export):
        bounds = StepBounds(history, batches_by_client)
        violations += _check_views(history.select(StepCall), bounds)
        violations += _check_exports(history.select(Export), bounds)
    violations += _check_digests(history.select(Digest))
    violations += [
        Violation("P7", f"a step was applied after its client's exclusion: {exclusion}")
        for exclusion in history.select(Exclusion)
        if exclusion.final_step_id != exclusion.confirmed_step_id
    ]
    violations += [
        Violation("P9", f"the servers did not recover from {fault}")
        for fault in history.select(Fault)
        if fault.recovery_seconds is None
    ]
    return violations


def _check_call(
    call: StepCall, timeout: float | None, exclusions: Sequence[Exclusion]
) -> Iterator[Violation]:
    wait_started_at = max(call.started_at, call.gradient_at or 0)
    seconds = max(wait_started_at - call.started_at, call.finished_at - wait_started_at)
    if timeout and seconds > timeout + _TIMEOUT_TOLERANCE_SECONDS:
        yield Violation("P8", f"the call outlasted its timeout of {timeout} s: {call}")
    if call.outcome == StepConflictError.code:
        if call.intent != "conflict":
            yield Violation("P1", f"the step ID was used by a batch that was refused: {call}")
    elif call.outcome == AuthenticationError.code:
        if not any(each.started_at <= call.finished_at <= each.finished_at for each in exclusions):
            yield Violation("P8", f"an active client was refused as unauthenticated: {call}")
    elif call.outcome not in _EXPECTED_OUTCOMES:
        yield Violation("P8", f"a valid batch was neither acknowledged nor refused: {call}")
    if call.error_text and (call.outcome == ACKNOWLEDGED or call.gradient_at):
        yield Violation("P3", f"the gradient is not that of the batch: {call}")
    if call.outcome != ACKNOWLEDGED:
        return
    if call.intent == "conflict":
        yield Violation("P3", f"another payload was accepted under a used step ID: {call}")
    if call.version < call.seen_version + (not call.duplicate):
        yield Violation("P4", f"the version went backward: {call}")


def _check_step_ids(batches: Batches) -> Iterator[Violation]:
    batch_numbers: dict[int, int] = {}
    for calls in batches:
        replies = [call for call in calls if call.outcome == ACKNOWLEDGED]
        if sum(not reply.duplicate for reply in replies) > 1:
            yield Violation("P1", f"one batch was acknowledged as new twice: {replies}")
        if len({reply.step_id for reply in replies}) > 1:
            yield Violation("P1", f"one batch was acknowledged under two step IDs: {replies}")
        for reply in replies:
            if batch_numbers.setdefault(reply.step_id, reply.batch_number) != reply.batch_number:
                yield Violation("P2", f"an acknowledged step ID was used again: {reply}")


def _check_order(batches: Batches) -> Iterator[Violation]:
    steps = [c for calls in batches for c in calls if c.gradient_at and c.outcome == ACKNOWLEDGED]
    for previous, step in itertools.pairwise(steps):
        if step.step_id <= previous.step_id:
            yield Violation("P1", f"pending steps were applied out of order: {previous}, {step}")
        if step.version < previous.version:
            yield Violation("P4", f"the version went backward: {previous}, {step}")


def _check_refusal(batches: Batches, faults: Sequence[Fault]) -> Iterator[Violation]:
    outages = [fault for fault in faults if not fault.has_majority]
    for calls in batches:
        for fault in outages:
            if fault.started_at < calls[0].started_at < fault.finished_at:
                for call in calls:
                    if call.outcome == ACKNOWLEDGED and call.finished_at < fault.finished_at:
                        yield Violation("P8", f"acknowledged during {fault}: {call}")
            for call in calls:
                is_late = fault.started_at + _REFUSAL_SECONDS < call.started_at
                if is_late and call.started_at < (call.gradient_at or 0) < fault.finished_at:
                    yield Violation("P8", f"a gradient was returned during {fault}: {call}")


def _check_failover(batches: Batches, faults: Sequence[Fault]) -> Iterator[Violation]:
    """While one process hangs, no client's consecutive calls go without a final answer for long."""
    for fault in (each for each in faults if each.kind in HANG_FAULTS):
        waiting_since = math.inf
        calls = (call for call in itertools.chain(*batches) if not call.is_pinned)
        for call in sorted(calls, key=lambda call: call.finished_at):
            waiting_since = max(min(waiting_since, call.started_at), fault.started_at)
            if min(call.finished_at, fault.finished_at) > waiting_since + _FAILOVER_SECONDS:
                yield Violation("P8", f"no answer for {_FAILOVER_SECONDS} s during {fault}: {call}")
                break
            if call.outcome not in (UnavailableError.code, OutcomeUnknownError.code):
                waiting_since = math.inf


def _classify_batches(batches: Batches, last_step_id: int) -> tuple[list[StepCall], list[StepCall]]:
    """Return the first call of each batch that was certainly applied, and of each that may be.

    Steps commit without gaps, so each ID up to `last_step_id` belongs to exactly one batch. That
    decides most pending steps that were never acknowledged.
    """
    certain: list[StepCall] = []
    unresolved: list[tuple[StepCall, bool, set[int]]] = []
    acknowledged_ids: set[int] = set()
    max_acknowledged_id = max_sent_id = 0
    for calls in batches:
        step_id = max(call.step_id for call in calls)
        if any(call.outcome == ACKNOWLEDGED for call in calls):
            certain.append(calls[0])
            acknowledged_ids.add(step_id)
            max_acknowledged_id = max(max_acknowledged_id, step_id)
        elif calls[-1].is_unapplied or all(c.outcome in _NOT_APPLIED_OUTCOMES for c in calls):
            continue
        elif step_id:
            unresolved.append((calls[0], True, {step_id}))
        else:
            step_id = max_sent_id + 1
            unresolved.append((calls[0], False, set(range(max_acknowledged_id + 1, step_id + 1))))
        max_sent_id = max(max_sent_id, step_id)

    possible = certain.copy()
    unowned_ids = set(range(1, last_step_id + 1)) - acknowledged_ids
    candidate_counts = Counter(step_id for _, _, step_ids in unresolved for step_id in step_ids)
    for call, has_known_id, step_ids in unresolved:
        if not has_known_id or step_ids <= unowned_ids:
            possible.append(call)
            if has_known_id and candidate_counts[max(step_ids)] == 1:
                certain.append(call)
    return certain, possible


def _check_final_entry(batches: Batches, entry: FinalEntry) -> Iterator[Violation]:
    """Every acknowledged batch counts once, a refused one never, and the others at most once."""
    certain, possible = _classify_batches(batches, entry.last_step_id)
    last_step_id = max(
        (c.step_id for calls in batches for c in calls if c.outcome == ACKNOWLEDGED), default=0
    )
    ranges: list[tuple[str, float | None, int, int]] = [
        ("last_step_id", entry.last_step_id, max(len(certain), last_step_id), len(possible)),
        (
            "sample_count",
            entry.sample_count,
            sum(call.sample_count for call in certain),
            sum(call.sample_count for call in possible),
        ),
    ]
    if entry.cells:
        lower, upper = (
            Counter(call.batch_number % len(entry.cells) for call in calls)
            for calls in (certain, possible)
        )
        ranges += [
            (f"counter {cell}", count, lower[cell], upper[cell])
            for cell, count in enumerate(entry.cells)
        ]
        if sum(entry.cells) != entry.last_step_id:
            yield Violation("P9", f"the weights and the ledger disagree: {entry}")
    for name, value, minimum, maximum in ranges:
        if value is not None and not minimum <= value <= maximum:
            yield Violation(
                "P2" if value < minimum else "P1",
                f"{name} of {entry.client!r} is {value}; expected {minimum} to {maximum}",
            )


def _check_views(calls: Sequence[StepCall], bounds: StepBounds) -> Iterator[Violation]:
    """The weights include the version seen before the call, and only what its reply commits.

    An early gradient may also show steps that are later voided. It may come from the first send
    of a step that is acknowledged as a duplicate, or from a resend of one that never is.
    """
    for call in calls:
        if (view := call.view) is None:
            continue
        min_own_count, max_own_count = _get_own_count_range(call)
        if call.duplicate and view.own_count < min_own_count:
            yield Violation("P2", f"the weights lack the step that is a duplicate: {call}")
        elif not min_own_count <= view.own_count <= max_own_count:
            promise = "P4" if view.own_count < min_own_count else "P1"
            yield Violation(promise, f"the weights miscount the client's steps: {call}")
        if view.decreased_row_count:
            yield Violation("P4", f"the weights lack steps that earlier weights had: {call}")
        for row, count in ((None, view.total_count), (view.witness_row, view.witness_count)):
            if count < (minimum := bounds.get_minimum(row, call.seen_version)):
                yield Violation("P4", f"row {row} had {minimum} steps in the seen version: {call}")
            if not call.gradient_at and count > (maximum := bounds.get_maximum(row, call.version)):
                yield Violation("P9", f"row {row} has at most {maximum} committed steps: {call}")


def _get_own_count_range(call: StepCall) -> tuple[float, float]:
    if call.gradient_at:
        may_be_resend = call.duplicate or call.outcome != ACKNOWLEDGED
        return call.step_id - 1, call.step_id - 1 + may_be_resend
    return (call.step_id, math.inf) if call.duplicate else (call.step_id - 1, call.step_id - 1)


def _check_exports(exports: Sequence[Export], bounds: StepBounds) -> Iterator[Violation]:
    for export in exports:
        for row in bounds.rows:
            count = export.counts.get(row, 0)
            minimum = bounds.get_minimum(row, export.version)
            maximum = bounds.get_maximum(row, export.version)
            if not minimum <= count <= maximum:
                yield Violation(
                    "P2" if count < minimum else "P1",
                    f"row {row} counts {count} in version {export.version}; "
                    f"expected {minimum} to {maximum}",
                )


def _check_digests(digests: Sequence[Digest]) -> Iterator[Violation]:
    values = defaultdict(set)
    for digest in digests:
        values[digest.source, digest.version].add(digest.digest)
    for (source, version), distinct in values.items():
        if len(distinct) > 1:
            yield Violation("P9", f"version {version} has the {source} digests {sorted(distinct)}")
