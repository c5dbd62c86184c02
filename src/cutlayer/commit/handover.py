"""When this node takes the role from a live coordinator that is slow or badly connected."""

import math
from collections.abc import Mapping

from cutlayer.commit.actions import Context
from cutlayer.commit.connectivity import PARTITIONED_GAUGE, find_link_fault
from cutlayer.commit.messages import Heartbeat
from cutlayer.commit.slowness import Slowness, collect_server_times, find_slow_servers, rank_servers

MIN_DELAY_SECONDS = 2.0
MAX_DELAY_SECONDS = 600.0
MAX_LINK_FAULT_DELAY_SECONDS = 8.0
BACKOFF_FACTOR = 4
BACKOFF_RESET_SECONDS = 15.0
MAX_IGNORED_SECONDS = 1.0
"""A busy coordinator is often slow this briefly, which must not postpone the backoff's reset."""


class _HandoverTimer:
    """The coordinator is replaced once its time with a fault exceeds a delay.

    That time counts down while it has none. The role itself can make any server slow, so each
    handover multiplies the delay, until no coordinator has had the fault for a reset interval.
    Bursts can be further apart than that, so a handover soon after another multiplies it too.
    """

    def __init__(self, context: Context, max_delay_seconds: float) -> None:
        self._context = context
        self._max_delay_seconds = max_delay_seconds
        self._delay_seconds = MIN_DELAY_SECONDS
        self._reset_seconds = BACKOFF_RESET_SECONDS
        self._fault_seconds = 0.0
        self._last_fault_at = context.now
        self._handed_over_at = -math.inf

    @property
    def is_due(self) -> bool:
        return self._fault_seconds >= self._delay_seconds

    def observe_new_coordinator(self) -> None:
        if self._fault_seconds:
            self._delay_seconds = min(self._max_delay_seconds, BACKOFF_FACTOR * self._delay_seconds)
            longer_seconds = BACKOFF_FACTOR * self._reset_seconds
            is_repeated = self._context.now < self._handed_over_at + longer_seconds
            self._reset_seconds = (
                min(MAX_DELAY_SECONDS, longer_seconds) if is_repeated else BACKOFF_RESET_SECONDS
            )
            self._handed_over_at = self._context.now
        self._fault_seconds = 0.0

    def add_interval(self, seconds: float, has_fault: bool) -> None:
        if has_fault:
            self._fault_seconds += seconds
            if self._fault_seconds > MAX_IGNORED_SECONDS:
                self._last_fault_at = self._context.now
        else:
            self._fault_seconds = max(0.0, self._fault_seconds - seconds)
            if self._context.now - self._last_fault_at > self._reset_seconds:
                self._delay_seconds = MIN_DELAY_SECONDS
                self._fault_seconds = min(self._fault_seconds, MAX_IGNORED_SECONDS)


class Handover:
    """A link fault stops the commits, so it does not wait for the backoff of slow coordinators."""

    def __init__(self, context: Context) -> None:
        self.slow_servers: dict[int, Slowness] = {}
        self._context = context
        self._coordinator: int | None = None
        self.successor: int | None = None
        self._slowness_timer = _HandoverTimer(context, MAX_DELAY_SECONDS)
        self._link_timer = _HandoverTimer(context, MAX_LINK_FAULT_DELAY_SECONDS)
        self._compared_at = context.now

    def should_replace(self, coordinator: int) -> bool:
        is_due = self._slowness_timer.is_due or self._link_timer.is_due
        return is_due and coordinator == self._coordinator and self.successor == self._context.index

    def compare_servers(self, heartbeats: Mapping[int, Heartbeat], coordinator: int | None) -> None:
        """`heartbeats` are those of the connected peers and of this node."""
        times = collect_server_times(heartbeats, self._context.majority)
        self.slow_servers = find_slow_servers(times)
        self.successor = fault = None
        is_slow = coordinator in self.slow_servers
        if coordinator is not None and (
            fault := find_link_fault(heartbeats, coordinator, self._context.majority)
        ):
            slowness = self.slow_servers.get(coordinator, Slowness("", 0.0, False))
            self.slow_servers[coordinator] = slowness._replace(reason=fault.reason)
            # In a partition the nodes see different heartbeats, and would not agree on eligibility.
            if PARTITIONED_GAUGE not in heartbeats[coordinator].gauges:
                fault.successors.sort(key=lambda each: not self._is_eligible(each, heartbeats))
            self.successor = next(iter(fault.successors), None)
        elif is_slow:
            eligible = (each for each in rank_servers(times) if self._is_eligible(each, heartbeats))
            self.successor = next(eligible, None)
        self._update_timers(coordinator, is_slow, fault is not None)

    def _update_timers(self, coordinator: int | None, is_slow: bool, has_link_fault: bool) -> None:
        # This node has observed nothing while it was paused.
        elapsed = min(self._context.now - self._compared_at, self._context.timeouts.failure)
        self._compared_at = self._context.now
        if coordinator in (None, self._coordinator):
            self._slowness_timer.add_interval(elapsed, is_slow)
            self._link_timer.add_interval(elapsed, has_link_fault)
        else:
            self._coordinator = coordinator
            self._slowness_timer.observe_new_coordinator()
            self._link_timer.observe_new_coordinator()

    def _is_eligible(self, index: int, heartbeats: Mapping[int, Heartbeat]) -> bool:
        """A successor with a cut link would exclude the server at its other end."""
        candidate = heartbeats[index]
        reaches_all = all(
            {peer, *heartbeat.live_peers} <= {index, *candidate.live_peers}
            and index in (peer, *heartbeat.live_peers)
            for peer, heartbeat in heartbeats.items()
        )
        return candidate.available and reaches_all and index not in self.slow_servers
