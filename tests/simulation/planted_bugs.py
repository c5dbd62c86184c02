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
from cutlayer.commit.epoch_recovery import EpochRecovery
from cutlayer.commit.read_barrier import ReadBarrier


@dataclass(frozen=True)
class PlantedBug:
    """`check` is the safety or liveness check that must report it."""

    owner: type
    method_name: str
    correct_source: str
    wrong_source: str
    check: str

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
        Chain,
        "accept_synced",
        ">= self._context.majority",
        ">= self._context.majority - 1",
        "acknowledged is committed",
    ),
    "skip-the-ledger-check": PlantedBug(
        Coordinator,
        "_find_problem",
        "step.step_id != last_step_id + 1 or step.client in taken",
        "False",
        "at most once",
    ),
    "skip-the-tombstone-check": PlantedBug(
        Coordinator, "_find_problem", 'record.state != "active"', "False", "tombstone"
    ),
    "no-epoch-raise-after-disk-loss": PlantedBug(
        Election,
        "_start_voting",
        "record.open_epoch > start.epoch",
        "True",
        "majority holds each version",
    ),
    "vote-before-the-raised-epoch-opens": PlantedBug(
        Election,
        "_start_voting",
        "record.open_epoch > start.epoch",
        "record.epoch > start.epoch",
        "a voter holds what it acknowledged",
    ),
    "vote-with-an-empty-disk": PlantedBug(
        Election,
        "_start_voting",
        "self.is_voting = chain.is_durable",
        "self.is_voting = True",
        "a voter holds what it acknowledged",
    ),
    "trust-a-copied-disk": PlantedBug(
        Chain,
        "__init__",
        "tip is not None and (",
        "tip is None or (",
        "majority holds each version",
    ),
    "trust-a-damaged-disk": PlantedBug(
        Chain,
        "__init__",
        "tip.number <= self.version.number",
        "True",
        "a voter holds what it acknowledged",
    ),
    "snapshot-lowers-the-tip": PlantedBug(
        Chain,
        "_write_snapshot_if_due",
        "not self.find_child(self._tip.digest)",
        "True",
        "a voter holds what it acknowledged",
    ),
    "acknowledge-after-a-promise": PlantedBug(
        Chain,
        "_acknowledge_proposal",
        "proposal.record != self.record",
        "False",
        "a new epoch includes every commit",
    ),
    "forget-promises-at-a-restart": PlantedBug(
        Election,
        "_start_voting",
        "self._swap(record)",
        "self._start_record = record if chain.is_intact else self._swap(record)",
        "a new epoch includes every commit",
    ),
    "count-a-promise-of-another-epoch": PlantedBug(
        EpochRecovery,
        "advance",
        "heartbeat.record == chain.record",
        "True",
        "a new epoch includes every commit",
    ),
    "count-the-promise-of-a-lost-disk": PlantedBug(
        EpochRecovery,
        "advance",
        "heartbeat.voting and ",
        "",
        "a new epoch includes every commit",
    ),
    "recover-from-a-minority": PlantedBug(
        EpochRecovery,
        "advance",
        "len(promises) < context.majority",
        "len(promises) < context.majority - 1",
        "a new epoch includes every commit",
    ),
    "recover-without-the-accepted-candidate": PlantedBug(
        EpochRecovery,
        "advance",
        "if not holders",
        "if True",
        "a new epoch includes every commit",
    ),
    "recover-without-copying-the-candidate": PlantedBug(
        EpochRecovery,
        "advance",
        ") >= context.majority",
        ") >= 0",
        "majority holds each version",
    ),
    "drop-candidates-when-an-epoch-is-granted": PlantedBug(
        Chain,
        "_is_ruled_out",
        "self.record.open_epoch",
        "self.record.epoch",
        "a new epoch includes every commit",
    ),
    "read-from-a-deposed-coordinator": PlantedBug(
        ReadBarrier,
        "advance",
        "self._chain.swap(record, finish)",
        "finish(record)",
        "linearizable read",
    ),
    "read-without-the-latest-proposal": PlantedBug(
        Coordinator,
        "answer_read",
        "if candidate else",
        "if False else",
        "linearizable read",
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
        "_decide",
        "not self._barrier.has_passed(request.read)",
        "version.number < request.min_version",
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
    "never-resend-a-proposal": PlantedBug(
        Coordinator,
        "advance",
        "now - current.proposed_at > PROPOSAL_RETRY_SECONDS",
        "False",
        "training resumes",
    ),
}
