"""Seeded sequences of calls, faults and exits, against a model of docs/client.md, "Restarts"."""

import collections
import random
from dataclasses import dataclass

import pytest
import torch

from cutlayer import AmbiguousStepError, OutcomeUnknownError
from cutlayer.client.steps import unresolved as unresolved_steps
from cutlayer.client.steps.file import StepFile
from cutlayer.client.steps.started import StartedStep
from cutlayer.transport.finalization import Ending
from tests.client.steps.test_pending_steps import list_digests, wait_until

MAX_AGE = 6
ACTION_COUNT = 150
BATCHES = [(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0])) for value in range(8)]
DIGESTS = list_digests(BATCHES)
EXCEPTIONS = {
    "normal": [None],
    "failure": [OSError(), KeyboardInterrupt(), SystemExit(1)],
    "ambiguous": [GeneratorExit(), StopIteration(), SystemExit(0), SystemExit()],
}
# What a step becomes when its client ends. None means that it is finished.
STATES_BY_ENDING = {
    "normal": {"open": None, "listed": "ambiguous", "skipped": "ambiguous"},
    "failure": {"open": "interrupted", "listed": "interrupted", "skipped": "interrupted"},
    "ambiguous": {"open": "ambiguous", "listed": "ambiguous", "skipped": "ambiguous"},
}


@dataclass(eq=False)
class ModelStep:
    """`receipt` is what the program has of an open step: nothing, its gradient or its result."""

    step_id: int
    batch_index: int
    state: str = "open"
    receipt: str = "nothing"
    expires: bool = True
    is_new: bool = False


class Model:
    def __init__(self):
        self.ledger, self.steps = [], []
        self.timed_out_index, self.timed_out_steps = None, []

    def list_steps(self, *states, batch_index=None):
        steps = [each for each in self.steps if batch_index in (None, each.batch_index)]
        return sorted((each for each in steps if each.state in states), key=lambda x: x.step_id)

    def start_call(self, batch_index):
        if batch_index == self.timed_out_index:
            self.skip_listed_steps(self.timed_out_steps)
        self.steps = [each for each in self.steps if each.receipt != "result"]

    def skip_listed_steps(self, steps):
        for step in set(steps).intersection(self.list_steps("listed")):
            step.state, step.expires = "skipped", True

    def find_step(self, batch_index):
        """Return the step that a batch repeats or is refused for, and whether it is refused."""
        repeated = self.list_steps("listed", "failed", "interrupted", batch_index=batch_index)
        refused = self.list_steps("skipped", "ambiguous", batch_index=batch_index)
        return next(iter(repeated + refused), None), bool(refused and not repeated)

    def repeat_step(self, step):
        if step.state == "listed":
            for other in self.list_steps("listed"):
                other.state = "failed"
        self.steps.remove(step)
        self.steps.append(ModelStep(step.step_id, step.batch_index))
        return self.steps[-1]

    def add_step(self, batch_index, committed_count):
        for step in self.list_steps("skipped", "ambiguous", batch_index=batch_index):
            self.steps.remove(step)
        for step in [each for each in self.steps if each.step_id <= committed_count - MAX_AGE]:
            if step.expires:
                self.steps.remove(step)
            elif step.state == "listed":
                step.state = "skipped"
        self.ledger.append(DIGESTS[batch_index])
        self.steps.append(ModelStep(len(self.ledger), batch_index, is_new=True))
        return self.steps[-1]

    def report_steps(self, last_step_id, *states):
        for step in self.list_steps(*states):
            if step.receipt == "gradient" and step.step_id <= last_step_id:
                step.state, step.receipt, step.expires = "open", "result", True

    def report_result(self, step):
        if step.state != "open":
            self.report_steps(step.step_id, "listed", "skipped")
        step.state, step.receipt = "open", "gradient"
        self.report_steps(step.step_id, "open")

    def end_client(self, ending):
        for step in self.steps:
            step.state = STATES_BY_ENDING[ending].get(step.state, step.state)
            step.receipt = "nothing"
        self.steps = [each for each in self.steps if each.state]


