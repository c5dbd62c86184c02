"""Faults that leave the heartbeats intact, and stop only the work."""

import pytest
from msgspec.structs import replace

from cutlayer.commit.actions import Publish, Refuse
from cutlayer.commit.messages import BulkMessage
from cutlayer.protocol.errors import OutcomeUnknownError
from cutlayer.state.registry import SetClientState
from tests.commit.scripted_cluster import ScriptedCluster


def hold_large_messages(cluster, index):
    cluster.should_hold = lambda sender, _, message: (
        sender == index and isinstance(message, BulkMessage)
    )


def hold_large_incoming_messages(cluster, index):
    cluster.should_hold = lambda _, recipient, message: (
        recipient == index and isinstance(message, BulkMessage)
    )


def commit_command(cluster, index):
    request_id = cluster.submit_command(index, SetClientState("b", "active", 0.0))
    assert isinstance(cluster.wait_for_answer(request_id), Publish)


def test_coordinator_whose_proposals_are_lost_is_replaced():
    cluster = ScriptedCluster()
    coordinator = cluster.coordinator
    hold_large_messages(cluster, coordinator)
    request_id = cluster.train_step(cluster.followers[0], "a", 1)
    cluster.run_until(lambda: request_id in cluster.answers, timeout=14)
    assert isinstance(cluster.answers[request_id], Publish)
    assert cluster.coordinator != coordinator
    cluster.should_hold = lambda *_: False
    cluster.run_for(1)
    assert cluster.get_counts("a", 1) == [1]


@pytest.mark.parametrize(("write_seconds", "keeps_epoch"), [(8, True), (12, False)])
def test_cluster_whose_every_disk_is_slow_commits(write_seconds, keeps_epoch):
    cluster = ScriptedCluster()
    cluster.write_seconds = dict.fromkeys(range(3), write_seconds)
    epoch = cluster.record.epoch
    for _ in range(20):
        cluster.submit_command(0, SetClientState("b", "active", 0.0))
        cluster.run_for(10)
        if cluster.record.number:
            break
    assert cluster.record.number
    assert (cluster.record.epoch == epoch) == keeps_epoch


def test_follower_whose_contributions_are_lost_releases_its_clients():
    cluster = ScriptedCluster()
    follower, other = cluster.followers
    hold_large_messages(cluster, follower)
    request_id = cluster.train_step(follower, "a", 1)
    for _ in range(14):
        commit_command(cluster, other)
        cluster.run_for(0.5)
    answer = cluster.answers[request_id]
    assert isinstance(answer, Refuse) and isinstance(answer.error, OutcomeUnknownError)
    problems = [bool(cluster.get_status(index).contribution_problem) for index in range(3)]
    assert problems == [index == follower for index in range(3)]
    assert isinstance(cluster.wait_for_answer(cluster.train_step(other, "a", 1)), Publish)
    cluster.should_hold = lambda *_: False
    cluster.run_for(31)
    assert cluster.get_counts("a", 1) == [1]
    assert not cluster.get_status(follower).contribution_problem


def test_pause_of_a_follower_is_not_taken_for_lost_contributions():
    cluster = ScriptedCluster()
    follower, other = cluster.followers
    hold_large_messages(cluster, follower)
    cluster.train_step(follower, "a", 1)
    cluster.paused = {follower}
    for _ in range(20):
        commit_command(cluster, other)
        cluster.run_for(0.5)
    cluster.paused = set()
    cluster.run_for(2)
    assert not cluster.get_status(follower).contribution_problem


def test_hung_disk_is_reported_until_its_write_ends():
    cluster = ScriptedCluster(1)
    cluster.write_seconds[0] = 20
    cluster.train_step(0, "a", 1)
    cluster.run_for(14)
    assert not cluster.get_status(0).stall_problem
    cluster.run_for(2)
    assert "disk has not finished a write" in cluster.get_status(0).stall_problem
    cluster.run_for(5)
    assert not cluster.get_status(0).stall_problem


@pytest.mark.parametrize(("paused", "has_alarm"), [(set(), True), ({2}, False)])
def test_version_raises_the_alarm_only_if_every_server_lacks_it(paused, has_alarm):
    cluster = ScriptedCluster()
    cluster.paused = paused
    cluster.record = replace(cluster.record, number=1, digest=b"lost")
    cluster.machines[0].chain.learn_record(cluster.record)
    cluster.run_for(20)
    assert cluster.get_status(0).has_alarm == has_alarm
    assert cluster.get_status(0).unavailable_reason.startswith("ALARM") == has_alarm


