"""What the rest of a node may know of its commit machine."""

from collections.abc import Mapping
from dataclasses import dataclass

from cutlayer.commit.messages import Heartbeat
from cutlayer.commit.slowness import Slowness


@dataclass(frozen=True)
class CommitStatus:
    """A snapshot of the machine.

    Attributes:
        unavailable_reason: why the node refuses requests; empty while it takes them.
        coordinator: the live coordinator, which may be this node.
        heartbeats: the latest heartbeat of every node that ever sent one, this node included.
        live_peers: the peers whose heartbeats arrive.
        connected_peers: the live peers that also receive this node's heartbeats.
        slow_servers: the connected nodes, this one included, that are much slower than the others.
        contribution_problem: why the node's steps would not commit, although other nodes' do.
        stall_problem: the write or round that has been in progress for `timeouts.commit`, if any.
        successor: while the coordinator is slow, the node that would replace it.
    """

    unavailable_reason: str
    has_alarm: bool
    coordinator: int | None
    heartbeats: Mapping[int, Heartbeat]
    live_peers: tuple[int, ...]
    connected_peers: tuple[int, ...]
    slow_servers: Mapping[int, Slowness]
    successor: int | None
    contribution_problem: str = ""
    stall_problem: str = ""
