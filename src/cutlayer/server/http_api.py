"""A worker's HTTP handler: it follows a batch from its upload to its acknowledgement."""

import asyncio
import contextlib
import logging
import re
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import torch
from aiohttp import web
from aiohttp.http import HttpProcessingError

from cutlayer.commit.ledger import record_step
from cutlayer.protocol import api, errors
from cutlayer.protocol.deployment import ServerDirectory
from cutlayer.protocol.records import Identity
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import Batch, decode_batch, encode_tensor, get_max_body_size
from cutlayer.server import worker_messages as messages
from cutlayer.server.batch_reply import PlainReply, StreamReply, create_error_response
from cutlayer.server.cache_worker import WorkerCache
from cutlayer.server.compute_queue import ComputeQueue
from cutlayer.server.control_api import require_role
from cutlayer.server.node_link import NodeLink, PendingRequest
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.replica import Replica

MAX_BUFFERED_BYTES = 256 << 20
MAX_BATCHES_PER_CLIENT = 8
MAX_CONTROL_BODY_BYTES = 16 << 10
MAX_ADMIN_BODY_BYTES = 4 << 30
UPLOAD_STALL_SECONDS = 20.0

_STEP_PATH = re.compile(rf"{api.API_PREFIX}/steps/(.*)", re.DOTALL)
_PREDICTION_PATH = f"{api.API_PREFIX}/predictions"

logger = logging.getLogger(__name__)


@dataclass
class _Upload:
    """`received_at` is the time of the last bytes, or None once the body is complete."""

    received_at: float | None
    byte_count: int = 0


