"""When EtcdLog resends a swap. The contract tests run it on real members."""

import asyncio

from cutlayer.commit.log import CommitRecord
from cutlayer.etcd import log as etcd_log
from cutlayer.protocol.records import ServerAddress
from tests.virtual_time import use_virtual_time


@use_virtual_time
async def test_swaps_are_not_resent_once_all_are_slow(monkeypatch):
    record, attempt_counts = CommitRecord(0, 0, b"", -1), []
    log = etcd_log.EtcdLog(
        [ServerAddress("host", port) for port in range(3)], 0, None, record, lambda: False
    )

    async def send_transaction(index, request):
        attempt_counts[-1] += 1
        await asyncio.sleep(0.2)
        return record

    monkeypatch.setattr(log, "_send_transaction", send_transaction)
    for _ in range(7):
        attempt_counts.append(0)
        await log.compare_and_swap(record, record)
    assert max(attempt_counts[:5]) > 1
    assert attempt_counts[5:] == [1, 1]
