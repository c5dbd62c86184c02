"""Which calls repeat an earlier step: across link drops, processes and crashes."""

import asyncio
import contextlib
import functools
import os
import shutil
import struct
import sys

import psutil
import pytest
import torch
import xxhash
import zstandard

from cutlayer import (
    AmbiguousStepError,
    AsyncClient,
    ConfigurationError,
    FormatVersionError,
    OutcomeUnknownError,
    StepConflictError,
    StepExpiredError,
)
from cutlayer.client.state import StateDirectory
from cutlayer.client.steps import file as step_file
from cutlayer.client.steps import unresolved as unresolved_steps
from cutlayer.client.steps.file import StepFile, StepKey
from cutlayer.client.steps.unresolved import UnresolvedSteps
from cutlayer.protocol.errors import BatchTooLargeError
from cutlayer.protocol.formats import frames
from cutlayer.protocol.records import MAX_PENDING_STEPS
from tests.client.mock_cluster import MockAttempt, apply_then_hold, create_refusal, read_then_hold
from tests.client.test_async_client import interrupt_step

BATCH = (torch.ones(1, 64, 16, 16), torch.tensor([0]))
PROGRAM_SOURCE = """
import os, sys, torch, cutlayer
client = cutlayer.Client(sys.argv[1])
for _ in range(2):
    client.train_step(torch.ones(1, 64, 16, 16), torch.tensor([0]))
"""


async def send_batch(client, **options):
    result = await client.train_step(*BATCH, **options)
    return result.step_id, result.duplicate


async def test_postponed_batch_trains_if_another_payload_took_its_id(mock, make_batch):
    client, other_batch = await mock.join(), make_batch()
    await interrupt_step(mock, client, BATCH, read_then_hold)
    await interrupt_step(mock, client, other_batch, apply_then_hold)
    for batch in (other_batch, make_batch()):
        await client.train_step(*batch)
    mock.ledger += [b"foreign"] * MAX_PENDING_STEPS
    assert await send_batch(client) == (3 + MAX_PENDING_STEPS, False)


async def test_unresolved_batch_trains_if_another_process_took_its_id(mock):
    client = await mock.join()
    await interrupt_step(mock, client, BATCH, read_then_hold)
    mock.ledger += [b"foreign"] * 2
    assert await send_batch(client) == (3, False)


async def test_expired_step_is_neither_acknowledged_nor_trained_again(mock):
    client = await mock.join()
    await interrupt_step(mock, client, BATCH, apply_then_hold)
    mock.ledger += [b"foreign"] * MAX_PENDING_STEPS
    for _ in range(2):
        with pytest.raises(StepExpiredError):
            await send_batch(client)
    assert len(mock.ledger) == 1 + MAX_PENDING_STEPS


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_interrupted_batch_of_an_earlier_epoch_does_not_expire(
    mock, make_batch, is_restarted
):
    client = await mock.join()
    await interrupt_step(mock, client, BATCH, apply_then_hold)
    client = mock.open_client() if is_restarted else client
    await client.train_step(*make_batch())
    mock.ledger += [bytes(16)] * MAX_PENDING_STEPS
    assert await send_batch(client) == (1, True)
    assert await send_batch(client) == (3 + MAX_PENDING_STEPS, False)


async def test_acknowledgement_from_before_a_recovery_is_no_evidence(mock):
    await send_batch(await mock.join())
    mock.ledger[:] = [bytes(16)] * (1 + MAX_PENDING_STEPS)
    mock.servers_revision += 1
    with pytest.raises(StepExpiredError):
        await send_batch(mock.open_client(), step_id=1)


async def test_acknowledgement_is_no_evidence_for_a_client_that_idled_through_a_recovery(mock):
    await send_batch(client := await mock.join())
    mock.ledger[:] = [bytes(16)] * (1 + MAX_PENDING_STEPS)
    mock.servers_revision += 1
    with pytest.raises(StepExpiredError):
        await send_batch(client, step_id=1)


async def test_old_step_is_a_duplicate_only_with_its_acknowledged_payload(mock, make_batch):
    await send_batch(await mock.join())
    mock.ledger += [b"foreign"] * MAX_PENDING_STEPS
    with pytest.raises(StepExpiredError):
        await mock.open_client().train_step(*make_batch(), step_id=1)
    assert await send_batch(mock.open_client(), step_id=1) == (1, True)


async def test_evidence_for_an_old_step_does_not_cover_the_next_one(mock, make_batch):
    await send_batch(client := await mock.join())
    mock.ledger += [b"foreign"] * (1 + MAX_PENDING_STEPS)
    assert await send_batch(client, step_id=1) == (1, True)
    with pytest.raises(StepExpiredError):
        await client.train_step(*make_batch(), step_id=2)


