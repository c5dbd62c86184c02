import io
from types import SimpleNamespace

import pytest

from cutlayer.client.steps.stream import StepStream


async def test_response_that_opens_after_an_abort_is_closed():
    async def open_response(request, body):
        stream.abort()
        return response

    async def read_frame(content, kinds):
        assert content.closed, "the read would wait for a server that gets no step"
        raise ConnectionResetError

    content = io.BytesIO()
    response = SimpleNamespace(content=content, close=content.close)
    stream = StepStream(SimpleNamespace(open_response=open_response, read_frame=read_frame), {}, 1)
    with pytest.raises(ConnectionError):
        await stream.read_reply()
