"""The cluster's time: the median of its servers' clocks, which a minority cannot move."""

import asyncio
import math
import statistics
import time
from typing import NamedTuple

import msgspec

from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.quorum import get_majority
from cutlayer.server.node.replication.commit_driver import CommitDriver
from cutlayer.server.node.replication.peers import PeerNetwork

REUSE_SECONDS = 1.0
_METHOD = "history_time"  # Release 0.5.0 answers under this name.


class TimeBounds(NamedTuple):
    """The two middle clocks, in Unix seconds. Of an even number, either may be the wrong one."""

    earliest: float
    latest: float

    @property
    def uncertainty_seconds(self) -> float:
        return self.latest - self.earliest

    def create_error(self) -> UnavailableError:
        return UnavailableError(
            f"not applied: the clocks of the running servers differ by "
            f"{self.uncertainty_seconds:.0f} s; correct them, or start a server that is down"
        )


class ClusterClock:
    def __init__(self, driver: CommitDriver, peers: PeerNetwork, server_count: int) -> None:
        self._driver = driver
        self._peers = peers
        self._majority = get_majority(server_count)
        self._lock = asyncio.Lock()
        self._bounds = TimeBounds(0.0, 0.0)
        self._fetched_at = -math.inf
        peers.register(_METHOD, _answer_time)

    async def fetch_time(self) -> float:
        """Return the earlier bound, which expires nothing too soon. Raises UnavailableError."""
        return (await self.fetch_bounds()).earliest

    async def fetch_bounds(self) -> TimeBounds:
        """Raises UnavailableError without the clocks of a majority."""
        async with self._lock:
            if time.monotonic() > self._fetched_at + REUSE_SECONDS:
                peers, timeout = (
                    self._driver.get_status().connected_peers,
                    self._driver.timeouts.failure,
                )
                replies = await self._peers.collect_replies(peers, _METHOD, float, timeout)
                if len(replies) + 1 < self._majority:
                    raise UnavailableError("not applied: no majority of the servers told its time")
                times = [time.time(), *replies.values()]
                self._bounds = TimeBounds(
                    statistics.median_low(times), statistics.median_high(times)
                )
                self._fetched_at = time.monotonic()
        elapsed = time.monotonic() - self._fetched_at
        return TimeBounds(self._bounds.earliest + elapsed, self._bounds.latest + elapsed)


async def _answer_time(sender: int, payload: bytes) -> bytes:
    return msgspec.msgpack.encode(time.time())
