"""Which later calls repeat a step that `submit_step` has returned."""

import contextlib

import pytest

from cutlayer import AmbiguousStepError, OutcomeUnknownError
from cutlayer.client.steps import unresolved as unresolved_steps
from cutlayer.client.steps.file import StepFile
from tests.client.steps.test_pending_steps import list_digests, submit_steps, wait_until


@pytest.fixture
def batches(mock, make_batch):
    mock.defers_commits = True
    return [make_batch(1) for _ in range(3)]


async def commit_pending_steps(mock, client):
    mock.may_commit.set()
    await wait_until(lambda: not client.pending_step_ids)


@pytest.mark.parametrize("uses_same_client", [False, True])
@pytest.mark.parametrize("ending", ["still_pending", "committed", "closed", "exception"])
async def test_resent_unknown_steps_train_once(mock, batches, ending, uses_same_client):
    client = await mock.join()
    await submit_steps(client, batches)
    with pytest.raises(OutcomeUnknownError) as raised:
        await client.flush(0)
    mock.may_commit.set()
    if ending == "committed":
        await commit_pending_steps(mock, client)
    elif ending != "still_pending":
        with contextlib.suppress(OutcomeUnknownError):
            async with client:
                if ending == "exception":
                    raise raised.value
    client = client if uses_same_client else mock.open_client()
    steps = []
    if ending == "closed":
        for batch in batches:
            with pytest.raises(AmbiguousStepError) as refusal:
                await client.submit_step(*batch)
            steps.append(await client.submit_step(*batch, step_id=refusal.value.step_id))
    steps += await submit_steps(client, (batches * 2)[len(steps) :])
    await client.flush()
    assert [step.step_id for step in steps] == [*raised.value.unknown_step_ids, 4, 5, 6]
    assert mock.ledger == list_digests(batches * 2)


@pytest.mark.parametrize("order", [(2, 1, 0, 3), (3, 0, 1, 2)])
async def test_unknown_steps_train_once_in_any_order(mock, batches, make_batch, order):
    client, all_batches = await mock.join(), [*batches, make_batch(1)]
    await submit_steps(client, batches)
    with pytest.raises(OutcomeUnknownError):
        await client.flush(0)
    mock.may_commit.set()
    for index in order:
        await client.train_step(*all_batches[index])
    assert mock.ledger == list_digests(all_batches)


async def test_commit_that_no_call_has_reported_is_repeated_after_an_exception(mock, batches):
    with contextlib.suppress(ZeroDivisionError):
        async with await mock.join() as client:
            for batch in batches:
                await client.submit_step(*batch)
                await commit_pending_steps(mock, client)
            raise ZeroDivisionError
    async with mock.open_client() as client:
        await submit_steps(client, batches)
    assert mock.ledger == list_digests(batches)


@pytest.mark.parametrize("method", ["flush", "wait"])
async def test_next_epoch_trains_once_unknown_steps_are_reported(mock, batches, method):
    client = await mock.join()
    steps = await submit_steps(client, batches)
    with pytest.raises(OutcomeUnknownError):
        await client.flush(0)
    mock.may_commit.set()
    await (client.flush() if method == "flush" else steps[-1].wait())
    assert [step.step_id for step in await submit_steps(client, batches)] == [4, 5, 6]


@pytest.mark.parametrize("last_call", ["repeated_wait", "later_wait", "repeated_step"])
async def test_listed_step_is_refused_after_its_program_has_continued(
    mock, batches, make_batch, last_call
):
    client, other_batch = await mock.join(), make_batch(1)
    steps = await submit_steps(client, batches)
    with pytest.raises(OutcomeUnknownError):
        await steps[0].wait(0)
    if last_call == "repeated_step":
        with pytest.raises(OutcomeUnknownError):
            await client.train_step(*other_batch, timeout=0)
    mock.may_commit.set()
    step = steps[0] if last_call == "repeated_wait" else await client.submit_step(*other_batch)
    if last_call != "repeated_step":
        await step.wait()
    with pytest.raises(AmbiguousStepError, match="equals step 2"):
        await client.submit_step(*batches[1])


async def test_listed_steps_are_refused_and_bounded_after_an_ignored_flush_timeout(
    mock, batches, make_batch, monkeypatch
):
    monkeypatch.setattr(unresolved_steps, "MAX_PENDING_STEPS", 4)
    client = await mock.join(max_pending_steps=3)
    await submit_steps(client, batches)
    with pytest.raises(OutcomeUnknownError):
        await client.flush(0)
    mock.may_commit.set()
    await submit_steps(client, [make_batch(1) for _ in range(20)])
    step_ids = sorted(key.step_id for key in StepFile(client.state.steps_file).read_records())
    assert step_ids[:3] == [1, 2, 3] and len(step_ids[3:]) <= 4 + 3
    for step_id, batch in enumerate(batches, 24):
        with pytest.raises(AmbiguousStepError):
            await client.submit_step(*batch)
        await client.submit_step(*batch, step_id=step_id)
    assert len(StepFile(client.state.steps_file).read_records()) <= 4 + 3


async def test_with_block_inside_an_exception_handler_ends_cleanly(mock, batches):
    await mock.join()
    mock.may_commit.set()
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        for _ in range(2):
            async with mock.open_client() as client:
                await submit_steps(client, batches)
    assert mock.ledger == list_digests(batches * 2)


async def test_records_of_a_program_that_never_waits_are_bounded(
    mock, batches, make_batch, monkeypatch
):
    monkeypatch.setattr(unresolved_steps, "MAX_PENDING_STEPS", 4)
    client = await mock.join(max_pending_steps=3)
    await submit_steps(client, batches)
    other_batches = [make_batch(1) for _ in range(20)]
    with pytest.raises(OutcomeUnknownError):
        await client.submit_step(*other_batches[0], timeout=0)
    mock.may_commit.set()
    await submit_steps(client, other_batches)
    assert len(StepFile(client.state.steps_file).read_records()) <= 4 + 3
    assert [step.step_id for step in await submit_steps(client, batches)] == [24, 25, 26]


async def test_pending_steps_keep_their_records_after_the_ledger_is_rolled_back(
    mock, batches, make_batch, monkeypatch
):
    monkeypatch.setattr(unresolved_steps, "MAX_PENDING_STEPS", 4)
    mock.may_commit.set()
    async with await mock.join() as client:
        await submit_steps(client, [make_batch(1) for _ in range(10)])
    mock.ledger.clear()
    await client.get_session()
    with contextlib.suppress(ZeroDivisionError):
        async with client:
            await submit_steps(client, batches)
            raise ZeroDivisionError
    assert [step.step_id for step in await submit_steps(client, batches)] == [1, 2, 3]
