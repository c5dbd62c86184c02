"""Which node asks for etcd's leadership, given the statuses of a scripted cluster."""

import asyncio
from unittest.mock import AsyncMock, Mock

from cutlayer.server.node.node import GAUGE_SECONDS, Node
from tests.commit.scripted_cluster import ScriptedCluster


async def list_requesting_nodes(cluster):
    logs, member = [AsyncMock() for _ in cluster.running], Mock(disk=Mock(is_slow=False))
    tasks = []
    for index, log in enumerate(logs):
        node = Mock(index=index, driver=cluster.machines[index])
        tasks.append(asyncio.create_task(Node._keep_etcd_leadership(node, member, log)))
    await asyncio.sleep(0)  # The nodes' timers start first, and so end first.
    await asyncio.sleep(2 * GAUGE_SECONDS)
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    return [index for index, log in enumerate(logs) if log.prefer_local_leader.called]


async def test_successor_of_a_partitioned_coordinator_takes_the_leadership_first():
    cluster = ScriptedCluster(5)
    coordinator, (*others, bridge, isolated) = cluster.coordinator, cluster.followers
    assert await list_requesting_nodes(cluster) == [coordinator]
    groups = [{coordinator, isolated}, {coordinator, bridge}, {bridge, *others}]
    cluster.get_delay = lambda *link: 0.0 if any(set(link) <= each for each in groups) else 1e6
    cluster.run_until(lambda: cluster.get_status(bridge).successor == bridge)
    assert cluster.coordinator == coordinator
    assert await list_requesting_nodes(cluster) == [bridge]
