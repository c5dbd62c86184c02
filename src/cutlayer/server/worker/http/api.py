"""A worker's HTTP handler: it answers batches, and forwards other requests to the node."""

import contextlib
import re
from functools import partial

import msgspec
from aiohttp import web

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol import api, errors
from cutlayer.protocol.public_files import DIGEST_PATTERN, FILES_PATH
from cutlayer.protocol.records import Identity, require_role
from cutlayer.protocol.releases import FITTED_OFFSETS_HEADER, LABEL_COUNTS_HEADER, RELEASES_PATH
from cutlayer.server.ipc import worker_messages as messages
from cutlayer.server.worker.http.batch_reply import PlainReply, StreamReply, create_error_response
from cutlayer.server.worker.http.batch_service import BatchService, Caller, create_result
from cutlayer.server.worker.http.release_service import (
    ReleaseCall,
    ReleaseService,
    parse_fitted_offsets,
    parse_label_counts,
)
from cutlayer.server.worker.http.step_stream import StepStreamHandler
from cutlayer.server.worker.http.uploads import read_body
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.system.buffers import Buffer, allocate_buffer, split_chunks

MAX_CONTROL_BODY_BYTES = 16 << 10
MAX_ADMIN_BODY_BYTES = 4 << 30

_STEP_PATH = re.compile(rf"{api.API_PREFIX}/steps/(.*)", re.DOTALL)
_FILE_PATH = re.compile(f"{api.API_PREFIX}{FILES_PATH}/({DIGEST_PATTERN})")
_RELEASE_PATH = re.compile(f"{api.API_PREFIX}{RELEASES_PATH}/({DIGEST_PATTERN})/(outputs|gradient)")
_OPEN_RANGE = re.compile("bytes=([0-9]{1,18})-")
_PREDICTION_PATH = f"{api.API_PREFIX}/predictions"
_SESSION_PATH = f"{api.API_PREFIX}/session"
_STREAM_PATH = f"{api.API_PREFIX}/step-stream"


