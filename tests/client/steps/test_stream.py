from unittest.mock import AsyncMock, Mock

import pytest

from cutlayer.client.steps.stream import StepStream


async def test_response_that_opens_after_an_abort_is_closed():
    async def open_response(request, body):
        stream.abort()
        return response

    response, read_frame = Mock(), AsyncMock(side_effect=ConnectionResetError)
    stream = StepStream(Mock(open_response=open_response, read_frame=read_frame), {}, 1)
    with pytest.raises(ConnectionError):
        await stream.read_reply()
    response.close.assert_called()
