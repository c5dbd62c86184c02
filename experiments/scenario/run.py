"""A finished run, loaded from its files. Outages are taken from observations, not the timeline."""

import itertools
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from cutlayer.bench.history.events import (
    Digest,
    Fault,
    FinalEntry,
    History,
    Participant,
    Phase,
    ServerUsage,
    StepCall,
    read_events,
)
from cutlayer.bench.history.summary import Steps
from cutlayer.protocol.errors import ConfigurationError
from experiments.scenario.monitor import USAGE_INTERVAL_SECONDS
from experiments.scenario.observations import Leave, StatusSample, read_observations
from experiments.scenario.timeline import Group, Timeline

# A server died at some time between its last sample and the next one that was due.
OUTAGE_UNCERTAINTY_SECONDS = 2 * USAGE_INTERVAL_SECONDS


class Run:
    """Every history and observation file below `directory`."""

    def __init__(self, directory: Path) -> None:
        self.observations = History(read_observations(sorted(directory.rglob("*.observations"))))
        if len(timelines := self.observations.select(Timeline)) != 1:
            raise ConfigurationError(
                f"{directory} has the output of {len(timelines)} monitors; expected 1"
            )
        self.timeline = timelines[0]
        self.statuses = self.observations.select(StatusSample)
        self.faults = find_outages(self.observations.select(ServerUsage), self.statuses)
        erased_counts = {each.client: each.sample_count for each in self.observations.select(Leave)}
        self.final_entries = [
            replace(entry, sample_count=erased_counts.get(entry.client, entry.sample_count))
            for entry in self.observations.select(FinalEntry)
        ]
        self._clients = History(read_events(sorted(directory.rglob("*.history"))))
        self.group_steps = {
            group: Steps(self.select_history(group))
            for group in dict.fromkeys(member.group for member in self.timeline.list_members())
        }

    def select_history(self, *groups: Group) -> History:
        """Return the checker's input for `groups`, or for all clients.

        A client whose history is missing stays a participant, so its steps count as violations.
        """
        recorded = {each.name: each for each in self._clients.select(Participant)}
        participants = {
            member.name: recorded.get(member.name, Participant(member.name, member.index))
            for member in self.timeline.list_members(*groups)
        }
        return History(
            [
                Phase(0, self.timeline.start_at, self.timeline.get_time("end")),
                *participants.values(),
                *(call for call in self._clients.select(StepCall) if call.client in participants),
                *self.final_entries,
                *self.faults,
                *(
                    Digest("status", server.version, server.digest)
                    for status in self.statuses
                    for server in status.servers
                    if server.digest
                ),
            ]
        )


def find_outages(usages: Sequence[ServerUsage], statuses: Sequence[StatusSample]) -> list[Fault]:
    """Return one fault for each set of servers that were down together and then restarted."""
    gaps = sorted(
        (old.time + OUTAGE_UNCERTAINTY_SECONDS, new.time - new.uptime_seconds, old.index)
        for old, new in itertools.pairwise(sorted(usages, key=lambda u: (u.index, u.time)))
        if old.index == new.index and new.time - new.uptime_seconds > old.time
    )
    outages: list[tuple[float, float, tuple[int, ...]]] = []
    for started_at, finished_at, index in gaps:
        indexes: tuple[int, ...] = ()
        if outages and started_at < outages[-1][1]:
            _, first_restart_at, indexes = outages.pop()
            finished_at = min(finished_at, first_restart_at)
        outages.append((started_at, finished_at, tuple(sorted((*indexes, index)))))
    return [_describe_outage(*outage, statuses) for outage in outages]


def _describe_outage(
    started_at: float,
    finished_at: float,
    indexes: tuple[int, ...],
    statuses: Sequence[StatusSample],
) -> Fault:
    earlier = [s for s in statuses if s.time < started_at - OUTAGE_UNCERTAINTY_SECONDS]
    has_coordinator = any(s.servers[i].coordinator for s in earlier[-1:] for i in indexes)
    recovery_times = (
        status.time - finished_at
        for status in statuses
        if status.time > finished_at and all(server.healthy for server in status.servers)
    )
    return Fault(
        kind="power loss",
        servers=indexes,
        started_at=started_at,
        finished_at=finished_at,
        recovery_seconds=next(recovery_times, None),
        has_majority=2 * len(indexes) < len(statuses[0].servers),
        detail="with the coordinator" if has_coordinator else "without the coordinator",
    )
