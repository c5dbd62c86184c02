"""A client that sends each step to POST /v1/steps/N, as `train_step` of release 0.4.0 does."""

from unittest import mock

from cutlayer.client import async_client
from cutlayer.client.steps.window import StepWindow
from cutlayer.protocol.api import BatchResult
from cutlayer.transport.channel import is_refusal
from cutlayer.transport.connection import Request, decode_message


class SingleStepWindow(StepWindow):
    _connection = None

    def _close_stream(self, *, is_refused=False):
        connection, self._connection = self._connection, None
        if connection and not is_refused:
            connection.abort()  # Otherwise the request could still leave after this check.
            for step in self._steps:
                step.may_be_applied |= connection.is_request_sent

    async def _run_attempt(self, attempt):
        (step,), connection = self._steps, attempt.connection
        path, headers = f"/steps/{step.key.step_id}", self._session.get_receipt_headers()
        request = Request("POST", path, step.batch.body, headers, is_streamed=True)
        self._connection, connection.is_request_sent = connection, False
        try:
            exchange = connection.exchange(request)
            reply = await self._channel.watch_exchange(attempt, request, exchange)
        except BaseException as error:
            if step in self._steps:  # A withdrawn step must not close its successor's attempt.
                self._close_stream(is_refused=is_refusal(error))
            raise
        self._connection = None
        result = decode_message(reply.body, BatchResult)
        self._observe_reply(result)
        step.gradient = step.batch.decode_reply(reply.tensors, is_step=True)
        self._acknowledge_step(result)


def open_single_step_client(directory, **options):
    with mock.patch.object(async_client, "StepWindow", SingleStepWindow):
        return async_client.AsyncClient(directory, **options)
