"""A node's peer connections on uvloop, against a mock peer on loopback."""

import asyncio
import contextlib
import math
import socket
import ssl
import struct

import pytest
import uvloop

from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.commit.election import HEARTBEAT_SECONDS
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Committed, Proposal
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.ipc.calls import CallReturn
from cutlayer.server.ipc.inbox import create_inbox
from cutlayer.server.node.replication import relay
from cutlayer.server.node.replication.peers import (
    MAX_RELAY_SILENCE_SECONDS,
    MIN_RELAYED_BYTES,
    PeerNetwork,
)
from cutlayer.server.setup.initialize import create_cluster_directory


@pytest.fixture(scope="module")
def directories(tmp_path_factory):
    directory = tmp_path_factory.mktemp("peers") / "cluster"
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port_block()) for _ in range(5)]
        addresses = [ServerAddress("127.0.0.1", port) for port in ports]
        create_cluster_directory(directory, addresses, None)
        yield [ServerDirectory(directory / f"server-{index}") for index in range(5)]


def create_network(directory, on_message=lambda sender, message: None):
    generations = GenerationTable(directory.path)
    return PeerNetwork(directory, directory.config.servers, lambda: None, on_message, generations)


async def reset_during_handshake(listener, context):
    """Act as a peer that is killed just after it has sent its half of a TLS handshake."""
    loop = asyncio.get_running_loop()
    connection, _ = await loop.sock_accept(listener)
    with connection:
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        incoming.write(await loop.sock_recv(connection, 1 << 16))
        with contextlib.suppress(ssl.SSLWantReadError):
            context.wrap_bio(incoming, outgoing, server_side=True).do_handshake()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.send(outgoing.read())


def test_node_reconnects_to_a_peer_that_dies_during_the_handshake(directories):
    own, peer = directories[:2]
    servers = own.config.servers

    async def run_network():
        with socket.create_server(("127.0.0.1", servers[1].peer_port)) as listener:
            listener.setblocking(False)
            async with asyncio.TaskGroup() as tasks:
                running = tasks.create_task(create_network(own).run("127.0.0.1", create_inbox()))
                for _ in range(12):
                    await reset_during_handshake(listener, peer.create_peer_server_context())
                assert running.cancel()

    uvloop.run(run_network())


async def test_call_is_cancelled_even_as_its_reply_arrives(directories):
    network = create_network(directories[0])
    call = asyncio.create_task(network.call(1, "report", b"", timeout=60))
    await asyncio.sleep(0)
    (call_id,) = network._calls._futures
    network._dispatch_frame(1, CallReturn(call_id))
    call.cancel()
    with pytest.raises(asyncio.CancelledError):
        await call


async def test_only_the_first_transmission_of_a_large_proposal_is_relayed(directories, monkeypatch):
    monkeypatch.setattr(relay, "PROGRESS_INTERVAL_SECONDS", 60)
    assert 2 * HEARTBEAT_SECONDS < MAX_RELAY_SILENCE_SECONDS
    # These servers send no heartbeats, so on a busy machine all of them would count as silent.
    monkeypatch.setattr("cutlayer.server.node.replication.peers.MAX_RELAY_SILENCE_SECONDS", 60)
    # Server 4 is down.
    origin, received = create_network(directories[0]), asyncio.Queue()
    recipients = [
        create_network(each, lambda *arguments: received.put_nowait(arguments))
        for each in directories[1:4]
    ]

    async def count_sent_copies(proposal):
        sent_bytes = origin.sent_bytes
        origin.send((1, 2, 3, 4), proposal)
        assert [await received.get() for _ in recipients] == [(0, proposal)] * 3
        return round((origin.sent_bytes - sent_bytes) / len(proposal.encoded_delta))

    async with asyncio.timeout(30), asyncio.TaskGroup() as tasks:
        running = [
            tasks.create_task(each.run("127.0.0.1", create_inbox()))
            for each in (origin, *recipients)
        ]
        while any(len(each._inbound) < 3 * 4 for each in (origin, *recipients)):
            await asyncio.sleep(0.02)
        large = Proposal(bytes(MIN_RELAYED_BYTES // 4), 0.5)
        assert await count_sent_copies(large) == 1
        assert await count_sent_copies(large) == 3
        assert await count_sent_copies(Proposal(bytes(MIN_RELAYED_BYTES // 4 - 1), 0.0)) == 3
        origin._received_at[1], sent_bytes = -math.inf, recipients[0].sent_bytes
        assert await count_sent_copies(Proposal(bytes(MIN_RELAYED_BYTES), 0.0)) == 1
        assert recipients[0].sent_bytes == sent_bytes, "a silent peer was a relay"
        for task in running:
            task.cancel()


@pytest.mark.parametrize(("frame_length", "request_count"), [(8, 1), (relay.SMALL_FRAME_BYTES, 0)])
async def test_commit_requests_the_rest_of_a_small_proposal(
    directories, frame_length, request_count
):
    network = create_network(directories[1])
    network._dispatch_frame(0, relay.Piece(0, 7, 0, 2, frame_length, memoryview(b"")))
    network._dispatch_frame(0, Committed(CommitRecord(1, 1, b"", 0)))
    assert len(network._outboxes[0, "control"].frames) == request_count
