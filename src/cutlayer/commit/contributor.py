"""A node's contributions: it sums trained steps, and submits the sums in order."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from numpy.typing import NDArray

from cutlayer.commit.actions import Context, Refuse
from cutlayer.commit.messages import Command, Contribution, FlushNotice, has_urgent_command
from cutlayer.commit.schedule import MAX_SUBMITTED_COUNT, is_flush_due
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.state.ledger import Step
from cutlayer.state.version import Cursor, Delta, Version
from cutlayer.system.buffers import Buffer

NONCE_BITS = 24


@dataclass
class _Open:
    request_ids: list[int] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    replicas: set[int] = field(default_factory=set)
    slots: list[NDArray[np.float32]] = field(default_factory=list)


class Contributor:
    """`nonce` is random for each process, so that a restarted node never reuses an incarnation.

    `resend_count` counts the resends to the same coordinator since the last merged contribution.
    `ignored_resend_count` counts those before which it committed a version.
    """

    def __init__(self, context: Context, nonce: int) -> None:
        self._context = context
        self._nonce = nonce % (1 << NONCE_BITS)
        self.incarnation = (1 << NONCE_BITS) | self._nonce
        self._sequence = 0
        self._proposed_sequence = 0
        self._open = _Open()
        self._encoding: _Open | None = None
        self._coordinator = context.index
        self._submitted: deque[tuple[Contribution, list[int]]] = deque()
        self._sent_epoch = 0
        self._resend_at = 0.0
        self._flush_at = 0.0
        self._has_new_proposal = False
        self._progress_at = 0.0
        self.resend_count = self.ignored_resend_count = 0
        self._has_new_version = False

    @property
    def has_work(self) -> bool:
        return bool(self._submitted or self._encoding or self._open.request_ids)

    @property
    def is_urgent(self) -> bool:
        return has_urgent_command(self._open.commands)

    @property
    def is_encoding(self) -> bool:
        return self._encoding is not None

    def is_overdue(self, version: Version) -> bool:
        """Whether nothing was merged for so long that the waiting requests need an answer."""
        if not self.has_work:
            return False
        write_seconds = version.tensor_byte_count / self._context.max_write_bytes_per_second
        timeout = self._context.timeouts.commit + 2 * write_seconds
        return self._context.now > self._progress_at + timeout

    def add_steps(self, steps: Mapping[int, Step], slot: NDArray[np.float32], replica: int) -> None:
        """`slot` must stay unchanged until its steps are answered."""
        self._open.slots.append(slot)
        for request_id in steps:
            self._add_request(request_id)
        self._open.steps += steps.values()
        self._open.replicas.add(replica)

    def add_command(self, request_id: int, command: Command) -> None:
        self._add_request(request_id)
        self._open.commands.append(command)

    def observe_proposal(self, delta: Delta, flush_delay: float) -> None:
        self._flush_at = self._context.now + flush_delay
        self._has_new_proposal = True
        cursor = delta.cursors.get(self._context.index)
        if cursor and cursor.incarnation == self.incarnation:
            self._proposed_sequence = max(self._proposed_sequence, cursor.sequence)

    def take_merged(self, version: Version) -> list[int]:
        """Return the requests that `version` includes and that were not returned before."""
        cursor = version.cursors.get(self._context.index, Cursor())
        request_ids: list[int] = []
        self._has_new_version = bool(self._submitted)
        while (
            self._submitted
            and cursor.incarnation == self.incarnation
            and self._submitted[0][0].sequence <= cursor.sequence
        ):
            request_ids += self._submitted.popleft()[1]
            self._proposed_sequence = max(self._proposed_sequence, cursor.sequence)
            self._progress_at = self._context.now
            self._reset_resend_counts()
            self._resend_at = self._context.now + self._context.timeouts.resend
        return request_ids

    def is_superseded(self, version: Version) -> bool:
        return version.cursors.get(self._context.index, Cursor()).incarnation > self.incarnation

    def reset(self, version: Version, reason: str) -> None:
        """Start a new incarnation. What was submitted may still be merged; the rest is not."""
        actions = self._context.actions
        for _, request_ids in self._submitted:
            error = OutcomeUnknownError(f"the outcome is unknown: {reason}; send the same again")
            actions.extend(Refuse(request_id, error) for request_id in request_ids)
        for request_id in (self._encoding or _Open()).request_ids + self._open.request_ids:
            actions.append(Refuse(request_id, UnavailableError(f"not applied: {reason}")))
        cursor = version.cursors.get(self._context.index, Cursor())
        counter = max(self.incarnation, cursor.incarnation) >> NONCE_BITS
        self.incarnation = ((counter + 1) << NONCE_BITS) | self._nonce
        self._sequence = self._proposed_sequence = 0
        self._open, self._encoding = _Open(), None
        self._submitted.clear()
        self._reset_resend_counts()

    def resend_if_due(self, coordinator: int, epoch: int) -> None:
        now, self._coordinator = self._context.now, coordinator
        if epoch != self._sent_epoch or now >= self._resend_at:
            for contribution, _ in self._submitted:
                self._context.send(contribution, coordinator)
            self.resend_count += bool(self._submitted)
            self.ignored_resend_count += self._has_new_version
            if epoch != self._sent_epoch:
                self._reset_resend_counts()
            self._has_new_version = False
            self._sent_epoch = epoch
            self._resend_at = now + self._context.timeouts.resend

    def flush_if_due(self, coordinator: int) -> None:
        """Submit the open contribution if the round's schedule allows it."""
        now, unproposed_count = self._context.now, self._sequence - self._proposed_sequence
        if self.is_urgent:
            is_due = len(self._submitted) < MAX_SUBMITTED_COUNT
        else:
            is_due = now >= self._flush_at and is_flush_due(
                len(self._submitted), unproposed_count, self._has_new_proposal
            )
        self._coordinator = coordinator
        if is_due and self._open.request_ids and not self._encoding:
            self._has_new_proposal = False
            self._flush_contribution()

    def _reset_resend_counts(self) -> None:
        self.resend_count = self.ignored_resend_count = 0
        self._has_new_version = False

    def _add_request(self, request_id: int) -> None:
        if not self.has_work:
            self._progress_at = self._context.now
        self._open.request_ids.append(request_id)

    def _flush_contribution(self) -> None:
        flushed = self._encoding = self._open
        self._open = _Open()
        if not self._context.is_state_small and self._coordinator != self._context.index:
            self._context.send(FlushNotice(self._sequence + 1), self._coordinator)
        if flushed.slots:
            encode = partial(self._context.merge_rule.encode_sum, *flushed.slots)
            self._context.run_computation(encode, partial(self._submit_contribution, flushed))
        else:
            self._submit_contribution(flushed, b"")

    def _submit_contribution(self, flushed: _Open, gradient_sum: Buffer) -> None:
        if flushed is not self._encoding:
            return  # A reset has refused the steps, and their slots may have been reused.
        self._encoding = None
        self._sequence += 1
        contribution = Contribution(
            incarnation=self.incarnation,
            sequence=self._sequence,
            steps=tuple(flushed.steps),
            commands=tuple(flushed.commands),
            gradient_sum=gradient_sum,
            replica_count=len(flushed.replicas),
        )
        self._submitted.append((contribution, flushed.request_ids))
        self._context.send(contribution, self._coordinator)
        self._resend_at = self._context.now + self._context.timeouts.resend
