"""What a version holds about the replay cache, and the command that changes it."""

import msgspec
from msgspec.structs import replace

from cutlayer.protocol.operations import VersionNumber
from cutlayer.protocol.records import ClientName

ORIGIN_ID_LENGTH = 8
"""A replacement's ID starts with this many digits of the replaced block's ID."""


class BlockRef(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The first `row_count` rows of a block that a majority of the servers has fsynced.

    `step_id` is the owner's step that supplied the newest row. It orders the owner's blocks.
    `teacher_version` computed the stored outputs; it is 0 in a block of release 0.3.0. A block
    with a `replaced_block_id` is listed in the position of that block, and without this field.
    """

    block_id: str
    key_id: str
    step_id: int
    row_count: int
    byte_count: int
    teacher_version: int = 0
    replaced_block_id: str = ""

    @property
    def row_size(self) -> int:
        return self.byte_count // self.row_count

    @property
    def origin(self) -> tuple[int, str]:
        """It is equal for a block and all its replacements."""
        return self.step_id, self.block_id[:ORIGIN_ID_LENGTH]

    def truncate_rows(self, row_count: int) -> "BlockRef":
        """Return the reference to the first `row_count` rows at most."""
        row_count = min(row_count, self.row_count)
        return replace(self, row_count=row_count, byte_count=row_count * self.row_size)


class Erasure(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A server's statement that it has destroyed a client's key shares and blocks."""

    server_index: int
    erased_at: float


class RetiredServer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The machine that was server `index` before version `version`.

    `pending_clients` had left by then, and it had not confirmed their erasure.
    """

    index: int
    address: str
    version: int
    pending_clients: tuple[str, ...]


class EscrowKey(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A server's public key, to which its peers seal the key shares that it has not confirmed."""

    generation: int = 0
    public_key: bytes = b""

    @property
    def escrow_id(self) -> str:
        return self.public_key[:8].hex()


class SealedShare(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A share of the key `key_id`, which only the private key of `escrow_id` decrypts."""

    key_id: str
    escrow_id: str
    ciphertext: bytes


class CacheEntry(
    msgspec.Struct, frozen=True, omit_defaults=True, gc=False, forbid_unknown_fields=True
):
    """One client's listed blocks, oldest first, with their totals.

    No block up to `evicted_step_id` is listed again. After a leave only `erasures` remains.
    No server can read `lost_blocks` at present, and they are not in the totals. `sealed_shares` are
    for the servers that had not confirmed their share when a key's latest block was listed.
    """

    blocks: tuple[BlockRef, ...] = ()
    row_count: int = 0
    byte_count: int = 0
    evicted_step_id: int = 0
    erasures: tuple[Erasure, ...] = ()
    lost_blocks: tuple[BlockRef, ...] = ()
    sealed_shares: tuple[SealedShare, ...] = ()

    @property
    def retained_blocks(self) -> tuple[BlockRef, ...]:
        """The blocks whose files and shares the servers keep, in the order of eviction."""
        return self.lost_blocks + self.blocks

    @property
    def lost_row_count(self) -> int:
        return sum(block.row_count for block in self.lost_blocks)


class CacheCommand(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """A request to list a block, to mark blocks as lost or found, or to record an erasure.

    A command with an `escrow_revision` rests on replies from disks, which were requested at that
    `Version.escrow_revision`. It changes nothing at another revision.
    """

    client: str
    block: BlockRef | None = None
    lost_block_ids: tuple[str, ...] = ()
    erasure: Erasure | None = None
    escrow_revision: int | None = None
    sealed_shares: tuple[SealedShare, ...] = ()
    found_block_ids: tuple[str, ...] = ()


class CacheHealth(msgspec.Struct, frozen=True):
    """Whether a server holds every listed block and its shares, and else whose it lacks.

    `process_failure` says why the cache process is not reporting, and is otherwise empty.
    `disk_failure` is a recent error of the cache's disk. The server `can_replay` if it holds the
    key and the content of a block of every active client that has one.
    """

    is_complete: bool = False
    missing_byte_count: int = 0
    incomplete_clients: frozenset[str] = frozenset()
    process_failure: str = ""
    disk_failure: str = ""
    can_replay: bool = False


class ErasureRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/remove and /v1/admin/audit.

    A removal fails if the client joined or changed after `seen_version`.
    """

    name: ClientName
    seen_version: VersionNumber | None = None


class ErasureReport(msgspec.Struct, frozen=True):
    """The receipt of a leave, and the result of an audit. Times are Unix seconds.

    `left_at` is None for a client that has not left. `unrecoverable_at` is None while the servers
    in `pending_servers` could still rebuild a key. A machine that was replaced before it had
    confirmed stays in `pending_servers`, and is also in `replaced_servers`.
    """

    name: str
    version: int
    cached_samples: int
    left_at: float | None
    unrecoverable_at: float | None
    erased_servers: dict[str, float]
    pending_servers: tuple[str, ...]
    replaced_servers: tuple[str, ...] = ()
