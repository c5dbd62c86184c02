"""One step in a client's window, and the errors that name several of them."""

import asyncio
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

import torch

from cutlayer.client.steps.encoded_batch import EncodedBatch
from cutlayer.client.steps.file import StepKey
from cutlayer.protocol import errors
from cutlayer.protocol.api import BatchResult

Outcome = asyncio.Future[BatchResult | errors.CutlayerError]


class PendingStepsError(Exception):
    """Carries `error`, which concerns earlier steps, past the handlers of a call's own errors."""

    def __init__(self, error: errors.CutlayerError) -> None:
        self.error = error


@dataclass(eq=False)
class WindowStep:
    """`gradient` is that of the latest attempt, until the step `is_returned` to its caller.

    A step that `waits_for_commit` is alone in the window, and is answered by its acknowledgement.
    """

    key: StepKey
    content_digest: bytes
    batch: EncodedBatch
    waits_for_commit: bool
    needs_synced_record: bool
    is_pipelined: bool
    is_repeat: bool = False
    may_be_applied: bool = False
    is_returned: bool = False
    gradient: torch.Tensor | None = None
    loss: float = 0.0
    call_timeout: float = math.inf
    submitted_at: float = field(default_factory=time.monotonic)
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)
    outcome: Outcome = field(default_factory=asyncio.Future)


def create_gap_error(failed_step_id: int) -> errors.StepGapError:
    return errors.StepGapError(f"step {failed_step_id}, the preceding step, has failed")


def create_failure(
    cause: errors.CutlayerError, steps: Sequence[WindowStep]
) -> errors.CutlayerError:
    unknown_ids = tuple(step.key.step_id for step in steps if step.may_be_applied)
    unapplied_ids = tuple(step.key.step_id for step in steps if not step.may_be_applied)
    error_type = type(cause)
    message = f"step {steps[0].key.step_id}, the first pending step, was not acknowledged: {cause}"
    if unknown_ids:
        message += f". An earlier attempt of {describe_steps(unknown_ids)} may have been applied"
        kept_types = (errors.AuthenticationError, errors.StepConflictError, errors.StepExpiredError)
        if not isinstance(cause, kept_types):
            error_type = errors.OutcomeUnknownError
    if unapplied_ids:
        message += f". The tail did not get {describe_steps(unapplied_ids)}"
    error = error_type(message)
    error.unknown_step_ids, error.unapplied_step_ids = unknown_ids, unapplied_ids
    error.__cause__ = cause
    return error


def describe_steps(step_ids: Sequence[int]) -> str:
    return f"{'steps' if len(step_ids) > 1 else 'step'} {', '.join(map(str, step_ids))}"
