"""Step IDs, outcomes and reply validation, against scripted servers."""

import asyncio
import math

import msgspec
import pytest
import torch

from cutlayer import (
    AuthenticationError,
    BatchTooLargeError,
    ConfigurationError,
    CutlayerError,
    InvalidBatchError,
    OutcomeUnknownError,
    StepConflictError,
    UnavailableError,
)
from cutlayer.protocol.api import FRAME_HEADER, RECEIPT_HEADER, FrameKind
from cutlayer.transport import channel
from cutlayer.transport.call import generate_backoff_delays
from tests.client.mock_cluster import (
    apply_then_disconnect,
    apply_then_hold,
    create_refusal,
    read_then_disconnect,
    read_then_hold,
)


async def interrupt_step(mock, client, batch, fault):
    """Cancel a step once a server has all of it."""
    mock.faults.append(fault)
    attempt_count = len(mock.attempts)
    step = asyncio.create_task(client.train_step(*batch))
    while not any(attempt.is_held for attempt in mock.attempts[attempt_count:]):
        await asyncio.sleep(0.01)
    step.cancel()
    await asyncio.wait([step])


async def test_concurrent_steps_are_serialized_on_one_connection(mock, make_batch):
    client = await mock.join()
    await client.get_session()
    batches = [make_batch() for _ in range(5)]
    results = await asyncio.gather(*(client.train_step(*batch) for batch in batches))
    assert [result.step_id for result in results] == [1, 2, 3, 4, 5]
    for (activations, _), result in zip(batches, results, strict=True):
        assert torch.equal(result.gradient, 2 * activations)
    assert len({attempt.request.protocol for attempt in mock.attempts}) == 1


async def test_lost_reply_is_resent_as_a_duplicate(mock, make_batch):
    client = await mock.join()
    mock.faults.append(apply_then_disconnect)
    result = await client.train_step(*make_batch())
    assert (result.step_id, result.duplicate, len(mock.ledger)) == (1, True, 1)


async def test_gradient_of_a_voided_attempt_is_not_returned(mock, make_batch):
    async def send_gradient_then_fail(attempt):
        await attempt.read()
        await attempt.send_gradient(torch.zeros_like(batch[0]))
        raise OutcomeUnknownError("the contribution was voided")

    client, batch = await mock.join(), make_batch()
    mock.faults.append(send_gradient_then_fail)
    result = await client.train_step(*batch)
    assert torch.equal(result.gradient, 2 * batch[0]) and len(mock.ledger) == 1


@pytest.mark.parametrize("foreign_step_count", [1, 2])
async def test_new_batch_follows_steps_of_another_process(mock, make_batch, foreign_step_count):
    client = await mock.join()
    await client.train_step(*make_batch())
    mock.ledger += [b"foreign"] * foreign_step_count
    result = await client.train_step(*make_batch())
    assert (result.step_id, result.duplicate) == (2 + foreign_step_count, False)


async def test_new_batch_follows_a_shorter_ledger(mock, make_batch):
    client = await mock.join()
    for _ in range(3):
        await client.train_step(*make_batch())
    del mock.ledger[1:]
    assert (await client.train_step(*make_batch())).step_id == 2


async def test_explicit_step_id_reports_a_conflict(mock, make_batch):
    client = await mock.join()
    await client.train_step(*make_batch())
    with pytest.raises(StepConflictError):
        await client.train_step(*make_batch(), step_id=1)


async def test_only_refusals_raise_unavailable(mock, make_batch, monkeypatch):
    """The timeout expires between two attempts. During one, the outcome would be unknown."""
    client, create_timeout, timeouts_by_delay = await mock.join(), asyncio.timeout, {}

    def record_timeout(delay):
        timeouts_by_delay[delay] = create_timeout(delay)
        return timeouts_by_delay[delay]

    def expire_after_ten_attempts():
        delays = generate_backoff_delays()
        while next(delays) and len(mock.attempts) < 10:
            yield 0
        timeouts_by_delay[123].reschedule(0)
        yield 60

    monkeypatch.setattr(asyncio, "timeout", record_timeout)
    monkeypatch.setattr(channel, "generate_backoff_delays", expire_after_ten_attempts)
    mock.faults += [create_refusal(UnavailableError("no majority"))] * 100
    with pytest.raises(UnavailableError, match="no majority"):
        await client.train_step(*make_batch(), timeout=123)
    assert len(mock.attempts) == 10


