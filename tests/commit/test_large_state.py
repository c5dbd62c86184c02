"""Rounds whose contributions take longer to arrive than a version takes to commit."""

from functools import partial

from cutlayer.commit import actions
from cutlayer.commit.messages import Contribution
from cutlayer.commit.timeouts import create_timeouts
from cutlayer.state.registry import RevokeInvitations
from tests.commit.scripted_cluster import ScriptedCluster

WRITE_SECONDS = 0.3


class LargeStateCluster(ScriptedCluster):
    def __init__(self, transit_seconds):
        super().__init__()
        self.transit_seconds = dict(zip(self.followers, transit_seconds, strict=True))
        self.write_seconds = dict.fromkeys(range(3), WRITE_SECONDS)
        self.flush_times = {}
        for machine in self.machines:
            machine.context.is_state_small = False
            machine.context.timeouts = create_timeouts(48 << 20)

    def measure_commit_waits(self):
        """Under load, return the seconds from each flush of the first follower to its commit."""
        index, waits = self.followers[0], {}
        for _ in range(400):
            for node in range(3):
                self.submit_command(node, RevokeInvitations("a"))
            self.run_for(0.015)
            if cursor := self.machines[index].chain.version.cursors.get(index):
                flushed_at = self.flush_times[index, cursor.sequence]
                waits.setdefault(cursor.sequence, self.now - flushed_at)
        return list(waits.values())[2:]

    def _perform_action(self, index, action):
        match action:
            case actions.RunComputation():
                action.on_result(action.compute())
            case actions.Send(message=Contribution(sequence=sequence)):
                self.flush_times.setdefault((index, sequence), self.now)
                send = partial(super()._perform_action, index, action)
                self._call_at(self.now + self.transit_seconds[index], send)
            case _:
                super()._perform_action(index, action)


def test_contribution_in_transit_is_not_left_for_the_next_round():
    assert max(LargeStateCluster([0.3, 0.3]).measure_commit_waits()) < 0.35 + WRITE_SECONDS


def test_server_whose_contributions_never_arrive_delays_a_round_by_one_timeout():
    cluster = LargeStateCluster([0.1, 100])
    limit = cluster.machines[0].context.timeouts.transit + WRITE_SECONDS + 0.05
    assert max(cluster.measure_commit_waits()) < limit
