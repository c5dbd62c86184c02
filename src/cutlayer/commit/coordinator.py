"""The coordinator of one epoch: it checks contributions, and commits one version at a time."""

from collections import defaultdict
from collections.abc import Callable, Container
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
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.version import Candidate, Cursor, Delta, Version

SWAP_RETRY_SECONDS = 0.02


@dataclass
class _Merge:
    parent: Version
    started_at: float
    contributions: list[tuple[int, Contribution]] = field(default_factory=list)
    last_step_ids: dict[str, int] = field(default_factory=dict)
    result: MergeResult = None
    seconds: float = 0.0


@dataclass
class _Round:
    candidate: Candidate
    version: Version
    proposed_at: float = 0.0
    synced_nodes: set[int] = field(default_factory=set)
    first_swap_at: float | None = None
    next_swap_at: float | None = 0.0


class Coordinator:
    """Lives as long as this node leads `epoch`. `on_proposal` gets each delta and a flush delay.

    A small state's next merge may run during the swap. Its delta is proposed only after that swap,
    because a delta proves its parent committed.
    """

    def __init__(
        self,
        context: Context,
        chain: Chain,
        epoch: int,
        on_proposal: Callable[[Delta, float], None],
    ) -> None:
        self.epoch = epoch
        self._context = context
        self._chain = chain
        self._claims = ClaimTable(context, epoch, self._get_claim_number)
        self._incarnations: dict[int, int] = defaultdict(int)
        self._queues: dict[int, dict[int, Contribution]] = defaultdict(dict)
        self._on_proposal = on_proposal
        self._merge: _Merge | None = None
        self._round: _Round | None = None
        self._schedule = RoundSchedule()

    @property
    def is_stalled(self) -> bool:
        """Whether the commit log has not answered for so long that another node should try."""
        started_at = self._round.first_swap_at if self._round else None
        return (
            started_at is not None and self._context.now - started_at > self._context.timeouts.swap
        )

    @property
    def is_idle(self) -> bool:
        """Whether a round may start now."""
        current = self._round
        if self._merge or not self._chain.is_current:
            return False
        if current and (current.first_swap_at is None or not self._context.is_state_small):
            return False
        sequences = {node: max(queue) for node, queue in self._queues.items() if queue}
        schedule, now = self._schedule, self._context.now
        if current and not schedule.is_complete(sequences, current.synced_nodes):
            return False
        queued = (each for queue in self._queues.values() for each in queue.values())
        if any(has_urgent_command(each.commands) for each in queued):
            schedule = schedule.skip_write_delay(now)
        return schedule.is_due(now, sequences)

    def expect_contribution(self, node: int, sequence: int) -> None:
        timeout = 0.0 if self._context.is_state_small else self._context.timeouts.transit
        deadline = self._context.now + timeout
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
        if self._round and self._round.candidate.digest == digest:
            self._round.synced_nodes.add(node)

    def start_round(self) -> None:
        """Merge the contributions that have arrived, if any. The coordinator must be idle."""
        merge = _Merge(
            self._round.version if self._round else self._chain.version, self._context.now
        )
        for node, queue in self._queues.items():
            if queue:
                self._take_contributions(node, queue, merge)
        if merge.contributions:
            self._merge = merge
            compute = partial(
                merge_round,
                merge.parent,
                self.epoch,
                merge.contributions,
                self._context.merge_rule,
                self._context.update_cache,
            )
            self._context.actions.append(RunMerge(compute, partial(self._finish_merge, merge)))

    def advance(self) -> None:
        """Take the next step of the current round, or propose the next one."""
        now, current = self._context.now, self._round
        if current and self._chain.version.digest == current.candidate.digest:
            self._context.send(Committed(self._chain.record), *self._context.peers)
            current = self._round = None
        if current is None:
            if self._merge and self._merge.result:
                self._propose_merge(self._merge, _Round(*self._merge.result))
        elif len(current.synced_nodes) >= self._context.majority:
            if current.next_swap_at is not None and now >= current.next_swap_at:
                self._commit_round(current)
        elif now - current.proposed_at > self._context.timeouts.resend:
            self._propose_delta(current)

    def _get_claim_number(self, client: str) -> int:
        if self._merge and client in self._merge.last_step_ids:
            return self._merge.parent.number + 1
        if self._round and client in self._round.candidate.delta.ledger:
            return self._round.version.number
        return self._chain.record.number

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

    def _take_contributions(self, node: int, queue: dict[int, Contribution], merge: _Merge) -> None:
        holder = Holder(node, self._incarnations[node])
        cursor = merge.parent.cursors.get(node, Cursor())
        if holder.incarnation < cursor.incarnation:
            self._send_rejection(node, holder.incarnation, "a later incarnation was merged")
            return
        sequence = cursor.sequence if holder.incarnation == cursor.incarnation else 0
        for merged_sequence in [queued for queued in queue if queued <= sequence]:
            del queue[merged_sequence]
        while contribution := queue.pop(sequence := sequence + 1, None):
            if reason := self._find_rejection_reason(contribution, holder, merge):
                self._send_rejection(node, holder.incarnation, reason)
                return
            merge.contributions.append((node, contribution))
            merge.last_step_ids |= {step.client: step.step_id for step in contribution.steps}

    def _find_rejection_reason(
        self, contribution: Contribution, holder: Holder, merge: _Merge
    ) -> str:
        """Check that the steps continue the ledger and those already taken into the round."""
        version, last_step_ids = merge.parent, merge.last_step_ids.copy()
        for step in contribution.steps:
            entry = version.ledger.get(step.client, EMPTY_ENTRY)
            record = version.clients.get(step.client)
            if step.step_id != last_step_ids.get(step.client, entry.step_id) + 1:
                return f"step {step.step_id} of client {step.client!r} is a duplicate"
            if record is None or record.state != "active":
                return f"client {step.client!r} is not active"
            if not self._claims.is_allowed(step.client, holder):
                return f"another node holds the claim for client {step.client!r}"
            last_step_ids[step.client] = step.step_id
        return ""

    def _finish_merge(self, merge: _Merge, result: MergeResult) -> None:
        merge.result, merge.seconds = result, self._context.now - merge.started_at
        if result is None and self._chain.record.epoch == self.epoch:
            for node, contribution in merge.contributions:
                self._send_rejection(
                    node, contribution.incarnation, "the merged weights are not finite"
                )
            self._merge = None

    def _propose_merge(self, merge: _Merge, current: _Round) -> None:
        self._merge, self._round, candidate = None, current, current.candidate
        self._schedule = schedule_round(
            self._schedule,
            self._context.now,
            merge_seconds=merge.seconds,
            write_seconds=len(candidate.encoded) / self._context.max_write_bytes_per_second,
            max_gather_seconds=self._context.timeouts.gather,
            contributors=candidate.delta.cursors.keys() - {self._context.index},
        )
        if any(has_urgent_command(each.commands) for _, each in merge.contributions):
            # Early rounds must not add up to a long delay, and this one may correct the limit.
            self._schedule = self._schedule.skip_write_delay(self._context.now)
        self._propose_delta(current)
        self._on_proposal(candidate.delta, 0.0)
        self._chain.accept_proposal(self._context.index, candidate, current.version)

    def _propose_delta(self, current: _Round) -> None:
        current.proposed_at = self._context.now
        recipients = [peer for peer in self._context.peers if peer not in current.synced_nodes]
        flush_delay = self._schedule.get_flush_delay(self._context.now)
        self._context.send(Proposal(current.candidate.encoded, flush_delay), *recipients)

    def _commit_round(self, current: _Round) -> None:
        def finish(result: CommitRecord | None) -> None:
            # The chain has learned any result. An unknown outcome is resolved by swapping again.
            current.next_swap_at = self._context.now + SWAP_RETRY_SECONDS

        if current.first_swap_at is None:
            current.first_swap_at = self._context.now
        current.next_swap_at = None
        record, candidate = self._chain.record, current.candidate
        assert record.epoch == self.epoch and record.digest == candidate.delta.parent
        self._chain.swap(
            replace(record, number=candidate.delta.number, digest=candidate.digest), finish
        )