@pytest.mark.parametrize(
    "fault",
    [
        read_then_disconnect,
        create_refusal(OutcomeUnknownError("lost the coordinator")),
        create_refusal(CutlayerError("internal error")),
    ],
)
async def test_unknown_attempt_keeps_the_step_unknown(mock, make_batch, fault):
    async def fail_and_lose_majority(attempt):
        mock.unavailable_indexes = {0, 1, 2}
        await fault(attempt)

    client, batch = await mock.join(), make_batch()
    await client.get_session()
    mock.faults.append(fail_and_lose_majority)
    with pytest.raises(OutcomeUnknownError):
        await client.train_step(*batch, timeout=1)
    for step_id in (None, 1):
        with pytest.raises(OutcomeUnknownError):
            await client.train_step(*batch, step_id=step_id, timeout=0.05)
    with pytest.raises(UnavailableError):
        await client.train_step(*make_batch(), timeout=0.05)


async def test_incomplete_upload_is_certainly_not_applied(mock, make_batch):
    client = await mock.join(max_bytes_per_second=50_000)
    await client.get_session()
    with pytest.raises(UnavailableError):
        await client.train_step(*make_batch(), timeout=1)
    assert [attempt.batch for attempt in mock.attempts] == [None]


async def test_endless_progress_is_bounded_by_timeout(mock, make_batch):
    client = await mock.join()
    await client.get_session()
    mock.faults.append(read_then_hold)
    with pytest.raises(OutcomeUnknownError):
        await client.train_step(*make_batch(), timeout=1)


async def test_unresolved_payload_keeps_its_id_after_later_steps(mock, make_batch):
    client, batch = await mock.join(), make_batch()
    await interrupt_step(mock, client, batch, apply_then_hold)
    assert (await client.train_step(*make_batch())).step_id == 2
    result = await client.train_step(*batch)
    assert (result.step_id, result.duplicate, len(mock.ledger)) == (1, True, 2)
    assert (await client.train_step(*batch)).step_id == 3


async def test_superseded_payload_is_not_taken_for_a_duplicate(mock, make_batch):
    client, batch = await mock.join(), make_batch()
    await interrupt_step(mock, client, batch, read_then_hold)
    for expected_id in (1, 2):
        assert (await client.train_step(*make_batch())).step_id == expected_id
    result = await client.train_step(*batch)
    assert (result.step_id, result.duplicate) == (3, False)


@pytest.mark.parametrize(
    ("refusal", "expected_type"),
    [
        (InvalidBatchError("overflow"), OutcomeUnknownError),
        (AuthenticationError("suspended"), AuthenticationError),
    ],
)
async def test_final_error_admits_an_earlier_attempt(mock, make_batch, refusal, expected_type):
    client = await mock.join()
    mock.faults += [apply_then_disconnect, create_refusal(refusal)]
    with pytest.raises(expected_type, match="may have been applied"):
        await client.train_step(*make_batch())


async def test_batch_that_no_server_accepts_stays_invalid(mock, make_batch):
    async def disconnect_after_upload(attempt):
        await attempt.read_body()
        attempt.disconnect()

    client, (activations, labels) = await mock.join(), make_batch()
    mock.faults.append(disconnect_after_upload)
    with pytest.raises(InvalidBatchError, match="NaN"):
        await client.train_step(activations * math.nan, labels)


