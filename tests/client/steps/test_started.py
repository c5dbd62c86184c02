"""What remains of a call of `start_step`: its memory, and its failure if nobody has read it."""

import asyncio
import contextlib
import gc
import time
import weakref

import pytest

from cutlayer import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.client.steps.started import StartedStep
from cutlayer.protocol.tensors import compute_batch_digest
from cutlayer.transport.finalization import Ending
from tests.client.mock_cluster import read_then_hold


def test_result_is_freed_without_a_garbage_collection(client, make_batch):
    gc.disable()
    try:
        reference = weakref.ref(client.start_step(*make_batch()).result().gradient)
        client.train_step(*make_batch())
        deadline = time.monotonic() + 30
        while reference() is not None and time.monotonic() < deadline:
            time.sleep(0.01)
        assert reference() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("action", ["same_batch", "same_id", "ledger", "unresolved"])
async def test_unread_failure_is_reported_unless_the_program_resolves_it(mock, make_batch, action):
    client, tensors = await mock.join(), make_batch()
    batch, step_id = client.encode_step(*tensors), None if action == "same_batch" else 1
    mock.faults.append(read_then_hold)
    step = StartedStep(compute_batch_digest(batch.body), step_id)

    async def start_step():
        await client.send_started_step(step, batch, step_id=step_id, timeout=1)

    with pytest.raises((OutcomeUnknownError, UnavailableError)):
        await asyncio.create_task(start_step())
    mock.faults.clear()
    if action.startswith("same"):
        await client.train_step(*(make_batch() if step_id else tensors), step_id=step_id)
    else:
        mock.ledger += [bytes(16)] * (action == "ledger")
        await client.get_session()
    with pytest.raises(CutlayerError) if action == "unresolved" else contextlib.nullcontext():
        await client.close_implicitly(Ending.AMBIGUOUS)
