"""The client library for asyncio. See docs/client.md."""

import asyncio
import contextlib
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypedDict, Unpack, get_args

import torch

from cutlayer.client.enrollment import redeem_invitation
from cutlayer.client.quality import send_report
from cutlayer.client.releases import PinnedRelease, PinStore
from cutlayer.client.session import Session
from cutlayer.client.state import StateDirectory
from cutlayer.client.steps.encoded_batch import EncodedBatch
from cutlayer.client.steps.file import StepKey
from cutlayer.client.steps.pending_step import AsyncPendingStep, PendingStep
from cutlayer.client.steps.pending_step import StepResult as StepResult
from cutlayer.client.steps.sender import BatchSender, SendMode
from cutlayer.client.steps.started import StartedStep
from cutlayer.client.steps.unresolved import UnresolvedSteps
from cutlayer.client.steps.window import StepWindow
from cutlayer.deployment.directories import parse_address
from cutlayer.protocol import errors
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.protocol.invitation import Invitation
from cutlayer.protocol.quality import QualityReport
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.releases import find_release
from cutlayer.protocol.tensors import WireFormat, compute_batch_digest, encode_batch
from cutlayer.transport.blocking import CLOSE_TIMEOUT_SECONDS, preserve_interrupt
from cutlayer.transport.call import check_timeout, get_remaining_timeout
from cutlayer.transport.connection import LinkOptions
from cutlayer.transport.finalization import Ending, get_ending

DEFAULT_MAX_PENDING_STEPS = 32
DEFAULT_MAX_PENDING_BYTES = 128 << 20
FLUSH_ON_CLOSE_SECONDS = 30.0
FLUSH_ON_FAILURE_SECONDS = 3.0

Addresses = Mapping[int, ServerAddress | str] | Sequence[ServerAddress | str]


class ClientOptions(TypedDict, total=False):
    """The keyword arguments of AsyncClient and Client. See docs/client.md."""

    # "int4" sends a twenty-fifth of the bytes. It is off because a caller may rely on exact
    # gradients; use it for training, as Trainer does (journal/wire-formats.md).
    wire_format: WireFormat
    addresses: Addresses | None
    proxy: str | None
    max_bytes_per_second: float | None
    max_pending_steps: int
    max_pending_bytes: int


def _parse_addresses(addresses: Addresses | None) -> dict[int, ServerAddress]:
    items = addresses.items() if isinstance(addresses, Mapping) else enumerate(addresses or ())
    return {index: parse_address(str(address)) for index, address in items}


