"""A step stream of a MockCluster. It commits only while the cluster's `may_commit` is set."""

import asyncio

import msgspec
from aiohttp import web

from cutlayer.protocol import api, errors
from cutlayer.protocol.api import FrameKind
from cutlayer.protocol.tensors import decode_batch, encode_gradient


class MockStream:
    """The gradient is the activations times this stream's `number`, which starts at 1."""

    def __init__(self, cluster, request):
        self.cluster, self.request = cluster, request
        self.index, self.number = request.match_info["index"], len(cluster.streams) + 1
        self.response = web.StreamResponse()
        self.received_ids = []
        self.pending_steps = asyncio.Queue()
        self.early_overrides = {}

    async def run(self):
        await self.response.prepare(self.request)
        tasks = [asyncio.create_task(each()) for each in (self._report, self._commit_steps)]
        try:
            while True:
                await self._compute_step()
        except errors.CutlayerError as error:
            await self.pending_steps.join()
            await self.fail(error)
        finally:
            for task in tasks:
                task.cancel()
        return self.response

    async def fail(self, error):
        await self._write_frames((FrameKind.ERROR, errors.ErrorReply.from_error(error)))

    def disconnect(self):
        self.request.transport.abort()

    def commit_step(self):
        """Apply the first pending step without acknowledging it."""
        return self._apply_step(*self.pending_steps.get_nowait())

    def _apply_step(self, step_id, digest):
        cluster = self.cluster
        if not (is_duplicate := self._check_ledger(step_id, digest)):
            cluster.ledger.append(digest)
            cluster.version += 1
        return api.BatchResult(step_id, cluster.version, "", duplicate=is_duplicate)

    def _check_ledger(self, step_id, digest):
        ledger = self.cluster.ledger
        if step_id <= len(ledger) and ledger[step_id - 1] != digest:
            raise errors.StepConflictError("conflict")
        return step_id <= len(ledger)

    async def _compute_step(self):
        content = self.request.content
        _, size = api.FRAME_HEADER.unpack(await content.readexactly(api.FRAME_HEADER.size))
        payload = await content.readexactly(size)
        (step_id,) = api.STEP_FRAME_HEADER.unpack_from(payload)
        self.received_ids.append(step_id)
        batch = decode_batch(payload[8:], self.cluster.task.task, labeled=True)
        if self.received_ids[0] > len(self.cluster.ledger) + 1:
            raise errors.StepGapError("gap")
        is_duplicate = self._check_ledger(step_id, batch.digest)
        if self.index not in self.cluster.paused_indexes:
            result = api.EarlyResult(step_id, self.cluster.version, "", 1.0, None, is_duplicate)
            await self._write_frames(
                (FrameKind.EARLY_RESULT, msgspec.structs.replace(result, **self.early_overrides)),
                (
                    FrameKind.TENSORS,
                    b"".join(encode_gradient(self.number * batch.activations, batch)),
                ),
            )
        self.pending_steps.put_nowait((step_id, batch.digest))

    async def _commit_steps(self):
        await self.cluster.may_commit.wait()
        try:
            while self.index not in self.cluster.paused_indexes:
                step = await self.pending_steps.get()
                await self.cluster.may_commit.wait()
                await self._write_frames((FrameKind.RESULT, self._apply_step(*step)))
                self.pending_steps.task_done()
        except errors.CutlayerError as error:
            await self.fail(error)

    async def _report(self):
        while self.index not in self.cluster.paused_indexes:
            await self._write_frames((FrameKind.PROGRESS, b""))
            await asyncio.sleep(0.05)

    async def _write_frames(self, *frames):
        content = b""
        for kind, message in frames:
            payload = message if isinstance(message, bytes) else msgspec.json.encode(message)
            content += api.FRAME_HEADER.pack(kind, len(payload)) + payload
        await self.response.write(content)
