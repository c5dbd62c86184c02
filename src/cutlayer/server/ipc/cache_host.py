"""The interface between the replay cache and the node that hosts it."""

from collections.abc import Collection, Mapping
from contextlib import AbstractContextManager
from typing import Protocol

import msgspec

from cutlayer.commit.messages import Command
from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.protocol.task import ReplaySettings
from cutlayer.state.version import Version


class ChangedClients(msgspec.Struct, frozen=True):
    """The clients whose entries differ between two versions, for each table of `Version`."""

    ledger: list[str]
    cache: list[str]
    clients: list[str]


class RowSource(Protocol):
    """The plaintext of a worker's new blocks. `row_file.RowFile` implements it."""

    def consume_rows(self, offset: int, byte_count: int) -> AbstractContextManager[memoryview]: ...


class CacheListener(Protocol):
    """The events that a host delivers to the cache."""

    def observe_version(self, version: Version, changed: ChangedClients) -> None:
        """Accept a newer committed version. The cache never reads `version.tensors`."""

    def set_flushing(self, is_flushing: bool) -> None:
        """While `is_flushing`, list the rows that wait without regard to the replication limit."""

    def start_worker(self, serial: int) -> None: ...

    def handle_worker_report(self, payload: bytes, rows: RowSource) -> None: ...

    async def answer_peer(self, sender: int, payload: bytes) -> bytes:
        """Answer another server's `call_peer`. Raises CutlayerError."""


class VersionSource(Protocol):
    """Reads and commits of the replicated state."""

    @property
    def version(self) -> Version:
        """The newest committed version that this server knows."""

    async def read_version(self) -> None:
        """Return once the listener has observed every earlier commit. Raises CutlayerError."""

    async def submit_command(self, command: Command) -> None:
        """Return once the listener has observed the commit of `command`. Raises CutlayerError."""


class CacheHost(VersionSource, Protocol):
    """Everything that the cache needs from its server. Peer and worker payloads contain keys."""

    @property
    def index(self) -> int: ...

    @property
    def settings(self) -> ReplaySettings: ...

    @property
    def connected_peers(self) -> Collection[int]: ...

    def attach_listener(self, listener: CacheListener) -> None: ...

    async def call_peer(self, index: int, payload: bytes, timeout: float) -> bytes:
        """Call `answer_peer` on server `index`, at most once. Raises CutlayerError."""

    def send_to_workers(self, payload: bytes, serial: int | None = None) -> None:
        """Send `payload` to worker `serial`, or to every worker if `serial` is None."""

    def publish_health(self, health: CacheHealth) -> None: ...

    def update_gauges(self, gauges: Mapping[str, float]) -> None: ...


def compare_versions(previous: Version, version: Version) -> ChangedClients:
    return ChangedClients(
        ledger=_list_changed_keys(previous.ledger, version.ledger),
        cache=_list_changed_keys(previous.cache, version.cache),
        clients=_list_changed_keys(previous.clients, version.clients),
    )


def _list_changed_keys(previous: Mapping[str, object], current: Mapping[str, object]) -> list[str]:
    """Versions share their unchanged entries, so identity is the test."""
    if previous is current:
        return []
    changed = [key for key, value in current.items() if previous.get(key) is not value]
    return [*changed, *(previous.keys() - current.keys())]
