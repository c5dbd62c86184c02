"""Failure detection, and the choice of when to raise the epoch. Safety depends on neither."""

from msgspec.structs import replace

from cutlayer.commit.actions import Context
from cutlayer.commit.chain import Chain
from cutlayer.commit.connectivity import MINORITY_GAUGE
from cutlayer.commit.handover import Handover
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Heartbeat

HEARTBEAT_SECONDS = 0.1
SWAP_RETRY_SECONDS = 0.02


class Election:
    """Tracks the peers, and raises the epoch at start-up and when no coordinator is alive.

    A starting node may have lost its disk, and with it candidates that it acknowledged. It votes
    only after the epoch has risen, which voids those acknowledgements, and after it has fsynced the
    version that the record then names.

    The fastest node also raises the epoch when the coordinator stays slow. That fails no step,
    because the nodes send their unmerged contributions to the new coordinator.
    """

    def __init__(self, context: Context, chain: Chain) -> None:
        self.heartbeats: dict[int, Heartbeat] = {}
        self.leading_epoch: int | None = None
        self.is_voting = False
        self.is_retired = False
        self.may_lead = True
        self._context = context
        self._chain = chain
        self._last_message_at: dict[int, float] = {}
        self._start_epoch: int | None = None
        self._start_number: int | None = None
        self._next_swap_at: float | None = 0.0
        self._leaderless_since: tuple[int, float] | None = None
        self._connected: dict[int, Heartbeat] = {}
        self._unpartitioned_at = context.now
        self._partitioned_seconds = 0.0
        self.handover = Handover(context)

    @property
    def connected(self) -> dict[int, Heartbeat]:
        """The latest heartbeats of the peers whose links to this node work in both directions."""
        return self._connected

    @property
    def has_majority(self) -> bool:
        voter_count = sum(heartbeat.voting for heartbeat in self._connected.values())
        return self.is_voting and voter_count + 1 >= self._context.majority

    @property
    def is_partitioned(self) -> bool:
        """Whether, for longer than a failover, too few peers have had a majority of their own."""
        return self._partitioned_seconds > self._context.timeouts.failover

    @property
    def coordinator(self) -> int | None:
        """The coordinator of the latest known epoch, if it is alive and connected."""
        record = self._chain.record
        if self.leading_epoch == record.epoch:
            return self._context.index
        heartbeat = self._connected.get(record.coordinator)
        return record.coordinator if heartbeat and heartbeat.leading_epoch == record.epoch else None

    def list_live_peers(self) -> tuple[int, ...]:
        threshold = self._context.now - self._context.timeouts.failure
        return tuple(peer for peer, time in self._last_message_at.items() if time > threshold)

    def accept_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        self.heartbeats[sender] = heartbeat
        self._last_message_at[sender] = self._context.now
        self._chain.learn_record(heartbeat.record)
        self._update_connected()

    def compare_servers(self, own_heartbeat: Heartbeat) -> None:
        heartbeats = self._connected | {self._context.index: own_heartbeat}
        self.handover.compare_servers(heartbeats, self.coordinator)

    def discount_stall(self, seconds: float) -> None:
        """Exclude from the peers' silence the `seconds` in which this process did not run.

        A heartbeat that was read after the stall is already current.
        """
        for peer, last_message_at in self._last_message_at.items():
            self._last_message_at[peer] = min(self._context.now, last_message_at + seconds)

    def retire(self) -> None:
        """Stop leading and voting permanently, so that the peers need not wait for a timeout."""
        self.is_retired = True
        self.is_voting = False
        self.leading_epoch = None

    def tick(self, is_log_ready: bool) -> None:
        self._update_connected()
        self._update_partitioned_seconds()
        if self.is_retired:
            return
        record = self._chain.record
        may_lead = self.may_lead and not self._is_behind_peer()
        is_eligible = may_lead and self.has_majority and not self._chain.alarm
        if self.leading_epoch != record.epoch or not is_eligible:
            self.leading_epoch = None
        may_swap = self._next_swap_at is not None and self._context.now >= self._next_swap_at
        if not self.is_voting:
            self._start_voting(may_swap and is_log_ready)
            return
        is_successor = is_eligible and self.handover.should_replace(record.coordinator)
        if (self._should_campaign() or is_successor) and may_lead and may_swap:
            self._swap_record(
                replace(record, epoch=record.epoch + 1, coordinator=self._context.index)
            )

    def _is_behind_peer(self) -> bool:
        """A coordinator needs the committed version, and this node may be unable to fetch it."""
        number = self._chain.version.number
        return self._chain.lag_seconds > self._context.timeouts.lag and any(
            heartbeat.voting and heartbeat.number > number for heartbeat in self._connected.values()
        )

    def _update_connected(self) -> None:
        self._connected = {
            peer: self.heartbeats[peer]
            for peer in self.list_live_peers()
            if self._context.index in self.heartbeats[peer].live_peers
        }

    def _update_partitioned_seconds(self) -> None:
        peer_count = sum(MINORITY_GAUGE not in each.gauges for each in self._connected.values())
        if not self.has_majority or peer_count + 1 >= self._context.majority:
            self._unpartitioned_at = self._context.now
        self._partitioned_seconds = self._context.now - self._unpartitioned_at

    def _start_voting(self, may_swap: bool) -> None:
        record = self._chain.record
        if self._start_epoch is not None and record.epoch > self._start_epoch:
            if self._start_number is None:
                self._start_number = record.number
            self.is_voting = self._chain.synced_number >= self._start_number
        elif may_swap:
            is_read = self._start_epoch is None
            self._swap_record(record if is_read else replace(record, epoch=record.epoch + 1))

    def _should_campaign(self) -> bool:
        """Campaign only when a majority lacks a coordinator, so one bad link changes nothing."""
        context, record = self._context, self._chain.record
        voters = [peer for peer, heartbeat in self._connected.items() if heartbeat.voting]
        is_recorded_coordinator = record.coordinator == context.index
        vote_count = 1 + sum(
            is_recorded_coordinator or not self._connected[peer].has_coordinator for peer in voters
        )
        if self.coordinator is not None or vote_count < context.majority or self._chain.alarm:
            self._leaderless_since = None
            return False
        if self._leaderless_since is None or self._leaderless_since[0] != record.epoch:
            self._leaderless_since = (record.epoch, context.now)
        if is_recorded_coordinator:
            return True
        rank = sum(peer < context.index for peer in voters) + 2 * (record.coordinator in voters)
        return context.now >= self._leaderless_since[1] + rank * context.timeouts.campaign_stagger

    def _swap_record(self, new: CommitRecord) -> None:
        is_campaign = self.is_voting

        def finish(result: CommitRecord | None) -> None:
            self._next_swap_at = self._context.now + SWAP_RETRY_SECONDS * (result is None)
            if result is not None and self._start_epoch is None:
                self._start_epoch = result.epoch
            if is_campaign and self.is_voting and result == new == self._chain.record:
                self.leading_epoch = new.epoch

        self._next_swap_at = None
        self._chain.swap(new, finish)
