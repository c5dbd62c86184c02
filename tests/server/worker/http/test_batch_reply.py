import asyncio
import itertools
import math
import time
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from cutlayer.protocol import api
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.server.worker.http.batch_reply import CHUNK_BYTES, StreamReply
from tests.virtual_time import use_virtual_time


@pytest.fixture
def writes(monkeypatch):
    """The time and the bytes of each write of a reply."""
    recorded = []

    async def write(response, content):
        recorded.append((time.monotonic(), bytes(content)))

    monkeypatch.setattr(web.StreamResponse, "prepare", AsyncMock())
    monkeypatch.setattr(web.StreamResponse, "write", write)
    return recorded


@pytest.mark.parametrize(
    ("rate", "chunk_size", "seconds"), [(100_000, 4545, 10.95), (math.inf, CHUNK_BYTES, 0)]
)
@use_virtual_time
async def test_tensors_leave_at_the_rate_that_the_client_names(writes, rate, chunk_size, seconds):
    await asyncio.sleep(100)
    reply = StreamReply(Mock(headers={api.RATE_HEADER: str(rate)}))
    await reply.send_tensors([memoryview(b""), memoryview(bytes(1_000_000))])
    sizes = [len(content) for _, content in writes[1:]]
    assert (max(sizes), sum(sizes)) == (chunk_size, 1_000_000)
    assert time.monotonic() - 100 == pytest.approx(seconds)


@pytest.mark.parametrize("text", ["", "fast", "nan", "0", "-5000"])
def test_invalid_rate_is_refused(text):
    with pytest.raises(InvalidRequestError, match=api.RATE_HEADER):
        StreamReply(Mock(headers={api.RATE_HEADER: text}))


@pytest.mark.parametrize(("header", "max_seconds"), [("true", 2.0), ("", 0.2)])
@use_virtual_time
async def test_progress_backs_off_on_request_until_another_frame(writes, header, max_seconds):
    async def wait_for_frames(count):
        while len(writes) < count:
            await asyncio.sleep(0.01)

    reply = StreamReply(Mock(headers={api.PROGRESS_BACKOFF_HEADER: header}))
    with reply.report_progress(lambda started_at: True):
        await wait_for_frames(30)
        await reply.send_acknowledgement(api.BatchResult(1, 1, ""))
        await wait_for_frames(32)
    times = [0.0, *(written_at for written_at, _ in writes)]
    intervals = [later - earlier for earlier, later in itertools.pairwise(times)]
    assert (intervals[29], intervals[31]) == pytest.approx((max_seconds, 0.2), abs=0.011)
    # The client's timeout is the longer of 0.6 s and half of its wait.
    assert all(2 * intervals[i] < max(0.6, times[i] / 2) for i in range(30))
