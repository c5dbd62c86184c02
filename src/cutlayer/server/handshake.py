"""The first message on a peer connection, and the decision whether two servers may cooperate."""

import contextlib
import logging
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec

from cutlayer.commit.task_state import SUPPORTED_FEATURE_LEVEL, TaskRecord
from cutlayer.protocol.certificates import SERVER_NAME
from cutlayer.protocol.deployment import ServerDirectory
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.settings import TUNABLE_KEYS, list_settings
from cutlayer.server.channel import encode_frame

MIN_PEER_PROTOCOL_VERSION = 3
PEER_PROTOCOL_VERSION = 3
ANNOUNCEMENT_TIMEOUT_SECONDS = 2.0

Lane = Literal["control", "bulk", "relay", "call"]

logger = logging.getLogger(__name__)


class Profile(msgspec.Struct, frozen=True):
    """What a server runs. Its task `is_committed`, or else comes from its own directory."""

    settings: dict[str, str]
    code_digest: str
    is_committed: bool
    feature_level: int
    supported_feature_level: int = SUPPORTED_FEATURE_LEVEL

    @classmethod
    def from_record(cls, task: TaskRecord, feature_level: int = 0) -> "Profile":
        return cls(list_settings(task.settings), task.code_digest, task.revision > 0, feature_level)


class Hello(msgspec.Struct, frozen=True, tag="_Hello"):
    """Every release decodes this, so unknown fields are ignored and the tag stays.

    A sender with an `exit_reason` only reports why it stops.
    """

    sender: int
    recipient: int
    lane: Lane
    address: ServerAddress
    profile: Profile | None = None
    exit_reason: str = ""
    min_protocol_version: int = MIN_PEER_PROTOCOL_VERSION
    protocol_version: int = PEER_PROTOCOL_VERSION


class Handshake:
    """`refusals` says why each peer's latest hello was refused. `profiles` has the accepted ones.

    `own_conflict` is set once a peer's committed state proves that this server must not run.
    """

    def __init__(self) -> None:
        self.get_profile: Callable[[], Profile | None] = lambda: None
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


def find_conflict(server: Profile, expected: Profile) -> str:
    """Return why `server` cannot join a cluster that runs `expected`, or "" if it can.

    Until a task is committed the tunable settings must be equal too, so that the cluster adopts
    the task of a majority, whichever server coordinates.
    """
    if server.supported_feature_level < expected.feature_level:
        return (
            f"its release supports feature level {server.supported_feature_level}, and the "
            f"cluster has level {expected.feature_level}; upgrade it"
        )
    ignored_keys = TUNABLE_KEYS if server.is_committed or expected.is_committed else ()
    differences = [
        f"{key} is {value}, not {expected.settings[key]}"
        for key, value in server.settings.items()
        if key not in ignored_keys and value != expected.settings.get(key, value)
    ]
    if server.code_digest != expected.code_digest:
        differences.append(
            f"the tail's code and files have digest {server.code_digest}, "
            f"not {expected.code_digest}"
        )
    if not differences:
        return ""
    source = "the committed one" if expected.is_committed else "its peer's"
    return (
        f"its task differs from {source} ({'; '.join(differences)}); "
        "give it the task directory and the tail's code that the cluster trains with"
    )


def announce_exit(directory: ServerDirectory, reason: str) -> None:
    """Tell the reachable peers why this server stops, so that `status` shows it. This blocks."""
    index, servers = directory.config.index, directory.config.servers
    context = directory.create_peer_client_context()

    def notify_peer(peer: int) -> None:
        hello = Hello(index, peer, "control", servers[index], exit_reason=reason)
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
