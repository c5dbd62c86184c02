"""The scenario's timeline, and its report on hand-built runs."""

from collections import Counter

import pytest
from msgspec.structs import replace

from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import (
    FinalEntry,
    Participant,
    ServerUsage,
    StepCall,
    write_history,
)
from cutlayer.protocol.api import ServerStatus
from experiments.scenario.observations import Leave, StatusSample, open_observer, read_observations
from experiments.scenario.run import Run
from experiments.scenario.timeline import EVENTS, Timeline

TIMELINE = Timeline(client_count=10, duration_seconds=100, peak_rate=400, start_at=0)
# The seconds in which each server runs. Server 0 is down alone, and later 1 and 2 together.
UPTIMES = {0: [(0, 20), (30, 100)], 1: [(0, 60), (70, 100)], 2: [(0, 61), (71, 100)]}


def write_run(directory, *, step_time=5.0, ledger_sample_count=32):
    """Write a run in which every client has one step at `step_time`."""
    with open_observer(directory, "monitor") as observe:
        observe(TIMELINE)
        for second in range(100):
            servers = []
            for index, intervals in UPTIMES.items():
                starts = [start for start, end in intervals if start <= second < end]
                servers.append(ServerStatus(f"s{index}", bool(starts), index == 0, 1, "a", 0, {}))
                for start in starts:
                    observe(ServerUsage(index, second, second - start, 0, 0, 0, 0, 0))
            observe(StatusSample(second, True, tuple(servers), {}))
        for member in TIMELINE.list_members():
            call = StepCall(member.name, 0, 32, step_time, step_time + 1, 0, step_id=1, version=1)
            participant = Participant(member.name, member.index)
            write_history(directory / f"{member.name}.history", [participant, call])
            entry = FinalEntry(member.name, 1, ledger_sample_count)
            if member.group == "leaver":
                observe(Leave(member.name, ledger_sample_count, 25, 26))
                entry = replace(entry, sample_count=0)
            observe(entry)


def count_violations(directory):
    return Counter(each.promise for each in check_history(Run(directory).select_history()))


@pytest.mark.parametrize("client_count", [10, 11, 37, 100, 1000])
def test_every_group_has_members_and_client_count_clients_remain(client_count):
    members = replace(TIMELINE, client_count=client_count).list_members()
    counts = Counter(member.group for member in members)
    assert len(counts) == 8
    assert len(members) - counts["leaver"] == client_count
    assert [member.index for member in members] == list(range(len(members)))


def test_full_size_offers_the_peak_rate_from_400_clients():
    timeline = Timeline(1000, 840, 20_000, 0)
    members = timeline.list_members("region", "slow", "delayed", "lossy", "steady")
    assert len(members) == 400
    assert sum(member.rate for member in members) == pytest.approx(20_000, rel=0.01)
    times = list(map(timeline.get_time, EVENTS))
    assert times == sorted(times)


def test_outages_come_from_the_gaps_in_the_usage_samples(tmp_path):
    write_run(tmp_path)
    assert [
        (fault.servers, fault.started_at, fault.finished_at, fault.has_majority, fault.detail)
        for fault in Run(tmp_path).faults
    ] == [
        ((0,), 21, 30, True, "with the coordinator"),
        ((1, 2), 62, 70, False, "without the coordinator"),
    ]
    assert not count_violations(tmp_path)


def test_acknowledgement_without_a_majority_is_a_violation(tmp_path):
    write_run(tmp_path, step_time=65.0)
    assert count_violations(tmp_path) == {"P8": 11}


def test_batch_applied_twice_is_a_violation_for_leavers_too(tmp_path):
    write_run(tmp_path, ledger_sample_count=64)
    assert count_violations(tmp_path) == {"P1": 11}


def test_missing_history_is_a_violation(tmp_path):
    write_run(tmp_path)
    (tmp_path / "region-0.history").unlink()
    assert set(count_violations(tmp_path)) == {"P1"}


def test_unterminated_last_observation_is_ignored(tmp_path):
    with open_observer(tmp_path, "monitor") as observe:
        observe(TIMELINE)
    path = tmp_path / "monitor.observations"
    path.write_bytes(path.read_bytes() + b'{"type":"Ser')
    assert list(read_observations([path])) == [TIMELINE]