@pytest.mark.parametrize(
    "fault",
    [
        lambda attempt: attempt.answer(step_id=9),
        lambda attempt: attempt.answer(version=0),
        lambda attempt: attempt.answer(version="new"),
        lambda attempt: attempt.answer(receipt="a\r\nb"),
        lambda attempt: attempt.answer(gradient=torch.zeros(1, 64, 16, 16)),
        lambda attempt: attempt.write(FRAME_HEADER.pack(FrameKind.TENSORS, 2**32 - 1)),
        lambda attempt: attempt.write(FRAME_HEADER.pack(FrameKind.RESULT, 0)),
        lambda attempt: attempt.write(b"<html>"),
    ],
)
async def test_invalid_reply_is_never_returned(mock, make_batch, fault):
    client, batch = await mock.join(), make_batch()
    mock.faults.append(fault)
    result = await client.train_step(*batch)
    assert (result.step_id, result.version, len(mock.attempts)) == (1, 2, 2)
    assert torch.equal(result.gradient, 2 * batch[0])


@pytest.mark.parametrize(
    "fault",
    [
        lambda attempt: attempt.answer(gradient=torch.zeros(1, 64, 16, 16)),
        create_refusal(CutlayerError("internal error")),
    ],
)
@pytest.mark.parametrize("method", ["train_step", "submit_step"])
async def test_repeated_unusable_reply_ends_the_call(mock, make_batch, fault, method):
    client, batch = await mock.join(), make_batch()
    mock.faults += [fault] * 8
    with pytest.raises(OutcomeUnknownError, match=r"unusable reply.*(shape|internal error)"):
        await getattr(client, method)(*batch)
    mock.faults.clear()
    assert (await client.train_step(*batch)).step_id == len(mock.ledger) == 1


async def test_int8_gradient_with_one_scale_per_value_is_accepted(mock):
    settings = msgspec.structs.replace(mock.task.task, activation_shape=(2048, 1, 1))
    mock.task = msgspec.structs.replace(mock.task, task=settings)
    client, activations = await mock.join(wire_format="int8"), torch.randn(64, 2048, 1, 1)
    result = await client.train_step(activations, torch.zeros(64).long(), timeout=20)
    torch.testing.assert_close(result.gradient, 2 * activations)


async def test_prediction_can_have_any_shape(mock, make_batch):
    client = await mock.join()
    for shape in [(), (10,), (0, 4), (1, 10, 1, 1)]:
        mock.outputs = torch.randn(shape)
        assert torch.equal(await client.predict(make_batch(1)[0], timeout=20), mock.outputs)


async def test_version_and_receipt_survive_a_restart(mock, make_batch):
    await (await mock.join()).train_step(*make_batch())
    assert mock.attempts[0].request.headers[RECEIPT_HEADER] == "receipt-1"
    restarted = mock.open_client()
    assert restarted.version == 2
    mock.version = 1
    with pytest.raises(UnavailableError, match="already saw 2"):
        await restarted.train_step(*make_batch(), timeout=1)


async def test_torn_receipt_file_is_ignored(mock, make_batch):
    client = await mock.join()
    await client.train_step(*make_batch())
    content = client.state.receipt_file.read_bytes()
    for torn in (b"", content[:30], content.replace(b'"version":2', b'"version":9')):
        client.state.receipt_file.write_bytes(torn)
        assert mock.open_client().version == 0


async def test_invalid_arguments_send_nothing(mock, make_batch):
    client, (activations, labels) = await mock.join(), make_batch()
    for step_id in (0, -1, 1.5, True, "1", 2**63):
        with pytest.raises(InvalidBatchError, match="step_id"):
            await client.train_step(activations, labels, step_id=step_id)
    for timeout in (-1, math.nan):
        with pytest.raises(ConfigurationError, match="timeout"):
            await client.train_step(activations, labels, timeout=timeout)
    with pytest.raises(InvalidBatchError, match="labels is None"):
        await client.train_step(activations, None)
    with pytest.raises(BatchTooLargeError, match="max_batch_size=512"):
        await client.train_step(*make_batch(513))
    assert not mock.attempts
