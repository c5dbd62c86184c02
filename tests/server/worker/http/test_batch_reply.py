import asyncio
import math
from unittest.mock import AsyncMock, Mock

import pytest

from cutlayer.protocol import api, pacing
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.server.worker.http import batch_reply
from cutlayer.server.worker.http.batch_reply import CHUNK_BYTES, StreamReply


@pytest.mark.parametrize(
    ("rate", "chunk_size", "seconds"), [(100_000, 5000, 9.95), (math.inf, CHUNK_BYTES, 0)]
)
async def test_tensors_leave_at_the_rate_that_the_client_names(
    monkeypatch, rate, chunk_size, seconds
):
    response, delays = AsyncMock(), []
    monkeypatch.setattr(batch_reply.web, "StreamResponse", Mock(return_value=response))
    monkeypatch.setattr(pacing, "time", Mock(monotonic=lambda: 100 + sum(delays)))
    sleep = AsyncMock(side_effect=lambda delay: delays.append(max(0, delay)))
    monkeypatch.setattr(pacing, "asyncio", Mock(sleep=sleep))
    reply = StreamReply(Mock(headers={api.RATE_HEADER: str(rate)}))
    await reply.send_tensors([memoryview(b""), memoryview(bytes(1_000_000))])
    sizes = [len(call.args[0]) for call in response.write.call_args_list[1:]]
    assert (max(sizes), sum(sizes)) == (chunk_size, 1_000_000)
    assert sum(delays) == pytest.approx(seconds)


@pytest.mark.parametrize("text", ["", "fast", "nan", "0", "-5000"])
def test_invalid_rate_is_refused(text):
    with pytest.raises(InvalidRequestError, match=api.RATE_HEADER):
        StreamReply(Mock(headers={api.RATE_HEADER: text}))


@pytest.mark.parametrize(("header", "max_seconds"), [("true", 2.0), ("", 0.2)])
async def test_progress_backs_off_on_request_until_another_frame(monkeypatch, header, max_seconds):
    async def record_sleep(seconds, sleep=asyncio.sleep):
        intervals.append(seconds)
        await sleep(0)

    async def wait_for_intervals(count, sleep=asyncio.sleep):
        while len(intervals) < count:
            await sleep(0)

    intervals = []
    monkeypatch.setattr(batch_reply.web, "StreamResponse", Mock(return_value=AsyncMock()))
    monkeypatch.setattr(asyncio, "sleep", record_sleep)
    reply = StreamReply(Mock(headers={api.PROGRESS_BACKOFF_HEADER: header}))
    with reply.report_progress(lambda started_at: True):
        await wait_for_intervals(30)
        await reply.send_acknowledgement(api.BatchResult(1, 1, ""))
        await wait_for_intervals(31)
    assert intervals[29:31] == [max_seconds, 0.2]
    # The client's timeout is the longer of 0.6 s and half of its wait.
    assert all(2 * intervals[i] < max(0.6, sum(intervals[:i]) / 2) for i in range(30))
