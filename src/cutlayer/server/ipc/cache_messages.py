"""Messages about the replay cache between nodes, and between a node and its workers."""

import msgspec

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.key_shares import SharedKey
from cutlayer.replay.quota import Quota
from cutlayer.replay.sampling import ReadableBlock
from cutlayer.replay.shares import ReplayPlan


class _CacheMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class StoreBlock(_CacheMessage, frozen=True):
    """Fsync a block and your share of its key."""

    client: str
    block: BlockRef
    key: SharedKey
    content: bytes


class FetchBlock(_CacheMessage, frozen=True):
    client: str
    block: BlockRef


class FetchShares(_CacheMessage, frozen=True):
    """`owners` maps key IDs to clients."""

    owners: dict[str, str]


PeerRequest = StoreBlock | FetchBlock | FetchShares


class PeerReply(msgspec.Struct, frozen=True):
    """`shares` maps key IDs to shares by server index.

    A reply `is_final` if it comes from the disk of the server's committed escrow key. Only such a
    reply is evidence of a loss.
    """

    content: bytes = b""
    shares: dict[str, dict[int, bytes]] = {}
    is_final: bool = False


class ClientCache(msgspec.Struct, frozen=True):
    """A client's blocks that this server can read, and what admission and replay need of it."""

    readable_blocks: tuple[ReadableBlock, ...] = ()
    block_count: int = 0
    listed_row_count: int = 0
    queued_row_count: int = 0
    label_counts: tuple[int, ...] = ()
    fitted_offsets: tuple[float, ...] = ()


class CacheUpdate(_CacheMessage, frozen=True):
    """From a node to its workers. None stands for a client that has left or is suspended.

    While the cache `is_flushing`, workers send the rows that quotas lack at once, and no others.
    """

    quota: Quota
    queued_byte_count: int
    clients: dict[str, ClientCache | None]
    is_flushing: bool = False


class PlanUpdate(_CacheMessage, frozen=True):
    plan: ReplayPlan


class DiscardRows(_CacheMessage, frozen=True):
    """The node has lost the majority: forget the rows that are not yet in a block."""


class UnreadableRows(_CacheMessage, frozen=True):
    clients: set[str]


NodeInstruction = CacheUpdate | PlanUpdate | DiscardRows
WorkerReport = NewBlock | UnreadableRows


KEY_RETENTION_SECONDS = 45.0
"""Keys stay in memory this long after the last proof that this server knew every tombstone."""
