from cutlayer.commit.actions import Context, Refuse, ReportDiscard, Swap, WriteSnapshot
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.machine import CommitMachine
from cutlayer.commit.messages import Rejection
from cutlayer.state.registry import RevokeInvitations
from cutlayer.state.version import create_first_version


def start_single_node():
    version = create_first_version("cluster", {}, ())
    context = Context(0, 1, None, None, 1e9)
    machine = CommitMachine(context, CommitRecord(0, 0, version.digest, -1), version, [], 0)
    for _ in range(10):
        machine.tick()
        for action in machine.take_actions():
            if isinstance(action, Swap):
                machine.finish_swap(action, action.new)
            elif isinstance(action, WriteSnapshot):
                machine.finish_write(action)
    assert machine.unavailable_reason == ""
    return machine


def test_a_rejection_names_no_client_to_other_callers():
    machine = start_single_node()
    machine.add_command(7, RevokeInvitations("joiner"))
    machine.take_actions()
    machine.receive(0, Rejection(1 << 24, "step 80 of client 'other clinic' is a duplicate"))
    actions = {type(action): action for action in machine.take_actions()}
    assert "other clinic" not in str(actions[Refuse].error)
    assert "other clinic" in actions[ReportDiscard].reason


def test_a_retired_server_says_that_it_is_shutting_down():
    machine = start_single_node()
    machine.add_command(7, RevokeInvitations("joiner"))
    machine.election.retire()
    actions = {type(action): action for action in machine.take_actions()}
    assert "shutting down" in str(actions[Refuse].error)
    assert actions[ReportDiscard].reason == "this server is shutting down"
