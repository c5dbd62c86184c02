"""The relayed broadcast, on a network in memory. Node 0 is the origin."""

import asyncio
import itertools
import random
from collections import Counter, defaultdict
from functools import partial

import msgspec
import pytest

from cutlayer.server.node.replication import relay
from cutlayer.server.node.replication.relay import Piece, PieceRequest, Relay, RelayMessage
from tests.virtual_time import block_event_loop, use_virtual_time

RECIPIENTS = range(1, 9)
FRAME = random.Random(0).randbytes(5_000_003)


class RelayNetwork:
    """`is_lost(sender, recipient)` chooses the messages to drop."""

    def __init__(self, is_lost=lambda sender, recipient: False, recipients=RECIPIENTS):
        self.recipients = recipients
        self.is_lost = is_lost
        self.sent_bytes = Counter()
        self.delivered = defaultdict(list)
        self.nodes = [
            Relay(index, partial(self.send, index), partial(self.deliver, index))
            for index in range(len(recipients) + 1)
        ]

    def send(self, sender, recipients, message):
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=RelayMessage)
        for recipient in recipients:
            self.sent_bytes[sender] += len(message.content) if isinstance(message, Piece) else 0
            if not self.is_lost(sender, recipient):
                asyncio.get_running_loop().call_soon(self.nodes[recipient].receive, sender, message)

    def deliver(self, recipient, origin, frame):
        self.delivered[recipient].append((origin, frame))

    async def broadcast(self, expected_recipients, frame=FRAME, silent_peers=()):
        """Return the number of copies that the origin sent."""
        self.sent_bytes.clear()
        self.delivered.clear()
        assert self.nodes[0].broadcast(self.recipients, frame, silent_peers=silent_peers)
        async with asyncio.timeout(30):
            while len(self.delivered) < len(expected_recipients):
                await asyncio.sleep(0.01)
        assert self.delivered == {recipient: [(0, frame)] for recipient in expected_recipients}
        return self.sent_bytes[0] / len(frame)


@pytest.mark.parametrize("size", [1, 9, 509_000, len(FRAME)])
@use_virtual_time
async def test_origin_sends_one_copy(size):
    assert await RelayNetwork().broadcast(RECIPIENTS, FRAME[:size]) == 1


@pytest.mark.parametrize(
    ("node_count", "size", "copy_count"), [(21, 390_001, 4), (33, 390_001, 5), (33, len(FRAME), 1)]
)
@use_virtual_time
async def test_origin_sends_one_copy_to_each_group(node_count, size, copy_count):
    network = RelayNetwork(recipients=range(1, node_count))
    assert await network.broadcast(network.recipients, FRAME[:size]) == copy_count
    assert all(0 < network.sent_bytes[index] < size for index in network.recipients)


@use_virtual_time
async def test_failed_relay_delays_only_its_group_and_only_until_the_commit(monkeypatch):
    monkeypatch.setattr(relay, "PROGRESS_INTERVAL_SECONDS", 60)
    network, frame = (
        RelayNetwork(lambda sender, recipient: sender == 3, range(1, 21)),
        FRAME[:390_000],
    )
    await network.broadcast(set(network.recipients) - {7, 11, 15, 19}, frame)
    for node in network.nodes:
        node.request_late_pieces(0)
    for _ in range(3):
        await asyncio.sleep(0)
    assert network.delivered == {index: [(0, frame)] for index in network.recipients}
    assert await network.broadcast(network.recipients, frame) == 4


@pytest.mark.parametrize("seed", range(3))
@use_virtual_time
async def test_all_groups_complete_with_a_failed_minority(seed):
    failed = set(random.Random(seed).sample(range(1, 21), 10))
    network = RelayNetwork(
        lambda sender, recipient: bool({sender, recipient} & failed), range(1, 21)
    )
    live = set(network.recipients) - failed
    assert await network.broadcast(live, FRAME[:390_000]) > 4
    assert await network.broadcast(live, FRAME[:390_000], silent_peers=failed) == 4


@pytest.mark.parametrize("failed", [{3}, {1, 2, 5, 8}])
@use_virtual_time
async def test_failed_relays_are_bypassed_and_then_excluded(failed):
    network = RelayNetwork(lambda sender, recipient: bool({sender, recipient} & failed))
    live = set(RECIPIENTS) - failed
    assert 1 < await network.broadcast(live) < 3.01
    assert await network.broadcast(live) == 1


