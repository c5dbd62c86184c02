"""One node's commit protocol, without sockets, disks or clocks.

The driver passes each event to a method, and then carries out what `take_actions` returns, in
order. It calls `tick` every few milliseconds. Production and the simulation use the same code.
"""

import math
from collections.abc import Iterable, Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cutlayer.commit import connectivity, messages
from cutlayer.commit.actions import (
    Action,
    Context,
    MergeResult,
    Publish,
    Refuse,
    ReportDiscard,
    RunMerge,
    Swap,
    Write,
)
from cutlayer.commit.admission import Admission, AdmissionQuery
from cutlayer.commit.chain import Chain
from cutlayer.commit.contributor import Contributor
from cutlayer.commit.coordinator import Coordinator
from cutlayer.commit.election import HEARTBEAT_SECONDS, Election
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.slowness import LatencyMeter
from cutlayer.commit.status import CommitStatus
from cutlayer.protocol.errors import UnavailableError
from cutlayer.state.ledger import Step
from cutlayer.state.task_state import omit_below_level_3
from cutlayer.state.version import Candidate, Version

MAX_TICK_GAP_SECONDS = 0.2
MAX_PROPOSAL_COUNT = 10
MAX_IGNORED_RESEND_COUNT = 5
"""Both limits count resends, which a pause of this process does not add to."""
_CONTRIBUTION_PROBLEM = "its contributions do not reach the coordinator; check its link and MTU"


