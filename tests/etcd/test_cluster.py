"""The probes of etcd's members over long links, against a gateway that only delays."""

import asyncio
from unittest.mock import Mock

import pytest

from cutlayer.etcd.cluster import EtcdCluster
from cutlayer.etcd.gateway import EtcdError
from tests.virtual_time import use_virtual_time


def create_cluster(call_seconds):
    async def call_member(index, method, request, timeout):
        await asyncio.sleep(min(call_seconds[index], timeout))
        if call_seconds[index] > timeout:
            raise EtcdError("timeout")
        return {"header": {"revision": "1"}}

    return EtcdCluster(Mock(servers=call_seconds, call=call_member), 0)


@pytest.mark.parametrize("round_trip_seconds", [0.3, 0.6])
@use_virtual_time
async def test_quorum_is_found_over_new_connections_to_distant_peers(round_trip_seconds):
    cluster = create_cluster([0, 5 * round_trip_seconds, 4 * round_trip_seconds])
    assert await cluster.find_quorum_peer() == 2


@pytest.mark.parametrize("call_seconds", [0.5, 1.2, 2.5, 10])
@use_virtual_time
async def test_member_that_is_as_slow_as_its_peers_is_not_stalled(call_seconds):
    assert not await create_cluster([call_seconds] * 3).is_own_member_stalled()
