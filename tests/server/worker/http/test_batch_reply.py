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