async def test_deliberate_repetitions_all_train(mock):
    first, second = await mock.join(), mock.open_client()
    results = [await send_batch(client) for client in (first, first, second, first)]
    results += await asyncio.gather(send_batch(first), send_batch(first))
    assert results == [(step_id, False) for step_id in range(1, 7)]


@pytest.mark.parametrize(
    ("ending", "expected"),
    [("client.close()", (3, False)), ("os.kill(os.getpid(), 9)", (2, True)), ("1 / 0", (2, True))],
)
async def test_last_acknowledged_step_is_repeated_only_after_a_crash(mock, ending, expected):
    arguments = ("-c", PROGRAM_SOURCE + ending, (await mock.join()).state.path)
    await (await asyncio.create_subprocess_exec(sys.executable, *arguments)).wait()
    restarted = mock.open_client()
    assert await send_batch(restarted) == expected
    assert await send_batch(restarted) == (expected[0] + 1, False)


@pytest.mark.parametrize("ending", ["pass", "sys.exit(1)", "del client"])
@pytest.mark.parametrize("step_id", [2, 3], ids=["resend", "new_step"])
async def test_last_step_of_a_client_that_was_left_open_needs_its_id(mock, ending, step_id):
    arguments = ("-c", PROGRAM_SOURCE + ending, (await mock.join()).state.path)
    await (await asyncio.create_subprocess_exec(sys.executable, *arguments)).wait()
    restarted = mock.open_client()
    with pytest.raises(AmbiguousStepError, match=r"step_id=2 .*last_step_id \+ 1") as raised:
        await send_batch(restarted)
    assert (raised.value.step_id, len(mock.attempts)) == (2, 2)
    assert await send_batch(restarted, step_id=step_id) == (step_id, step_id == 2)
    assert await send_batch(restarted) == (step_id + 1, False)


async def test_close_in_the_handler_that_ends_a_loop_drops_no_batch(mock):
    await send_batch(client := await mock.join())
    try:
        next(iter([]))
    except StopIteration:
        await client.close()
    with pytest.raises(AmbiguousStepError):
        await send_batch(client)


async def test_finished_step_stays_finished_after_a_power_loss(mock, monkeypatch):
    def record_sync(descriptor):
        synced_contents.append(os.pread(descriptor, 1 << 20, 0))

    synced_contents = []
    monkeypatch.setattr(step_file, "_sync_data", record_sync)
    async with await mock.join() as client:
        await send_batch(client)
    client.state.steps_file.write_bytes(synced_contents[-1])
    assert await send_batch(mock.open_client()) == (2, False)


async def test_unfinished_step_is_recognized_under_another_compression(mock, monkeypatch):
    batch = (torch.randn(8, 64, 16, 16).relu(), torch.zeros(8, dtype=torch.int64))
    client = await mock.join(wire_format="int4")
    await interrupt_step(mock, client, batch, apply_then_hold)
    parameters = zstandard.ZstdCompressionParameters(compression_level=1, write_checksum=True)
    monkeypatch.setattr(frames, "MATCH_CODING", parameters)
    monkeypatch.setattr(frames, "ENTROPY_CODING", parameters)
    with pytest.raises(AmbiguousStepError, match="Zstandard"):
        await client.train_step(*batch)
    with pytest.raises(StepConflictError):
        await client.train_step(*batch, step_id=1)
    assert len(mock.ledger) == 1
    await client.train_step(*batch, step_id=2)
    assert (await client.train_step(*batch)).step_id == 3


async def test_record_of_release_0_5_0_is_repeated(mock):
    async with await mock.join() as client:
        await send_batch(client)
    fields = struct.pack(">Q16sIId16x", 1, mock.ledger[0], 3, 1, 1.0)
    header = b"cutlayer steps, format_version 1\n".ljust(64, b"\0")
    client.state.steps_file.write_bytes(header + fields + xxhash.xxh3_64_digest(fields))
    assert await send_batch(mock.open_client()) == (1, True)


async def test_close_during_an_exception_keeps_the_last_step(mock):
    client = await mock.join()
    with contextlib.suppress(ZeroDivisionError):
        async with client:
            await send_batch(client)
            raise ZeroDivisionError
    await client.close()
    assert await send_batch(client) == (1, True)
    await client.close()
    assert not StepFile(client.state.steps_file).read_records()


async def test_step_in_flight_survives_a_power_loss(mock, tmp_path, monkeypatch):
    async def copy_synced_state(attempt):
        shutil.copytree(state.path, tmp_path / "restarted")
        (tmp_path / "restarted" / "steps").write_bytes(synced_contents[-1])
        await attempt.answer()

    def record_sync(descriptor):
        synced_contents.append(os.pread(descriptor, 1 << 20, 0))

    state, synced_contents = (await mock.join()).state, []
    monkeypatch.setattr(step_file, "_sync_data", record_sync)
    mock.faults.append(copy_synced_state)
    await send_batch(mock.open_client())
    async with AsyncClient(tmp_path / "restarted") as restarted:
        with pytest.raises(OutcomeUnknownError):
            await send_batch(restarted, timeout=0)
        assert await send_batch(restarted) == (1, True)


