"""Finds a coordinator whose links pass heartbeats, but do not let the other servers work. No I/O.

The evidence is a set of flags among the heartbeats' gauges. A flag is absent unless it is set.
"""

from collections.abc import Mapping
from typing import NamedTuple

from cutlayer.commit.messages import Heartbeat

IDLE_GAUGE = "coordinator_is_idle"
"""The sender coordinates, and has had nothing to merge for several resend intervals."""
RESENDING_GAUGE = "contribution_is_unmerged"
"""The sender has resent a contribution for as long."""
IGNORED_GAUGE = "contribution_was_ignored"
"""The sender discarded a contribution, because versions of this epoch committed without it."""
MINORITY_GAUGE = "lacks_majority"
"""The sender is not connected to a voting majority."""
PARTITIONED_GAUGE = "is_partitioned"
"""The sender has no majority without the peers that lack one."""


class ConnectivityFault(NamedTuple):
    """`successors` are the servers that the fault does not seem to affect, best first."""

    reason: str
    successors: list[int]


def find_link_fault(
    heartbeats: Mapping[int, Heartbeat], coordinator: int, majority: int
) -> ConnectivityFault | None:
    def list_flagged(gauge: str) -> set[int]:
        return {index for index, each in heartbeats.items() if each.gauges.get(gauge)}

    excluded = list_flagged(PARTITIONED_GAUGE)
    if coordinator in excluded:
        reason = "its majority includes a server that reaches no majority; check their links"
    else:
        senders = list_flagged(IGNORED_GAUGE)
        if len(senders) < majority:
            senders = list_flagged(RESENDING_GAUGE)
            if not senders or coordinator not in list_flagged(IDLE_GAUGE):
                return None
        unconnected = {
            index for index, each in heartbeats.items() if each.voting and not each.has_coordinator
        }
        if len(senders | unconnected) < majority:
            excluded |= senders  # The fault may be theirs, and their proposals would be lost too.
        names = ", ".join(map(str, sorted(senders)))
        reason = f"contributions of server(s) {names} do not reach it; check the links and MTU"
    successors = [
        index
        for index, heartbeat in heartbeats.items()
        if heartbeat.available and index != coordinator and index not in excluded
    ]
    # In a partition the nodes see different latencies, so each could rank another one first.
    successors.sort(key=lambda index: (-len(heartbeats[index].live_peers), index))
    return ConnectivityFault(reason, successors)
