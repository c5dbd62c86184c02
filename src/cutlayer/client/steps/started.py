"""The steps of `Client.start_step` whose futures the program has not read."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from cutlayer.client.steps.file import StepKey
from cutlayer.client.steps.pending_step import AsyncPendingStep, StepResult
from cutlayer.client.steps.unresolved import UnresolvedSteps
from cutlayer.protocol.errors import CutlayerError


@dataclass(eq=False)
class StartedStep:
    """`requested_id` is the call's `step_id`. `step_id` is set once the step is acknowledged."""

    digest: bytes
    requested_id: int | None = None
    step_id: int | None = None


class StartedSteps:
    def __init__(self, records: UnresolvedSteps) -> None:
        self._records = records
        # The calls that are in progress or have failed.
        self._tasks: dict[StartedStep, asyncio.Task[object]] = {}

    async def run_step(self, step: StartedStep, call: Awaitable[AsyncPendingStep]) -> StepResult:
        task = asyncio.current_task()
        assert task is not None
        self._tasks[step] = task
        try:
            result = await (await call).wait()
        except asyncio.CancelledError:
            self._tasks.pop(step, None)
            raise
        self._tasks.pop(step, None)
        step.step_id = result.step_id
        return result

    async def record_read(self, step: StartedStep) -> None:
        """Record that the program has read the outcome of `step`.

        As a task, it runs after the steps that the program started earlier have begun.
        """
        self._tasks.pop(step, None)
        if step.step_id is not None:
            key, step.step_id = StepKey(step.step_id, step.digest), None
            self._records.record_return(key)
            self._records.record_report(key)

    def forget_steps(self) -> None:
        """After an explicit close, the futures alone report the failed calls."""
        self._forget_failures(lambda _: True)

    def record_resend(self, key: StepKey) -> None:
        """A later call has sent `key`, so it reports the outcome of that batch or step ID."""
        self._forget_failures(
            lambda step: step.digest == key.digest or step.requested_id == key.step_id
        )

    def record_session(self, last_step_id: int) -> None:
        """The program has read the ledger, so it knows that the IDs up to there are used."""
        self._forget_failures(lambda step: 0 < (step.requested_id or 0) <= last_step_id)

    def _forget_failures(self, is_resolved: Callable[[StartedStep], bool]) -> None:
        for step in [step for step, task in self._tasks.items() if task.done()]:
            if is_resolved(step):
                del self._tasks[step]

    def create_failure(self) -> CutlayerError | None:
        """Return the error of a close that has timed out, if calls have failed and are unread."""
        causes = [task.exception() for task in self._tasks.values() if task.done()]
        return _create_failure(len(causes), causes[0]) if causes else None

    async def finish_steps(self, timeout: float) -> CutlayerError | None:
        """Wait for the calls, and cancel them after `timeout`. Return an error if one failed."""
        if self._tasks:
            await asyncio.wait(self._tasks.values(), timeout=timeout)
        tasks, self._tasks = self._tasks.values(), {}
        if not tasks:
            return None
        causes = [task.exception() for task in tasks if task.done()]
        for task in reversed(tasks):
            task.cancel()
        await asyncio.wait(tasks)
        return _create_failure(
            len(tasks), causes[0] if causes else f"timeout={timeout:g} s has passed"
        )


def _create_failure(call_count: int, cause: object) -> CutlayerError:
    return CutlayerError(
        f"{call_count} calls of start_step, whose futures were never read, were not "
        f"acknowledged: {cause}"
    )
