"""The coordinator of one epoch: it checks contributions, and commits one version at a time."""

from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from cutlayer.commit.actions import Context, MergeResult, RunMerge
from cutlayer.commit.chain import Chain
from cutlayer.commit.claims import ClaimTable, Holder
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import (
    ClaimRelease,
    ClaimRequest,
    Committed,
    Contribution,
    Proposal,
    Rejection,
    has_urgent_command,
)
from cutlayer.commit.round import merge_round
from cutlayer.commit.schedule import RoundSchedule, schedule_round
from cutlayer.state.ledger import EMPTY_ENTRY, is_admission_outdated
from cutlayer.state.version import Candidate, Cursor

SWAP_RETRY_SECONDS = 0.02


@dataclass
class _Round:
    contributions: list[tuple[int, Contribution]]
    last_step_ids: dict[str, int]
    started_at: float
    candidate: Candidate | None = None
    proposed_at: float = 0.0
    proposal_count: int = 0
    synced_nodes: set[int] = field(default_factory=set)
    first_swap_at: float | None = None
    next_swap_at: float | None = 0.0


class Coordinator:
    """Lives as long as this node leads `epoch`."""

    def __init__(self, context: Context, chain: Chain, epoch: int) -> None:
        self.epoch = epoch
        self._context = context
        self._chain = chain
        self._first_number = chain.record.number
        self._claims = ClaimTable(context, epoch, self._get_claim_number)
        self._incarnations: dict[int, int] = defaultdict(int)
        self._queues: dict[int, dict[int, Contribution]] = defaultdict(dict)
        self._round: _Round | None = None
        self._schedule = RoundSchedule()
        self._busy_at = context.now

    @property
    def idle_seconds(self) -> float:
        """How long there has been neither a round nor a queued contribution."""
        return self._context.now - self._busy_at

    @property
    def is_stalled(self) -> bool:
        """Whether the commit log has not answered for so long that another node should try."""
        started_at = self._round.first_swap_at if self._round else None
        return (
            started_at is not None and self._context.now - started_at > self._context.timeouts.swap
        )

    @property
    def round_seconds(self) -> float:
        return self._context.now - self._round.started_at if self._round else 0.0

    @property
    def unanswered_proposal_count(self) -> int:
        """How often the current round was proposed, unless a majority has fsynced it."""
        current = self._round
        return current.proposal_count if current and current.first_swap_at is None else 0

    @property
    def is_idle(self) -> bool:
        """Whether a round may start now."""
        if self._round is not None or not self._chain.is_current:
            return False
        sequences = {node: max(queue) for node, queue in self._queues.items() if queue}
        schedule, now = self._schedule, self._context.now
        queued = (each for queue in self._queues.values() for each in queue.values())
        if any(has_urgent_command(each.commands) for each in queued):
            schedule = schedule.skip_write_delay(now)
        return schedule.is_due(now, sequences)

    def expect_contribution(self, node: int, sequence: int) -> None:
        deadline = self._context.now + self._context.timeouts.transit
        self._schedule = self._schedule.add_announcement(node, sequence, deadline)

    def accept_contribution(self, node: int, contribution: Contribution) -> None:
        if self._observe_incarnation(node, contribution.incarnation):
            self._queues[node][contribution.sequence] = contribution

    def accept_claim_message(
        self, node: int, message: ClaimRequest | ClaimRelease, live_nodes: Container[int]
    ) -> None:
        if message.epoch != self.epoch:
            return
        holder = Holder(node, message.incarnation)
        if isinstance(message, ClaimRelease):
            # A void incarnation can hold a claim that was granted after a recall.
            self._claims.release(message.client, holder)
        elif self._observe_incarnation(node, message.incarnation):
            self._claims.request(message.client, holder, live_nodes)

    def accept_synced(self, node: int, digest: bytes) -> None:
        if self._round and self._round.candidate and self._round.candidate.digest == digest:
            self._round.synced_nodes.add(node)

    def start_round(self) -> None:
        """Merge the contributions that have arrived, if any. The coordinator must be idle."""
        new_round = _Round([], {}, self._context.now)
        for node, queue in self._queues.items():
            if queue:
                self._take_contributions(node, queue, new_round)
        if new_round.contributions:
            self._round = new_round
            compute = partial(
                merge_round,
                self._chain.version,
                self.epoch,
                new_round.contributions,
                self._context.merge_rule,
                self._context.update_cache,
                self._chain.version.number == self._first_number,
            )
            self._context.actions.append(RunMerge(compute, partial(self._finish_merge, new_round)))

    def advance(self) -> None:
        """Take the next step of the current round."""
        now, current = self._context.now, self._round
        if current or any(self._queues.values()):
            self._busy_at = now
        if current is None or current.candidate is None:
            return
        if self._chain.version.digest == current.candidate.digest:
            self._context.send(Committed(self._chain.record), *self._context.peers)
            self._round = None
        elif len(current.synced_nodes) >= self._context.majority:
            if current.next_swap_at is not None and now >= current.next_swap_at:
                self._commit_round(current, current.candidate)
        elif now - current.proposed_at > self._context.timeouts.resend:
            self._propose_delta(current, current.candidate)

    def _get_claim_number(self, client: str) -> int:
        return self._chain.record.number + bool(self._round and client in self._round.last_step_ids)

    def _observe_incarnation(self, node: int, incarnation: int) -> bool:
        """Void the node's older incarnations. Return False if `incarnation` is one of them."""
        if incarnation < self._incarnations[node]:
            self._context.send(Rejection(incarnation, "its incarnation is void"), node)
            return False
        if incarnation > self._incarnations[node]:
            self._set_incarnation(node, incarnation)
        return True

    def _set_incarnation(self, node: int, incarnation: int) -> None:
        self._incarnations[node] = incarnation
        self._queues[node].clear()
        self._claims.release_node(node)

    def _send_rejection(self, node: int, incarnation: int, reason: str) -> None:
        self._context.send(Rejection(incarnation, reason), node)
        if incarnation == self._incarnations[node]:
            self._set_incarnation(node, incarnation + 1)

    def _take_contributions(
        self, node: int, queue: dict[int, Contribution], new_round: _Round
    ) -> None:
        holder = Holder(node, self._incarnations[node])
        cursor = self._chain.version.cursors.get(node, Cursor())
        if holder.incarnation < cursor.incarnation:
            self._send_rejection(node, holder.incarnation, "a later incarnation was merged")
            return
        sequence = cursor.sequence if holder.incarnation == cursor.incarnation else 0
        for merged_sequence in [queued for queued in queue if queued <= sequence]:
            del queue[merged_sequence]
        while contribution := queue.pop(sequence := sequence + 1, None):
            if reason := self._find_rejection_reason(contribution, holder, new_round.last_step_ids):
                self._send_rejection(node, holder.incarnation, reason)
                return
            new_round.contributions.append((node, contribution))
            new_round.last_step_ids |= {step.client: step.step_id for step in contribution.steps}

    def _find_rejection_reason(
        self, contribution: Contribution, holder: Holder, taken_step_ids: dict[str, int]
    ) -> str:
        """Check that the steps continue the ledger and those already taken into the round."""
        version, last_step_ids = self._chain.version, taken_step_ids.copy()
        for step in contribution.steps:
            entry = version.ledger.get(step.client, EMPTY_ENTRY)
            record = version.clients.get(step.client)
            if step.step_id != last_step_ids.get(step.client, entry.step_id) + 1:
                return f"step {step.step_id} of client {step.client!r} is a duplicate"
            if record is None or record.state != "active":
                return f"client {step.client!r} is not active"
            if is_admission_outdated(step, version):
                return f"the record of client {step.client!r}, the task or the tail was replaced"
            if not self._claims.is_allowed(step.client, holder):
                return f"another node holds the claim for client {step.client!r}"
            last_step_ids[step.client] = step.step_id
        return ""

    def _finish_merge(self, current: _Round, result: MergeResult) -> None:
        if self._chain.record.epoch != self.epoch:
            return
        if result is None:
            for node, contribution in current.contributions:
                self._send_rejection(
                    node, contribution.incarnation, "the merged weights are not finite"
                )
            self._round = None
            return
        candidate, version = result
        current.candidate = candidate
        self._schedule = schedule_round(
            self._schedule,
            self._context.now,
            merge_seconds=self._context.now - current.started_at,
            write_seconds=len(candidate.encoded) / self._context.max_write_bytes_per_second,
            max_gather_seconds=self._context.timeouts.gather,
            contributors=candidate.delta.cursors.keys() - {self._context.index},
        )
        if any(has_urgent_command(each.commands) for _, each in current.contributions):
            # Early rounds must not add up to a long delay, and this one may correct the limit.
            self._schedule = self._schedule.skip_write_delay(self._context.now)
        self._propose_delta(current, candidate)
        self._chain.accept_proposal(self._context.index, candidate, version)

    def _propose_delta(self, current: _Round, candidate: Candidate) -> None:
        current.proposed_at = self._context.now
        current.proposal_count += 1
        recipients = [peer for peer in self._context.peers if peer not in current.synced_nodes]
        flush_delay = self._schedule.get_flush_delay(self._context.now)
        self._context.send(Proposal(candidate.encoded, flush_delay), *recipients)

    def _commit_round(self, current: _Round, candidate: Candidate) -> None:
        def finish(result: CommitRecord | None) -> None:
            # The chain has learned any result. An unknown outcome is resolved by swapping again.
            current.next_swap_at = self._context.now + SWAP_RETRY_SECONDS

        if current.first_swap_at is None:
            current.first_swap_at = self._context.now
        current.next_swap_at = None
        record = self._chain.record
        assert record.epoch == self.epoch and record.digest == candidate.delta.parent
        self._chain.swap(
            replace(record, number=candidate.delta.number, digest=candidate.digest), finish
        )