class Program:
    """Makes each call on a real client and on the model, and compares their answers."""

    def __init__(self, mock, seed):
        self.mock, self.random, self.model = mock, random.Random(seed), Model()
        self.client = mock.open_client()
        self.handles = {}
        self.answer_counts = collections.Counter()

    async def run_action(self):
        actions = [self.send_batch] * 8 + [self.read_result] * 2
        actions += [self.flush_steps, self.run_outage, self.run_outage, self.end_client]
        await self.random.choice(actions)()
        await wait_until(lambda: not self.client.pending_step_ids)
        assert self.mock.ledger == self.model.ledger

    async def send_batch(self, index=None):
        index = self.random.randrange(len(BATCHES)) if index is None else index
        await self.client.get_session()
        self.model.start_call(index)
        (step, is_refused), step_id = self.model.find_step(index), None
        self.answer_counts["refuse" if is_refused else "repeat" if step else "train"] += 1
        if is_refused:
            with pytest.raises(AmbiguousStepError) as raised:
                await self.client.train_step(*BATCHES[index])
            assert raised.value.step_id == step.step_id
            step = self.random.choice([step, None])
            step_id = step.step_id if step else len(self.model.ledger) + 1
        if step:
            step = self.model.repeat_step(step)
        else:
            step = self.model.add_step(index, len(self.model.ledger))
        assert (await self.call_method(step, step_id)).step_id == step.step_id

    async def call_method(self, step, step_id):
        batch = self.client.encode_step(*BATCHES[step.batch_index])
        options = {"step_id": step_id, "timeout": None}
        method = self.random.choice(["train", "train", "submit", "submit", "start", "interrupt"])
        if method == "start":
            self.handles[step] = started = StartedStep(DIGESTS[step.batch_index])
            return await self.client.send_started_step(started, batch, **options)
        if method == "train":
            self.model.report_result(step)
            return await self.client.send_step(batch, **options)
        pending = await self.client.submit_batch(batch, **options)
        if method == "submit":
            self.handles[step], step.receipt = pending, "gradient"
        else:
            self.client.discard_result(batch, pending)
            step.state, step.expires = "failed", False
        return pending

    async def read_result(self):
        if steps := [each for each in self.handles if each in self.model.steps]:
            handle = self.handles.pop(step := self.random.choice(steps))
            if step.receipt == "result":
                return
            self.model.report_result(step)
            if isinstance(handle, StartedStep):
                await self.client.started_steps.record_read(handle)
            else:
                await handle.wait()
                if step.is_new:
                    self.model.skip_listed_steps(self.model.steps)

    async def flush_steps(self):
        await self.client.flush()
        self.model.report_steps(len(self.model.ledger), "open", "listed", "skipped")

    async def submit_uncommitted_steps(self):
        """Return the steps, and the index of another batch that would be a new step."""
        await self.client.get_session()
        self.mock.may_commit.clear()
        indexes = [each for each in range(len(BATCHES)) if not self.model.find_step(each)[0]]
        self.random.shuffle(indexes)
        steps, committed_count = [], len(self.model.ledger)
        for index in indexes[1:4]:
            self.model.start_call(index)
            steps.append(step := self.model.add_step(index, committed_count))
            step.receipt = "gradient"
            self.handles[step] = await self.client.submit_step(*BATCHES[index])
        return steps, indexes[0] if steps else None

    async def run_outage(self):
        steps, index = await self.submit_uncommitted_steps()
        method = self.random.choice(["flush", "step", "repeated_step", "none"]) if steps else "none"
        if method != "none":
            with pytest.raises(OutcomeUnknownError) as raised:
                if method == "flush":
                    await self.client.flush(0)
                else:
                    self.model.start_call(index)
                    await self.client.train_step(*BATCHES[index], timeout=0)
            assert raised.value.unknown_step_ids == tuple(each.step_id for each in steps)
            for step in steps:
                step.state, step.expires = "listed", False
        if steps and self.random.random() < 0.3:
            self.mock.streams[-1].disconnect()
        self.mock.may_commit.set()
        if method.endswith("step"):
            self.model.timed_out_index, self.model.timed_out_steps = index, steps
        if method == "repeated_step":
            await self.send_batch(index)

    async def end_client(self):
        ending = self.random.choice([*EXCEPTIONS, "kill", "left_open"])
        if ending == "kill":
            await self.kill_client()
        elif ending == "left_open":
            await self.client.close_implicitly(Ending.AMBIGUOUS)
        else:
            await self.client.__aexit__(None, self.random.choice(EXCEPTIONS[ending]), None)
        self.model.end_client({"kill": "failure", "left_open": "ambiguous"}.get(ending, ending))
        self.handles.clear()
        if ending == "kill" or self.random.random() < 0.5:
            self.client = self.mock.open_client()

    async def kill_client(self):
        path = self.client.state.steps_file
        content = StepFile(path).read_records()
        await self.client.close()
        with StepFile(path).edit_records() as records:
            records.clear()
            records |= {key: each._replace(process_start_time=1) for key, each in content.items()}


@pytest.mark.parametrize("seed", range(12))
async def test_each_batch_trains_as_often_as_the_model_says(mock, monkeypatch, seed):
    monkeypatch.setattr(unresolved_steps, "MAX_PENDING_STEPS", MAX_AGE)
    mock.defers_commits = True
    mock.may_commit.set()
    await mock.join()
    program = Program(mock, seed)
    for _ in range(ACTION_COUNT):
        await program.run_action()
    assert program.answer_counts.keys() == {"train", "repeat", "refuse"}
