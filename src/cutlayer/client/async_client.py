"""The client library for asyncio. See docs/client.md."""

import math
import operator
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self, TypedDict, TypeVar, Unpack, get_args

import msgspec
import torch

from cutlayer.client.acknowledged_steps import was_acknowledged
from cutlayer.client.blocking import is_caller_failing
from cutlayer.client.call import Call, limit_call
from cutlayer.client.connection import (
    BadReplyError,
    LinkOptions,
    Reply,
    Request,
    decode_message,
)
from cutlayer.client.enrollment import redeem_invitation
from cutlayer.client.session import Session
from cutlayer.client.state import StateDirectory
from cutlayer.client.step_file import StepKey
from cutlayer.client.unresolved_steps import UnresolvedSteps
from cutlayer.protocol import errors
from cutlayer.protocol.api import ACKNOWLEDGED_HEADER, BatchResult, SessionReply
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.protocol.deployment import parse_address
from cutlayer.protocol.invitation import Invitation
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import (
    WireFormat,
    compute_resend_key,
    decode_batch,
    decode_gradient,
    decode_tensor,
    encode_batch,
    get_max_body_size,
    get_max_tensor_body_size,
)

_MAX_STEP_ID = 10**18 - 1
_MAX_FRAME_SIZE = 1 << 32

Addresses = Mapping[int, ServerAddress | str] | Sequence[ServerAddress | str]
ResultT = TypeVar("ResultT")


class ClientOptions(TypedDict, total=False):
    """The keyword arguments of AsyncClient and Client. See docs/client.md."""

    # "int4" sends a thirtieth of the bytes. It is off because a caller may rely on exact gradients;
    # use it for training, as Trainer does (journal/wire-formats.md).
    wire_format: WireFormat
    addresses: Addresses | None
    proxy: str | None
    max_bytes_per_second: float | None


@dataclass(frozen=True)
class StepResult:
    """An acknowledged step. With `duplicate`, an earlier send of it trained the tail."""

    step_id: int
    version: int
    gradient: torch.Tensor
    loss: float
    duplicate: bool


