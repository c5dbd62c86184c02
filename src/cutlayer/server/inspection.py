"""Read-only views of the cluster: health, status and the exported tail."""

import asyncio
import time

import safetensors.torch

from cutlayer.commit.ledger import EMPTY_ENTRY
from cutlayer.commit.version import Version
from cutlayer.protocol import api
from cutlayer.protocol.cache_records import CacheEntry
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import Identity
from cutlayer.replay.quota import Quota, get_quota
from cutlayer.server.node import Node


class Inspection:
    def __init__(self, node: Node) -> None:
        self._node = node
        node.api.add_route("GET", "/health", "anonymous", self._get_health)
        node.api.add_route("GET", "/admin/status", "admin", self._get_status)
        node.api.add_route("GET", "/admin/export", "admin", self._export)

    async def _get_health(self, identity: Identity, body: bytes) -> api.HealthReply:
        node = self._node
        return api.HealthReply(node.get_routing_weights()[node.index] > 0, time.time())

    async def _get_status(self, identity: Identity, body: bytes) -> api.StatusReply:
        node, problem = self._node, ""
        try:
            await node.driver.read()
        except UnavailableError as error:
            problem = str(error).removeprefix("not applied: ")
        if not problem and node.driver.machine.election.coordinator is None:
            problem = "the servers are choosing a coordinator"
        version = node.driver.version
        quota = get_quota(node.directory.task.replay, version.clients)
        return api.StatusReply(
            can_commit=not problem,
            problem=problem,
            version=version.number,
            batch_count=version.batch_count,
            sample_count=version.sample_count,
            servers=tuple(self._list_servers()),
            clients=tuple(_describe_client(version, name, quota) for name in version.clients),
        )

    def _list_servers(self) -> list[api.ServerStatus]:
        node, machine = self._node, self._node.driver.machine
        heartbeats = machine.election.heartbeats | {node.index: machine.create_heartbeat()}
        weights = node.get_routing_weights()
        servers = []
        for index, address in enumerate(node.driver.version.servers):
            heartbeat = heartbeats.get(index)
            gauges = heartbeat.gauges if heartbeat else {}
            servers.append(
                api.ServerStatus(
                    address=str(address),
                    healthy=weights[index] > 0,
                    coordinator=index == machine.election.coordinator,
                    version=heartbeat.number if heartbeat else 0,
                    digest=heartbeat.digest.hex() if heartbeat else "",
                    cache_bytes=int(gauges.get("cache_bytes", 0)),
                    gauges=gauges,
                )
            )
        return servers

    async def _export(self, identity: Identity, body: bytes) -> bytes:
        version = await self._node.driver.read()
        return await asyncio.to_thread(self._encode_tail, version)

    def _encode_tail(self, version: Version) -> bytes:
        weights = self._node.merge_rule.get_weights(version.tensors)
        state_dict = self._node.layout.build_state_dict(weights, version.batch_count)
        return safetensors.torch.save(state_dict, {"version": str(version.number)})


def _describe_client(version: Version, name: str, quota: Quota) -> api.ClientStatus:
    record = version.clients[name]
    entry = version.ledger.get(name, EMPTY_ENTRY)
    cached = version.cache.get(name, CacheEntry())
    row_limit = quota.get_row_limit(cached.blocks[0].row_size) if cached.blocks else 0
    return api.ClientStatus(
        name=name,
        state=record.state,
        last_step_id=entry.step_id,
        cached_samples=cached.row_count,
        cache_share=cached.row_count / row_limit if row_limit else 0.0,
        sample_count=entry.sample_count,
        clipped_count=entry.clipped_count,
        loss=entry.loss,
        seen_at=entry.seen_at,
        certificate_expires_at=record.certificate_expires_at,
    )