@pytest.mark.parametrize(("new_step_count", "expected"), [(1, (1, True)), (3, (5, False))])
async def test_crashed_step_is_dropped_if_the_program_resumes_elsewhere(
    mock, make_batch, monkeypatch, new_step_count, expected
):
    monkeypatch.setattr(unresolved_steps, "MAX_PENDING_STEPS", 2)
    await send_batch(client := await mock.join())
    with StepFile(client.state.steps_file).edit_records() as records:
        records |= {key: record._replace(process_start_time=1) for key, record in records.items()}
    restarted = mock.open_client()
    for _ in range(new_step_count):
        await restarted.train_step(*make_batch())
    assert await send_batch(restarted) == expected


async def test_concurrent_windows_are_stored_and_a_torn_slot_loses_no_other(tmp_path):
    async def record_window(first_step_id):
        steps = UnresolvedSteps(state)
        for step_id in range(first_step_id, first_step_id + MAX_PENDING_STEPS):
            key = StepKey(step_id, bytes(16))
            await steps.retry_while_locked(functools.partial(steps.record_send, key, b"", 0))

    def list_step_ids():
        return sorted(key.step_id for key in StepFile(state.steps_file).read_records())

    state, step_ids = StateDirectory(tmp_path), list(range(1, 3 * MAX_PENDING_STEPS + 1))
    first_ids = step_ids[::MAX_PENDING_STEPS]
    await asyncio.gather(
        *(asyncio.to_thread(asyncio.run, record_window(each)) for each in first_ids)
    )
    assert list_step_ids() == step_ids
    content = bytearray(state.steps_file.read_bytes())
    content[step_file.SLOT_SIZE] ^= 1
    state.steps_file.write_bytes(content[:-1])
    assert len(list_step_ids()) == len(step_ids) - 2


async def test_damaged_slot_refuses_steps_without_an_id_until_the_file_is_deleted(mock, make_batch):
    client = await mock.join()
    await client.train_step(*make_batch())
    content = bytearray(client.state.steps_file.read_bytes())
    content[step_file.SLOT_SIZE] ^= 1
    client.state.steps_file.write_bytes(content)
    await client.train_step(*make_batch(), step_id=2)
    with pytest.raises(ConfigurationError, match="damaged record"):
        await client.train_step(*make_batch())
    client.state.steps_file.unlink()
    assert (await client.train_step(*make_batch())).step_id == 3


async def test_step_that_cannot_be_recorded_is_not_sent(mock):
    client = await mock.join()
    client.state.steps_file.write_bytes(b"cutlayer steps, format_version 2\n")
    with pytest.raises(FormatVersionError, match="format_version 2"):
        await send_batch(client)
    client.state.steps_file.unlink()
    client.state.steps_file.mkdir()
    with pytest.raises(ConfigurationError, match="cannot record the step"):
        await send_batch(client)
    assert not mock.attempts


async def test_repeat_that_moves_to_a_lower_id_keeps_its_unknown_outcome(mock):
    client = await mock.join()
    # A crashed run's step 3, whose predecessors can still commit.
    mock.ledger += [b"pending!"] * 2
    await interrupt_step(mock, client, BATCH, read_then_hold)
    mock.ledger.clear()
    mock.faults += [MockAttempt.answer, create_refusal(BatchTooLargeError("too large"))]
    with pytest.raises(OutcomeUnknownError):
        await send_batch(client)
    assert [attempt.step_id for attempt in mock.attempts[-2:]] == [3, 1]


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux derives a start time from the boot time")
async def test_reported_step_of_a_running_process_stays_finished_after_a_clock_step(
    mock, monkeypatch
):
    assert await send_batch(await mock.join()) == (1, False)
    boot_time = psutil.boot_time() + 3600
    monkeypatch.setattr(psutil._pslinux, "boot_time", lambda: boot_time)
    monkeypatch.setattr(psutil._pslinux, "BOOT_TIME", boot_time, raising=False)
    assert await send_batch(mock.open_client()) == (2, False)


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux derives a start time from the boot time")
async def test_process_of_an_earlier_boot_with_equal_id_and_start_time_is_not_running(
    mock, monkeypatch, tmp_path
):
    assert await send_batch(await mock.join()) == (1, False)
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(unresolved_steps, "_BOOT_ID_FILE", tmp_path / "boot_id", raising=False)
    assert await send_batch(mock.open_client()) == (1, True)


async def test_late_reply_does_not_lower_the_stored_receipt(mock):
    first_client, second_client = await mock.join(), mock.open_client()
    mock.version = 9
    await first_client.get_session()
    mock.version = 5
    await second_client.get_session()
    assert mock.open_client().version == 9
