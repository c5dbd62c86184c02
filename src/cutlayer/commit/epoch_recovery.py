"""A new coordinator finds out what earlier epochs may have committed, and opens its epoch."""

from collections.abc import Mapping

from msgspec.structs import replace

from cutlayer.commit.actions import Context
from cutlayer.commit.chain import Chain
from cutlayer.commit.election import SWAP_RETRY_SECONDS
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Fetch, Heartbeat, Proposal

MAX_SWAP_SECONDS = 1.5
RESEND_SECONDS = 0.3


class EpochRecovery:
    """Lives as long as this node leads `epoch` and that epoch is not open.

    A majority that committed a version overlaps the majority that promises, in a node that
    acknowledged the version first. So the latest version or candidate among the promises includes
    every commit. A candidate is copied to a majority again before the swap that commits it.
    Later promises may change the choice: any majority's is safe, and only one swap succeeds.
    """

    def __init__(self, context: Context, chain: Chain, epoch: int) -> None:
        self.epoch = epoch
        self._context = context
        self._chain = chain
        self._first_swap_at: float | None = None
        self._next_swap_at: float | None = 0.0
        self._next_fetch_at = 0.0
        self._next_proposal_at = 0.0

    @property
    def is_stalled(self) -> bool:
        """Whether the commit log has not answered for so long that another node should try."""
        started_at = self._first_swap_at
        return started_at is not None and self._context.now - started_at > MAX_SWAP_SECONDS

    def advance(self, heartbeats: Mapping[int, Heartbeat]) -> None:
        """`heartbeats` includes this node's. The chain has learned their committed versions."""
        context, chain = self._context, self._chain
        promises = {
            node: heartbeat
            for node, heartbeat in heartbeats.items()
            if heartbeat.voting and heartbeat.record == chain.record
        }
        if len(promises) < context.majority or not chain.is_current:
            return
        holders = [
            node
            for node, promise in promises.items()
            if promise.accepted and promise.number == chain.version.number
        ]
        if not holders:
            self._open_epoch(chain.version.number, chain.version.digest)
            return
        digest = promises[holders[0]].accepted
        candidate = chain.find_child(digest)
        if candidate is None:
            if context.now >= self._next_fetch_at:
                self._next_fetch_at = context.now + RESEND_SECONDS
                context.send(Fetch(chain.version.number, digest), *holders[:2])
        elif len(synced_nodes := chain.get_synced_nodes(candidate)) >= context.majority:
            self._open_epoch(candidate.delta.number, digest)
        elif context.now >= self._next_proposal_at:
            self._next_proposal_at = context.now + RESEND_SECONDS
            recipients = set(range(context.server_count)) - synced_nodes
            context.send(Proposal(chain.record, candidate.encoded, 0.0), *recipients)

    def _open_epoch(self, number: int, digest: bytes) -> None:
        def finish(result: CommitRecord | None) -> None:
            # The chain has learned any result. An unknown outcome is resolved by swapping again.
            self._next_swap_at = self._context.now + SWAP_RETRY_SECONDS

        if self._next_swap_at is None or self._context.now < self._next_swap_at:
            return
        if self._first_swap_at is None:
            self._first_swap_at = self._context.now
        self._next_swap_at = None
        record = replace(self._chain.record, open_epoch=self.epoch, number=number, digest=digest)
        self._chain.swap(record, finish)
