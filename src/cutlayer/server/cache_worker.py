"""A worker's side of the replay cache."""

from pathlib import Path

from cutlayer.protocol.records import LedgerEntry
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.server.compute_queue import ComputeQueue
from cutlayer.server.node_link import NodeLink
from cutlayer.tail.replay_loss import ReplayBatch


class WorkerCache:
    def __init__(
        self, task: Task, data_directory: Path, link: NodeLink, queue: ComputeQueue
    ) -> None:
        self._link = link

    async def run(self) -> None:
        """Run until cancelled."""

    def draw_replay_batch(self, row_count: int) -> ReplayBatch | None:
        """Return the rows to replay beside a live batch of `row_count` rows."""
        return None

    def add_committed_step(self, client: str, batch: Batch, entry: LedgerEntry) -> None:
        """Offer a committed batch to the cache. `entry` is the ledger entry that includes it."""
