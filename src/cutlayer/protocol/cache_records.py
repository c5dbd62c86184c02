"""What a version holds about the replay cache."""

import msgspec


class BlockRef(msgspec.Struct, frozen=True):
    """A block that a majority of the servers has fsynced."""

    block_id: str
    row_count: int
    byte_count: int


class CacheEntry(msgspec.Struct, frozen=True):
    """One client's listed blocks, oldest first."""

    blocks: tuple[BlockRef, ...] = ()


class CacheCommand(msgspec.Struct, frozen=True, tag=True):
    """A request to list a block."""

    client: str
    block: BlockRef
