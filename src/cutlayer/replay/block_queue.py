"""The encrypted blocks that wait in a cache process for replication. No I/O."""

from dataclasses import dataclass

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.key_shares import SharedKey

REFRESH_BYTE_COUNT = 8 * 2**20
"""A longer queue takes blocks only from clients that are below their quota."""
CONGESTION_BYTE_COUNT = 64 * 2**20
"""A longer queue takes one block per client, and keeps the content of new ones on the disk."""
MAX_MEMORY_BYTE_COUNT = 256 * 2**20
"""With more than this in memory, because the disk is behind, new blocks are dropped."""


def is_block_accepted(
    queued_byte_count: int, queued_row_count: int, missing_row_count: int
) -> bool:
    """Return whether a worker may add a block of a client. The row counts are that client's."""
    if missing_row_count:
        return queued_row_count == 0 or queued_byte_count <= CONGESTION_BYTE_COUNT
    return queued_row_count == 0 and queued_byte_count <= REFRESH_BYTE_COUNT


@dataclass(eq=False)
class QueuedBlock:
    """`held_row_count` is what the client had, listed or queued, before this block.

    `content` is empty once the block is on this server's disk instead.
    """

    client: str
    block: BlockRef
    key: SharedKey
    content: bytes
    held_row_count: int
    is_sending: bool = False


class BlockQueue:
    """Serves the clients with the fewest rows first, and equal ones in order of arrival.

    A block stays queued until it is listed. `memory_byte_count` is the part of `byte_count` that
    is in memory.
    """

    def __init__(self) -> None:
        self._blocks: dict[str, QueuedBlock] = {}
        self._blocks_by_client: dict[str, list[QueuedBlock]] = {}
        self.byte_count = 0
        self.memory_byte_count = 0

    def __contains__(self, block_id: str) -> bool:
        return block_id in self._blocks

    def get_blocks(self, client: str) -> list[QueuedBlock]:
        return list(self._blocks_by_client.get(client, ()))

    def count_rows(self, client: str) -> int:
        return sum(queued.block.row_count for queued in self.get_blocks(client))

    def add_block(self, queued: QueuedBlock) -> None:
        self._blocks[queued.block.block_id] = queued
        self._blocks_by_client.setdefault(queued.client, []).append(queued)
        self.byte_count += queued.block.byte_count
        self.memory_byte_count += len(queued.content)

    def find_next_block(self) -> QueuedBlock | None:
        waiting = (queued for queued in self._blocks.values() if not queued.is_sending)
        return min(waiting, key=lambda queued: queued.held_row_count, default=None)

    def find_surplus_block(self) -> QueuedBlock | None:
        """Return the newest block in memory, if memory holds more than CONGESTION_BYTE_COUNT."""
        if self.memory_byte_count <= CONGESTION_BYTE_COUNT:
            return None
        return next(queued for queued in reversed(self._blocks.values()) if queued.content)

    def release_content(self, queued: QueuedBlock) -> None:
        self.memory_byte_count -= len(queued.content)
        queued.content = b""

    def remove_block(self, queued: QueuedBlock) -> None:
        if self._blocks.pop(queued.block.block_id, None):
            self._blocks_by_client[queued.client].remove(queued)
            self.byte_count -= queued.block.byte_count
            self.release_content(queued)

    def remove_client(self, client: str) -> None:
        for queued in self.get_blocks(client):
            self.remove_block(queued)
        self._blocks_by_client.pop(client, None)
