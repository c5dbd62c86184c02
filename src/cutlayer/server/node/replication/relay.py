"""Broadcasts a frame through its recipients, so that the origin sends few copies of it.

The origin sends one copy, in pieces, to the relays of each group of recipients. Each relay forwards
its pieces to the rest of its group. A large frame has one group, which minimizes the origin's
bytes. A small one has several, which takes fewer messages, and lets a majority complete while one
relay is slow.

A recipient whose pieces stop arriving, or slow down, requests the rest from the origin. A relay
whose pieces most of its group requested is not used for a while. Delivery is best effort, as for
any message between nodes.
"""

import asyncio
import itertools
import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from cutlayer.system.buffers import Buffer, allocate_buffer, slice_parts

MIN_RECIPIENT_COUNT = 3
MIN_GROUP_SIZE = 5
SMALL_FRAME_BYTES = 2 << 20
"""A smaller frame has as many groups as it has copies in this size."""
MIN_PIECE_BYTES = 256 << 10
MAX_PIECE_COUNT = 64
RETAINED_BROADCAST_COUNT = 2
PROGRESS_INTERVAL_SECONDS = 0.1
MAX_INTERVAL_SECONDS = 0.14
MAX_EMPTY_INTERVAL_COUNT = 2
"""An event loop that is late in every interval still reads its sockets between them."""
MIN_PROGRESS_RATIO = 0.25
EXCLUSION_SECONDS = 10.0

_Value = TypeVar("_Value")


class Piece(msgspec.Struct, frozen=True, tag=True):
    origin: int
    broadcast_id: int
    index: int
    piece_count: int
    frame_length: int
    content: memoryview
    forward_to: tuple[int, ...] = ()


class PieceRequest(msgspec.Struct, frozen=True, tag=True):
    broadcast_id: int
    indices: tuple[int, ...]


RelayMessage = Piece | PieceRequest


@dataclass
class _Group:
    """Piece `index` went to `relays[index % len(relays)]`."""

    pieces: list[Piece]
    relays: list[int]
    recipient_count: int
    request_counts: Counter[int] = field(default_factory=Counter)


@dataclass
class _Assembly:
    missing_indices: set[int]
    frame: memoryview