class CommitMachine:
    """`version` and `stored` come from the disk. `initial` is the commit log's first record.

    `unavailable_reason` is empty while the node accepts requests.
    """

    def __init__(
        self,
        context: Context,
        initial: CommitRecord,
        version: Version,
        stored: Iterable[Candidate],
        nonce: int,
    ) -> None:
        self.context = context
        self.chain = Chain(context, version, stored)
        self.chain.record = initial
        self.election = Election(context, self.chain)
        self.gauges: dict[str, float] = {}
        self.unavailable_reason = "this server is starting"
        self._latency_meter = LatencyMeter(context)
        self._contributor = Contributor(context, nonce)
        self._admission = Admission(context, self.chain)
        self._coordinator: Coordinator | None = None
        self._published: Version | None = None
        self._coordinator_seen_at: float | None = None
        self._included_at = context.now
        self._ticked_at = context.now
        self._heartbeat_at = context.now
        self._announced: object = None
        self._is_admission_stale = False
        self._max_proposal_count = MAX_PROPOSAL_COUNT
        self._may_lead_at = self._may_contribute_at = self._published_at = -math.inf
        self._ignored_epoch = 0
        self._unreached_coordinators: set[int] = set()
        self._version_found_at = context.now

    def set_time(self, now: float) -> None:
        """Pass the monotonic time in seconds before each event."""
        self.context.now = now

    def tick(self, is_log_ready: bool = True, may_lead: bool = True) -> None:
        """`is_log_ready` is False while this machine's etcd member may not vote.

        `may_lead` is False while a merge or an apply is overdue.
        """
        self._detect_lost_messages()
        self.election.may_lead = may_lead and self.context.now >= self._may_lead_at
        gap, self._ticked_at = self.context.now - self._ticked_at, self.context.now
        if gap > MAX_TICK_GAP_SECONDS:
            self._version_found_at = self.context.now
            self.election.discount_stall(gap - MAX_TICK_GAP_SECONDS)
        if self._coordinator and self._coordinator.is_stalled:
            self.election.leading_epoch = None
        if self._contributor.is_overdue(self.chain.version):
            self._reset_incarnation("the servers commit nothing; check their disks and etcd")
        self.election.tick(is_log_ready)
        numbers = {peer: heartbeat.number for peer, heartbeat in self.election.connected.items()}
        self.chain.fetch_missing(numbers)
        number = self.chain.version.number
        if (
            number >= self.chain.record.number
            or len(numbers) < len(self.context.peers)
            or any(each > number for each in numbers.values())
        ):
            self._version_found_at = self.context.now
        self._is_admission_stale = True

    def receive(self, sender: int, message: messages.Message) -> None:
        match message:
            case messages.Heartbeat():
                self.election.accept_heartbeat(sender, message)
                self._latency_meter.accept_latencies(sender, message.latencies)
            case messages.Proposal():
                self.context.run_computation(
                    partial(Candidate.decode, message.encoded_delta),
                    partial(self._accept_proposal, sender, message),
                )
            case messages.Committed():
                self.chain.learn_record(message.record)
            case messages.Fetch():
                self.chain.answer_fetch(sender, message)
            case messages.Transfer():
                self.chain.accept_transfer(message)
            case messages.Rejection():
                if message.incarnation == self._contributor.incarnation:
                    self._reset_incarnation(
                        "the coordinator rejected a contribution", message.reason
                    )
            case messages.ClaimGrant() | messages.ClaimRecall():
                self._admission.accept_claim_message(sender, message)
                self._is_admission_stale = True
            case messages.Contribution() if self._coordinator:
                self._coordinator.accept_contribution(sender, message)
            case messages.FlushNotice() if self._coordinator:
                self._coordinator.expect_contribution(sender, message.sequence)
            case messages.Synced() if self._coordinator:
                self._coordinator.accept_synced(sender, message.digest)
            case messages.ClaimRequest() | messages.ClaimRelease() if self._coordinator:
                live_nodes = {self.context.index, *self.election.connected}
                self._coordinator.accept_claim_message(sender, message, live_nodes)

    def finish_write(self, write: Write) -> None:
        self._latency_meter.finish_write()
        self.chain.finish_write(write)

    def finish_swap(self, swap: Swap, result: CommitRecord | None) -> None:
        if result is not None:
            if result.number < swap.known_number:
                self.chain.alarm = (
                    f"the commit log names version {result.number}, "
                    f"but version {swap.known_number} was committed"
                )
            self.chain.learn_record(result)
        swap.on_result(result)
        self._is_admission_stale = True

    def finish_merge(self, merge: RunMerge, result: MergeResult) -> None:
        merge.on_result(result)

    def finish_apply(self, result: Version) -> None:
        self.chain.finish_apply(result)

    def add_request(self, request: AdmissionQuery) -> None:
        """Ask for admission. The answer is AllowTraining, AllowRead or Refuse."""
        if not self._refuse_if_unavailable(request.request_id):
            self._admission.add_request(request)

    def add_steps(self, steps: Mapping[int, Step], slot: NDArray[np.float32], replica: int) -> None:
        """Contribute admitted steps, by request ID. `slot` holds the sum of their gradients.

        Publish or Refuse follows for each. A sum cannot be split up, so a replica's steps must
        be withdrawn all together.
        """
        level = self.chain.version.feature_level
        admitted = {
            request_id: replace(step, admitted_version=omit_below_level_3(number, level))
            for request_id, step in steps.items()
            if (number := self._admission.mark_computed(request_id)) is not None
        }
        if admitted:
            assert len(admitted) == len(steps), "only some steps of a slot were withdrawn"
            self._contributor.add_steps(admitted, slot, replica)

    def abandon_step(self, request_id: int) -> None:
        """Withdraw an admitted step that has not entered a contribution."""
        if self._admission.mark_computed(request_id) is not None:
            self._admission.finish_step(request_id)

    def add_command(self, request_id: int, command: messages.Command) -> None:
        """Contribute a command. Publish or Refuse follows."""
        if not self._refuse_if_unavailable(request_id):
            self._contributor.add_command(request_id, command)

    def retire(self) -> None:
        self.election.retire()

    def get_status(self) -> CommitStatus:
        return CommitStatus(
            unavailable_reason=self.unavailable_reason,
            has_alarm=bool(self._get_alarm()),
            coordinator=self.election.coordinator,
            heartbeats=self.election.heartbeats | {self.context.index: self.create_heartbeat()},
            live_peers=self.election.list_live_peers(),
            connected_peers=tuple(self.election.connected),
            slow_servers=self.election.handover.slow_servers,
            successor=self.election.handover.successor,
            contribution_problem=_CONTRIBUTION_PROBLEM if self._is_ignored else "",
            stall_problem=self._find_stall_problem(),
        )

    def take_actions(self) -> list[Action]:
        context = self.context
        self._advance_state()
        while context.own_messages:
            self.receive(context.index, context.own_messages.pop(0))
            self._advance_state()
        actions, context.actions = context.actions, []
        for action in actions:
            if isinstance(action, Write):
                self._latency_meter.start_write()
        return actions

    def create_heartbeat(self) -> messages.Heartbeat:
        return messages.Heartbeat(
            record=self.chain.record,
            number=self.chain.version.number,
            digest=self.chain.version.digest,
            live_peers=self.election.list_live_peers(),
            voting=self.election.is_voting and not self.chain.alarm,
            leading_epoch=self.election.leading_epoch,
            has_coordinator=self.election.coordinator is not None,
            available=not self.unavailable_reason,
            gauges=self.gauges | self._create_connectivity_gauges(),
            latencies=self._latency_meter.get_latencies(),
        )

    @property
    def _is_ignored(self) -> bool:
        """The fault may have been the coordinator's, so a new epoch ends this state."""
        is_same_epoch = self._ignored_epoch == self.chain.record.epoch
        return is_same_epoch and self.context.now < self._may_contribute_at

    def _create_connectivity_gauges(self) -> dict[str, float]:
        idle_seconds = self._coordinator.idle_seconds if self._coordinator else 0.0
        max_idle_seconds = MAX_IGNORED_RESEND_COUNT * self.context.timeouts.resend
        resend_count = self._contributor.resend_count
        flags = {
            connectivity.IDLE_GAUGE: idle_seconds > max_idle_seconds,
            connectivity.RESENDING_GAUGE: resend_count >= MAX_IGNORED_RESEND_COUNT,
            connectivity.IGNORED_GAUGE: self._is_ignored,
            connectivity.MINORITY_GAUGE: not self.election.has_majority,
            connectivity.PARTITIONED_GAUGE: self.election.is_partitioned,
        }
        return {name: 1.0 for name, is_set in flags.items() if is_set}

    def _detect_lost_messages(self) -> None:
        """Heartbeats are small, so they can pass a link that proposals and contributions do not."""
        now, timeouts, coordinator = self.context.now, self.context.timeouts, self._coordinator
        is_replaceable = self.context.server_count > self.context.majority
        if coordinator and coordinator.unanswered_proposal_count > self._max_proposal_count:
            # Every round may be this slow, and one of them must end.
            self._max_proposal_count *= 2
            self._may_lead_at = now + is_replaceable * 2 * timeouts.failover
        # If a handover did not help, the fault is this node's.
        is_own_fault = False
        if self._contributor.resend_count >= MAX_IGNORED_RESEND_COUNT:
            for index, heartbeat in self.election.connected.items():
                if connectivity.IDLE_GAUGE in heartbeat.gauges:
                    self._unreached_coordinators.add(index)
                    is_own_fault = len(self._unreached_coordinators) > 1
        if is_own_fault or self._contributor.ignored_resend_count >= MAX_IGNORED_RESEND_COUNT:
            self._may_contribute_at = now + 2 * timeouts.commit
            self._ignored_epoch = self.chain.record.epoch
            self._reset_incarnation(f"this server timed out, because {_CONTRIBUTION_PROBLEM}")

    def _find_stall_problem(self) -> str:
        timeout = self.context.timeouts.commit
        if (seconds := self._latency_meter.pending_write_seconds) > timeout:
            return f"its disk has not finished a write for {seconds:.0f} s"
        if self._coordinator and (seconds := self._coordinator.round_seconds) > timeout:
            return f"no majority has stored its next version for {seconds:.0f} s"
        return ""

    def _get_alarm(self) -> str:
        """Unlike the chain's alarm, that of a missing version ends once a peer supplies it."""
        is_missing = self._ticked_at - self._version_found_at > self.context.timeouts.commit
        if is_missing and not self.chain.alarm:
            return f"no server has the committed version {self.chain.version.number + 1}"
        return self.chain.alarm

    def _accept_proposal(
        self, sender: int, message: messages.Proposal, candidate: Candidate
    ) -> None:
        self._contributor.observe_proposal(candidate.delta, message.flush_delay)
        self.chain.accept_proposal(sender, candidate)

    def _refuse_if_unavailable(self, request_id: int) -> bool:
        if self.unavailable_reason:
            error = UnavailableError(f"not applied: {self.unavailable_reason}")
            self.context.actions.append(Refuse(request_id, error))
        return bool(self.unavailable_reason)

    def _advance_state(self) -> None:
        epoch, coordinator = self.chain.record.epoch, self.election.coordinator
        if coordinator != self.context.index:
            self._coordinator = None
        elif self._coordinator is None or self._coordinator.epoch != epoch:
            self._coordinator = Coordinator(self.context, self.chain, epoch)
        if self._coordinator:
            self._coordinator.advance()
        if self._published is not self.chain.version:
            self._publish_version()
        self.unavailable_reason = self._find_unavailable_reason(coordinator)
        if self.unavailable_reason:
            self._admission.refuse_waiting(self.unavailable_reason)
            if self._contributor.has_work or self._admission.has_work:
                self._reset_incarnation(self.unavailable_reason)
        self._send_heartbeat_if_due(coordinator)
        if coordinator is not None and not self.unavailable_reason:
            self._admission.set_session(coordinator, epoch, self._contributor.incarnation)
            self._contributor.resend_if_due(coordinator, epoch)
            # The coordinator's own contribution does not travel, so it is flushed last.
            is_deferred = self._coordinator and not self._coordinator.is_idle
            if not is_deferred or self._contributor.is_urgent:
                self._contributor.flush_if_due(coordinator)
        is_flushing = self._contributor.is_encoding or self.context.own_messages
        if self._coordinator and self._coordinator.is_idle and not is_flushing:
            self._coordinator.start_round()
        if self._is_admission_stale:
            self._is_admission_stale = False
            self._admission.advance()

    def _publish_version(self) -> None:
        version = self._published = self.chain.version
        if self.context.now < self._published_at + self.context.timeouts.resend:
            self._max_proposal_count = MAX_PROPOSAL_COUNT  # Rounds are no longer slow.
        self._version_found_at = self._published_at = self.context.now
        if request_ids := self._contributor.take_merged(version):
            self._unreached_coordinators.clear()
        self.context.actions.append(Publish(version, tuple(request_ids)))
        for request_id in request_ids:
            self._admission.finish_step(request_id)
        if self._contributor.is_superseded(version):
            self._reset_incarnation("this server restarted")
        self._is_admission_stale = True

    def _reset_incarnation(self, reason: str, detail: str = "") -> None:
        """Clients are told `reason`. `detail` may name a client, so it is only logged."""
        self._admission.reset(reason)
        self._contributor.reset(self.chain.version, reason)
        self.context.actions.append(ReportDiscard(f"{reason}: {detail}" if detail else reason))

    def _find_unavailable_reason(self, coordinator: int | None) -> str:
        if alarm := self._get_alarm():
            return f"ALARM: committed state is missing: {alarm}"
        if self.election.is_retired:
            return "this server is shutting down"
        if not self.election.is_voting:
            return "this server is starting: it needs a majority and the latest version"
        if not self.election.has_majority:
            return (
                f"this server reaches fewer than the majority of {self.context.majority} "
                f"of {self.context.server_count} servers"
            )
        if self.chain.lag_seconds > self.context.timeouts.lag:
            return "this server is catching up"
        if coordinator is not None:
            self._coordinator_seen_at = self.context.now
        # Requests wait out a failover instead of being refused.
        seen_at = self._coordinator_seen_at
        peers = self.election.connected.values()
        if coordinator is not None or not any(peer.has_coordinator for peer in peers):
            self._included_at = self.context.now
        elif self.context.now - self._included_at > self.context.timeouts.exclusion:
            return "this server does not reach the coordinator that its peers have"
        if seen_at is None or self.context.now - seen_at > self.context.timeouts.failover:
            return "this server reaches no coordinator"
        return ""

    def _send_heartbeat_if_due(self, coordinator: int | None) -> None:
        state = (coordinator, self.election.is_voting, self.unavailable_reason)
        if self.context.now >= self._heartbeat_at or state != self._announced:
            self._announced = state
            self._heartbeat_at = self.context.now + HEARTBEAT_SECONDS
            heartbeat = self.create_heartbeat()
            self.context.send(heartbeat, *self.context.peers)
            self.election.compare_servers(heartbeat)
