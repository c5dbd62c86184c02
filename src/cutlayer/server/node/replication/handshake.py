"""The first message on a peer connection, and the decision whether two servers may cooperate."""

import contextlib
import logging
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec

from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.ipc.channel import encode_frame
from cutlayer.state.profile import Profile, find_conflict

MIN_PEER_PROTOCOL_VERSION = 4
PEER_PROTOCOL_VERSION = 4
ANNOUNCEMENT_TIMEOUT_SECONDS = 2.0

Lane = Literal["control", "bulk", "relay", "call"]

logger = logging.getLogger(__name__)


class AddressList(msgspec.Struct, frozen=True):
    """The servers' addresses as version `revision` committed them."""

    revision: int
    servers: tuple[ServerAddress, ...]

    def is_later_than(self, other: "AddressList") -> bool:
        return len(self.servers) == len(other.servers) and self.revision > other.revision


class Hello(msgspec.Struct, frozen=True, tag="_Hello"):
    """Every release decodes this, so unknown fields are ignored and the tag stays.

    A sender with an `exit_reason` only reports why it stops. A sender repeats its hello whenever
    its `generations`, those of its GenerationTable, change. `min_server_generation` is equal
    for the servers of one `recover`, and 0 before any.
    """

    sender: int
    recipient: int
    lane: Lane
    address: ServerAddress
    profile: Profile | None = None
    exit_reason: str = ""
    min_protocol_version: int = MIN_PEER_PROTOCOL_VERSION
    protocol_version: int = PEER_PROTOCOL_VERSION
    generations: dict[str, int] = {}
    address_list: AddressList | None = None
    min_server_generation: int = 0


class Handshake:
    """`refusals` says why each peer's latest hello was refused. `profiles` has the accepted ones.

    `own_conflict` is set once a peer's committed state proves that this server must not run.
    """

    def __init__(self, get_profile: Callable[[], Profile | None]) -> None:
        self.get_profile = get_profile
        self.profiles: dict[int, Profile] = {}
        self.refusals: dict[int, str] = {}
        self.own_conflict = ""

    def accept_hello(self, hello: Hello) -> bool:
        reason = hello.exit_reason or _find_protocol_conflict(hello)
        own, other = self.get_profile(), hello.profile
        if own and other and not reason:
            if other.is_committed and (conflict := find_conflict(own, other)):
                self.own_conflict = conflict
                return False
            reason = find_conflict(other, own)
        if reason:
            if reason != self.refusals.get(hello.sender):
                logger.error("server %d is refused: %s", hello.sender, reason)
            self.refusals[hello.sender] = reason
            return False
        self.refusals.pop(hello.sender, None)
        if other:
            self.profiles[hello.sender] = other
        return True


def announce_exit(directory: ServerDirectory, reason: str) -> None:
    """Tell the reachable peers why this server stops, so that `status` shows it. This blocks."""
    index, servers = directory.config.index, directory.config.servers
    context = directory.create_peer_client_context()

    def notify_peer(peer: int) -> None:
        hello = Hello(
            index,
            peer,
            "control",
            servers[index],
            exit_reason=reason,
            min_server_generation=directory.config.min_server_generation or 0,
        )
        address = (servers[peer].host, servers[peer].peer_port)
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address, ANNOUNCEMENT_TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=SERVER_NAME) as stream,
        ):
            stream.sendall(encode_frame(hello))
            stream.recv(1)  # The peer closes the connection once it has read the hello.

    with ThreadPoolExecutor(len(servers)) as executor:
        list(executor.map(notify_peer, set(range(len(servers))) - {index}))


def _find_protocol_conflict(hello: Hello) -> str:
    highest_common = min(hello.protocol_version, PEER_PROTOCOL_VERSION)
    if highest_common >= max(hello.min_protocol_version, MIN_PEER_PROTOCOL_VERSION):
        return ""
    return (
        f"it speaks peer protocol {hello.protocol_version}, and its peer speaks "
        f"{MIN_PEER_PROTOCOL_VERSION} to {PEER_PROTOCOL_VERSION}; run the same release on both"
    )
