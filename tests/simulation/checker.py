"""The safety checks. They see the register, every disk and every answer."""

import math

from cutlayer.commit.actions import AllowRead, Publish
from cutlayer.protocol import errors
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.registry import Invite
from tests.simulation.model import CLIENT_NAMES, MAX_STEP_COUNT, get_counts


class ViolationError(AssertionError):
    """`check` names the property that does not hold."""

    def __init__(self, check, detail):
        super().__init__(f"{check}: {detail}")
        self.check = check


def require(condition, check, detail):
    if not condition:
        raise ViolationError(check, detail)


class Checker:
    def __init__(self, world):
        self.history = [world.first_version]
        self.refusal_due_at = math.inf
        self._world = world
        self._candidates = {}
        self._admitted_numbers = {}
        self._merged_at = {}
        self._payloads = {}
        self._refused_ids = set()

    def add_candidate(self, candidate, version, contributions):
        steps = [step for _, contribution in contributions for step in contribution.steps]
        self._candidates[candidate.digest] = (candidate, version, steps)

    def check_swap(self, previous, record):
        """P1, P2 and P9 at the instant of a commit."""
        require(record.epoch >= previous.epoch, "monotonic", f"{record} follows {previous}")
        if record.digest == previous.digest:
            return
        parent = self.history[-1]
        candidate, version, steps = self._candidates[record.digest]
        is_child = candidate.delta.parent == parent.digest and record.number == len(self.history)
        require(is_child, "one digest per number", f"{record} follows {previous}")
        self.history.append(version)
        for client in CLIENT_NAMES:
            entry = version.ledger.get(client, EMPTY_ENTRY)
            counts = get_counts(version, client)
            expected_counts = (b"\1" * entry.step_id).ljust(MAX_STEP_COUNT, b"\0")
            require(counts == expected_counts, "at most once", f"{client} has {list(counts)}")
        for step in steps:
            require(parent.clients[step.client].state == "active", "tombstone", step)
            is_current = (
                self._admitted_numbers[step.time] >= parent.clients[step.client].changed_version
            )
            require(is_current or parent.feature_level < 3, "admission is current", step)
            self._merged_at[step.time] = version.number
            self._payloads[step.client, step.step_id] = step.digest
        self._world.statistics["steps behind another of their round"] += len(steps) - len(
            {step.client for step in steps}
        )
        for request_id in candidate.delta.invitations:
            self._merged_at[int(request_id)] = version.number
        merged_ids = self._refused_ids & self._merged_at.keys()
        require(not merged_ids, "refused is not applied", f"requests {merged_ids} were merged")
        self.check_durability()

    def check_durability(self):
        """P2: the latest version survives any further minority of lost disks."""
        servers, version = self._world.servers, self.history[-1]
        holders = [
            server.index
            for server in servers
            if server.has_lost_disk or server.disk.durable.holds(version)
        ]
        detail = f"version {version.number} is on, or was lost with, the disks {holders}"
        require(len(holders) > len(servers) // 2, "majority holds each version", detail)

    def check_process(self, server, process):
        machine = process.machine
        require(not machine.chain.alarm, "no alarm", machine.chain.alarm)
        if server.has_lost_disk and machine.election.is_voting:
            server.has_lost_disk = False
            self.check_durability()

    def check_publication(self, process, version):
        """P4 and P9: a node shows committed versions only, whole and in order."""
        self._require_committed(version)
        detail = f"node {process.index} went back to version {version.number}"
        require(version.number >= process.published_number, "monotonic", detail)
        process.published_number = version.number

    def check_admission(self, process, attempt, version):
        self._require_committed(version)
        self._admitted_numbers[attempt.request_id] = version.number
        detail = f"{attempt} trains on version {version.number}"
        require(version.number >= attempt.min_version, "monotonic", detail)
        require(version.clients[attempt.client].state == "active", "tombstone", attempt)
        is_next = version.ledger.get(attempt.client, EMPTY_ENTRY).step_id == attempt.step_id - 1
        is_chained = attempt.previous and attempt.previous.request_id in process.attempts
        require(is_next or is_chained, "steps of a window are consecutive", attempt)
        require(self._world.now < self.refusal_due_at, "no gradient without a majority", attempt)

    def check_answer(self, attempt, answer):
        require(attempt is not None, "one answer", answer)
        if isinstance(answer, Publish):
            self._check_acknowledgement(attempt, answer.version)
        elif isinstance(answer, AllowRead):
            self._check_read(attempt, answer.version)
        elif not isinstance(answer.error, errors.OutcomeUnknownError):
            self._check_refusal(attempt, answer.error)

    def _check_acknowledgement(self, attempt, version):
        if attempt.command and not isinstance(attempt.command, Invite):
            record = version.clients[attempt.command.name]
            is_applied = record.state == "left" or (
                attempt.command.state != "left" and record.changed_version > attempt.arrival_number
            )
        else:
            is_applied = self._is_merged(attempt.request_id, version)
        require(is_applied, "acknowledged is committed", attempt)
        for request_id in attempt.earlier_local_steps:
            is_merged = self._is_merged(request_id, version)
            require(is_merged, "gradient uses committed steps", f"{attempt} follows {request_id}")

    def _check_read(self, attempt, version):
        self._require_committed(version)
        is_fresh = version.number >= max(attempt.arrival_number, attempt.min_version)
        require(is_fresh, "linearizable read", f"{attempt} read version {version.number}")
        require(version.clients[attempt.client].state == "active", "tombstone", attempt)
        require(self._includes_step(version, attempt), "acknowledged is committed", attempt)
        payload = self._payloads.get((attempt.client, attempt.step_id), attempt.digest)
        require(attempt.digest == payload, "duplicate has the same payload", attempt)

    def _check_refusal(self, attempt, error):
        self._refused_ids.add(attempt.request_id)
        require(attempt.request_id not in self._merged_at, "refused is not applied", attempt)
        if isinstance(error, errors.AuthenticationError):
            versions = self.history[attempt.arrival_number :]
            is_justified = any(each.clients[attempt.client].state != "active" for each in versions)
        elif isinstance(error, errors.StepGapError):
            is_justified = attempt.previous and attempt.previous.has_failed
        elif type(error) is errors.StepConflictError:
            payload = self._payloads.get((attempt.client, attempt.step_id), attempt.digest)
            is_justified = payload != attempt.digest
        else:
            is_justified = isinstance(error, errors.UnavailableError)
        require(is_justified, "final errors are true", f"{attempt} got {error!r}")

    def _require_committed(self, version):
        is_committed = version.number < len(self.history)
        require(is_committed, "acknowledged is committed", f"version {version.number} is not")
        is_same = version == self.history[version.number]
        require(is_same, "one digest per number", f"version {version.number} differs")

    def _is_merged(self, request_id, version):
        return self._merged_at.get(request_id, version.number + 1) <= version.number

    def _includes_step(self, version, attempt):
        return version.ledger.get(attempt.client, EMPTY_ENTRY).step_id >= attempt.step_id
