"""A node as the host of the replay cache."""

import functools
from collections.abc import Collection, Mapping

from cutlayer.commit.messages import Command
from cutlayer.commit.version import Version
from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.protocol.task import ReplaySettings
from cutlayer.server.cache_host import CacheListener, ChangedClients, compare_versions
from cutlayer.server.node import Node
from cutlayer.server.worker_messages import CacheMessage


class NodeCacheHost:
    """Implements `CacheHost`."""

    def __init__(self, node: Node) -> None:
        self.index = node.index
        self.health = CacheHealth()
        self._node = node

    @property
    def version(self) -> Version:
        return self._node.driver.version

    @property
    def settings(self) -> ReplaySettings:
        return self._node.task.replay

    @property
    def connected_peers(self) -> Collection[int]:
        return self._node.driver.machine.election.connected

    def attach_listener(self, listener: CacheListener) -> None:
        node = self._node
        node.driver.version_listeners.append(functools.partial(self._deliver_version, listener))
        node.on_worker_start = lambda worker: listener.start_worker(worker.serial)
        node.on_cache_message = lambda worker, payload: listener.handle_worker_report(
            payload, worker.rows
        )
        node.peers.register("cache", listener.answer_peer)

    async def read_version(self) -> None:
        await self._node.driver.read()

    async def submit_command(self, command: Command) -> None:
        await self._node.driver.submit(command)

    async def call_peer(self, index: int, payload: bytes, timeout: float) -> bytes:
        return await self._node.peers.call(index, "cache", payload, timeout)

    def send_to_workers(self, payload: bytes, serial: int | None = None) -> None:
        workers = self._node.pool.workers
        for worker in workers.values() if serial is None else [workers[serial]]:
            worker.channel.send(CacheMessage(payload))

    def replace_workers(self) -> None:
        self._node.pool.replace_workers()

    def publish_health(self, health: CacheHealth) -> None:
        self.health = health

    def update_gauges(self, gauges: Mapping[str, float]) -> None:
        self._node.gauges.update(gauges)

    def _deliver_version(
        self, listener: CacheListener, previous: Version, version: Version
    ) -> None:
        deltas = self._node.driver.machine.chain.list_deltas(previous.number + 1, version.number)
        if len(deltas) == version.number - previous.number:
            changed = ChangedClients(
                ledger=list({client for delta in deltas for client in delta.ledger}),
                cache=list({client for delta in deltas for client in delta.cache}),
                clients=list({client for delta in deltas for client in delta.clients}),
            )
        else:
            # A snapshot has no deltas, and the largest deltas are not kept.
            changed = compare_versions(previous, version)
        listener.observe_version(version, changed)
