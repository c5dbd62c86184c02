from types import SimpleNamespace

from cutlayer.commit.actions import Context
from cutlayer.commit.contributor import Contributor
from cutlayer.commit.registry import RevokeInvitations
from cutlayer.commit.version import Cursor
from cutlayer.server.peers import _Outbox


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
        contributor.observe_proposal(SimpleNamespace(cursors=cursors), 0.0)