@use_virtual_time
async def test_excluded_relay_still_receives_and_is_used_again_later():
    network = RelayNetwork(lambda sender, recipient: sender == 3)
    await network.broadcast(RECIPIENTS)
    network.is_lost = lambda sender, recipient: False
    await network.broadcast(RECIPIENTS)
    assert network.sent_bytes[3] == 0
    await asyncio.sleep(relay.EXCLUSION_SECONDS)
    await network.broadcast(RECIPIENTS)
    assert network.sent_bytes[3] > 0


@use_virtual_time
async def test_recipient_connected_only_to_the_origin_excludes_no_relay():
    network = RelayNetwork(lambda sender, recipient: recipient == 3 and sender != 0)
    for _ in range(2):
        assert await network.broadcast(RECIPIENTS) < 2
        assert all(network.sent_bytes[index] for index in RECIPIENTS)


@use_virtual_time
async def test_request_of_one_recipient_excludes_no_relay():
    network = RelayNetwork(lambda sender, recipient: (sender, recipient) == (3, 4))
    for _ in range(2):
        assert await network.broadcast(RECIPIENTS) > 1
        assert network.sent_bytes[3] > 0


@use_virtual_time
async def test_repeated_pieces_deliver_one_frame():
    network = RelayNetwork()
    send = network.nodes[0]._send
    network.nodes[0]._send = lambda recipients, message: send([*recipients] * 2, message)
    assert await network.broadcast(RECIPIENTS) == 2


@use_virtual_time
async def test_too_few_recipients_leave_the_frame_to_the_caller():
    network = RelayNetwork()
    assert not network.nodes[0].broadcast([1, 2], FRAME)
    assert not network.sent_bytes


@use_virtual_time
async def test_relay_that_trickles_its_pieces_is_bypassed():
    network, loop = RelayNetwork(), asyncio.get_running_loop()
    delays = (0.9 * relay.PROGRESS_INTERVAL_SECONDS * index for index in range(1, 99))
    send = network.nodes[3]._send
    network.nodes[3]._send = lambda *arguments: loop.call_later(next(delays), send, *arguments)
    assert await network.broadcast(RECIPIENTS, FRAME * 4) > 1


@use_virtual_time
async def test_stall_of_the_origin_excludes_no_relay():
    network, sent_counts = RelayNetwork(), itertools.count()
    network.is_lost = lambda sender, recipient: sender == 0 and 3 <= next(sent_counts) < 16
    assert await network.broadcast(RECIPIENTS) > 1
    assert not network.nodes[0]._excluded_until


@use_virtual_time
async def test_exclusions_end_once_they_cover_most_relays():
    network = RelayNetwork()
    for failed in ({1, 2, 3}, {4, 5}):
        network.is_lost = lambda sender, recipient, failed=failed: recipient and sender in failed
        await network.broadcast(RECIPIENTS)
    network.is_lost = lambda sender, recipient: False
    assert await network.broadcast(RECIPIENTS) == 1
    assert all(network.sent_bytes[index] for index in RECIPIENTS)


@pytest.mark.parametrize("has_stalled", [False, True])
@use_virtual_time
async def test_recipient_requests_nothing_after_its_own_stall(has_stalled):
    requests = []
    recipient = Relay(1, lambda recipients, message: requests.append(message), pytest.fail)
    recipient.receive(0, Piece(0, 7, 0, 2, 0, memoryview(b"")))
    await asyncio.sleep(1.5 * relay.PROGRESS_INTERVAL_SECONDS)  # The first interval has a piece.
    block_event_loop(2 * relay.MAX_INTERVAL_SECONDS * has_stalled)
    await asyncio.sleep(0.75 * relay.PROGRESS_INTERVAL_SECONDS)
    assert requests == ([] if has_stalled else [PieceRequest(7, (1,))])


@use_virtual_time
async def test_recipient_whose_event_loop_is_always_late_requests_missing_pieces():
    requests = []
    recipient = Relay(1, lambda recipients, message: requests.append(message), pytest.fail)
    recipient.receive(0, Piece(0, 7, 0, 2, 0, memoryview(b"")))
    for _ in range(8):
        block_event_loop(1.1 * relay.MAX_INTERVAL_SECONDS)
        await asyncio.sleep(0.001)
    assert requests == [PieceRequest(7, (1,))]
