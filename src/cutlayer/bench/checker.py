"""Checks a history against the promises of docs/guarantees.md.

Only `_check_refusal` compares clocks. The other checks rest on step IDs and versions, so histories
from many machines can be merged.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from cutlayer.bench.history import (
    ABANDONED,
    ACKNOWLEDGED,
    Call,
    Digest,
    Export,
    Fault,
    FinalEntry,
    History,
    Participant,
)
from cutlayer.bench.step_bounds import StepBounds
from cutlayer.protocol.errors import OutcomeUnknownError, StepConflictError, UnavailableError

_TIMEOUT_SLACK_SECONDS = 3.0
_NOT_APPLIED_OUTCOMES = {UnavailableError.code, StepConflictError.code}
_EXPECTED_OUTCOMES = {ACKNOWLEDGED, ABANDONED, UnavailableError.code, OutcomeUnknownError.code}

Batches = Sequence[Sequence[Call]]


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
        for calls in batches:
            for call in calls:
                violations += _check_call(call, participant.timeout)
        violations += _check_step_ids(batches)
        violations += _check_refusal(batches, history.select(Fault))
        if participant.name in final_entries:
            violations += _check_final_entry(batches, final_entries[participant.name])
        else:
            violations.append(Violation("P2", f"no final ledger entry for {participant.name!r}"))
    if history.select(Export):
        bounds = StepBounds(history, batches_by_client)
        violations += _check_views(history.select(Call), bounds)
        violations += _check_exports(history.select(Export), bounds)
    violations += _check_digests(history.select(Digest))
    violations += [
        Violation("P9", f"the servers did not recover from {fault}")
        for fault in history.select(Fault)
        if fault.recovery_seconds is None
    ]
    return violations


def _check_call(call: Call, timeout: float | None) -> Iterator[Violation]:
    if timeout and call.finished_at - call.started_at > timeout + _TIMEOUT_SLACK_SECONDS:
        yield Violation("P8", f"the call outlasted its timeout of {timeout} s: {call}")
    if call.outcome == StepConflictError.code:
        if call.intent != "conflict":
            yield Violation("P1", f"the step ID was used by a batch that was refused: {call}")
    elif call.outcome not in _EXPECTED_OUTCOMES:
        yield Violation("P8", f"a valid batch was neither acknowledged nor refused: {call}")
    if call.outcome != ACKNOWLEDGED:
        return
    if call.problem:
        yield Violation("P3", f"the gradient is not that of the batch: {call}")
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


def _check_refusal(batches: Batches, faults: Sequence[Fault]) -> Iterator[Violation]:
    outages = [fault for fault in faults if not fault.has_majority]
    for calls in batches:
        for fault in outages:
            if fault.started_at < calls[0].started_at < fault.finished_at:
                for call in calls:
                    if call.outcome == ACKNOWLEDGED and call.finished_at < fault.finished_at:
                        yield Violation("P8", f"acknowledged during {fault}: {call}")


def _check_final_entry(batches: Batches, entry: FinalEntry) -> Iterator[Violation]:
    """Every acknowledged batch counts once, a refused one never, and the others at most once."""
    certain = [calls[0] for calls in batches if any(c.outcome == ACKNOWLEDGED for c in calls)]
    possible = [
        calls[0] for calls in batches if any(c.outcome not in _NOT_APPLIED_OUTCOMES for c in calls)
    ]
    last_step_id = max((call.step_id for calls in batches for call in calls), default=0)
    ranges: list[tuple[str, float, int, int]] = [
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
        if not minimum <= value <= maximum:
            yield Violation(
                "P2" if value < minimum else "P1",
                f"{name} of {entry.client!r} is {value}; expected {minimum} to {maximum}",
            )


def _check_views(calls: Sequence[Call], bounds: StepBounds) -> Iterator[Violation]:
    """The weights include the version seen before the call, and only what its reply commits."""
    for call in calls:
        if (view := call.view) is None:
            continue
        if call.duplicate and view.own_count < call.step_id:
            yield Violation("P2", f"the weights lack the step that is a duplicate: {call}")
        if not call.duplicate and view.own_count != call.step_id - 1:
            promise = "P4" if view.own_count < call.step_id - 1 else "P1"
            yield Violation(promise, f"the weights miscount the client's steps: {call}")
        if view.decreased_row_count:
            yield Violation("P4", f"the weights lack steps that earlier weights had: {call}")
        for row, count in ((None, view.total_count), (view.witness_row, view.witness_count)):
            if count < (minimum := bounds.get_minimum(row, call.seen_version)):
                yield Violation("P4", f"row {row} had {minimum} steps in the seen version: {call}")
            if count > (maximum := bounds.get_maximum(row, call.version)):
                yield Violation("P9", f"row {row} has at most {maximum} committed steps: {call}")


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
