"""A simulated node process: the production CommitMachine with a simulated driver and workers."""

from collections import deque

from cutlayer.commit import actions
from cutlayer.commit.admission import AdmissionQuery
from cutlayer.commit.machine import CommitMachine
from cutlayer.protocol.records import Identity
from cutlayer.state.ledger import Step
from tests.simulation.disk import Disk
from tests.simulation.model import create_slot
from tests.simulation.relay import RelayedLink

TICK_SECONDS = 0.05


class Server:
    """A machine. It outlives its processes."""

    def __init__(self, index):
        self.index = index
        self.disk = Disk()
        self.process = None
        self.has_lost_disk = False
        self.write_seconds = 0.005


class Process:
    """One run of a node. Every event reaches the machine through `handle`."""

    def __init__(self, world, server):
        self.index = server.index
        self.is_alive = True
        self.is_retiring = False
        self.attempts = {}
        self.published_number = 0
        self._world = world
        self._server = server
        self._deferred = None
        self._writes = deque()
        self._local_steps = []
        self._open_slot = []
        self._clock_offset = world.random.choice((-world.now, 1e5))
        self._log_ready_at = world.now + server.has_lost_disk * world.random.uniform(0, 0.3)
        context = actions.Context(
            index=server.index,
            server_count=len(world.servers),
            merge_rule=world.merge_rule,
            update_cache=lambda *arguments: {},
            max_write_bytes_per_second=world.max_write_bytes_per_second,
            is_state_small=not world.first_version.tensors["padding"],
            now=world.now + self._clock_offset,
        )
        files = server.disk.visible
        self.machine = CommitMachine(
            context,
            world.initial_record,
            files.snapshot or world.first_version,
            sorted(files.deltas.values(), key=lambda candidate: candidate.delta.number),
            world.random.getrandbits(64),
        )
        self.link = RelayedLink(world, self.machine)
        self._call_later(0, self._tick)

    def handle(self, callback, *arguments):
        if not self.is_alive:
            return
        if self._deferred is not None:
            self._deferred.append((callback, arguments))
            return
        world = self._world
        world.running_process = self
        self.machine.context.now = world.now + self._clock_offset
        callback(*arguments)
        while self.is_alive and (pending := self.machine.take_actions()):
            for action in pending:
                if self.is_alive:
                    self._perform_action(action)
                    if world.trigger:
                        world.trigger(self._server, action)
            if not self.machine.context.actions:
                break
        if self.is_alive:
            world.checker.check_process(self._server, self)

    @property
    def is_paused(self):
        return self._deferred is not None

    def pause(self):
        if self._deferred is None:
            self._deferred = []

    def resume(self):
        deferred, self._deferred = self._deferred or [], None
        if self._world.random.random() < 0.5:
            self._world.random.shuffle(deferred)
        for callback, arguments in deferred:
            self.handle(callback, *arguments)

    def kill(self):
        """A write in progress is lost, complete, or visible but not yet durable."""
        self.is_alive = False
        if self._writes and (stage := self._world.random.randrange(3)):
            self._server.disk.write(self._writes[0], is_synced=stage == 2)
        for attempt in self.attempts.values():
            attempt.has_failed = True
            self._world.schedule(0.01, attempt.on_answer, attempt, None)

    def accept_attempt(self, attempt):
        self.attempts[attempt.request_id] = attempt
        attempt.arrival_number = self._world.log.record.number
        if attempt.command:
            self.machine.add_command(attempt.request_id, attempt.command)
            return
        identity = Identity("client", attempt.client, attempt.client)
        self.machine.add_request(
            AdmissionQuery(
                attempt.request_id,
                identity,
                attempt.step_id,
                attempt.digest,
                attempt.min_version,
                previous_request_id=attempt.previous and attempt.previous.request_id,
            )
        )

    def _call_later(self, delay, callback, *arguments):
        self._world.schedule(delay, self.handle, callback, *arguments)

    def _tick(self):
        self.machine.tick(self._world.now >= self._log_ready_at)
        self._call_later(TICK_SECONDS * (0.5 + self._world.random.random()), self._tick)

    def _perform_action(self, action):
        world = self._world
        if world.is_tracing:
            world.trace(f"node {self.index}", action)
        match action:
            case actions.Send():
                self.link.send(action.recipients, action.message)
            case actions.Swap():
                world.log.swap(self, action)
            case actions.WriteDelta() | actions.WriteSnapshot():
                self._writes.append(action)
                if len(self._writes) == 1:
                    self._start_write()
            case actions.RunMerge():
                self._call_later(world.draw_delay(0.005), self._finish_merge, action)
            case actions.ApplyDelta():
                finish_apply = self.machine.finish_apply
                self._call_later(world.draw_delay(0.003), finish_apply, action.compute())
            case actions.RunComputation():
                self._call_later(world.draw_delay(0.002), action.on_result, action.compute())
            case actions.Publish():
                world.checker.check_publication(self, action.version)
                for request_id in action.request_ids:
                    self._answer(request_id, action)
            case actions.AllowTraining():
                attempt = self.attempts[action.request_id]
                world.checker.check_admission(self, attempt, action.version)
                self._call_later(world.draw_delay(0.01), self._train, attempt)
            case actions.AllowRead() | actions.Refuse():
                self._answer(action.request_id, action)
            case actions.ReportDiscard():
                self._local_steps, self._open_slot = [], []

    def _start_write(self):
        self._call_later(self._world.draw_delay(self._server.write_seconds), self._finish_write)

    def _finish_write(self):
        write = self._writes.popleft()
        self._server.disk.write(write)
        self._world.checker.check_durability()
        if self._writes:
            self._start_write()
        self.machine.finish_write(write)

    def _finish_merge(self, merge):
        result = merge.compute()
        if result is not None:
            self._world.checker.add_candidate(*result, merge.compute.args[2])
        self.machine.finish_merge(merge, result)

    def _train(self, attempt):
        """Hand out the gradient, and add the step to the worker's open slot."""
        world, request_id = self._world, attempt.request_id
        if request_id not in self.attempts:
            return
        if world.should_inject_fault(0.02) or (attempt.previous and attempt.previous.has_failed):
            self._abandon_step(attempt)
            return
        attempt.earlier_local_steps = tuple(self._local_steps[-8:])
        self._local_steps.append(request_id)
        world.schedule(world.draw_delay(0.002), attempt.on_gradient, attempt)
        if not self._open_slot:
            delay = world.random.choice((0, world.draw_delay(0.02)))
            self._call_later(delay, self._contribute_slot, self._open_slot)
        self._open_slot.append(attempt)

    def _contribute_slot(self, attempts):
        """A reset may have withdrawn the steps while the worker's message was in transit."""
        if attempts is self._open_slot:
            self._open_slot = []
        # `time` carries the request ID, so the checker can tell which attempt was merged.
        steps = {
            each.request_id: Step(
                each.client, each.step_id, each.digest, 1, (), 0.0, False, each.request_id
            )
            for each in attempts
        }
        slot = sum(create_slot(each.client, each.step_id) for each in attempts)
        self.machine.add_steps(steps, slot, 0)

    def _abandon_step(self, attempt):
        self.machine.abandon_step(attempt.request_id)
        del self.attempts[attempt.request_id]
        attempt.has_failed = True
        self._world.schedule(0.01, attempt.on_answer, attempt, None)

    def _answer(self, request_id, answer):
        attempt = self.attempts.pop(request_id, None)
        self._world.checker.check_answer(attempt, answer)
        attempt.has_failed = isinstance(answer, actions.Refuse)
        self._world.schedule(self._world.draw_delay(0.002), attempt.on_answer, attempt, answer)
