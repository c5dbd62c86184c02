"""When this node takes the role from a live coordinator that is slow or badly connected."""

from collections.abc import Mapping

from cutlayer.commit.actions import Context
from cutlayer.commit.connectivity import find_link_fault
from cutlayer.commit.messages import Heartbeat
from cutlayer.commit.slowness import Slowness, collect_server_times, find_slow_servers, rank_servers

MIN_DELAY_SECONDS = 2.0
MAX_DELAY_SECONDS = 600.0
BACKOFF_FACTOR = 4
BACKOFF_RESET_SECONDS = 15.0
MAX_IGNORED_SECONDS = 1.0
"""A busy coordinator is often slow this briefly, which must not postpone the backoff's reset."""


class Handover:
    """The coordinator is replaced once its time as a slow server exceeds a delay.

    That time counts down while it is not slow. The role itself can make any server slow, so each
    handover multiplies the delay, until a coordinator has not been slow for BACKOFF_RESET_SECONDS.
    """

    def __init__(self, context: Context) -> None:
        self.slow_servers: dict[int, Slowness] = {}
        self._context = context
        self._coordinator: int | None = None
        self.successor: int | None = None
        self._delay_seconds = MIN_DELAY_SECONDS
        self._slow_seconds = 0.0
        self._compared_at = self._last_slow_at = context.now

    def should_replace(self, coordinator: int) -> bool:
        is_due = coordinator == self._coordinator and self._slow_seconds >= self._delay_seconds
        return is_due and self.successor == self._context.index

    def compare_servers(self, heartbeats: Mapping[int, Heartbeat], coordinator: int | None) -> None:
        """`heartbeats` are those of the connected peers and of this node."""
        times = collect_server_times(heartbeats, self._context.majority)
        self.slow_servers = find_slow_servers(times)
        self.successor = None
        if coordinator is not None and (
            fault := find_link_fault(heartbeats, coordinator, self._context.majority)
        ):
            slowness = self.slow_servers.get(coordinator, Slowness("", 0.0, False))
            self.slow_servers[coordinator] = slowness._replace(reason=fault.reason)
            self.successor = next(iter(fault.successors), None)
        elif coordinator in self.slow_servers:
            eligible = (each for each in rank_servers(times) if self._is_eligible(each, heartbeats))
            self.successor = next(eligible, None)
        self._update_slow_seconds(coordinator)

    def _update_slow_seconds(self, coordinator: int | None) -> None:
        now = self._context.now
        # This node has observed nothing while it was paused.
        elapsed = min(now - self._compared_at, self._context.timeouts.failure)
        self._compared_at = now
        if coordinator not in (None, self._coordinator):
            if self._slow_seconds:
                self._delay_seconds = min(MAX_DELAY_SECONDS, BACKOFF_FACTOR * self._delay_seconds)
            self._coordinator, self._slow_seconds = coordinator, 0.0
        elif coordinator in self.slow_servers:
            self._slow_seconds += elapsed
            if self._slow_seconds > MAX_IGNORED_SECONDS:
                self._last_slow_at = now
        else:
            self._slow_seconds = max(0.0, self._slow_seconds - elapsed)
            if now - self._last_slow_at > BACKOFF_RESET_SECONDS:
                self._delay_seconds = MIN_DELAY_SECONDS
                self._slow_seconds = min(self._slow_seconds, MAX_IGNORED_SECONDS)

    def _is_eligible(self, index: int, heartbeats: Mapping[int, Heartbeat]) -> bool:
        """A successor with a cut link would exclude the server at its other end."""
        candidate = heartbeats[index]
        reaches_all = all(
            {peer, *heartbeat.live_peers} <= {index, *candidate.live_peers}
            and index in (peer, *heartbeat.live_peers)
            for peer, heartbeat in heartbeats.items()
        )
        return candidate.available and reaches_all and index not in self.slow_servers
