"""One schedule: faults for a few simulated seconds, and then a check of liveness."""

import heapq
import itertools
import random
from collections import Counter
from unittest import mock

from msgspec.structs import replace

from cutlayer.commit import chain, handover, messages
from tests.simulation.checker import Checker, require
from tests.simulation.clients import SimulatedClient, WindowClient, send_client_changes
from tests.simulation.faults import FaultInjector
from tests.simulation.model import CLIENT_NAMES, CountingRule, create_first_state
from tests.simulation.network import Log, Network
from tests.simulation.node import Process, Server
from tests.simulation.relay import patch_relay_module

RECOVERY_TIMEOUT_SECONDS = 5.0
ANSWER_TIMEOUT_SECONDS = 40.0
REFUSAL_TIMEOUT_SECONDS = 3.0
GRADIENT_REFUSAL_SECONDS = 0.8


class World:
    """Everything is a function of `seed`. Events run in the order of their simulated times."""

    def __init__(self, seed, is_tracing=False, uses_relay=False, changes_clients=False):
        self.random = random.Random(seed)
        self.is_tracing = is_tracing
        self.uses_relay = uses_relay
        self.relayed_frames = set()
        self.running_process = None
        self.now = 0.0
        self.has_faults = True
        self.is_draining = False
        self.trigger = None
        self.statistics = Counter()
        self.recovery_seconds = 0.0
        self.request_ids = itertools.count(1)
        self._events = []
        self._event_ids = itertools.count()
        self._delay_rate = self.random.choice((0, 0.01, 0.05))
        self.first_version, self.initial_record = create_first_state(self.random.choice((0, 9999)))
        if changes_clients:
            self.first_version = replace(self.first_version, feature_level=3)
            self.schedule(0.5, send_client_changes, self)
        self.merge_rule = CountingRule(lambda: self.should_inject_fault(0.01))
        self.max_write_bytes_per_second = self.random.choice((5e3, 1e9))
        server_count = self.random.choice(_RELAY_SERVER_COUNTS if uses_relay else _SERVER_COUNTS)
        self.servers = [Server(index) for index in range(server_count)]
        self.network = Network(self)
        self.log = Log(self)
        self.checker = Checker(self)
        self.clients = [
            self.random.choice((SimulatedClient, WindowClient))(self, name) for name in CLIENT_NAMES
        ]

    def run(self):
        """Raises ViolationError, or whatever the state machines raise."""
        # Small limits bring snapshots, full queues and evictions into a short schedule.
        limits = {
            name: self.random.choice((small_value, getattr(chain, name)))
            for name, small_value in _SMALL_CHAIN_LIMITS.items()
        }
        handover_delay = self.random.choice((0.1, handover.MIN_DELAY_SECONDS))
        with (
            mock.patch.multiple(chain, **limits),
            mock.patch.object(handover, "MIN_DELAY_SECONDS", handover_delay),
            patch_relay_module(self),
        ):
            for server in self.servers:
                self.schedule(self.random.uniform(0, 0.1), self.start_server, server)
            injector = FaultInjector(self)
            self._run_until(lambda: False, self.random.choice((2, 3, 4, 8)))
            healthy_processes = self._stop_faults(injector)
            if len(self.servers) > 1 and self.random.random() < 0.15:
                self._check_refusal()
            else:
                self._check_liveness(healthy_processes)
        self.statistics["commits"] = self.log.record.number
        self.statistics["epochs"] = self.log.record.epoch
        self.statistics["steps"] = self.checker.history[-1].batch_count
        self.statistics["events"] = next(self._event_ids)

    def schedule(self, delay, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay, next(self._event_ids), callback, arguments))

    def should_inject_fault(self, probability):
        """Always false once the faults have stopped."""
        return self.has_faults and self.random.random() < probability

    def draw_delay(self, mean_seconds):
        draw = self.random.random()
        if draw < self._delay_rate and self.has_faults:
            return self.random.expovariate(2)
        return 2 * draw * mean_seconds

    def trace(self, source, event):
        if self.is_tracing and not isinstance(getattr(event, "message", None), messages.Heartbeat):
            print(f"{self.now:8.3f} {source}: {_describe(event)}")

    def start_server(self, server):
        if server.process is None:
            self.trace("start", f"node {server.index}")
            server.process = Process(self, server)

    def kill_server(self, server):
        if server.process:
            server.process.kill()
            server.process = None

    def _stop_faults(self, injector):
        """Repair everything, except a minority that may stay faulty. Returns the other nodes."""
        self.trace("world", "faults stop")
        self.has_faults, self.trigger = False, None
        self.network.cut_links.clear()
        self.network.send_delays.clear()
        self.log.isolated_nodes.clear()
        tolerated_count = (len(self.servers) - 1) // 2
        intact_servers = [server for server in self.servers if not server.has_lost_disk]
        tolerated_count -= len(self.servers) - len(intact_servers)
        faulty_servers = self.random.sample(intact_servers, self.random.randint(0, tolerated_count))
        faulty_servers += [
            server for server in self.servers if server.has_lost_disk and self.random.random() < 0.3
        ]
        for server in self.servers:
            server.write_seconds = 0.005
            if server.process and server.process.is_retiring:
                self.kill_server(server)
            self.start_server(server)
            server.process.resume()
        for server in faulty_servers:
            injector.disable(server)
        return [server.process for server in self.servers if server not in faulty_servers]

    def _check_liveness(self, processes):
        stopped_at = self.now

        def has_trained():
            return all(
                client.is_refused or client.step_started_at > stopped_at for client in self.clients
            )

        def is_current(process):
            # One bad link replaces no coordinator, so the node at its other end refuses requests.
            link = (process.index, self.log.record.coordinator)
            machine = process.machine
            return bool({link, link[::-1]} & self.network.cut_links) or (
                not machine.unavailable_reason
                and machine.chain.version.digest == self.log.record.digest
            )

        has_recovered = self._run_until(has_trained, RECOVERY_TIMEOUT_SECONDS)
        require(has_recovered, "training resumes", self._describe_processes())
        self.recovery_seconds = self.now - stopped_at
        self.is_draining = True
        has_converged = self._run_until(lambda: all(map(is_current, processes)), 3.0)
        require(has_converged, "nodes converge", self._describe_processes())
        self._check_answers(ANSWER_TIMEOUT_SECONDS)

    def _check_refusal(self):
        """P8: cut a majority off under load. Nothing new commits, and no request hangs."""
        self._run_until(lambda: False, self.random.uniform(0, 2))
        survivor_count = self.random.randint(1, len(self.servers) // 2)
        are_disks_stuck = self.random.random() < 0.1
        for server in self.random.sample(self.servers, len(self.servers) - survivor_count):
            self.trace("permanent fault", f"node {server.index} leaves the majority")
            if are_disks_stuck:
                server.write_seconds = 1e6
            elif server.process and self.random.random() < 0.5:
                server.process.pause()
            else:
                self.kill_server(server)
        last_number = self.log.record.number + 1  # One version may be in flight.
        if not are_disks_stuck:
            # A delayed heartbeat counts as a sign of life.
            silent_at = max(self.now, self.network.last_delivery_at)
            self.checker.refusal_due_at = silent_at + GRADIENT_REFUSAL_SECONDS
        self._run_until(lambda: False, 1.0)
        self.is_draining = True
        self._check_answers(
            ANSWER_TIMEOUT_SECONDS if are_disks_stuck else REFUSAL_TIMEOUT_SECONDS - 1
        )
        require(
            self.log.record.number <= last_number, "no commit without a majority", self.log.record
        )

    def _check_answers(self, timeout):
        processes = [server.process for server in self.servers if server.process]
        running = [process for process in processes if not process.is_paused]
        is_done = self._run_until(lambda: not any(process.attempts for process in running), timeout)
        require(is_done, "every request is answered", self._describe_processes())

    def _describe_processes(self):
        return [
            (server.index, server.process.machine.unavailable_reason, list(server.process.attempts))
            for server in self.servers
            if server.process
        ]

    def _run_until(self, condition, timeout):
        deadline = self.now + timeout
        while self.now < deadline:
            pause_at = self.now + 0.05
            while self._events and self._events[0][0] < pause_at:
                self.now, _, callback, arguments = heapq.heappop(self._events)
                callback(*arguments)
            self.now = pause_at
            if condition():
                return True
        return False


_SERVER_COUNTS = (1, 1, 2, 2, *[3] * 25, 4, 4, *[5] * 8, 9)
_RELAY_SERVER_COUNTS = (4, 5, 5, 5, 11)  # Ten recipients form two groups.
_SMALL_CHAIN_LIMITS = {
    "DELTAS_PER_SNAPSHOT": 3,
    "MAX_PENDING_WRITES": 2,
    "MAX_CANDIDATES": 4,
    "MAX_HISTORY_LENGTH": 2,
}


def _describe(value):
    """A short form of an action or a record, with digests abbreviated and tensors left out."""
    if isinstance(value, bytes | memoryview):
        return value[:3].hex()
    if isinstance(value, tuple | frozenset):
        return f"({', '.join(sorted(map(_describe, value)))})"
    names = getattr(value, "__struct_fields__", None) or getattr(value, "__dataclass_fields__", ())
    if not names:
        return "" if callable(value) else str(value)
    names = [name for name in names if name != "previous"]
    if "tensors" in names:
        names = [name for name in ("number", "digest", "epoch") if name in names]
    fields = " ".join(f"{name}={_describe(getattr(value, name))}" for name in names)
    return f"{type(value).__name__}({fields})"