class HttpApi:
    def __init__(
        self,
        directory: ServerDirectory,
        link: NodeLink,
        batches: BatchService,
        releases: ReleaseService,
    ) -> None:
        self._releases = releases
        self._directory = directory
        self._link = link
        self._batches = batches

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        identity = self._directory.identify(_get_certificate(request))
        step_match = _STEP_PATH.fullmatch(request.path)
        release_match = _RELEASE_PATH.fullmatch(request.path)
        is_batch = step_match or release_match or request.path in (_PREDICTION_PATH, _STREAM_PATH)
        try:
            if request.method == "GET" and (file_match := _FILE_PATH.fullmatch(request.path)):
                return await self._create_file_response(request, identity, file_match[1])
            if request.method != "POST" or not is_batch:
                return await self._forward_to_node(request, identity)
            require_role(identity, "client")
            was_acknowledged = request.headers.get(api.ACKNOWLEDGED_HEADER) == "true"
            applies_offsets = request.headers.get(api.FIT_OFFSETS_HEADER) == "true"
            applies_softmax_offsets = request.headers.get(api.FIT_SOFTMAX_OFFSETS_HEADER) == "true"
            caller = Caller(
                identity,
                _get_receipt(request),
                was_acknowledged,
                applies_offsets,
                applies_softmax_offsets,
            )
            self._batches.record_caller(caller)
            if request.path == _STREAM_PATH:
                _send_continue(request)
                return await StepStreamHandler(request, caller, self._batches, self._link).run()
            step_id = _parse_step_id(step_match[1]) if step_match else 0
            release_call = release_match and self._parse_release_call(
                request, caller, release_match
            )
            return await self._handle_batch(request, caller, step_id, release_call)
        except errors.CutlayerError as error:
            return create_error_response(request, error)

    async def _create_file_response(
        self, request: web.BaseRequest, identity: Identity, digest: str
    ) -> web.StreamResponse:
        if not (is_admin := identity.role == "admin"):
            require_role(identity, "client")
            await self._batches.verify_caller(Caller(identity, _get_receipt(request), False))
        path = self._releases.find_download(digest, is_admin=is_admin)
        if not (path := path or self._directory.public_directory / digest).is_file():
            raise errors.CutlayerError(
                f"public-files/{digest} is missing, and no release here has that digest; the "
                "operator can copy it from another server"
            )
        return web.FileResponse(path)

    def _parse_release_call(
        self, request: web.BaseRequest, caller: Caller, match: re.Match[str]
    ) -> ReleaseCall:
        text = request.headers.get(LABEL_COUNTS_HEADER, "")
        label_counts = parse_label_counts(text) if match[2] == "gradient" else None
        offsets = parse_fitted_offsets(request.headers.get(FITTED_OFFSETS_HEADER, ""))
        list_digests = partial(self._list_release_digests, caller)
        return ReleaseCall(self._releases, match[1], label_counts, offsets, list_digests)

    async def _handle_batch(
        self,
        request: web.BaseRequest,
        caller: Caller,
        step_id: int,
        release_call: ReleaseCall | None,
    ) -> web.StreamResponse:
        """Answer a step, or a prediction if `step_id` is 0."""
        if request.content_length is None:
            raise errors.InvalidBatchError("Content-Length is missing; send the body's size")
        is_streamed = api.STREAM_CONTENT_TYPE in request.headers.get("Accept", "")
        reply = (StreamReply if is_streamed else PlainReply)(request)
        job = self._batches.open_job(caller, step_id, request.content_length, request)
        job.release_call = release_call
        try:
            if job.body_size <= self._batches.max_body_size:
                _send_continue(request)
            with reply.report_progress(partial(self._batches.has_advanced_since, job)):
                parts, version = await self._batches.compute_tensors(job)
                await reply.send_tensors(parts)
                del parts
                if is_streamed:
                    self._batches.mark_answered(job)
                version = await self._batches.wait_for_commit(job) or version
            return await reply.finish(create_result(job, version))
        except errors.CutlayerError as error:
            return await reply.fail(error)
        finally:
            self._batches.close_job(job)

    async def _list_release_digests(self, caller: Caller) -> set[str]:
        reply = await self._call_node(caller.identity, "GET", _SESSION_PATH, b"", caller.receipt)
        session = msgspec.json.decode(reply.body, type=api.SessionReply)
        return {release.digest for release in session.releases}

    async def _call_node(
        self,
        identity: Identity,
        method: str,
        path: str,
        body: Buffer,
        receipt: str,
        resumption: tuple[str, int, str] = ("", 0, ""),
    ) -> messages.ControlReply:
        pending = self._link.open_request(is_control=True)
        try:
            self._link.send(
                messages.ControlRequest(
                    pending.request_id, identity, method, path, body, receipt, *resumption
                )
            )
            return await pending.receive(messages.ControlReply)
        finally:
            self._link.close_request(pending)

    async def _forward_to_node(
        self, request: web.BaseRequest, identity: Identity
    ) -> web.StreamResponse:
        limit = MAX_ADMIN_BODY_BYTES if identity.role == "admin" else MAX_CONTROL_BODY_BYTES
        if request.body_exists and (request.content_length or limit + 1) > limit:
            raise errors.InvalidRequestError(
                f"Content-Length is {request.content_length}; send at most {limit} bytes"
            )
        _send_continue(request)
        path = request.path.encode(errors="replace").decode()
        reply = await self._call_node(
            identity,
            request.method,
            path,
            await _read_control_body(request),
            _get_receipt(request),
            _get_resumption(request),
        )
        response = web.StreamResponse()
        response.content_type, response.content_length = reply.content_type, len(reply.body)
        if reply.etag:
            response.headers["ETag"] = reply.etag
        if reply.offset:
            size = reply.offset + len(reply.body)
            response.set_status(web.HTTPPartialContent.status_code)
            response.headers["Content-Range"] = f"bytes {reply.offset}-{size - 1}/{size}"
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            async for chunk in split_chunks([reply.body]):
                await response.write(chunk)
        return response


async def _read_control_body(request: web.BaseRequest) -> memoryview:
    """A backup is as large as the tail, so it is copied chunk by chunk."""
    body = allocate_buffer(request.content_length or 0)
    async for chunk in split_chunks([body]):
        chunk[:] = await read_body(request.content, len(chunk))
    return body


def _send_continue(request: web.BaseRequest) -> None:
    if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")


def _get_certificate(request: web.BaseRequest) -> bytes | None:
    """Return the caller's certificate, or None if it has none or the connection has ended."""
    ssl_object = request.get_extra_info("ssl_object")
    try:
        return ssl_object.getpeercert(binary_form=True) if ssl_object else None
    except ValueError:
        return None


def _get_ascii_header(request: web.BaseRequest, name: str) -> str:
    value = request.headers.get(name, "")
    return value if value.isascii() else ""


def _get_receipt(request: web.BaseRequest) -> str:
    return _get_ascii_header(request, api.RECEIPT_HEADER)


def _get_resumption(request: web.BaseRequest) -> tuple[str, int, str]:
    """Return the ETag, the offset and the ID of a download. HTTP lets a server ignore a range."""
    etag = _get_ascii_header(request, "If-Range")
    match = _OPEN_RANGE.fullmatch(request.headers.get("Range", ""))
    resumed_range = (etag, int(match[1])) if match else ("", 0)
    return *resumed_range, _get_ascii_header(request, api.DOWNLOAD_ID_HEADER)


def _parse_step_id(text: str) -> int:
    if not re.fullmatch("[1-9][0-9]{0,17}", text):
        raise errors.InvalidBatchError(f"step_id is {text!r}; send an integer from 1 to 10^18 - 1")
    return int(text)