class Relay:
    """One node's part in all broadcasts. `deliver` receives the origin and the whole frame."""

    def __init__(
        self,
        index: int,
        send: Callable[[Collection[int], RelayMessage], None],
        deliver: Callable[[int, Buffer], None],
    ) -> None:
        self._index = index
        self._send = send
        self._deliver = deliver
        self._broadcasts: dict[int, dict[int, _Group]] = {}  # By ID, and then by recipient.
        self._assemblies: dict[int, _Assembly] = {}
        self._excluded_until: dict[int, float] = {}

    def broadcast(
        self, recipients: Collection[int], *parts: Buffer, silent_peers: Container[int] = ()
    ) -> bool:
        """Return False, and send nothing, if there are too few `recipients` to gain.

        `silent_peers` receive the frame but do not relay it.
        """
        candidates = [peer for peer in recipients if peer not in silent_peers] or list(recipients)
        if len(recipients) < MIN_RECIPIENT_COUNT:
            return False
        now = time.monotonic()
        relays = [peer for peer in candidates if self._excluded_until.get(peer, now) <= now]
        if 2 * len(relays) < len(candidates):
            # Most cannot be slower than the rest, so the exclusions came from passing delays.
            self._excluded_until.clear()
            relays = candidates
        max_group_count = min(len(relays), len(recipients) // MIN_GROUP_SIZE)
        group_count = max(1, min(max_group_count, SMALL_FRAME_BYTES // sum(map(len, parts))))
        members = relays + [peer for peer in recipients if peer not in relays]
        _retain_entry(self._broadcasts, broadcast_id := secrets.randbits(63), {})
        for start in range(group_count):
            selection = slice(start, None, group_count)
            self._send_to_group(broadcast_id, members[selection], relays[selection], parts)
        return True

    def receive(self, sender: int, message: RelayMessage) -> None:
        if isinstance(message, Piece):
            self._accept_piece(message)
        elif group := self._broadcasts.get(message.broadcast_id, {}).get(sender):
            self._answer_request(sender, group, message.indices)

    def request_late_pieces(self, origin: int) -> None:
        """Call this once a majority has `origin`'s frames. Resending a large one costs too much."""
        for broadcast_id, assembly in self._assemblies.items():
            if assembly.missing_indices and len(assembly.frame) < SMALL_FRAME_BYTES:
                self._send([origin], PieceRequest(broadcast_id, tuple(assembly.missing_indices)))

    def _send_to_group(
        self, broadcast_id: int, members: list[int], relays: list[int], parts: Sequence[Buffer]
    ) -> None:
        length = sum(map(len, parts))
        pieces_per_relay = min(MAX_PIECE_COUNT, length // MIN_PIECE_BYTES) // len(relays)
        count = len(relays) * max(1, pieces_per_relay)
        offsets = itertools.pairwise(length * index // count for index in range(count + 1))
        pieces = [
            Piece(self._index, broadcast_id, index, count, length, slice_parts(parts, start, stop))
            for index, (start, stop) in enumerate(offsets)
        ]
        group = _Group(pieces, relays, len(members))
        self._broadcasts[broadcast_id] |= dict.fromkeys(members, group)
        for piece, relay in zip(pieces, itertools.cycle(relays)):
            others = tuple(peer for peer in members if peer != relay)
            self._send([relay], replace(piece, forward_to=others))

    def _accept_piece(self, piece: Piece) -> None:
        if piece.forward_to:
            self._send(piece.forward_to, replace(piece, forward_to=()))
        assembly = self._assemblies.get(piece.broadcast_id)
        if assembly is None:
            assembly = _Assembly(set(range(piece.piece_count)), allocate_buffer(piece.frame_length))
            _retain_entry(self._assemblies, piece.broadcast_id, assembly)
            self._watch_progress(piece.origin, piece.broadcast_id, assembly, peak_count=0)
        if piece.index in assembly.missing_indices:
            assembly.missing_indices.remove(piece.index)
            offset = piece.frame_length * piece.index // piece.piece_count
            assembly.frame[offset : offset + len(piece.content)] = piece.content
            if not assembly.missing_indices:
                frame, assembly.frame = assembly.frame, memoryview(b"")
                self._deliver(piece.origin, frame.toreadonly())

    def _watch_progress(
        self,
        origin: int,
        broadcast_id: int,
        assembly: _Assembly,
        peak_count: int,
        empty_interval_count: int = 0,
    ) -> None:
        """Request the missing pieces once an interval brings far fewer than the best one did.

        Comparing intervals detects a slow relay as well as a dead one, at any link speed.
        """
        previous_count, started_at = len(assembly.missing_indices), time.monotonic()

        def check_progress() -> None:
            if not assembly.missing_indices:
                return
            count = previous_count - len(assembly.missing_indices)
            # After a stall of this event loop, the pieces may be waiting in its sockets.
            has_stalled = time.monotonic() - started_at > MAX_INTERVAL_SECONDS
            empty_count = 0 if count else empty_interval_count + 1
            may_have_unread = has_stalled and empty_count <= MAX_EMPTY_INTERVAL_COUNT
            if may_have_unread or count > MIN_PROGRESS_RATIO * peak_count:
                self._watch_progress(
                    origin, broadcast_id, assembly, max(count, peak_count), empty_count
                )
            else:
                self._send([origin], PieceRequest(broadcast_id, tuple(assembly.missing_indices)))

        asyncio.get_running_loop().call_later(PROGRESS_INTERVAL_SECONDS, check_progress)

    def _answer_request(self, sender: int, group: _Group, indices: Iterable[int]) -> None:
        late_relays = set()
        for index in indices:
            self._send([sender], group.pieces[index])
            late_relays.add(group.relays[index % len(group.relays)])
        if 2 * len(late_relays) > len(group.relays):
            return  # The delay is this node's, or the recipient's.
        group.request_counts.update(late_relays)
        for relay in late_relays:
            if 2 * group.request_counts[relay] >= group.recipient_count:
                self._excluded_until[relay] = time.monotonic() + EXCLUSION_SECONDS


def _retain_entry(entries: dict[int, _Value], broadcast_id: int, value: _Value) -> None:
    entries[broadcast_id] = value
    if len(entries) > RETAINED_BROADCAST_COUNT:
        del entries[next(iter(entries))]
