"""The connections between nodes, on mutual TLS. Delivery is best effort.

Each node opens four connections to each peer, so that heartbeats and acknowledgements never
queue behind weights, nor weights behind calls, nor relayed pieces behind a snapshot.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeVar

import msgspec

from cutlayer.commit.election import HEARTBEAT_SECONDS
from cutlayer.commit.messages import BulkMessage, Committed, Message, Proposal
from cutlayer.commit.schedule import MAX_SUBMITTED_COUNT
from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable, PeerIdentity
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.ipc.calls import CallHandler, CallReturn, PendingCalls, answer_call
from cutlayer.server.ipc.channel import (
    MessageChannel,
    Streams,
    create_listener,
    encode_frame,
    encode_frame_parts,
    set_stall_timeout,
)
from cutlayer.server.ipc.inbox import Inbox
from cutlayer.server.ipc.peer_listener import serve_peer_port
from cutlayer.server.node.replication.handshake import AddressList, Handshake, Hello, Lane
from cutlayer.server.node.replication.relay import (
    MAX_PIECE_COUNT,
    Piece,
    PieceRequest,
    Relay,
    RelayMessage,
)
from cutlayer.state.profile import Profile
from cutlayer.system.buffers import Buffer, encode_parts, split_chunks
from cutlayer.system.resolver import connect_socket

# If all copies of a delta are smaller together, they go directly, which saves a one-way trip.
MIN_RELAYED_BYTES = 6 << 20
MAX_RELAY_SILENCE_SECONDS = 3 * HEARTBEAT_SECONDS
CONNECT_TIMEOUT_SECONDS = 1.0
RECONNECT_SECONDS = 0.1
STALL_TIMEOUT_SECONDS = 3.0
_REPLACED_REASON = (
    "it runs a directory that a later one has replaced; "
    "run the latest one, or write a new one with this release's `cutlayer replace-server`"
)
_OTHER_RECOVERY_REASON = (
    "its min_server_generation differs, so a `cutlayer recover` separates the two servers; "
    "stop the one whose cluster is not in use"
)

ReplyT = TypeVar("ReplyT")
_QUEUE_LENGTHS: dict[Lane, int] = {
    "control": 20_000,
    "bulk": MAX_SUBMITTED_COUNT,
    "relay": MAX_PIECE_COUNT,
    "call": 1024,
}

logger = logging.getLogger(__name__)


class _NodeCall(msgspec.Struct, tag="_Call"):
    call_id: int
    method: str
    payload: bytes


_Frame = Message | RelayMessage | Hello | _NodeCall | CallReturn


class _Outbox:
    """Frames waiting for one connection. A full queue drops its oldest frame."""

    def __init__(self, lane: Lane) -> None:
        self.frames: deque[list[Buffer]] = deque(maxlen=_QUEUE_LENGTHS[lane])
        self.sending: list[Buffer] | None = None
        self.has_frames = asyncio.Event()
        self.writer: asyncio.StreamWriter | None = None
        self.recipient: PeerIdentity | None = None

    def disconnect(self) -> None:
        if self.writer:
            self.writer.transport.abort()


class PeerNetwork:
    """Carries the commit protocol's messages to `on_message`, and calls between nodes.

    Hellos announce `address_list`. A peer's later one goes to `on_address_list`, since a node that
    missed the moves of several servers may know no running peer to fetch those versions from.
    """

    def __init__(
        self,
        directory: ServerDirectory,
        servers: Sequence[ServerAddress],
        get_profile: Callable[[], Profile | None],
        on_message: Callable[[int, Message], None],
        generations: GenerationTable,
    ) -> None:
        self.on_message = on_message
        self.generations = generations
        self.address_list: AddressList | None = None
        self.on_address_list: Callable[[AddressList], None]
        self.sent_bytes = 0
        self.handshake = Handshake(get_profile)
        self._directory = directory
        self._index = directory.config.index
        self._min_generation = directory.config.min_server_generation or 0
        self._servers = servers
        self._client_context = directory.create_peer_client_context()
        self._outboxes = {
            (peer, lane): _Outbox(lane)
            for peer in range(len(servers))
            for lane in _QUEUE_LENGTHS
            if peer != self._index
        }
        self._inbound: dict[tuple[int, Lane], MessageChannel[_Frame]] = {}
        self._refused_identities: set[PeerIdentity] = set()
        self._handlers: dict[str, CallHandler] = {}
        self._calls = PendingCalls()
        self._relay = Relay(self._index, self.send, self._deliver_relayed)
        self._relayed_delta: Buffer = b""
        self._received_at: dict[int, float] = {}
        self._tasks = asyncio.TaskGroup()

    async def run(self, listen_host: str, cache_inbox: Inbox) -> None:
        context = self._directory.create_peer_server_context()
        with create_listener(listen_host, self._servers[self._index].peer_port) as listener:
            async with self._tasks:
                for peer, lane in self._outboxes:
                    self._tasks.create_task(self._keep_connected(peer, lane))
                await serve_peer_port(listener, context, self._accept_connection, cache_inbox)

    def set_servers(self, servers: Sequence[ServerAddress]) -> None:
        for (peer, _), outbox in self._outboxes.items():
            if servers[peer] != self._servers[peer]:
                outbox.disconnect()
        self._servers = servers

    def send(self, recipients: Collection[int], message: Message | RelayMessage) -> None:
        if isinstance(message, Piece):
            self._enqueue_frame(recipients, "relay", message)
        elif not isinstance(message, BulkMessage):
            self._enqueue_frame(recipients, "control", message)
        elif not (isinstance(message, Proposal) and self._relay_proposal(recipients, message)):
            self._enqueue_frame(recipients, "bulk", message)

    def register(self, method: str, handler: CallHandler) -> None:
        """Answer calls of `method` with `handler(sender, payload)`. It may raise CutlayerError."""
        self._handlers[method] = handler

    async def call(self, peer: int, method: str, payload: bytes, timeout: float) -> bytes:
        """Call a peer's handler once. Raises its error, or OutcomeUnknownError at `timeout`."""

        def send_call(call_id: int) -> None:
            self._enqueue_frame([peer], "call", _NodeCall(call_id, method, payload))

        try:
            # Python 3.11's wait_for drops a cancellation that coincides with the result.
            async with asyncio.timeout(timeout):
                return await self._calls.call(send_call)
        except TimeoutError:
            raise OutcomeUnknownError(f"server {peer} did not answer {method!r}") from None

    async def collect_replies(
        self, peers: Iterable[int], method: str, reply_type: type[ReplyT], timeout: float
    ) -> dict[int, ReplyT]:
        """Call `method` without a payload on all `peers` at once. Failed calls are left out."""
        replies = {}

        async def query_peer(peer: int) -> None:
            with contextlib.suppress(CutlayerError):
                reply = await self.call(peer, method, b"", timeout)
                replies[peer] = msgspec.msgpack.decode(reply, type=reply_type)

        await asyncio.gather(*map(query_peer, peers))
        return replies

    def _relay_proposal(self, recipients: Collection[int], proposal: Proposal) -> bool:
        """Return whether it was relayed. A retransmission is not, so no commit needs a relay."""
        delta = proposal.encoded_delta
        if len(delta) * len(recipients) < MIN_RELAYED_BYTES or delta is self._relayed_delta:
            return False
        self._relayed_delta = delta
        connected = [peer for peer in recipients if self._outboxes[peer, "relay"].writer]
        threshold = time.monotonic() - MAX_RELAY_SILENCE_SECONDS
        silent_peers = {peer for peer, at in self._received_at.items() if at < threshold}
        return self._relay.broadcast(connected, *encode_parts(proposal), silent_peers=silent_peers)

    def _deliver_relayed(self, origin: int, frame: Buffer) -> None:
        self.on_message(origin, msgspec.msgpack.decode(frame, type=Proposal))

    def _enqueue_frame(self, recipients: Iterable[int], lane: Lane, message: _Frame) -> None:
        frame = encode_frame_parts(message)
        for peer in recipients:
            outbox = self._outboxes[peer, lane]
            # A retransmission must not be queued behind its original on a slow link.
            if lane != "bulk" or (frame != outbox.sending and frame not in outbox.frames):
                outbox.frames.append(frame)
                outbox.has_frames.set()

    async def _keep_connected(self, peer: int, lane: Lane) -> None:
        outbox = self._outboxes[peer, lane]
        while True:
            with contextlib.suppress(OSError):
                await self._connect_and_send(peer, lane, outbox)
            if outbox.writer and lane == "control":
                # The idle lanes would find out only by losing their next message.
                for other_lane in _QUEUE_LENGTHS:
                    self._outboxes[peer, other_lane].disconnect()
            outbox.writer = outbox.sending = None
            outbox.frames.clear()
            await asyncio.sleep(RECONNECT_SECONDS)

    async def _connect_and_send(self, peer: int, lane: Lane, outbox: _Outbox) -> None:
        address = self._servers[peer]
        connection = await connect_socket(address.host, address.peer_port, CONNECT_TIMEOUT_SECONDS)
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                sock=connection, ssl=self._client_context, server_hostname=SERVER_NAME
            )
        outbox.writer = writer
        sending = asyncio.create_task(self._send_frames(outbox, writer))
        try:
            set_stall_timeout(writer.get_extra_info("socket"), STALL_TIMEOUT_SECONDS)
            outbox.recipient = PeerIdentity.from_connection(writer)
            if not outbox.recipient.is_replaced(self.generations.latest):
                writer.write(encode_frame(self._create_hello(peer, lane)))
                await reader.read()
        finally:
            sending.cancel()
            outbox.disconnect()

    def _create_hello(self, peer: int, lane: Lane) -> Hello:
        address, profile = self._servers[self._index], self.handshake.get_profile()
        return Hello(
            self._index,
            peer,
            lane,
            address,
            profile,
            generations=self.generations.latest,
            address_list=self.address_list,
            min_server_generation=self._min_generation,
        )

    async def _send_frames(self, outbox: _Outbox, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while not writer.is_closing():
                if outbox.frames:
                    outbox.sending = outbox.frames.popleft()
                    await self._write_frame(outbox.sending, writer)
                    outbox.sending = None
                else:
                    outbox.has_frames.clear()
                    await outbox.has_frames.wait()

    async def _write_frame(self, frame: list[Buffer], writer: asyncio.StreamWriter) -> None:
        self.sent_bytes += sum(map(len, frame))
        async for chunk in split_chunks(frame):
            if not writer.is_closing():
                writer.write(chunk)
                await writer.drain()

    def _accept_connection(self, streams: Streams) -> None:
        identity = PeerIdentity.from_connection(streams[1])
        self._tasks.create_task(self._receive_frames(MessageChannel(*streams, _Frame), identity))

    async def _receive_frames(
        self, channel: MessageChannel[_Frame], identity: PeerIdentity
    ) -> None:
        with contextlib.closing(channel):
            try:
                hello = await channel.receive()
                if isinstance(hello, Hello) and self._register_inbound(hello, channel, identity):
                    self.generations.store_identity(identity)
                    self._merge_generations(
                        hello.generations | {identity.name: identity.generation}
                    )
                    while frame := await channel.receive():
                        if identity.is_replaced(self.generations.latest):
                            return
                        self._dispatch_frame(hello.sender, frame)
                        del frame  # An idle connection must not keep a snapshot in memory.
            except msgspec.DecodeError as error:
                logger.error("closed a peer connection after a malformed message: %s", error)

    def _register_inbound(
        self, hello: Hello, channel: MessageChannel[_Frame], identity: PeerIdentity
    ) -> bool:
        if hello.recipient != self._index or (hello.sender, hello.lane) not in self._outboxes:
            return False
        refusal = ""
        if identity.is_replaced(self.generations.latest):
            refusal = _REPLACED_REASON
        elif hello.min_server_generation != self._min_generation:
            refusal = _OTHER_RECOVERY_REASON
        own_list, peer_list = self.address_list, hello.address_list
        if own_list and peer_list and peer_list.is_later_than(own_list) and not refusal:
            self.on_address_list(peer_list)
        if hello.address != self._servers[hello.sender]:
            return False  # The sender was replaced, or this node has yet to learn its address.
        if refusal:
            self._report_replaced_peer(hello.sender, identity, refusal)
            return False
        if not self.handshake.accept_hello(hello):
            return False
        if previous := self._inbound.get((hello.sender, hello.lane)):
            previous.close()
        self._inbound[hello.sender, hello.lane] = channel
        return True

    def _report_replaced_peer(self, sender: int, identity: PeerIdentity, reason: str) -> None:
        """`status` shows the refusal only while no successor is connected."""
        if identity not in self._refused_identities:
            self._refused_identities.add(identity)
            logger.warning("a machine is refused as server %d: %s", sender, reason)
        successor = self._inbound.get((sender, "control"))
        if not (successor and successor.is_open):
            self.handshake.refusals[sender] = reason

    def _merge_generations(self, generations: dict[str, int]) -> None:
        if self.generations.merge_generations(generations):
            for (peer, lane), outbox in self._outboxes.items():
                if outbox.recipient and outbox.recipient.is_replaced(self.generations.latest):
                    outbox.disconnect()
                elif lane == "control" and outbox.writer:
                    self._enqueue_frame([peer], lane, self._create_hello(peer, lane))

    def _dispatch_frame(self, sender: int, frame: _Frame) -> None:
        self._received_at[sender] = time.monotonic()
        if isinstance(frame, _NodeCall):
            self._tasks.create_task(self._answer_call(sender, frame))
        elif isinstance(frame, CallReturn):
            self._calls.resolve(frame)
        elif isinstance(frame, Piece | PieceRequest):
            self._relay.receive(sender, frame)
        elif isinstance(frame, Hello):
            self._merge_generations(frame.generations)
        else:
            if isinstance(frame, Committed):
                self._relay.request_late_pieces(sender)
            self.on_message(sender, frame)

    async def _answer_call(self, sender: int, call: _NodeCall) -> None:
        async def run_handler() -> bytes:
            if call.method not in self._handlers:
                raise CutlayerError(f"server {self._index} has no method {call.method!r}")
            return await self._handlers[call.method](sender, call.payload)

        self._enqueue_frame([sender], "call", await answer_call(run_handler(), call.call_id))
