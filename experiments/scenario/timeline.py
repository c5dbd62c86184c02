"""Who does what, and when. Every process of the scenario derives this from the same options."""

import asyncio
import time
from typing import Literal, NamedTuple

import msgspec

FULL_DURATION_SECONDS = 840.0
MIN_CLIENT_COUNT = 10

Group = Literal["region", "slow", "delayed", "lossy", "steady", "leaver", "absent", "joiner"]

# In order of client index. The leavers are extra, so that `client_count` clients train at the end.
_GROUP_SHARES: dict[Group, float] = {
    "region": 0.2,
    "slow": 0.01,
    "delayed": 0.03,
    "lossy": 0.02,
    "steady": 0.14,
    "leaver": 0.01,
    "absent": 0.2,
    "joiner": 0.4,
}
_PEAK_SHARE = 0.4
UNIMPAIRED_GROUPS: tuple[Group, ...] = ("steady", "leaver", "absent", "joiner")

# One client in 50 is busy. The weights average 1.
_BUSY_PERIOD = 50
_BUSY_RATE_WEIGHT = 6.0
_REGULAR_RATE_WEIGHT = 0.9

# Seconds at the full duration, and who acts.
EVENTS = {
    "enrollment": (0, "clients: all but the joiners enroll and train, paced"),
    "absence": (110, "clients: the absent group evaluates and disconnects"),
    "region_cut": (170, "FAULT: cut the region off from the servers"),
    "region_return": (215, "FAULT: reconnect the region"),
    "power_loss": (270, "FAULT: power off the largest minority, the coordinator included"),
    "leave": (295, "clients: the leavers leave"),
    "power_return": (320, "FAULT: restart those servers, one with an empty disk"),
    "evaluation": (375, "clients: the absent group evaluates"),
    "join": (400, "clients: the joiners enroll and train, paced"),
    "last_evaluation": (495, "clients: the absent group evaluates"),
    "all_train": (520, "clients: all train, unpaced"),
    "majority_loss": (640, "FAULT: power off the smallest majority"),
    "majority_return": (655, "FAULT: restart those servers"),
    "end": (840, "clients: finish the current step; the joiners evaluate"),
    "deadline": (870, "clients: abandon any unfinished call"),
    "final_ledger": (875, "monitor: read the final ledger"),
}


class ScenarioMember(NamedTuple):
    """One client. `rate` is its samples per second while it is paced."""

    index: int
    name: str
    group: Group
    is_busy: bool
    rate: float


class Timeline(msgspec.Struct, frozen=True, tag=True):
    """`peak_rate` is the samples per second of the clients that train from "absence" to "join"."""

    client_count: int
    duration_seconds: float
    peak_rate: float
    start_at: float

    def get_time(self, event: str) -> float:
        """Return the Unix time of `event`."""
        return self.start_at + self.scale_seconds(EVENTS[event][0])

    def scale_seconds(self, seconds: float) -> float:
        """Convert `seconds` of the full duration to this timeline's."""
        return seconds * self.duration_seconds / FULL_DURATION_SECONDS

    async def wait_for_event(self, event: str, delay_seconds: float = 0.0) -> None:
        await asyncio.sleep(self.get_time(event) + delay_seconds - time.time())

    def list_members(self, *groups: Group) -> list[ScenarioMember]:
        """Return the members of `groups`, or all members, in order of index."""
        counts = {
            group: max(1, round(share * self.client_count))
            for group, share in _GROUP_SHARES.items()
        }
        counts["joiner"] += self.client_count + counts["leaver"] - sum(counts.values())
        mean_rate = self.peak_rate / (_PEAK_SHARE * self.client_count)
        members = []
        for index, group in enumerate(g for g, count in counts.items() for _ in range(count)):
            is_busy = index % _BUSY_PERIOD == _BUSY_PERIOD - 1
            rate = mean_rate * (_BUSY_RATE_WEIGHT if is_busy else _REGULAR_RATE_WEIGHT)
            members.append(ScenarioMember(index, f"{group}-{index}", group, is_busy, rate))
        return [member for member in members if member.group in (groups or _GROUP_SHARES)]

    def format_plan(self) -> str:
        lines = []
        for group in _GROUP_SHARES:
            members = self.list_members(group)
            lines.append(f"{group}: client indexes {members[0].index} to {members[-1].index}")
        for event, (seconds, action) in EVENTS.items():
            offset = self.scale_seconds(seconds)
            lines.append(f"{self.get_time(event):.0f}  +{offset:<4.0f} {event:<16} {action}")
        return "\n".join(lines)
