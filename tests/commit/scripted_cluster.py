"""CommitMachines on a scripted network and disk, for tests that read as scripts."""

import heapq
import itertools
from collections import deque
from functools import partial

from cutlayer.commit import actions
from cutlayer.commit.admission import AdmissionQuery
from cutlayer.commit.machine import CommitMachine
from cutlayer.protocol.records import Identity
from cutlayer.state.ledger import Step
from tests.simulation.model import CountingRule, create_first_state, create_slot, get_counts

TICK_SECONDS = 0.01


class ScriptedCluster:
    """Messages to the nodes in `paused` are buffered, as are those that `should_hold` selects.

    Nothing takes time, unless `get_delay`, `write_seconds` or `apply_seconds` says otherwise.
    """

    def __init__(self, server_count=3):
        version, self.record = create_first_state(1 << 20)
        rule = CountingRule(lambda: False)
        self.machines = [
            CommitMachine(
                actions.Context(index, server_count, rule, lambda *_: {}, 1e12),
                self.record,
                version,
                [],
                index,
            )
            for index in range(server_count)
        ]
        self.now = 0.0
        self.paused = set()
        self.should_hold = lambda sender, recipient, message: False
        self.get_delay = lambda sender, recipient: 0.0
        self.write_seconds = {}
        self.apply_seconds = {}
        self.answers = {}
        self._timers = []
        self._timer_ids = itertools.count()
        self._disk_idle_at = [0.0] * server_count
        self.performed_actions = []
        self._messages = deque()
        self._requests = {}
        self._request_ids = itertools.count(1)
        self.run_until(lambda: not any(self.get_status(i).unavailable_reason for i in self.running))
        self.run_for(0.5)

    @property
    def running(self):
        return [index for index in range(len(self.machines)) if index not in self.paused]

    @property
    def coordinator(self):
        return self.record.coordinator

    @property
    def followers(self):
        return [index for index in range(len(self.machines)) if index != self.coordinator]

    def get_status(self, index):
        return self.machines[index].get_status()

    def get_counts(self, client, step_count):
        """Return how often each of the client's first steps is in the committed tail."""
        version = max((each.chain.version for each in self.machines), key=lambda v: v.number)
        return list(get_counts(version, client)[:step_count])

    def request_step(self, index, client, step_id, digest=b"original", **options):
        request_id = next(self._request_ids)
        identity = Identity("client", client, client)
        self._requests[request_id] = (index, Step(client, step_id, digest, 1, (), 0.0, False, 0.0))
        self.machines[index].add_request(
            AdmissionQuery(request_id, identity, step_id, digest, **options)
        )
        self.deliver_messages()
        return request_id

    def train_step(self, index, client, step_id, **options):
        request_id = self.request_step(index, client, step_id, **options)
        assert isinstance(self.wait_for_answer(request_id), actions.AllowTraining)
        self.contribute_steps(request_id)
        return request_id

    def contribute_steps(self, request_id):
        index, step = self._requests[request_id]
        self.machines[index].add_steps(
            {request_id: step}, create_slot(step.client, step.step_id), 0
        )
        self.deliver_messages()

    def submit_command(self, index, command):
        self.machines[index].add_command(request_id := next(self._request_ids), command)
        return request_id

    def wait_for_answer(self, request_id):
        self.run_until(lambda: request_id in self.answers)
        return self.answers.pop(request_id)

    def run_for(self, seconds):
        deadline = self.now + seconds
        self.run_until(lambda: self.now >= deadline, seconds + 1)

    def run_until(self, condition, timeout=5.0):
        deadline = self.now + timeout
        while not condition():
            assert self.now < deadline, [self.get_status(index) for index in self.running]
            self.now += TICK_SECONDS
            for index in self.running:
                self.machines[index].set_time(self.now)
                self.machines[index].tick()
            while self._timers and self._timers[0][0] <= self.now + 1e-9:
                heapq.heappop(self._timers)[2]()
            self.deliver_messages()

    def deliver_messages(self):
        """Carry out all actions without a tick."""
        is_active = True
        while is_active:
            is_active = False
            for index in self.running:
                self.machines[index].set_time(self.now)
                for action in self.machines[index].take_actions():
                    is_active = True
                    self._perform_action(index, action)
            for _ in range(len(self._messages)):
                sender, recipient, message = item = self._messages.popleft()
                if recipient in self.paused or self.should_hold(*item):
                    self._messages.append(item)
                else:
                    is_active = True
                    self.machines[recipient].receive(sender, message)

    def drop_messages(self):
        self._messages.clear()

    def _call_at(self, time, callback):
        if time > self.now:
            heapq.heappush(self._timers, (time, next(self._timer_ids), callback))
        else:
            callback()

    def _perform_action(self, index, action):
        machine = self.machines[index]
        self.performed_actions.append((index, action))
        match action:
            case actions.Send():
                for recipient in action.recipients:
                    deliver = partial(self._messages.append, (index, recipient, action.message))
                    self._call_at(self.now + self.get_delay(index, recipient), deliver)
            case actions.Swap():
                if self.record == action.expected:
                    self.record = action.new
                machine.finish_swap(action, self.record)
            case actions.WriteDelta() | actions.WriteSnapshot():
                started_at = max(self.now, self._disk_idle_at[index])
                self._disk_idle_at[index] = started_at + self.write_seconds.get(index, 0.0)
                self._call_at(self._disk_idle_at[index], partial(machine.finish_write, action))
            case actions.RunMerge():
                machine.finish_merge(action, action.compute())
            case actions.ApplyDelta():
                finished_at = self.now + self.apply_seconds.get(index, 0.0)
                self._call_at(finished_at, partial(machine.finish_apply, action.compute()))
            case actions.Publish():
                self.answers |= dict.fromkeys(action.request_ids, action)
            case actions.AllowTraining() | actions.AllowRead() | actions.Refuse():
                self.answers[action.request_id] = action
