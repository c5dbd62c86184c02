"""The coordinator of one epoch: it checks contributions, and commits one version at a time."""

from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass
from functools import partial

from cutlayer.commit.actions import Context, MergeResult, RunMerge
from cutlayer.commit.chain import Chain
from cutlayer.commit.claims import ClaimTable, Holder
from cutlayer.commit.ledger import EMPTY_ENTRY
from cutlayer.commit.messages import (
    ClaimRelease,
    ClaimRequest,
    Contribution,
    Proposal,
    ReadReply,
    ReadRequest,
    Rejection,
)
from cutlayer.commit.round import merge_round
from cutlayer.commit.version import Candidate, Cursor

PROPOSAL_RETRY_SECONDS = 1.0
WRITE_BURST_SECONDS = 1.0
GATHER_TO_MERGE_RATIO = 2.0
GATHER_TO_COMMIT_RATIO = 0.25
MAX_GATHER_SECONDS = 0.2


@dataclass
class _Round:
    contributions: list[tuple[int, Contribution]]
    clients: set[str]
    started_at: float
    candidate: Candidate | None = None
    proposed_at: float = 0.0


class Coordinator:
    """Lives as long as this node leads `epoch`, from the moment that the epoch is open."""

    def __init__(self, context: Context, chain: Chain, epoch: int) -> None:
        self.epoch = epoch
        self._context = context
        self._chain = chain
        self._claims = ClaimTable(context, epoch, self._get_claim_number)
        self._incarnations: dict[int, int] = defaultdict(int)
        self._queues: dict[int, dict[int, Contribution]] = defaultdict(dict)
        self._round: _Round | None = None
        self._next_merge_at = 0.0
        self._expected_nodes: set[int] = set()
        self._previous_nodes: set[int] = set()
        self._gather_until = 0.0

    @property
    def is_idle(self) -> bool:
        """Whether a round may start now.

        A large tail's contributions are still in transit when the previous round commits. Waiting
        for them is faster than merging them a round later (journal/merge-path.md).
        """
        if self._context.now < self._gather_until and not all(
            self._queues[node] for node in self._expected_nodes
        ):
            return False
        is_ready = self._round is None and self._chain.is_current
        return is_ready and self._context.now >= self._next_merge_at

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

    def answer_read(self, node: int, request: ReadRequest) -> None:
        """A proposal counts, because the other nodes may see its majority before this one does."""
        candidate = self._round.candidate if self._round else None
        number = candidate.delta.number if candidate else self._chain.committed_number
        self._context.send(ReadReply(request, self.epoch, number), node)

    def start_round(self) -> None:
        """Merge the contributions that have arrived, if any. The coordinator must be idle."""
        new_round = _Round([], set(), self._context.now)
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
            )
            self._context.actions.append(RunMerge(compute, partial(self._finish_merge, new_round)))

    def advance(self) -> None:
        """Take the next step of the current round."""
        now, current = self._context.now, self._round
        if current is None or current.candidate is None:
            return
        if self._chain.version.digest == current.candidate.digest:
            self._finish_round(current)
        elif now - current.proposed_at > PROPOSAL_RETRY_SECONDS:
            self._propose(current, current.candidate)

    def _finish_round(self, current: _Round) -> None:
        """Expect the nodes of the last two rounds, which includes those that just missed one."""
        now, nodes = self._context.now, {node for node, _ in current.contributions}
        self._expected_nodes = (nodes | self._previous_nodes) - {self._context.index}
        self._previous_nodes = nodes
        gather_seconds = GATHER_TO_COMMIT_RATIO * (now - current.proposed_at)
        self._gather_until = max(self._gather_until, now + min(gather_seconds, MAX_GATHER_SECONDS))
        self._round = None

    def _get_claim_number(self, client: str) -> int:
        return self._chain.committed_number + bool(self._round and client in self._round.clients)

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

    def _reject(self, node: int, incarnation: int, reason: str) -> None:
        self._context.send(Rejection(incarnation, reason), node)
        if incarnation == self._incarnations[node]:
            self._set_incarnation(node, incarnation + 1)

    def _take_contributions(
        self, node: int, queue: dict[int, Contribution], new_round: _Round
    ) -> None:
        holder = Holder(node, self._incarnations[node])
        cursor = self._chain.version.cursors.get(node, Cursor())
        if holder.incarnation < cursor.incarnation:
            self._reject(node, holder.incarnation, "a later incarnation was merged")
            return
        sequence = cursor.sequence if holder.incarnation == cursor.incarnation else 0
        for merged_sequence in [queued for queued in queue if queued <= sequence]:
            del queue[merged_sequence]
        while contribution := queue.pop(sequence := sequence + 1, None):
            if problem := self._find_problem(contribution, holder, new_round.clients):
                self._reject(node, holder.incarnation, problem)
                return
            new_round.contributions.append((node, contribution))
            new_round.clients.update(step.client for step in contribution.steps)

    def _find_problem(self, contribution: Contribution, holder: Holder, taken: set[str]) -> str:
        """Check the steps against the ledger. A node has one step per client in flight."""
        version = self._chain.version
        for step in contribution.steps:
            last_step_id = version.ledger.get(step.client, EMPTY_ENTRY).step_id
            record = version.clients.get(step.client)
            if step.step_id != last_step_id + 1 or step.client in taken:
                return f"step {step.step_id} of client {step.client!r} is a duplicate"
            if record is None or record.state != "active":
                return f"client {step.client!r} is not active"
            if not self._claims.is_allowed(step.client, holder):
                return f"another node holds the claim for client {step.client!r}"
        return ""

    def _finish_merge(self, current: _Round, result: MergeResult) -> None:
        if self._chain.record.epoch != self.epoch:
            return
        if result is None:
            for node, contribution in current.contributions:
                self._reject(node, contribution.incarnation, "the merged weights are not finite")
            self._round = None
            return
        candidate, version = result
        current.candidate = candidate
        gather_seconds = GATHER_TO_MERGE_RATIO * (self._context.now - current.started_at)
        self._gather_until = self._context.now + min(gather_seconds, MAX_GATHER_SECONDS)
        # A token bucket bounds the bytes written to each disk, whatever the tail's size.
        self._next_merge_at = (
            max(self._next_merge_at, self._context.now - WRITE_BURST_SECONDS)
            + len(candidate.encoded) / self._context.max_write_bytes_per_second
        )
        self._propose(current, candidate)
        self._chain.accept_proposal(self._chain.record, candidate, version)

    def _propose(self, current: _Round, candidate: Candidate) -> None:
        current.proposed_at = self._context.now
        cut_delay = max(0.0, self._next_merge_at - self._context.now) / 2
        synced_nodes = self._chain.get_synced_nodes(candidate)
        recipients = [peer for peer in self._context.peers if peer not in synced_nodes]
        self._context.send(Proposal(self._chain.record, candidate.encoded, cut_delay), *recipients)