class AsyncClient:
    """A joined client. It connects on first use, and runs its calls one at a time.

    A `timeout` is in seconds, and includes retries; None means 10 minutes and math.inf no limit.
    """

    def __init__(self, state_directory: Path | str, **options: Unpack[ClientOptions]) -> None:
        if unknown_names := options.keys() - ClientOptions.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")
        self.wire_format = options.get("wire_format", "float32")
        if self.wire_format not in get_args(WireFormat):
            raise errors.ConfigurationError(
                f"wire_format is {self.wire_format!r}; use one of {get_args(WireFormat)}"
            )
        self.uses_task_wire_format = False
        self._has_explicit_wire_format = "wire_format" in options
        self.state = StateDirectory(state_directory)
        self._session = Session(
            self.state,
            LinkOptions(False, options.get("proxy"), options.get("max_bytes_per_second")),
            _parse_addresses(options.get("addresses")),
        )
        self._channel = self._session.channel
        self._unresolved_steps = UnresolvedSteps(self.state)
        self._window = StepWindow(
            self._session,
            self._unresolved_steps,
            options.get("max_pending_steps", DEFAULT_MAX_PENDING_STEPS),
            options.get("max_pending_bytes", DEFAULT_MAX_PENDING_BYTES),
        )
        self._sender = BatchSender(self._session, self._unresolved_steps, self._window)
        self.started_steps = self._sender.started_steps
        self.name = self._session.config.name

    @classmethod
    async def join(
        cls,
        invitation: str,
        state_directory: Path | str,
        *,
        timeout: float | None = None,
        **options: Unpack[ClientOptions],
    ) -> Self:
        """Redeem `invitation` into `state_directory`. Repeating the call is safe."""
        await redeem_invitation(
            Invitation.decode(invitation),
            StateDirectory(state_directory),
            timeout=timeout,
            addresses=_parse_addresses(options.get("addresses")),
            proxy=options.get("proxy"),
        )
        return cls(state_directory, **options)

    @property
    def version(self) -> int:
        """The highest tail version that this client has seen."""
        return self._session.version

    @property
    def last_step_id(self) -> int:
        """The ledger's last step as of the latest reply; 0 before the first."""
        return self._session.last_step_id

    @property
    def server_index(self) -> int | None:
        """The server to which this client is connected."""
        return self._channel.server_index

    @property
    def pending_step_ids(self) -> tuple[int, ...]:
        """The steps that `submit_step` has returned, and that are not acknowledged yet."""
        return self._window.pending_step_ids

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        with preserve_interrupt(exception_info[1]):
            await self.close_explicitly(None, get_ending(exception_info[1]))

    async def close(self, timeout: float | None = None) -> None:
        """Flush after the current calls, and close the connection. A later call opens a new one.

        After `timeout` those calls time out, the pending steps are abandoned, and the error names
        them. Here None means FLUSH_ON_CLOSE_SECONDS after the last call that has ended, or
        FLUSH_ON_FAILURE_SECONDS in total during an exception.
        """
        await self.close_explicitly(timeout, get_ending(sys.exception()))

    async def close_explicitly(self, timeout: float | None, ending: Ending) -> None:
        """Do `close`. Its own error is a failure of the program, whatever `ending` is."""
        restarts = timeout is None and ending is not Ending.FAILURE
        check_timeout(timeout := _get_flush_timeout(ending) if timeout is None else timeout)
        async with self._channel.preempt_lock(timeout, restarts_on_progress=restarts) as remaining:
            failure = None if remaining else self.started_steps.create_failure()
            await self._close_window(timeout, remaining, Ending.FAILURE if failure else ending)
        if failure:
            raise failure

    async def _close_window(self, timeout: float, remaining_seconds: float, ending: Ending) -> None:
        """Hold the channel's lock around this."""
        deadline = time.monotonic() + remaining_seconds
        self.started_steps.forget_steps()
        try:
            await self._window.close(timeout, remaining_seconds)
        except BaseException:
            ending = Ending.FAILURE
            raise
        finally:
            try:
                await self._unresolved_steps.record_close(ending, deadline - time.monotonic())
            finally:
                await self._channel.close()

    async def close_implicitly(self, ending: Ending) -> None:
        """Close a client that its program has left open, perhaps after catching Ctrl-C.

        It raises only for steps that no earlier error has listed.
        """
        listed_ids = set(self._window.timed_out_step_ids)
        deadline = time.monotonic() + (timeout := _get_flush_timeout(ending))
        if self._sender.was_last_step_cancelled:
            ending = Ending.FAILURE
        failure = await self.started_steps.finish_steps(timeout)
        try:
            await self._window.flush(max(0, deadline - time.monotonic()))
        except errors.CutlayerError as error:
            if error.unapplied_step_ids or not listed_ids.issuperset(error.unknown_step_ids):
                failure = error
        await self._unresolved_steps.record_close(
            Ending.FAILURE if failure else ending, deadline - time.monotonic()
        )
        # A daemon thread's call can hold the lock for any time.
        with contextlib.suppress(TimeoutError, errors.CutlayerError):
            async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS), self._channel.lock:
                await self._close_window(0, 0, Ending.FAILURE)
        if failure:
            raise failure

    async def get_session(self, *, timeout: float | None = None) -> SessionReply:
        """Return the task and this client's ledger entry, as of now."""
        channel = self._channel
        async with channel.limit_call("the session request", timeout) as call, channel.lock:
            session = await self._session.refresh(call)
        self.started_steps.record_session(session.last_step_id)
        return session

    async def download_file(self, digest: str, *, timeout: float | None = None) -> bytes:
        """Return the verified content of one of a session's `public_files`."""
        return await self._channel.download_file(digest, timeout)

    async def train_step(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        *,
        step_id: int | None = None,
        timeout: float | None = None,
    ) -> StepResult:
        """Train the tail on one batch at most once, and return the gradient of `activations`.

        Without `step_id`, the batch follows the ledger's last step, unless it repeats an unresolved
        step of this state directory. Past `timeout`, raises UnavailableError (certainly not
        applied) or OutcomeUnknownError (repeat the call with the same tensors). InvalidBatchError,
        StepConflictError, StepExpiredError, AmbiguousStepError and AuthenticationError are final.
        """
        batch = self.encode_step(activations, labels)
        return await self.send_step(batch, step_id=step_id, timeout=timeout)

    async def submit_step(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor,
        *,
        step_id: int | None = None,
        timeout: float | None = None,
    ) -> AsyncPendingStep:
        """Like `train_step`, but return with the gradient, which is no acknowledgement.

        It first waits while the window is full. `timeout` ends with the call: the client then
        resends the step until it commits. If it fails permanently, the next step, `flush`, `close`
        or its `wait` raises an error with `unapplied_step_ids` and `unknown_step_ids`.
        """
        batch = self.encode_step(activations, labels)
        return await self.submit_batch(batch, step_id=step_id, timeout=timeout)

    async def flush(self, timeout: float | None = None) -> None:
        """Return once every pending step is acknowledged. It raises like PendingStep.wait."""
        await self._window.flush(timeout)
        self._unresolved_steps.record_flush(self.last_step_id)

    async def predict(
        self,
        activations: torch.Tensor,
        *,
        release: str | PinnedRelease | None = None,
        approximate: bool = False,
        timeout: float | None = None,
    ) -> torch.Tensor:
        """Return the outputs of the latest tail or of `release`. Nothing is trained or cached.

        With `approximate`, "int4" is as lossy as for a step, so each row depends on the others.
        """
        if isinstance(release, str):
            started_at = time.monotonic()
            release = await self.pin_release(release, timeout=timeout)
            timeout = get_remaining_timeout(timeout, started_at)
        batch = self.encode(activations, None, release, approximate=approximate)
        return await self.send_prediction(batch, release, timeout=timeout)

    async def pin_release(
        self, name: str, *, allow_later_steps: bool = False, timeout: float | None = None
    ) -> PinnedRelease:
        """Return a release with this client's input gain and label counts as of the first call.

        Passing it to `predict` saves a round trip. An unknown `name` raises InvalidRequestError.
        Without `allow_later_steps`, a first call raises ConfigurationError if the predictions
        depend on those values and this client has trained since the release.
        """
        session = await self.get_session(timeout=timeout)
        release = find_release(session.releases, name)
        store = PinStore(self.state.path)
        return await asyncio.to_thread(
            store.pin_release, session, release, allow_later_steps=allow_later_steps
        )

    async def report_quality(self, report: QualityReport, *, timeout: float | None = None) -> None:
        """Replace this client's held-out scores in the operator's status."""
        await send_report(self._channel, report, timeout)

    async def leave(self, *, timeout: float | None = None) -> ErasureReport:
        """Leave permanently. Returns once this client's cached activations are unrecoverable."""
        return await self._session.leave(timeout)

    def encode(
        self,
        activations: torch.Tensor,
        labels: torch.Tensor | None,
        release: PinnedRelease | None = None,
        *,
        approximate: bool = False,
    ) -> EncodedBatch:
        if release:
            activations = release.scale_activations(activations)
        wire_format, session = self.wire_format, self._session.reply
        if session and self.uses_task_wire_format and not self._has_explicit_wire_format:
            wire_format = session.clinic.wire_format
        body = encode_batch(activations, labels, wire_format, approximate=approximate)
        return EncodedBatch(body, activations.shape, activations.device)

    def encode_step(self, activations: torch.Tensor, labels: torch.Tensor | None) -> EncodedBatch:
        if labels is None:
            raise errors.InvalidBatchError("labels is None; a step needs a tensor of labels")
        return self.encode(activations, labels)

    async def send_prediction(
        self, batch: EncodedBatch, release: PinnedRelease | None, *, timeout: float | None
    ) -> torch.Tensor:
        if release is None:
            return (await self._sender.send_prediction(batch, timeout))[0]
        outputs, _ = await self._sender.send_prediction(batch, timeout, release.release)
        return release.adjust_outputs(outputs)

    async def fetch_release_gradient(
        self, batch: EncodedBatch, release: PinnedRelease
    ) -> tuple[torch.Tensor, float]:
        """Return the gradient and the loss of a labelled batch. Nothing is trained or cached."""
        return await self._sender.send_prediction(
            batch, None, release.release, release.label_counts, release.fitted_offsets
        )

    async def send_step(
        self, batch: EncodedBatch, *, step_id: int | None, timeout: float | None
    ) -> StepResult:
        """Do the part of train_step that follows `encode_step`."""
        step = await self._sender.send_step(batch, step_id, timeout, SendMode.ACKNOWLEDGED)
        return await step.wait()

    async def send_started_step(
        self, step: StartedStep, batch: EncodedBatch, *, step_id: int | None, timeout: float | None
    ) -> StepResult:
        """Like `send_step`, but only `started_steps.record_read` reports the result."""
        call = self._sender.send_step(batch, step_id, timeout, SendMode.STARTED)
        return await self.started_steps.run_step(step, call)

    async def submit_batch(
        self,
        batch: EncodedBatch,
        *,
        step_id: int | None,
        timeout: float | None,
        mode: SendMode = SendMode.PENDING,
        is_scheduled: bool = False,
    ) -> AsyncPendingStep:
        """Do the part of submit_step that follows `encode_step`."""
        return await self._sender.send_step(
            batch, step_id, timeout, mode, is_scheduled=is_scheduled
        )

    def discard_result(self, batch: EncodedBatch, step: PendingStep[Any] | StepResult) -> None:
        """Record that `step` did not reach the program, so that a later `batch` repeats it."""
        key = StepKey(step.step_id, compute_batch_digest(batch.body))
        self._unresolved_steps.record_failure(key, may_be_applied=True)


def _get_flush_timeout(ending: Ending) -> float:
    return FLUSH_ON_FAILURE_SECONDS if ending is Ending.FAILURE else FLUSH_ON_CLOSE_SECONDS
