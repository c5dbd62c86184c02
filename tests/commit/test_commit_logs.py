"""One contract for both commit logs, and the failures that are particular to each."""

import asyncio
import errno
import os

import pytest
from msgspec.structs import replace

from cutlayer.etcd import log as etcd_log
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError, OutcomeUnknownError
from cutlayer.storage import embedded_log
from cutlayer.storage.embedded_log import PAGE_SIZE, EmbeddedLog
from tests.etcd_harness import INITIAL, EtcdHarness, make_record, swap_until_known


@pytest.fixture(params=["embedded", "etcd"])
async def restart_log(request, tmp_path):
    """A function that stops whatever holds the register, starts it again, and returns the log."""
    if request.param == "etcd":
        async with EtcdHarness(tmp_path, 3) as harness:

            async def restart_members():
                await harness.kill(*harness.members)
                await harness.start_all()
                return harness.open_log(1)

            yield restart_members
        return
    logs = []

    async def reopen_file():
        if logs:
            await logs.pop().close()
        logs.append(EmbeddedLog(tmp_path, INITIAL))
        return logs[0]

    yield reopen_file
    await logs[0].close()


async def test_contract(restart_log):
    log = await restart_log()
    first, second = make_record(1), make_record(2)
    # The register holds the initial record until it is written, also after a read.
    assert await swap_until_known(log, first, second) == INITIAL
    assert await swap_until_known(log, INITIAL, INITIAL) == INITIAL
    # A swap is idempotent, and a stale one changes nothing.
    assert await swap_until_known(log, INITIAL, first) == first
    assert await swap_until_known(log, INITIAL, first) == first
    assert await swap_until_known(log, INITIAL, second) == first
    # Every field takes part in the comparison.
    for change in ({"epoch": 2}, {"number": 9}, {"digest": b"other"}, {"coordinator": 1}):
        assert await swap_until_known(log, replace(first, **change), second) == first
    # Exactly one of several concurrent swaps succeeds, and all return its record.
    other_records = [replace(second, coordinator=index) for index in range(8)]
    results = await asyncio.gather(*(swap_until_known(log, first, each) for each in other_records))
    assert len(set(results)) == 1
    assert results[0] in other_records
    assert await swap_until_known(await restart_log(), INITIAL, INITIAL) == results[0]


async def write_records(directory, count):
    """Return the log file's content after each of `count` swaps."""
    log = EmbeddedLog(directory, INITIAL)
    contents = []
    for number in range(count):
        await log.compare_and_swap(make_record(number), make_record(number + 1))
        contents.append((directory / "commit-record").read_bytes())
    await log.close()
    return contents


async def read_record(directory, content):
    (directory / "commit-record").write_bytes(content)
    log = EmbeddedLog(directory, INITIAL)
    record = await log.compare_and_swap(INITIAL, INITIAL)
    await log.close()
    return record


async def test_embedded_log_survives_a_write_torn_at_any_offset(tmp_path):
    old, new = await write_records(tmp_path, 2)
    for offset in (*range(0, 128, 5), *range(PAGE_SIZE, PAGE_SIZE + 128, 5)):
        for torn in (new[:offset] + old[offset:], old[:offset] + new[offset:]):
            assert await read_record(tmp_path, torn) in (make_record(1), make_record(2))


@pytest.mark.parametrize("offset", [0, 30, PAGE_SIZE, PAGE_SIZE + 30])
async def test_embedded_log_loses_nothing_to_one_damaged_page(tmp_path, offset):
    content = bytearray((await write_records(tmp_path, 2))[-1])
    content[offset] ^= 1
    assert await read_record(tmp_path, content) == make_record(2)


@pytest.mark.parametrize("content", [b"", bytes(2 * PAGE_SIZE), b"x" * 2 * PAGE_SIZE], ids=len)
async def test_embedded_log_refuses_a_damaged_file(tmp_path, content):
    with pytest.raises(ConfigurationError, match="is damaged"):
        await read_record(tmp_path, content)
    assert (tmp_path / "commit-record").read_bytes() == content


async def test_embedded_log_refuses_another_format_version(tmp_path, monkeypatch):
    await write_records(tmp_path, 1)
    monkeypatch.setattr(embedded_log, "FORMAT_VERSION", 2)
    with pytest.raises(FormatVersionError, match="format version 1"):
        EmbeddedLog(tmp_path, INITIAL)


async def test_embedded_log_answers_nothing_after_a_failed_fsync(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    log = EmbeddedLog(tmp_path, INITIAL)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(os, "fsync", fail_fsync)
        await log.compare_and_swap(INITIAL, make_record(1))
    with pytest.raises(OSError, match="Input/output"):
        await log.compare_and_swap(INITIAL, INITIAL)
    await log.close()


async def test_etcd_log_passes_a_paused_member_and_never_reads_without_a_quorum(
    tmp_path, monkeypatch
):
    async with EtcdHarness(tmp_path, 3) as harness:
        await harness.start_all()
        await harness.move_leadership_to_first_member()
        await harness.commit()
        harness.find_process(0).suspend()
        await harness.commit(3)
        await harness.kill(1)
        monkeypatch.setattr(etcd_log, "SWAP_TIMEOUT_SECONDS", 0.4)
        with pytest.raises(OutcomeUnknownError, match="did not commit"):
            await harness.open_log(2).compare_and_swap(harness.record, harness.record)
        monkeypatch.undo()
        harness.find_process(0).resume()
        await harness.commit()
