"""The production Relay between simulated nodes, on the simulated clock."""

from types import SimpleNamespace
from unittest import mock

import msgspec

from cutlayer.commit.messages import Committed, Proposal
from cutlayer.server.node.replication import relay
from tests.simulation.checker import require


def patch_relay_module(world):
    """A timer belongs to the process that sets it, so it waits out a pause and dies in a crash."""

    def call_later(delay, callback):
        world.schedule(delay, world.running_process.handle, callback)

    return mock.patch.multiple(
        relay,
        time=SimpleNamespace(monotonic=lambda: world.now),
        secrets=SimpleNamespace(randbits=world.random.getrandbits),
        asyncio=SimpleNamespace(get_running_loop=lambda: SimpleNamespace(call_later=call_later)),
    )


class RelayedLink:
    """Like PeerNetwork, it relays each proposal's first transmission, but whatever its size."""

    def __init__(self, world, machine):
        self._world = world
        self._machine = machine
        self._index = machine.context.index
        self._relay = relay.Relay(self._index, self._send_directly, self._deliver_frame)
        self._relayed_delta = None

    def send(self, recipients, message):
        is_first = (
            isinstance(message, Proposal) and message.encoded_delta is not self._relayed_delta
        )
        if self._world.uses_relay and is_first:
            self._relayed_delta = message.encoded_delta
            frame = msgspec.msgpack.encode(message)
            self._world.relayed_frames.add((self._index, frame))
            silent_peers = set(recipients) - self._machine.election.connected.keys()
            if self._relay.broadcast(recipients, frame, silent_peers=silent_peers):
                return
        self._send_directly(recipients, message)

    def receive(self, sender, message):
        if isinstance(message, relay.RelayMessage):
            self._relay.receive(sender, message)
            return
        if isinstance(message, Committed):
            self._relay.request_late_pieces(sender)
        self._machine.receive(sender, message)

    def _send_directly(self, recipients, message):
        for recipient in recipients:
            self._world.network.send(self._index, recipient, message)

    def _deliver_frame(self, origin, frame):
        is_intact = (origin, bytes(frame)) in self._world.relayed_frames
        require(is_intact, "relayed frames are intact", f"node {origin} did not send this frame")
        self._world.statistics["relayed proposals"] += 1
        self._machine.receive(origin, msgspec.msgpack.decode(frame, type=Proposal))
