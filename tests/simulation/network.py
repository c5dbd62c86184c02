"""The simulated network between nodes, and the simulated commit log."""

from collections import deque

from cutlayer.commit.messages import Proposal
from cutlayer.etcd.log import SWAP_TIMEOUT_SECONDS
from cutlayer.server.node.replication.relay import Piece


class Network:
    """Loses, delays, duplicates and reorders messages. `cut_links` holds (sender, recipient).

    `lost_proposals` keeps what cut links dropped, so that a fault can deliver it much later.
    """

    def __init__(self, world):
        self.cut_links = set()
        self.send_delays = {}
        self.lost_proposals = deque(maxlen=len(world.servers))
        self.loss_rate = world.random.choice((0, 0, 0.02, 0.15))
        self.last_delivery_at = 0.0
        self._duplicate_rate = world.random.choice((0, 0.05))
        self._world = world

    def send(self, sender, recipient, message):
        world = self._world
        if (sender, recipient) in self.cut_links or world.should_inject_fault(self.loss_rate):
            if isinstance(message, Proposal | Piece):
                self.lost_proposals.append((sender, recipient, message))
            return
        delay = world.draw_delay(0.002) + self.send_delays.get(sender, 0.0)
        self._schedule_delivery(delay, sender, recipient, message)
        if world.should_inject_fault(self._duplicate_rate):
            self._schedule_delivery(world.random.uniform(0, 2), sender, recipient, message)

    def deliver_lost_proposals(self):
        while self.lost_proposals:
            self._world.schedule(0, self._deliver_message, *self.lost_proposals.popleft())

    def _schedule_delivery(self, delay, *arguments):
        self.last_delivery_at = max(self.last_delivery_at, self._world.now + delay)
        self._world.schedule(delay, self._deliver_message, *arguments)

    def _deliver_message(self, sender, recipient, message):
        if process := self._world.servers[recipient].process:
            process.handle(process.link.receive, sender, message)


class Log:
    """A linearizable register that answers even without a majority, which is the harder case.

    A swap may be lost, applied without an answer, applied long after its timeout, or applied twice
    with the second result as its answer. Swaps of `isolated_nodes` are held until they reconnect.
    """

    def __init__(self, world):
        self.record = world.initial_record
        self.isolated_nodes = set()
        self._failure_rate = world.random.choice((0, 0.03, 0.2))
        self._world = world

    def swap(self, process, swap):
        world = self._world
        election = process.machine.election
        if swap.new.epoch > swap.expected.epoch and election.is_voting:
            world.statistics["handover attempts"] += election.coordinator is not None
        is_isolated = process.index in self.isolated_nodes
        if is_isolated or world.should_inject_fault(self._failure_rate):
            timeout = world.random.choice((0.01, 0.1, SWAP_TIMEOUT_SECONDS))
            world.schedule(timeout, process.handle, process.machine.finish_swap, swap, None)
            if world.random.random() < 0.7:
                world.schedule(world.random.uniform(0, 2) ** 2, self._apply_late, process, swap)
            return
        if world.should_inject_fault(0.05):
            world.schedule(world.draw_delay(0.003), self._apply_swap, swap)
        request_delay, reply_delay = world.draw_delay(0.003), world.draw_delay(0.003)
        if request_delay + reply_delay < SWAP_TIMEOUT_SECONDS:
            world.schedule(request_delay, self._apply_and_answer, process, swap, reply_delay)
        else:
            world.schedule(request_delay, self._apply_swap, swap)
            world.schedule(
                SWAP_TIMEOUT_SECONDS, process.handle, process.machine.finish_swap, swap, None
            )

    def _apply_late(self, process, swap):
        if process.index in self.isolated_nodes:
            self._world.schedule(0.1, self._apply_late, process, swap)
        else:
            self._apply_swap(swap)

    def _apply_and_answer(self, process, swap, delay):
        self._apply_swap(swap)
        self._world.schedule(delay, process.handle, process.machine.finish_swap, swap, self.record)

    def _apply_swap(self, swap):
        if self.record == swap.expected != swap.new:
            previous, self.record = self.record, swap.new
            self._world.trace("log", swap.new)
            self._world.checker.check_swap(previous, swap.new)
