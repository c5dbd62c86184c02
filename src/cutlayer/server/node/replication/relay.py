"""Broadcasts a large frame through its recipients, so that the origin sends one copy of it.

The origin deals the frame's pieces to the relays, and each relay forwards its pieces to the other
recipients. A recipient whose pieces stop arriving, or slow down, requests the rest from the
origin. A relay whose pieces most recipients requested is not used for a while. Delivery is best
effort, as for any message between nodes. See journal/merge-path.md.
"""

import asyncio
import itertools
import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from cutlayer.system.buffers import Buffer, allocate_buffer, slice_parts

MIN_RECIPIENT_COUNT = 3
MIN_PIECE_BYTES = 256 << 10
MAX_PIECE_COUNT = 64
RETAINED_BROADCAST_COUNT = 2
PROGRESS_INTERVAL_SECONDS = 0.1
MAX_INTERVAL_SECONDS = 0.14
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
class _Broadcast:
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
        self._broadcasts: dict[int, _Broadcast] = {}
        self._assemblies: dict[int, _Assembly] = {}
        self._excluded_until: dict[int, float] = {}

    def broadcast(self, recipients: Collection[int], *parts: Buffer) -> bool:
        """Return False, and send nothing, if there are too few `recipients` to gain."""
        if len(recipients) < MIN_RECIPIENT_COUNT:
            return False
        now = time.monotonic()
        relays = [peer for peer in recipients if self._excluded_until.get(peer, now) <= now]
        if 2 * len(relays) < len(recipients):
            # Most cannot be slower than the rest, so the exclusions came from passing delays.
            self._excluded_until.clear()
            relays = list(recipients)
        length = sum(map(len, parts))
        pieces_per_relay = min(MAX_PIECE_COUNT, length // MIN_PIECE_BYTES) // len(relays)
        count, broadcast_id = len(relays) * max(1, pieces_per_relay), secrets.randbits(63)
        offsets = itertools.pairwise(length * index // count for index in range(count + 1))
        pieces = [
            Piece(self._index, broadcast_id, index, count, length, slice_parts(parts, start, stop))
            for index, (start, stop) in enumerate(offsets)
        ]
        _retain(self._broadcasts, broadcast_id, _Broadcast(pieces, relays, len(recipients)))
        for piece, relay in zip(pieces, itertools.cycle(relays)):
            others = tuple(peer for peer in recipients if peer != relay)
            self._send([relay], replace(piece, forward_to=others))
        return True

    def receive(self, sender: int, message: RelayMessage) -> None:
        if isinstance(message, Piece):
            self._accept_piece(message)
        elif broadcast := self._broadcasts.get(message.broadcast_id):
            self._answer_request(sender, broadcast, message.indices)

    def _accept_piece(self, piece: Piece) -> None:
        if piece.forward_to:
            self._send(piece.forward_to, replace(piece, forward_to=()))
        assembly = self._assemblies.get(piece.broadcast_id)
        if assembly is None:
            assembly = _Assembly(set(range(piece.piece_count)), allocate_buffer(piece.frame_length))
            _retain(self._assemblies, piece.broadcast_id, assembly)
            self._watch_progress(piece.origin, piece.broadcast_id, assembly, peak_count=0)
        if piece.index in assembly.missing_indices:
            assembly.missing_indices.remove(piece.index)
            offset = piece.frame_length * piece.index // piece.piece_count
            assembly.frame[offset : offset + len(piece.content)] = piece.content
            if not assembly.missing_indices:
                frame, assembly.frame = assembly.frame, memoryview(b"")
                self._deliver(piece.origin, frame.toreadonly())

    def _watch_progress(
        self, origin: int, broadcast_id: int, assembly: _Assembly, peak_count: int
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
            if has_stalled or count > MIN_PROGRESS_RATIO * peak_count:
                self._watch_progress(origin, broadcast_id, assembly, max(count, peak_count))
            else:
                self._send([origin], PieceRequest(broadcast_id, tuple(assembly.missing_indices)))

        asyncio.get_running_loop().call_later(PROGRESS_INTERVAL_SECONDS, check_progress)

    def _answer_request(self, sender: int, broadcast: _Broadcast, indices: Iterable[int]) -> None:
        late_relays = set()
        for index in indices:
            self._send([sender], broadcast.pieces[index])
            late_relays.add(broadcast.relays[index % len(broadcast.relays)])
        if 2 * len(late_relays) > len(broadcast.relays):
            return  # The delay is this node's, or the recipient's.
        broadcast.request_counts.update(late_relays)
        for relay in late_relays:
            if 2 * broadcast.request_counts[relay] >= broadcast.recipient_count:
                self._excluded_until[relay] = time.monotonic() + EXCLUSION_SECONDS


def _retain(entries: dict[int, _Value], broadcast_id: int, value: _Value) -> None:
    entries[broadcast_id] = value
    if len(entries) > RETAINED_BROADCAST_COUNT:
        del entries[next(iter(entries))]
