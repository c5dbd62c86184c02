from types import SimpleNamespace

from cutlayer.commit.actions import Context
from cutlayer.commit.contributor import Contributor
from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.node.replication.peers import _Outbox
from cutlayer.state.registry import RevokeInvitations
from cutlayer.state.version import Cursor
from tests.simulation.model import CountingRule, create_slot


def test_the_oldest_contribution_survives_a_resend_after_void_proposals():
    context = Context(1, 3, None, None, 1e9)
    contributor = Contributor(context, 0)
    for epoch in range(1, 10):
        context.actions.clear()
        contributor.add_command(epoch, RevokeInvitations("a"))
        contributor.resend_if_due(0, epoch)
        contributor.flush_if_due(0)
        sequences = [action.message.sequence for action in context.actions]
        outbox = _Outbox("bulk")
        outbox.frames.extend(sequences)
        assert outbox.frames[0] == 1
        cursors = {1: Cursor(contributor.incarnation, max(sequences))}
        contributor.observe_proposal(SimpleNamespace(number=1, cursors=cursors), 0.0)


def test_steps_that_a_reset_refuses_during_their_encoding_are_never_sent():
    context = Context(1, 3, CountingRule(bool), None, 1e9, is_state_small=False)
    contributor = Contributor(context, 0)
    contributor.add_steps({5: None}, create_slot("a", 1), 0)
    contributor.flush_if_due(0)
    (_, encoding), context.actions = context.actions, []
    assert contributor.has_work
    contributor.reset(SimpleNamespace(number=1, cursors={}), "no majority")
    encoding.on_result(encoding.compute())
    (refusal,) = context.actions
    assert (refusal.request_id, type(refusal.error)) == (5, UnavailableError)