@dataclass(frozen=True)
class EncodedBatch:
    """A snapshot of a batch; the caller may reuse its tensors."""

    body: bytes
    shape: torch.Size
    device: torch.device

    def exceeds_limits(self, task: TaskSettings) -> bool:
        return self.shape[0] > task.max_batch_size or len(self.body) > get_max_body_size(task)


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

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connection after the current call. A later call opens a new one."""
        # After an exception, the program may not have saved the result of its last step.
        is_clean = sys.exception() is None and not is_caller_failing.get()
        async with self._channel.lock:
            if is_clean:
                self._unresolved_steps.remove_acknowledged_steps()
            await self._channel.close()

    async def call(
        self,
        method: str,
        path: str,
        body: msgspec.Struct | None,
        reply_type: type[ResultT],
        timeout: float | None = None,
    ) -> ResultT:
        """Send an idempotent JSON request with failover. `path` follows /v1."""
        return await self._channel.call(method, path, body, reply_type, timeout)

    async def get_session(self, *, timeout: float | None = None) -> SessionReply:
        """Return the task and this client's ledger entry, as of now."""
        async with limit_call("the session request", timeout) as call, self._channel.lock:
            return await self._session.refresh(call)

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
        StepConflictError, StepExpiredError and AuthenticationError are final.
        """
        batch = self.encode_step(activations, labels)
        return await self.send_step(batch, step_id=step_id, timeout=timeout)

    async def predict(
        self, activations: torch.Tensor, *, timeout: float | None = None
    ) -> torch.Tensor:
        """Return the committed tail's outputs. Nothing is trained or cached."""
        return await self.send_prediction(self.encode(activations, None), timeout=timeout)

    async def leave(self, *, timeout: float | None = None) -> ErasureReport:
        """Leave for good. Returns once this client's cached activations are unrecoverable."""
        return await self._session.leave(timeout)

    def encode(self, activations: torch.Tensor, labels: torch.Tensor | None) -> EncodedBatch:
        wire_format, session = self.wire_format, self._session.reply
        if session and self.uses_task_wire_format and not self._has_explicit_wire_format:
            wire_format = session.clinic.wire_format
        body = encode_batch(activations, labels, wire_format)
        return EncodedBatch(body, activations.shape, activations.device)

    def encode_step(self, activations: torch.Tensor, labels: torch.Tensor | None) -> EncodedBatch:
        if labels is None:
            raise errors.InvalidBatchError("labels is None; a step needs a tensor of labels")
        return self.encode(activations, labels)

    async def send_prediction(self, batch: EncodedBatch, *, timeout: float | None) -> torch.Tensor:
        async with limit_call("the prediction", timeout) as call, self._channel.lock:
            _, outputs = await self._send_batch(batch, None, call)
        return outputs

    async def send_step(
        self, batch: EncodedBatch, *, step_id: int | None, timeout: float | None
    ) -> StepResult:
        """Do the part of train_step that follows `encode_step`."""
        if step_id is not None:
            step_id = _check_step_id(step_id)
        self._unresolved_steps.confirm_results()
        digest = compute_resend_key(batch.body)
        async with limit_call("the step", timeout) as call:
            self._find_unresolved_step(digest, step_id, call)
            async with self._channel.lock:
                try:
                    if step_id is not None:
                        return await self._send_numbered_step(batch, StepKey(step_id, digest), call)
                    return await self._send_next_step(batch, digest, call)
                except (errors.InvalidRequestError, errors.AuthenticationError) as error:
                    if call.may_be_applied:
                        self._report_unknown_outcome(batch, call, error)
                    raise

    def _find_unresolved_step(self, digest: bytes, step_id: int | None, call: Call) -> int | None:
        """Return the ID of the step that `call` repeats, and set `call.may_be_applied`."""
        step_ids = self._unresolved_steps.list_step_ids(digest)
        repeated_id = next((each for each in step_ids if step_id in (None, each)), None)
        call.may_be_applied = repeated_id is not None
        return repeated_id

    async def _send_next_step(self, batch: EncodedBatch, digest: bytes, call: Call) -> StepResult:
        await self._session.get_reply(call)
        while True:
            step_id = self._find_unresolved_step(digest, None, call) or self.last_step_id + 1
            try:
                result = await self._send_numbered_step(batch, StepKey(step_id, digest), call)
                if not result.duplicate or call.may_be_applied:
                    return result
            except errors.StepConflictError:
                pass
            except errors.StepExpiredError:
                if call.may_be_applied:
                    raise
            # Another call took the ID, so no attempt of this one can ever be applied under it.
            self._find_unresolved_step(digest, None, call)
            await self._session.refresh(call)

    async def _send_numbered_step(
        self, batch: EncodedBatch, key: StepKey, call: Call
    ) -> StepResult:
        call.description = f"step {key.step_id}"
        call.may_be_applied = self._unresolved_steps.record_send(key)
        try:
            await self._unresolved_steps.sync_records()
            result, gradient = await self._send_batch(batch, key, call)
        except errors.StepConflictError:
            call.may_be_applied = False
            self._unresolved_steps.record_conflict(key)
            raise
        except BaseException:
            self._unresolved_steps.record_failure(key, may_be_applied=call.may_be_applied)
            raise
        self._unresolved_steps.record_acknowledgement(key, is_duplicate=result.duplicate)
        return StepResult(key.step_id, result.version, gradient, result.loss, result.duplicate)

    def _report_unknown_outcome(
        self, batch: EncodedBatch, call: Call, error: errors.CutlayerError
    ) -> None:
        """Raise an error that, unlike `error`, leaves open whether an earlier attempt applied."""
        message = f"{error}. An earlier attempt of {call.description} may have been applied"
        if isinstance(error, errors.AuthenticationError):
            raise errors.AuthenticationError(message) from error
        if self._session.reply is not None:
            # The limits can change between attempts. A batch that is invalid without them was
            # invalid on every server.
            unlimited_task = msgspec.structs.replace(
                self._session.reply.task,
                max_batch_size=sys.maxsize,
                max_label_values=sys.maxsize,
                max_activation=math.inf,
            )
            decode_batch(batch.body, unlimited_task, labeled=True)
        raise errors.OutcomeUnknownError(f"{message}; continue with the next batch") from error

    async def _send_batch(
        self, batch: EncodedBatch, key: StepKey | None, call: Call
    ) -> tuple[BatchResult, torch.Tensor]:
        """Send a step, or without `key` a prediction."""
        step_id = key.step_id if key else 0
        session = await self._session.get_reply(call)
        if batch.exceeds_limits(session.task):
            # The operator may have raised the limit.
            session = await self._session.refresh(call)
        if batch.exceeds_limits(session.task):
            raise errors.BatchTooLargeError(
                f"activations has shape {tuple(batch.shape)}; the task expects at most "
                f"max_batch_size={session.task.max_batch_size} rows "
                f"of shape {session.task.activation_shape}"
            )

        # The tail alone decides the shape of its outputs.
        expected_shape = tuple(batch.shape) if step_id else None

        def parse_reply(reply: Reply) -> tuple[BatchResult, torch.Tensor]:
            result = decode_message(reply.body, BatchResult)
            try:
                if step_id:
                    tensor = decode_gradient(reply.tensors, batch.body)
                else:
                    tensor = decode_tensor("outputs", reply.tensors)
            except errors.CutlayerError as error:
                raise BadReplyError(str(error)) from error
            if result.step_id != step_id or expected_shape not in (None, tensor.shape):
                raise BadReplyError(
                    f"the reply is for step {result.step_id} with shape {tuple(tensor.shape)}; "
                    f"expected step {step_id} with shape {expected_shape}"
                )
            self._session.observe_version(result.version, result.receipt)
            return result, tensor

        headers = self._session.get_receipt_headers()
        if key and was_acknowledged(self.state.acknowledged_file, key):
            headers[ACKNOWLEDGED_HEADER] = "true"
        request = Request(
            "POST",
            f"/steps/{step_id}" if step_id else "/predictions",
            batch.body,
            headers,
            get_max_tensor_body_size(tuple(batch.shape)) if step_id else _MAX_FRAME_SIZE,
            is_streamed=True,
        )
        result, tensor = await self._channel.send(
            request, parse_reply, call, is_read_only=not step_id
        )
        self._session.observe_result(result)
        return result, tensor.to(batch.device)


def _check_step_id(step_id: int) -> int:
    is_integer = hasattr(step_id, "__index__") and not isinstance(step_id, bool)
    if not is_integer or not 1 <= step_id <= _MAX_STEP_ID:
        raise errors.InvalidBatchError(f"step_id is {step_id!r}; use an integer from 1, or None")
    return operator.index(step_id)