def test_connected_majority_replaces_a_half_connected_coordinator():
    cluster = ScriptedCluster(5)
    neighbor, bridge, *others = cluster.followers
    links = [{cluster.coordinator, neighbor}, {cluster.coordinator, bridge}, {bridge, *others}]
    cluster.should_hold = lambda sender, recipient, _: (
        not any({sender, recipient} <= link for link in links)
    )
    cluster.run_for(20)
    assert not any(cluster.get_status(index).unavailable_reason for index in (bridge, *others))


def test_each_incident_of_lost_proposals_ends_as_soon_as_the_first():
    cluster = ScriptedCluster()
    for step_id in range(1, 6):
        hold_large_messages(cluster, cluster.coordinator)
        request_id = cluster.train_step(cluster.followers[0], "a", step_id)
        cluster.run_until(lambda awaited=request_id: awaited in cluster.answers, timeout=14)
        assert isinstance(cluster.answers[request_id], Publish)
        cluster.should_hold = lambda *_: False
        cluster.run_for(40)
        for _ in range(2):
            commit_command(cluster, cluster.coordinator)


def test_coordinator_that_receives_no_contribution_is_replaced():
    cluster = ScriptedCluster()
    coordinator = cluster.coordinator
    hold_large_incoming_messages(cluster, coordinator)
    for _ in range(12):
        for follower in cluster.followers:
            cluster.submit_command(follower, SetClientState("b", "active", 0.0))
        cluster.run_for(5)
    assert cluster.record.number


@pytest.mark.parametrize("server_count", [3, 5])
def test_step_that_does_not_reach_the_coordinator_is_reported_and_commits_once(server_count):
    cluster = ScriptedCluster(server_count)
    coordinator, follower = cluster.coordinator, cluster.followers[0]
    hold_large_incoming_messages(cluster, coordinator)
    request_id = cluster.train_step(follower, "a", 1)
    cluster.run_for(6)
    for index in cluster.running:
        assert "do not reach it" in cluster.get_status(index).slow_servers[coordinator].reason
    assert isinstance(cluster.wait_for_answer(request_id), Publish)
    epoch = cluster.record.epoch
    cluster.run_for(40)
    assert cluster.record.epoch == epoch
    assert cluster.get_counts("a", 1) == [1]


def test_coordinator_that_commits_only_its_own_contributions_is_replaced():
    cluster = ScriptedCluster()
    coordinator, followers = cluster.coordinator, cluster.followers
    hold_large_incoming_messages(cluster, coordinator)
    for follower, client in zip(followers, "ac", strict=True):
        cluster.train_step(follower, client, 1)
    for _ in range(18):
        cluster.submit_command(coordinator, SetClientState("b", "active", 0.0))
        cluster.run_for(0.5)
    assert cluster.coordinator != coordinator
    assert not any(cluster.get_status(index).contribution_problem for index in followers)


@pytest.mark.parametrize("is_other_paused", [False, True])
def test_follower_whose_contributions_are_lost_never_takes_the_role(is_other_paused):
    cluster = ScriptedCluster()
    (follower, other), epoch = cluster.followers, cluster.record.epoch
    cluster.paused = {other} if is_other_paused else set()
    hold_large_messages(cluster, follower)
    for _ in range(90):
        cluster.submit_command(follower, SetClientState("b", "active", 0.0))
        cluster.run_for(1)
        cluster.drop_messages()
        assert cluster.coordinator != follower
    assert cluster.record.epoch - epoch <= (0 if is_other_paused else 3)


def test_follower_that_reaches_neither_of_two_coordinators_releases_its_clients():
    cluster = ScriptedCluster()
    follower, epoch = cluster.followers[0], cluster.record.epoch
    hold_large_messages(cluster, follower)
    for client in "abc":
        request_id = cluster.train_step(follower, client, 1)
        cluster.run_until(lambda awaited=request_id: awaited in cluster.answers, timeout=14)
        assert cluster.get_status(follower).contribution_problem
        cluster.run_for(31)
        assert not cluster.get_status(follower).slow_servers
    assert cluster.record.epoch == epoch + 1


def test_earlier_handovers_of_slow_coordinators_do_not_delay_that_of_an_unreachable_one():
    cluster = ScriptedCluster()
    cluster.get_delay = lambda sender, _: 0.05 * (sender == cluster.coordinator)
    cluster.run_for(14)
    assert cluster.machines[0].election.handover.slow_servers
    hold_large_incoming_messages(cluster, cluster.coordinator)
    request_id = cluster.train_step(cluster.followers[0], "a", 1)
    cluster.run_until(lambda: request_id in cluster.answers, timeout=9)
    assert isinstance(cluster.answers[request_id], Publish)


