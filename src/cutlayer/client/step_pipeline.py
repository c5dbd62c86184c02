"""Runs a head on batches and sends them as consecutive steps, one in flight at a time."""

import itertools
import math
import time
from collections.abc import Generator, Iterable
from concurrent.futures import Future

from torch import Tensor, nn

from cutlayer.client.async_client import StepResult
from cutlayer.client.blocking import wait_for_result
from cutlayer.client.classifier import run_head
from cutlayer.client.client import Client
from cutlayer.protocol.errors import StepConflictError, StepExpiredError


class StepPipeline:
    """With `overlap_steps`, step k is in flight during the caller's backward pass of batch k-1
    and the forward pass of batch k+1. Each gradient then reaches the head one update late.
    """

    def __init__(self, client: Client, head: nn.Module, overlap_steps: bool) -> None:
        self.wait_seconds = 0.0
        self._client = client
        self._head = head
        self._overlap_steps = overlap_steps

    def run_steps(
        self, batches: Iterable[tuple[Tensor, Tensor]], first_step_id: int
    ) -> Generator[tuple[Tensor, Tensor, StepResult]]:
        """Yield the activations, the labels and the result of each acknowledged step.

        Nothing is sent after a conflict, an expired ID or a duplicate: the ledger may have moved.
        """
        inputs = (
            (run_head(self._head, images, copies_weights=self._overlap_steps), labels)
            for images, labels in batches
        )
        step_ids = itertools.count(first_step_id)

        def start_step(batch: tuple[Tensor, Tensor]) -> Future[StepResult]:
            return self._client.start_step(*batch, step_id=next(step_ids), timeout=math.inf)

        batch, future = next(inputs, None), None
        try:
            while batch:
                future = future or start_step(batch)
                next_batch = next(inputs, None) if self._overlap_steps else None
                started_at = time.monotonic()
                try:
                    result = wait_for_result(future)
                except (StepConflictError, StepExpiredError):
                    return
                self.wait_seconds += time.monotonic() - started_at
                future = start_step(next_batch) if next_batch and not result.duplicate else None
                yield *batch, result
                batch = None if result.duplicate else next_batch or next(inputs, None)
        finally:
            if future:
                future.cancel()
