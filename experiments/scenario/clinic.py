"""One client process: a real head and synthetic scans, following the timeline by itself."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace

from cutlayer.bench.history.events import Participant, StepCall, open_recorder
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.bench.load.workload import (
    BUSY_BATCH_SIZES,
    REGULAR_BATCH_SIZES,
    BatchSource,
    NumberedBatch,
)
from cutlayer.client.async_client import AsyncClient
from cutlayer.clinic.head_rules import adjust_logits, create_head_optimizer, step_head_optimizer
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import load_kernels
from cutlayer.reference.model import build_head
from cutlayer.system.runtime import tune_process
from experiments.learning.datasets import create_client_data
from experiments.scenario.observations import (
    Accuracy,
    JoinObservation,
    Leave,
    Observer,
    open_observer,
)
from experiments.scenario.timeline import ScenarioMember, Timeline

_STEP_TIMEOUT_SECONDS = 60.0
_MAX_CREDIT_SECONDS = 1.0
_TEST_SAMPLE_COUNT = 500
_TEST_BATCH_SIZE = 50
_EVALUATION_SPREAD_SECONDS = 15.0


class ScenarioClinic:
    def __init__(self, timeline: Timeline, member: ScenarioMember, observe: Observer) -> None:
        self._timeline = timeline
        self._member = member
        self._observe = observe
        self._generator = np.random.default_rng(member.index)
        is_joiner = member.group == "joiner"
        self._data = create_client_data("synthetic", member.index, is_joiner=is_joiner)
        self._head = build_head()
        self._optimizer = create_head_optimizer(self._head)
        self._batch_numbers = itertools.count()

    async def follow_timeline(self, recorded: RecordedClient, client: AsyncClient) -> None:
        """Do everything that follows the enrollment."""
        member = self._member
        if member.group == "leaver":
            await self._train_until(recorded, "leave")
            sample_count = (await client.get_session()).sample_count
            started_at = time.time()
            await client.leave()
            self._observe(Leave(member.name, sample_count, started_at, time.time()))
            return
        if member.group == "absent":
            await self._train_until(recorded, "absence")
            for event in ("absence", "evaluation", "last_evaluation"):
                await self._evaluate_head(client, event)
                await client.close()
            await self._timeline.wait_for_event("all_train")
        await self._train_until(recorded, "end")
        if member.group == "joiner":
            await self._evaluate_head(client, "end")

    async def _train_until(self, recorded: RecordedClient, event: str) -> None:
        batch_sizes = BUSY_BATCH_SIZES if self._member.is_busy else REGULAR_BATCH_SIZES
        due_at = time.time()
        while time.time() < self._timeline.get_time(event):
            indices = self._generator.choice(
                self._data.indices, self._generator.choice(batch_sizes)
            )
            images, labels = self._data.source.generate_samples(indices)
            activations = self._head(images)
            batch = NumberedBatch(next(self._batch_numbers), activations, labels)
            if not (pending := await recorded.submit_batch(batch, batch.number + 1)):
                raise CutlayerError(f"batch {batch.number} got a final error; see the history")
            activations.backward(pending.gradient)
            step_head_optimizer(self._optimizer, pending.step_id)
            now = time.time()
            due_at = max(due_at + len(labels) / self._member.rate, now - _MAX_CREDIT_SECONDS)
            await asyncio.sleep(min(due_at, self._timeline.get_time("all_train")) - now)
        await recorded.flush()

    async def _evaluate_head(self, client: AsyncClient, event: str) -> None:
        spread_seconds = self._timeline.scale_seconds(_EVALUATION_SPREAD_SECONDS)
        await self._timeline.wait_for_event(event, self._generator.uniform(0, spread_seconds))
        images, labels = self._data.source.generate_test_samples(_TEST_SAMPLE_COUNT)
        logits = [
            await client.predict(self._head(batch).detach())
            for batch in torch.split(images, _TEST_BATCH_SIZE)
        ]
        label_counts = (await client.get_session()).label_counts
        scores = adjust_logits(torch.cat(logits), label_counts, balanced=True)
        percent = 100 * (scores.argmax(dim=1) == labels).float().mean().item()
        self._observe(Accuracy(self._member.name, event, percent))


def run_clinic(
    timeline: Timeline,
    member: ScenarioMember,
    invitation: str,
    state_directory: Path,
    output_directory: Path,
    addresses: Sequence[ServerAddress] | None = None,
) -> None:
    """Write the member's history and observations to `output_directory`."""
    tune_process()
    participant = Participant(member.name, member.index, _STEP_TIMEOUT_SECONDS)
    task = load_task()
    load_kernels()
    source = BatchSource(task.task, member.index)

    def record_call(call: StepCall) -> None:
        """Millisecond times halve the compressed history."""
        times = {key: getattr(call, key) for key in ("started_at", "gradient_at", "finished_at")}
        record(replace(call, **{key: round(value, 3) for key, value in times.items() if value}))

    async def enroll_and_train() -> None:
        clinic = ScenarioClinic(timeline, member, observe)
        await timeline.wait_for_event("join" if member.group == "joiner" else "enrollment")
        started_at = time.time()
        await (await AsyncClient.join(invitation, state_directory, addresses=addresses)).close()
        observe(JoinObservation(member.name, started_at, time.time()))
        open_client = functools.partial(AsyncClient, state_directory, wire_format="int4")
        recorded = RecordedClient(participant, open_client, source, record_call, addresses)
        async with recorded.client as client:
            await clinic.follow_timeline(recorded, client)

    with (
        open_observer(output_directory, member.name) as observe,
        open_recorder(output_directory / f"{member.name}.history") as record,
        contextlib.suppress(TimeoutError),
    ):
        record(participant)
        timeout = timeline.get_time("deadline") - time.time()
        asyncio.run(asyncio.wait_for(enroll_and_train(), timeout))
