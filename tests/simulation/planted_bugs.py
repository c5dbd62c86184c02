"""Bugs that the simulation must catch. Each replaces one expression of the production source."""

import inspect
import sys
import textwrap
from dataclasses import dataclass
from unittest import mock

from cutlayer.commit.admission import Admission
from cutlayer.commit.chain import Chain
from cutlayer.commit.contributor import Contributor
from cutlayer.commit.coordinator import Coordinator
from cutlayer.commit.election import Election
from cutlayer.commit.machine import CommitMachine
from cutlayer.server.node.replication.relay import Relay
from tests.simulation.world import World


@dataclass(frozen=True)
class PlantedBug:
    """`check` is the safety or liveness check that must report it."""

    owner: type
    method_name: str
    correct_source: str
    wrong_source: str
    check: str

    def create_world(self, seed):
        changes_clients = self.check == "admission is current"
        return World(seed, uses_relay=self.owner is Relay, changes_clients=changes_clients)

    def plant(self):
        source = textwrap.dedent(inspect.getsource(getattr(self.owner, self.method_name)))
        assert source.count(self.correct_source) == 1, f"{self} does not match the source"
        namespace = {}
        module = sys.modules[self.owner.__module__]
        exec(source.replace(self.correct_source, self.wrong_source), vars(module), namespace)
        return mock.patch.object(self.owner, self.method_name, namespace[self.method_name])


PLANTED_BUGS = {
    "acknowledge-before-fsync": PlantedBug(
        Chain,
        "_acknowledge_proposal",
        "digest in self._synced",
        "True",
        "majority holds each version",
    ),
    "commit-with-a-minority": PlantedBug(
        Coordinator,
        "advance",
        ">= self._context.majority",
        ">= self._context.majority - 1",
        "majority holds each version",
    ),
    "skip-the-ledger-check": PlantedBug(
        Coordinator,
        "_find_rejection_reason",
        "step.step_id != last_step_ids.get(step.client, entry.step_id) + 1",
        "False",
        "at most once",
    ),
    "skip-the-tombstone-check": PlantedBug(
        Coordinator, "_find_rejection_reason", 'record.state != "active"', "False", "tombstone"
    ),
    "skip-the-admission-check": PlantedBug(
        Coordinator,
        "_find_rejection_reason",
        "is_admission_outdated(step, version)",
        "False",
        "admission is current",
    ),
    "stamp-a-step-when-it-is-computed": PlantedBug(
        CommitMachine,
        "add_steps",
        "omit_below_level_3(number, level)",
        "self.chain.version.number",
        "admission is current",
    ),
    "no-epoch-raise-after-disk-loss": PlantedBug(
        Election,
        "_start_voting",
        "record.epoch > self._start_epoch",
        "record.epoch >= max(1, self._start_epoch)",
        "majority holds each version",
    ),
    "vote-with-an-empty-disk": PlantedBug(
        Election,
        "_start_voting",
        ">= self._start_number",
        ">= -1",
        "majority holds each version",
    ),
    "snapshot-deletes-candidates": PlantedBug(
        Chain,
        "_write_snapshot_if_due",
        "frozenset(self._candidates)",
        "frozenset()",
        "majority holds each version",
    ),
    "read-without-a-barrier": PlantedBug(
        Admission,
        "_decide_admission",
        "request.read_number is None or version.number < request.read_number",
        "version.number < request.min_version",
        "linearizable read",
    ),
    "read-from-the-known-record": PlantedBug(
        Admission,
        "_start_read",
        "self._chain.swap(self._chain.record, finish)",
        "finish(self._chain.record)",
        "linearizable read",
    ),
    "report-an-unknown-outcome-as-not-applied": PlantedBug(
        Contributor, "reset", "OutcomeUnknownError(", "UnavailableError(", "refused is not applied"
    ),
    "acknowledge-another-incarnation": PlantedBug(
        Contributor,
        "take_merged",
        "cursor.incarnation == self.incarnation",
        "True",
        "acknowledged is committed",
    ),
    "no-deadline-for-a-contribution": PlantedBug(
        Contributor, "is_overdue", "if not self.has_work", "if True", "every request is answered"
    ),
    "continue-the-window-of-another-stream": PlantedBug(
        Admission,
        "_follows_pending_steps",
        "last_step == (request.previous_request_id, request.step_id - 1)",
        "last_step is not None and last_step[1] >= request.step_id - 1 > 0",
        "steps of a window are consecutive",
    ),
    "keep-a-window-after-a-reset": PlantedBug(
        Admission, "reset", "self._pending_steps.clear()", "pass", "training resumes"
    ),
    "admit-steps-without-a-majority": PlantedBug(
        CommitMachine,
        "_advance_state",
        "self._find_unavailable_reason(coordinator)",
        '""',
        "no gradient without a majority",
    ),
    "flush-only-after-a-proposal": PlantedBug(
        Contributor,
        "take_merged",
        "self._proposed_sequence = max(self._proposed_sequence, cursor.sequence)",
        "pass",
        "training resumes",
    ),
    "count-a-repeated-piece": PlantedBug(
        Relay,
        "_accept_piece",
        "piece.index in assembly.missing_indices:\n"
        "        assembly.missing_indices.remove(piece.index)",
        "assembly.missing_indices:\n        assembly.missing_indices.pop()",
        "relayed frames are intact",
    ),
    "never-resend-a-proposal": PlantedBug(
        Coordinator,
        "advance",
        "now - current.proposed_at > self._context.timeouts.resend",
        "False",
        "training resumes",
    ),
}