class HttpApi:
    def __init__(
        self,
        directory: ServerDirectory,
        settings: TaskSettings,
        link: NodeLink,
        queue: ComputeQueue,
        cache: WorkerCache,
    ) -> None:
        self.request_count = 0
        self._directory = directory
        self._link = link
        self._queue = queue
        self._cache = cache
        self._buffered_bytes = 0
        self._batch_counts: Counter[str] = Counter()
        self.set_limits(settings)

    def set_limits(self, settings: TaskSettings) -> None:
        self._settings = settings
        self._max_body_size = get_max_body_size(settings)
        self._max_buffered_bytes = max(MAX_BUFFERED_BYTES, 2 * self._max_body_size)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        identity = self._directory.identify(_get_certificate(request))
        step_match = _STEP_PATH.fullmatch(request.path)
        try:
            if request.method == "POST" and (step_match or request.path == _PREDICTION_PATH):
                require_role(identity, "client")
                step_id = _parse_step_id(step_match[1]) if step_match else 0
                return await self._handle_batch(request, identity, step_id)
            return await self._forward(request, identity)
        except errors.CutlayerError as error:
            return create_error_response(request, error)

    async def _handle_batch(
        self, request: web.BaseRequest, identity: Identity, step_id: int
    ) -> web.StreamResponse:
        """Answer a step, or a prediction if `step_id` is 0."""
        if request.content_length is None:
            raise errors.InvalidBatchError("Content-Length is missing; send the body's size")
        if request.content_length > self._max_body_size:
            raise errors.BatchTooLargeError(
                f"the body has {request.content_length} bytes; send at most {self._max_body_size}, "
                f"which holds max_batch_size = {self._settings.max_batch_size} rows"
            )
        started_at = time.monotonic()
        is_streamed = api.STREAM_CONTENT_TYPE in request.headers.get("Accept", "")
        reply = (StreamReply if is_streamed else PlainReply)(request)
        with self._reserve_upload(identity.name) as upload, self._open_request() as pending:
            progress = asyncio.create_task(_report_progress(reply, upload))
            try:
                with (
                    self._link.stage_times.measure("upload"),
                    _report_lack_of_memory(errors.UnavailableError, "not applied"),
                ):
                    batch = decode_batch(
                        await self._read_body(request, upload), self._settings, labeled=step_id > 0
                    )
                self._link.send(
                    messages.AdmissionRequest(
                        request_id=pending.request_id,
                        identity=identity,
                        step_id=step_id,
                        digest=batch.digest,
                        receipt=_get_receipt(request),
                        byte_count=upload.byte_count,
                        was_acknowledged=request.headers.get(api.ACKNOWLEDGED_HEADER) == "true",
                    )
                )
                with _report_lack_of_memory(errors.OutcomeUnknownError, "outcome unknown"):
                    result = await self._answer_batch(pending, identity.name, step_id, batch, reply)
                self._link.stage_times.seconds["step"].append(time.monotonic() - started_at)
                return await reply.finish(result)
            except errors.CutlayerError as error:
                return await reply.fail(error)
            finally:
                progress.cancel()

    async def _answer_batch(
        self, pending: PendingRequest, client: str, step_id: int, batch: Batch, reply: PlainReply
    ) -> api.BatchResult:
        measure = self._link.stage_times.measure
        with measure("admission"):
            admitted = await pending.receive(messages.Admitted)
        entry, row_count, loss = admitted.entry, len(batch.activations), 0.0
        if admitted.is_new:
            try:
                output, step = await self._queue.train(
                    pending,
                    *(client, step_id, batch, entry.label_counts),
                    self._cache.draw_replay_batch,
                )
            except BaseException:
                self._link.send(messages.Abandoned(pending.request_id))
                raise
            loss = output.loss
            with measure("commit"):
                with measure("download"):
                    gradient = encode_tensor("gradient", output.gradient, batch.wire_format)
                    await reply.send_tensors(gradient)
                del output, gradient
                version = await pending.receive(messages.NewVersion)
            entry = record_step(entry, step, version.batch_count)
            self._cache.add_committed_step(client, batch, entry)
        elif step_id:
            recompute = partial(Replica.recompute, batch=batch, label_counts=entry.label_counts)
            output, version = await self._queue.run_committed(
                row_count, recompute, is_retryable=True
            )
            loss = output.loss
            await reply.send_tensors(encode_tensor("gradient", output.gradient, batch.wire_format))
        else:
            predict = partial(Replica.predict, activations=batch.activations)
            outputs, version = await self._queue.run_committed(
                row_count, predict, is_retryable=True
            )
            await reply.send_tensors(encode_tensor("outputs", outputs, "float32"))
        return api.BatchResult(
            step_id=step_id,
            version=version.number,
            receipt=version.receipt,
            loss=loss,
            duplicate=step_id > 0 and not admitted.is_new,
            last_step_id=entry.step_id,
            move_to=admitted.move_to,
            servers_revision=version.servers_revision,
        )

    async def _forward(self, request: web.BaseRequest, identity: Identity) -> web.Response:
        limit = MAX_ADMIN_BODY_BYTES if identity.role == "admin" else MAX_CONTROL_BODY_BYTES
        if request.body_exists and (request.content_length or limit + 1) > limit:
            raise errors.InvalidRequestError(
                f"Content-Length is {request.content_length}; send at most {limit} bytes"
            )
        body = bytes(await self._read_body(request, None))
        with self._open_request() as pending:
            path = request.path.encode(errors="replace").decode()
            self._link.send(
                messages.ControlRequest(
                    pending.request_id, identity, request.method, path, body, _get_receipt(request)
                )
            )
            reply = await pending.receive(messages.ControlReply)
        return web.Response(body=reply.body, content_type=reply.content_type)

    async def _read_body(self, request: web.BaseRequest, upload: _Upload | None) -> bytearray:
        """Memory is charged as bytes arrive, so a stalled upload holds only what it has sent."""
        chunks = []
        try:
            if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
                request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            while not request.content.at_eof():
                async with asyncio.timeout(UPLOAD_STALL_SECONDS):
                    chunk, _ = await request.content.readchunk()
                chunks.append(chunk)
                if upload:
                    upload.received_at = time.monotonic()
                    upload.byte_count += len(chunk)
                    self._buffered_bytes += len(chunk)
                    self._check_overload(2 * self._max_buffered_bytes)
        except (OSError, HttpProcessingError, web.RequestPayloadError):
            raise errors.UnavailableError(
                f"not applied: the body is truncated after {sum(map(len, chunks))} "
                f"of {request.content_length} bytes"
            ) from None
        if upload:
            upload.received_at = None
        return bytearray().join(chunks)

    def _check_overload(self, limit: int) -> None:
        if self._buffered_bytes > limit:
            raise errors.UnavailableError("not applied: this server is overloaded; retry later")

    @contextlib.contextmanager
    def _reserve_upload(self, client: str) -> Iterator[_Upload]:
        self._check_overload(self._max_buffered_bytes)
        if self._batch_counts[client] >= MAX_BATCHES_PER_CLIENT:
            raise errors.UnavailableError(
                f"not applied: client {client!r} has {MAX_BATCHES_PER_CLIENT} batches in progress"
            )
        upload = _Upload(time.monotonic())
        self._batch_counts[client] += 1
        try:
            yield upload
        finally:
            self._buffered_bytes -= upload.byte_count
            self._batch_counts[client] -= 1

    @contextlib.contextmanager
    def _open_request(self) -> Iterator[PendingRequest]:
        pending = self._link.open_request()
        self.request_count += 1
        try:
            yield pending
        finally:
            self.request_count -= 1
            self._link.close_request(pending)


def _get_certificate(request: web.BaseRequest) -> bytes | None:
    """Return the caller's certificate, or None if it has none or the connection has ended."""
    ssl_object = request.get_extra_info("ssl_object")
    try:
        return ssl_object.getpeercert(binary_form=True) if ssl_object else None
    except ValueError:
        return None


def _get_receipt(request: web.BaseRequest) -> str:
    receipt = request.headers.get(api.RECEIPT_HEADER, "")
    return receipt if receipt.isascii() else ""


def _parse_step_id(text: str) -> int:
    if not re.fullmatch("[1-9][0-9]{0,17}", text):
        raise errors.InvalidBatchError(f"step_id is {text!r}; send an integer from 1 to 10^18 - 1")
    return int(text)


async def _report_progress(reply: PlainReply, upload: _Upload) -> None:
    """Send a frame in each interval, unless the upload has stalled."""
    while True:
        started_at = time.monotonic()
        await asyncio.sleep(api.PROGRESS_INTERVAL_SECONDS)
        if upload.received_at is None or upload.received_at >= started_at:
            await reply.send_progress()


@contextlib.contextmanager
def _report_lack_of_memory(error_type: type[errors.CutlayerError], outcome: str) -> Iterator[None]:
    """Log a failed allocation, and raise an error on which the client sends the batch again."""
    try:
        with convert_allocation_failure():
            yield
    except torch.OutOfMemoryError as error:
        logger.error("a batch did not fit in memory; lower --workers or max_batch_size: %s", error)
        raise error_type(f"{outcome}: this worker is out of memory") from None
