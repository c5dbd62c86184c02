"""A client's stream of steps: each gradient leaves at once, and its acknowledgement follows."""

import asyncio
from collections import deque
from collections.abc import Sequence

from aiohttp import StreamReader, web

from cutlayer.protocol import api
from cutlayer.protocol.errors import CutlayerError, InvalidRequestError
from cutlayer.server.worker.http.batch_reply import StreamReply
from cutlayer.server.worker.http.batch_service import BatchJob, BatchService, Caller, create_result
from cutlayer.server.worker.http.server import IDLE_SECONDS
from cutlayer.server.worker.http.uploads import READ_ERRORS
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.system.congestion import avoid_idle_restart


class StepStreamHandler:
    """One task computes the steps in order, and another acknowledges them in the same order.

    A third sends one gradient while the next step arrives, which fills a link in both directions.
    An error is sent after the acknowledgements of all earlier steps, and ends the stream.
    """

    def __init__(
        self, request: web.BaseRequest, caller: Caller, batches: BatchService, link: NodeLink
    ) -> None:
        avoid_idle_restart(request.transport)
        self._request = request
        self._reply = StreamReply(request)
        self._reply.response.force_close()
        self._caller = caller
        self._batches = batches
        self._link = link
        self._computed_jobs: asyncio.Queue[BatchJob] = asyncio.Queue()
        self._open_jobs: deque[BatchJob] = deque()
        self._idle_timeout: asyncio.Timeout | None = None
        self._has_failed = False
        self._send_lock = asyncio.Lock()

    async def run(self) -> web.StreamResponse:
        await self._reply.send_progress()
        error = None
        async with asyncio.TaskGroup() as tasks:
            acknowledging = tasks.create_task(self._acknowledge_steps())
            with self._reply.report_progress(self._has_advanced_since):
                try:
                    await self._compute_steps(tasks)
                except CutlayerError as step_error:
                    error = step_error
                async with self._send_lock:
                    await self._computed_jobs.join()
            acknowledging.cancel()
        return await self._reply.fail(error) if error else self._reply.response

    async def _compute_steps(self, tasks: asyncio.TaskGroup) -> None:
        previous = None
        while header := await self._wait_for_step():
            step_id, body_size = header
            if previous and step_id != previous.step_id + 1:
                raise InvalidRequestError(
                    f"step_id is {step_id}; the next in this stream is {previous.step_id + 1}"
                )
            job = self._batches.open_job(self._caller, step_id, body_size, self._request)
            self._open_jobs.append(job)
            try:
                parts, _ = await self._batches.compute_tensors(job, previous)
                await self._send_lock.acquire()
            except BaseException:
                self._batches.close_job(self._open_jobs.pop())
                raise
            tasks.create_task(self._send_gradient(previous := job, parts))
            del parts

    async def _send_gradient(self, job: BatchJob, parts: Sequence[memoryview]) -> None:
        await self._reply.send_gradient(self._create_early_result(job), parts)
        self._batches.mark_answered(job)
        self._computed_jobs.put_nowait(job)
        self._send_lock.release()

    def _create_early_result(self, job: BatchJob) -> api.EarlyResult:
        version, is_duplicate = self._link.version, not job.has_trained
        return api.EarlyResult(
            job.step_id, version.number, version.receipt, job.loss, job.move_to, is_duplicate
        )

    async def _wait_for_step(self) -> tuple[int, int] | None:
        """Return the next step's ID and body size, or None at the end of the stream."""
        try:
            async with asyncio.timeout(IDLE_SECONDS) as self._idle_timeout:
                return None if self._has_failed else await _read_step_header(self._request.content)
        except READ_ERRORS:
            return None
        finally:
            self._idle_timeout = None

    async def _acknowledge_steps(self) -> None:
        while True:
            job = await self._computed_jobs.get()
            try:
                await self._batches.wait_for_commit(job)
                await self._reply.send_acknowledgement(create_result(job, self._link.version))
            except CutlayerError as error:
                self._has_failed = True
                if self._idle_timeout and not self._idle_timeout.expired():
                    self._idle_timeout.reschedule(0)
                await self._reply.fail(error)
            finally:
                self._batches.close_job(self._open_jobs.popleft())
                self._computed_jobs.task_done()

    def _has_advanced_since(self, started_at: float) -> bool:
        jobs = self._open_jobs
        return bool(jobs) and self._batches.has_advanced_since(jobs[0], started_at)


async def _read_step_header(content: StreamReader) -> tuple[int, int]:
    header = await content.readexactly(api.FRAME_HEADER.size + api.STEP_FRAME_HEADER.size)
    kind, size = api.FRAME_HEADER.unpack_from(header)
    (step_id,) = api.STEP_FRAME_HEADER.unpack_from(header, api.FRAME_HEADER.size)
    if kind != api.FrameKind.STEP or size < api.STEP_FRAME_HEADER.size:
        raise InvalidRequestError(
            f"a frame has kind {kind} and {size} bytes; send kind 'S' with a step ID and a batch"
        )
    if not 1 <= step_id <= api.MAX_STEP_ID:
        raise InvalidRequestError(f"step_id is {step_id}; send an integer from 1 to 10^18 - 1")
    return step_id, size - api.STEP_FRAME_HEADER.size
