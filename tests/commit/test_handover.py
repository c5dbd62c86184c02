"""The coordinator's role leaves a slow server. Every request of every scenario must commit."""

import itertools

import pytest

from cutlayer.commit.actions import Publish, ReportDiscard
from cutlayer.commit.messages import Synced
from cutlayer.commit.slowness import ROW_SECONDS_GAUGE, STALL_GAUGE, STEP_SECONDS_GAUGE, StallMeter
from cutlayer.state.registry import SetClientState
from tests.commit.scripted_cluster import ScriptedCluster


def slow_down_link(cluster, index):
    cluster.get_delay = lambda sender, recipient: 0.02 * (sender == index)


def slow_down_disk(cluster, index):
    cluster.write_seconds[index] = 0.5


def slow_down_cpu(cluster, index, row_factor=3, step_factor=3):
    for each, machine in enumerate(cluster.machines):
        machine.gauges[ROW_SECONDS_GAUGE] = 0.001 * (row_factor if each == index else 1)
        machine.gauges[STEP_SECONDS_GAUGE] = 0.03 * (step_factor if each == index else 1)


def stall_process(cluster, index, delays=(0.06, 0.0, 0.0) * 14):
    """`delays` are those of timers that are 0.1 s apart."""
    meter = StallMeter()
    for number, delay in enumerate(delays):
        meter.add_delay(delay, 0.1 * number)
    cluster.machines[index].gauges[STALL_GAUGE] = meter.get_fraction()


def commit_for(cluster, seconds):
    """Commit through each node in turn. Return the delays of the coordinator's changes."""
    started_at, change_delays = cluster.now, []
    for index in itertools.cycle(cluster.running):
        coordinator = cluster.coordinator
        request_id = cluster.submit_command(index, SetClientState("b", "active", cluster.now))
        assert isinstance(cluster.wait_for_answer(request_id), Publish)
        cluster.run_for(0.1)
        if cluster.coordinator != coordinator:
            change_delays.append(cluster.now - started_at)
        if cluster.now >= started_at + seconds:
            break
    assert not any(isinstance(action, ReportDiscard) for _, action in cluster.performed_actions)
    return change_delays


@pytest.mark.parametrize("is_coordinator", [True, False])
@pytest.mark.parametrize(
    ("slow_down", "reason"),
    [
        (slow_down_link, "round trip"),
        (slow_down_disk, "disk"),
        (slow_down_cpu, "computing"),
        (stall_process, "waiting for a CPU"),
    ],
)
def test_slow_server_is_named_and_does_not_coordinate(slow_down, reason, is_coordinator):
    cluster = ScriptedCluster()
    commit_for(cluster, 2)
    slow_index = cluster.coordinator if is_coordinator else cluster.followers[0]
    slow_down(cluster, slow_index)
    assert len(commit_for(cluster, 5)) == is_coordinator
    assert commit_for(cluster, 10) == []
    for index in cluster.running:
        slow_servers = cluster.get_status(index).slow_servers
        assert list(slow_servers) == [slow_index]
        assert reason in slow_servers[slow_index].reason


def test_fastest_server_succeeds_and_keeps_the_role_after_the_recovery():
    cluster = ScriptedCluster(5)
    *others, fastest = cluster.followers
    cluster.write_seconds = dict.fromkeys(others, 0.03) | {fastest: 0.01}
    slow_down_link(cluster, cluster.coordinator)
    commit_for(cluster, 5)
    assert cluster.coordinator == fastest
    slow_down_link(cluster, None)
    assert commit_for(cluster, 10) == []
    assert not cluster.get_status(0).slow_servers


def test_steps_of_the_interrupted_round_commit_once():
    cluster = ScriptedCluster()
    slow_index = cluster.coordinator
    slow_down_cpu(cluster, slow_index)
    cluster.should_hold = lambda _, to, message: to == slow_index and isinstance(message, Synced)
    request_ids = [cluster.train_step(index, client, 1) for index, client in enumerate("abc")]
    for request_id in request_ids:
        assert isinstance(cluster.wait_for_answer(request_id), Publish)
    assert cluster.coordinator != slow_index
    assert [cluster.get_counts(client, 1) for client in "abc"] == [[1]] * 3


def test_short_delays_move_nothing():
    cluster = ScriptedCluster()
    index = cluster.coordinator
    cluster.get_delay = lambda sender, _: 0.1 * (sender == index and cluster.now % 5 > 3.5)
    assert commit_for(cluster, 20) == []


