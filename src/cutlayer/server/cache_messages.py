"""Messages about the replay cache between nodes, and between a node and its workers."""

import msgspec

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.key_shares import SharedKey
from cutlayer.replay.quota import Quota
from cutlayer.replay.sampling import ReadableBlock


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class StoreBlock(_Message, frozen=True):
    """Fsync a block and your share of its key."""

    client: str
    block: BlockRef
    key: SharedKey
    content: bytes


class FetchBlock(_Message, frozen=True):
    client: str
    block: BlockRef


class FetchShares(_Message, frozen=True):
    """`owners` maps key IDs to clients."""

    owners: dict[str, str]


PeerRequest = StoreBlock | FetchBlock | FetchShares


class PeerReply(msgspec.Struct, frozen=True):
    """`shares` maps key IDs to shares by server index."""

    content: bytes = b""
    shares: dict[str, dict[int, bytes]] = {}


class ClientCache(msgspec.Struct, frozen=True):
    """A client's blocks that this server can read, and its row counts."""

    readable_blocks: tuple[ReadableBlock, ...] = ()
    block_count: int = 0
    listed_row_count: int = 0
    queued_row_count: int = 0


class CacheUpdate(_Message, frozen=True):
    """From a node to its workers. None means: replay nothing of this client, and keep no rows."""

    quota: Quota
    is_congested: bool
    clients: dict[str, ClientCache | None]


class UnreadableRows(_Message, frozen=True):
    clients: set[str]


WorkerReport = NewBlock | UnreadableRows
