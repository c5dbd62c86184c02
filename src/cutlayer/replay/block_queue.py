"""The encrypted blocks that wait at a node for their turn on the network. No I/O."""

from dataclasses import dataclass

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.key_shares import SharedKey

CONGESTION_BYTE_COUNT = 64 * 2**20


@dataclass(eq=False)
class QueuedBlock:
    """`held_row_count` is what the client had, listed or queued, before this block."""

    client: str
    block: BlockRef
    key: SharedKey
    content: bytes
    held_row_count: int
    is_sending: bool = False


class BlockQueue:
    """Serves the clients with the fewest rows first, and equal ones in order of arrival.

    A block stays queued until it is listed. While the queue is congested, workers add only one
    block per client, which bounds its size.
    """

    def __init__(self) -> None:
        self._blocks: list[QueuedBlock] = []
        self._blocks_by_client: dict[str, list[QueuedBlock]] = {}
        self.byte_count = 0

    @property
    def is_congested(self) -> bool:
        return self.byte_count > CONGESTION_BYTE_COUNT

    def get_blocks(self, client: str) -> list[QueuedBlock]:
        return list(self._blocks_by_client.get(client, ()))

    def count_rows(self, client: str) -> int:
        return sum(queued.block.row_count for queued in self.get_blocks(client))

    def add_block(self, queued: QueuedBlock) -> None:
        self._blocks.append(queued)
        self._blocks_by_client.setdefault(queued.client, []).append(queued)
        self.byte_count += queued.block.byte_count

    def find_next_block(self) -> QueuedBlock | None:
        waiting = (queued for queued in self._blocks if not queued.is_sending)
        return min(waiting, key=lambda queued: queued.held_row_count, default=None)

    def remove_block(self, queued: QueuedBlock) -> None:
        if queued in self.get_blocks(queued.client):
            self._blocks.remove(queued)
            self._blocks_by_client[queued.client].remove(queued)
            self.byte_count -= queued.block.byte_count

    def remove_client(self, client: str) -> None:
        for queued in self.get_blocks(client):
            self.remove_block(queued)
        self._blocks_by_client.pop(client, None)