def test_successor_of_an_unreachable_coordinator_is_not_slow():
    cluster = ScriptedCluster(5)
    slow_index, *_, sender = cluster.followers
    cluster.get_delay = lambda index, _: 0.05 * (index == slow_index)
    hold_large_incoming_messages(cluster, coordinator := cluster.coordinator)
    cluster.train_step(sender, "a", 1)
    cluster.run_until(lambda: cluster.coordinator != coordinator, timeout=9)
    assert cluster.coordinator != slow_index


def test_contribution_that_waits_for_the_write_limit_moves_no_role():
    cluster = ScriptedCluster()
    epoch, follower = cluster.record.epoch, cluster.followers[0]
    cluster.run_for(20)
    for machine in cluster.machines:
        machine.context.max_write_bytes_per_second = 40
    cluster.wait_for_answer(cluster.train_step(follower, "a", 1))
    started_at, request_id = cluster.now, cluster.train_step(follower, "a", 2)
    cluster.run_until(lambda: request_id in cluster.answers, timeout=60)
    assert isinstance(cluster.answers[request_id], Publish)
    assert cluster.now - started_at > 10
    assert cluster.record.epoch == epoch


@pytest.mark.parametrize(("server_count", "bridge_count"), [(5, 1), (7, 1), (7, 2), (9, 3)])
def test_role_moves_once_in_a_partial_partition(server_count, bridge_count):
    cluster = ScriptedCluster(server_count)
    majority, epoch = cluster.followers[server_count // 2 - 1 :], cluster.record.epoch
    minority = set(cluster.running) - set(majority)
    groups = [minority, set(majority), {cluster.coordinator, *majority[:bridge_count]}]
    cluster.get_delay = lambda *link: 0.0 if any(set(link) <= each for each in groups) else 1e6
    cluster.run_for(6)
    for index in majority:
        commit_command(cluster, index)
    cluster.run_for(30)
    assert cluster.record.epoch == epoch + 1


@pytest.mark.parametrize(("server_count", "apply_seconds"), [(3, 0.2), (3, 0.1), (5, 0.2)])
def test_commits_resume_quickly_when_a_slow_server_is_needed_for_the_majority(
    server_count, apply_seconds
):
    cluster = ScriptedCluster(server_count)
    slow_index, *others = cluster.followers
    cluster.apply_seconds[slow_index] = apply_seconds
    for _ in range(400):
        commit_command(cluster, others[0])
        cluster.run_for(0.05)
    assert cluster.record.number - cluster.machines[slow_index].chain.version.number > 30
    cluster.paused, paused_at = set(others[: server_count // 2]), cluster.now
    commit_command(cluster, cluster.coordinator)
    assert cluster.now - paused_at < 2


def test_sender_succeeds_a_coordinator_that_the_other_follower_cannot_connect_to():
    cluster = ScriptedCluster()
    coordinator, (sender, other) = cluster.coordinator, cluster.followers
    cluster.get_delay = lambda *link: 1e6 * (set(link) == {coordinator, other})
    hold_large_incoming_messages(cluster, coordinator)
    request_id = cluster.train_step(sender, "a", 1)
    cluster.run_until(lambda: request_id in cluster.answers, timeout=9)
    assert isinstance(cluster.answers[request_id], Publish)
    assert cluster.get_counts("a", 1) == [1]


@pytest.mark.parametrize(("lag_seconds", "max_seconds"), [(5, 1.5), (0.5, 4)])
def test_server_that_cannot_catch_up_does_not_coordinate(lag_seconds, max_seconds):
    cluster = ScriptedCluster(5)
    lagging_index, *_, other = cluster.followers
    hold_large_incoming_messages(cluster, lagging_index)
    commit_command(cluster, other)
    cluster.run_for(lag_seconds)
    cluster.paused, paused_at = {cluster.coordinator}, cluster.now
    commit_command(cluster, other)
    assert cluster.now - paused_at < max_seconds


def test_role_leaves_each_of_many_successive_partitions_within_seconds():
    cluster = ScriptedCluster(5)
    for _ in range(5):
        old, (*others, bridge, isolated) = cluster.coordinator, cluster.followers
        groups = [{old, isolated}, {old, bridge}, {bridge, *others}]
        cluster.should_hold = lambda sender, recipient, _, groups=groups: (
            not any({sender, recipient} <= each for each in groups)
        )
        cluster.run_until(lambda old=old: cluster.coordinator != old, timeout=12)
        cluster.drop_messages()
        cluster.should_hold = lambda *_: False
        cluster.run_for(2)
