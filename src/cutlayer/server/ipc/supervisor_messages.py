"""Messages between a node and its cache process. None contains a key, a share or a row."""

import msgspec
from msgspec.structs import replace

from cutlayer.commit.messages import Command
from cutlayer.protocol.cache_records import CacheEntry, CacheHealth
from cutlayer.protocol.records import ClientRecord, LedgerEntry, ServerAddress
from cutlayer.protocol.task import ReplaySettings
from cutlayer.server.ipc.cache_host import ChangedClients
from cutlayer.server.ipc.calls import CallReturn
from cutlayer.state.version import Version, apply_changes


class _SupervisorMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class VersionChanges(msgspec.Struct, frozen=True):
    """A version as its changed table entries, of which None deletes one, and its other fields."""

    header: Version
    ledger: dict[str, LedgerEntry | None]
    cache: dict[str, CacheEntry | None]
    clients: dict[str, ClientRecord | None]

    @classmethod
    def from_version(cls, version: Version, changed: ChangedClients) -> "VersionChanges":
        return cls(
            replace(
                version, tensors={}, task=None, invitations={}, ledger={}, cache={}, clients={}
            ),
            {name: version.ledger.get(name) for name in changed.ledger},
            {name: version.cache.get(name) for name in changed.cache},
            {name: version.clients.get(name) for name in changed.clients},
        )

    def apply_to(self, previous: Version) -> Version:
        """Return the version, without its tensors, task and invitations."""
        return replace(
            self.header,
            ledger=apply_changes(previous.ledger, self.ledger),
            cache=apply_changes(previous.cache, self.cache),
            clients=apply_changes(previous.clients, self.clients),
        )

    def list_changed_clients(self) -> ChangedClients:
        return ChangedClients(list(self.ledger), list(self.cache), list(self.clients))


class NodeUpdate(_SupervisorMessage, frozen=True):
    """The first one lists every table entry as changed."""

    changes: VersionChanges
    settings: ReplaySettings
    servers: tuple[ServerAddress, ...]
    connected_peers: frozenset[int]
    is_flushing: bool = False
    server_generations: dict[str, int] = {}


class RetireCache(_SupervisorMessage, frozen=True):
    """Write the state of the remaining clients to the handover file, and exit."""


class CommitRequest(_SupervisorMessage, frozen=True):
    """Commit `command`. None requests a linearizable read.

    Its CallReturn follows the NodeUpdate that has the result.
    """

    call_id: int
    command: Command | None


class CacheReport(_SupervisorMessage, frozen=True):
    """The process's heartbeat."""

    gauges: dict[str, float]


class HealthReport(_SupervisorMessage, frozen=True):
    health: CacheHealth


class StartFailure(_SupervisorMessage, frozen=True):
    reason: str


ToCache = NodeUpdate | CallReturn | RetireCache
FromCache = CommitRequest | CacheReport | HealthReport | StartFailure