@pytest.mark.parametrize(("row_factor", "step_factor"), [(1.6, 1.6), (4, 0.5), (0.8, 4)])
def test_unequal_machines_and_batch_sizes_move_nothing(row_factor, step_factor):
    cluster = ScriptedCluster()
    slow_down_cpu(cluster, cluster.coordinator, row_factor, step_factor)
    assert commit_for(cluster, 5) == []


@pytest.mark.parametrize("delays", [[3.0], [0.015] * 40, [0.06] * 40 + [0.0] * 41])
def test_one_pause_short_stalls_and_past_stalls_move_nothing(delays):
    cluster = ScriptedCluster()
    stall_process(cluster, cluster.coordinator, delays)
    assert commit_for(cluster, 5) == []


def test_stalls_of_all_servers_move_nothing():
    cluster = ScriptedCluster()
    for index in cluster.running:
        stall_process(cluster, index)
    assert commit_for(cluster, 5) == []


def test_role_that_slows_every_server_moves_ever_more_rarely():
    cluster = ScriptedCluster()
    cluster.get_delay = lambda sender, _: 0.05 * (sender == cluster.coordinator)
    assert commit_for(cluster, 120) == pytest.approx([3, 12, 45], abs=2)


def test_second_slow_coordinator_is_replaced_as_quickly_as_the_first():
    cluster = ScriptedCluster()
    for _ in range(2):
        slow_down_link(cluster, cluster.coordinator)
        assert commit_for(cluster, 20) == pytest.approx([3], abs=1)


def test_brief_slowness_does_not_delay_the_next_handover():
    cluster = ScriptedCluster()
    slow_down_cpu(cluster, cluster.coordinator)
    assert len(commit_for(cluster, 3)) == 1
    for _ in range(5):
        slow_down_cpu(cluster, cluster.coordinator)
        assert commit_for(cluster, 0.3) == []
        slow_down_cpu(cluster, None)
        assert commit_for(cluster, 3) == []
    slow_down_cpu(cluster, cluster.coordinator)
    assert commit_for(cluster, 4) == pytest.approx([2], abs=0.5)


def test_no_server_is_slow_in_three_equidistant_sites():
    cluster = ScriptedCluster(5)
    cluster.get_delay = lambda sender, recipient: 0.02 * (sender // 2 != recipient // 2)
    assert commit_for(cluster, 8) == []
    assert not cluster.get_status(0).slow_servers


def test_server_with_a_cut_link_does_not_succeed():
    cluster = ScriptedCluster(5)
    cut_link = set(cluster.followers[:2])
    cluster.get_delay = lambda *link: 1e6 * (set(link) == cut_link)
    slow_down_cpu(cluster, cluster.coordinator)
    assert len(commit_for(cluster, 5)) == 1
    assert cluster.coordinator not in cut_link


def test_slow_disk_is_found_although_it_makes_rounds_rare():
    """Every swap waits for the disk of etcd's leader, which is the coordinator's."""
    cluster = ScriptedCluster()
    commit_for(cluster, 1)
    slow_down_disk(cluster, slow_index := cluster.coordinator)
    for _ in range(2):
        commit_for(cluster, 0)
        cluster.run_for(1.2)
    status = cluster.get_status(cluster.followers[0])
    assert status.slow_servers[slow_index].has_slow_disk
    assert status.successor in cluster.followers


def test_one_long_write_does_not_make_a_disk_slow():
    cluster = ScriptedCluster()
    commit_for(cluster, 1)
    cluster.write_seconds[cluster.coordinator] = 3.0
    for _ in range(12):
        commit_for(cluster, 0)
        cluster.write_seconds.clear()
        cluster.run_for(0.5)
        assert not cluster.get_status(0).slow_servers


def test_role_that_slows_every_server_intermittently_moves_ever_more_rarely():
    cluster, change_count = ScriptedCluster(), 0
    for _ in range(10):
        slow_down_cpu(cluster, cluster.coordinator)
        change_count += len(commit_for(cluster, 3))
        slow_down_cpu(cluster, None)
        commit_for(cluster, 20)
    assert change_count == 2
    cluster.run_for(240)
    slow_down_cpu(cluster, cluster.coordinator)
    assert len(commit_for(cluster, 3)) == 1
