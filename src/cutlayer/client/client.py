"""The blocking client library. See docs/client.md, and AsyncClient for each method's contract."""

import contextlib
import functools
import math
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Self, Unpack

import torch

from cutlayer.client.async_client import AsyncClient, ClientOptions
from cutlayer.client.releases import PinnedRelease
from cutlayer.client.steps.pending_step import AsyncPendingStep, PendingStep, StepResult
from cutlayer.client.steps.sender import SendMode
from cutlayer.client.steps.started import StartedStep
from cutlayer.protocol.tensors import compute_batch_digest
from cutlayer.transport.background_loop import LoopCall, start_coroutine
from cutlayer.transport.blocking import (
    BlockingWrapper,
    InterruptibleCall,
    make_blocking,
    run_blocking,
)
from cutlayer.transport.call import get_remaining_timeout
from cutlayer.transport.finalization import get_ending


class Client(BlockingWrapper[AsyncClient]):
    """A joined client. It is usable from any thread, inside an event loop and after a fork."""

    def __init__(self, state_directory: Path | str, **options: Unpack[ClientOptions]) -> None:
        self.state_directory = Path(state_directory).absolute()
        create_instance = functools.partial(AsyncClient, self.state_directory, **options)
        super().__init__(create_instance, AsyncClient.close_implicitly)

    @classmethod
    def join(
        cls,
        invitation: str,
        state_directory: Path | str,
        *,
        timeout: float | None = None,
        **options: Unpack[ClientOptions],
    ) -> Self:
        """Redeem `invitation` into `state_directory`. Repeating the call is safe."""
        run_blocking(AsyncClient.join(invitation, state_directory, timeout=timeout, **options))
        return cls(state_directory, **options)

    @property
    def name(self) -> str:
        return self._get_instance().name

    @property
    def version(self) -> int:
        return self._get_instance().version

    @property
    def last_step_id(self) -> int:
        return self._get_instance().last_step_id

    @property
    def server_index(self) -> int | None:
        return self._get_instance().server_index

    @property
    def pending_step_ids(self) -> tuple[int, ...]:
        return self._get_instance().pending_step_ids

    @contextlib.contextmanager
    def use_task_wire_format(self) -> Iterator[None]:
        """Follow the latest session's `[clinic] wire_format`, unless `wire_format` was passed."""
        client = self._get_instance()
        client.uses_task_wire_format = True
        try:
            yield
        finally:
            client.uses_task_wire_format = False

    def train_step(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        *,
        step_id: int | None = None,
        timeout: float | None = None,
    ) -> StepResult:
        """Train the tail on one batch at most once. See AsyncClient.train_step for the errors."""
        client = self._get_instance()
        # Encoded in the calling thread, whose accelerator stream produced the tensors.
        batch = client.encode_step(activations, labels)
        coroutine = client.send_step(batch, step_id=step_id, timeout=timeout)
        call = InterruptibleCall(coroutine, functools.partial(client.discard_result, batch))
        return call.run_call()

    def start_step(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        *,
        step_id: int | None = None,
        timeout: float | None = None,
    ) -> Future[StepResult]:
        """Start `train_step` without waiting. A cancelled step may still be applied."""
        client = self._get_instance()
        batch = client.encode_step(activations, labels)
        step = StartedStep(
            compute_batch_digest(batch.body),
            int(step_id) if step_id is not None and hasattr(step_id, "__index__") else None,
        )
        coroutine = client.send_started_step(step, batch, step_id=step_id, timeout=timeout)
        call = InterruptibleCall(coroutine, functools.partial(client.discard_result, batch))
        # The future refers to this Client, which is therefore not collected during the step.
        return call.start_call(functools.partial(self._record_read, step))

    def _record_read(self, step: StartedStep) -> None:
        start_coroutine(self._get_instance().started_steps.record_read(step))

    def submit_step(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        *,
        step_id: int | None = None,
        timeout: float | None = None,
    ) -> PendingStep[StepResult]:
        """Like `train_step`, but return with the gradient. See AsyncClient.submit_step."""
        client = self._get_instance()
        batch = client.encode_step(activations, labels)

        async def submit_batch() -> PendingStep[StepResult]:
            step = await client.submit_batch(batch, step_id=step_id, timeout=timeout)
            return PendingStep(
                step.step_id, step.gradient, step.loss, lambda limit: run_blocking(step.wait(limit))
            )

        # Ctrl-C in any code after `run_call` would lose the step without a record.
        call = InterruptibleCall(submit_batch(), functools.partial(client.discard_result, batch))
        return call.run_call()

    def start_submission(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        step_id: int,
        mode: SendMode,
        record_digest: Callable[[bytes], None] | None,
    ) -> LoopCall[AsyncPendingStep]:
        """Start `submit_step` without waiting and without a timeout, for StepPipeline."""
        client = self._get_instance()
        batch = client.encode_step(activations, labels)
        if record_digest:
            record_digest(compute_batch_digest(batch.body))
        submission = client.submit_batch(
            batch, step_id=step_id, timeout=math.inf, mode=mode, is_scheduled=True
        )
        return start_coroutine(submission)

    def close(self, timeout: float | None = None) -> None:
        """Flush or raise, and close the connection. See AsyncClient.close."""
        run_blocking(self._get_instance().close_explicitly(timeout, get_ending(sys.exception())))

    def _close_after_block(self, exception: object) -> None:
        run_blocking(self._get_instance().close_explicitly(None, get_ending(exception)))

    def predict(
        self,
        activations: torch.Tensor,
        *,
        release: str | PinnedRelease | None = None,
        approximate: bool = False,
        timeout: float | None = None,
    ) -> torch.Tensor:
        """Return the outputs of the latest tail or of `release`. See AsyncClient.predict."""
        if isinstance(release, str):
            started_at = time.monotonic()
            release = self.pin_release(release, timeout=timeout)
            timeout = get_remaining_timeout(timeout, started_at)
        client = self._get_instance()
        batch = client.encode(activations, None, release, approximate=approximate)
        return run_blocking(client.send_prediction(batch, release, timeout=timeout))

    def backpropagate_release(
        self, release: PinnedRelease, activations: torch.Tensor, labels: torch.Tensor
    ) -> float:
        """Backpropagate the task's loss from `release` into `activations`, and return the loss."""
        client, inputs = self._get_instance(), release.scale_activations(activations)
        batch = client.encode_step(inputs, labels)
        gradient, loss = run_blocking(client.fetch_release_gradient(batch, release))
        torch.autograd.backward(inputs, gradient)
        return loss

    pin_release = make_blocking(AsyncClient.pin_release)
    flush = make_blocking(AsyncClient.flush)
    report_quality = make_blocking(AsyncClient.report_quality)
    leave = make_blocking(AsyncClient.leave)
    get_session = make_blocking(AsyncClient.get_session)
    download_file = make_blocking(AsyncClient.download_file)
