"""The commit log of a replicated cluster: one key in etcd."""

import asyncio
import contextlib
import itertools
import ssl
import statistics
import time
from collections import deque
from collections.abc import Callable, Sequence

from cutlayer.commit.log import CommitRecord
from cutlayer.etcd.contents import (
    RECORD_KEY,
    Operations,
    encode_record,
    run_confirmed_transaction,
    run_transaction,
)
from cutlayer.etcd.gateway import EtcdError, EtcdGateway, cancel_calls
from cutlayer.protocol.errors import OutcomeUnknownError
from cutlayer.protocol.records import ServerAddress

SWAP_TIMEOUT_SECONDS = 1.5
_MIN_RESEND_SECONDS = 0.1
_MAX_RESEND_SECONDS = 0.4
_DURATION_COUNT = 9
_LOCAL_RETRY_INTERVAL_SECONDS = 5.0


class EtcdLog:
    """A CommitLog on the etcd members of `servers`.

    A proposal that was forwarded to a dead leader is never answered, so an unanswered swap is sent
    again, to the same member and to the next one, and the first answer counts. Therefore a result
    other than `new` does not prove that the register never held `new`, and a caller must not
    swap an earlier record back in.

    This server's member decides a swap alone while `is_own_member_verified` returns true. Every
    other answer counts only when a majority confirms it, which takes one more round trip.
    """

    def __init__(
        self,
        servers: Sequence[ServerAddress],
        own_index: int,
        ssl_context: ssl.SSLContext,
        initial: CommitRecord,
        is_own_member_verified: Callable[[], bool],
    ) -> None:
        self._gateway = EtcdGateway(servers, ssl_context)
        self._own_index = own_index
        self._initial = initial
        self._is_own_member_verified = is_own_member_verified
        self._preferred_index = own_index
        self._preference_expires_at = 0.0
        self._durations = deque([0.0] * _DURATION_COUNT, maxlen=_DURATION_COUNT)
        others = [index for index in range(len(servers)) if index != own_index]
        self._rotation = itertools.cycle([*others, own_index])

    def set_servers(self, servers: Sequence[ServerAddress]) -> None:
        """Use new addresses for the same number of servers."""
        self._gateway.servers = servers

    async def compare_and_swap(self, expected: CommitRecord, new: CommitRecord) -> CommitRecord:
        """See CommitLog. With `expected == new` this is a linearizable read."""
        operations = self._build_operations(expected, new)
        started_at = time.monotonic()
        is_preferred = started_at < self._preference_expires_at
        first_index = self._preferred_index if is_preferred else self._own_index
        attempts: dict[asyncio.Task[CommitRecord], int] = {}
        last_error = "no member answered"

        def start_attempt(index: int) -> None:
            attempts[asyncio.create_task(self._send_transaction(index, operations))] = index

        start_attempt(first_index)
        # On a congested network every swap is slow, and resends would only add connections.
        typical_seconds = statistics.median(self._durations)
        interval = min(_MAX_RESEND_SECONDS, max(_MIN_RESEND_SECONDS, 2 * typical_seconds))
        resend_at = started_at + interval
        # A refusal is passed on to the next member at once, but once per member and interval.
        failover_count = 0
        try:
            while (now := time.monotonic()) < started_at + SWAP_TIMEOUT_SECONDS:
                if now >= resend_at:
                    resend_at, failover_count = now + interval, 0
                    for index in {first_index, next(self._rotation)}:
                        start_attempt(index)
                if not attempts:
                    await asyncio.sleep(resend_at - now)
                    continue
                done, _ = await asyncio.wait(
                    attempts, timeout=resend_at - now, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in done:
                    index = attempts.pop(attempt)
                    try:
                        record = attempt.result()
                    except EtcdError as error:
                        last_error = str(error)
                        if failover_count < len(self._gateway.servers):
                            failover_count += 1
                            start_attempt(next(self._rotation))
                        continue
                    if index != first_index:
                        self._preferred_index = index
                        self._preference_expires_at = now + _LOCAL_RETRY_INTERVAL_SECONDS
                    self._durations.append(time.monotonic() - started_at)
                    return record
        finally:
            cancel_calls(attempts)
        raise OutcomeUnknownError(
            f"etcd did not commit within {SWAP_TIMEOUT_SECONDS} s: {last_error}"
        )

    async def prefer_local_leader(self) -> None:
        """Try to make this server's member the Raft leader, which saves a round trip per swap."""
        with contextlib.suppress(EtcdError):
            status = await self._gateway.call(self._own_index, "maintenance/status", {})
            member_id = status["header"]["member_id"]
            if status.get("leader", member_id) != member_id and not status.get("isLearner"):
                # Every member but the leader refuses the request.
                method, request = "maintenance/transfer-leadership", {"targetID": member_id}
                calls = (
                    self._gateway.call(index, method, request, timeout=0.5)
                    for index in range(len(self._gateway.servers))
                    if index != self._own_index
                )
                await asyncio.gather(*calls, return_exceptions=True)

    async def close(self) -> None:
        await self._gateway.close()

    def _build_operations(self, expected: CommitRecord, new: CommitRecord) -> Operations:
        """A transaction that contains a put goes through the Raft log, whichever branch it takes.

        Reads use ReadIndex instead, which returns stale values after a pause in etcd before
        3.4.42, 3.5.28 and 3.6.9.
        """
        put = [{"request_put": {"key": RECORD_KEY, "value": encode_record(new)}}]
        is_expected = {"key": RECORD_KEY, "target": "VALUE", "value": encode_record(expected)}
        swap: dict[str, object] = {"compare": [is_expected], "success": put}
        if expected == self._initial:
            is_absent = {"key": RECORD_KEY, "target": "VERSION", "version": 0}
            swap["failure"] = [{"request_txn": {"compare": [is_absent], "success": put}}]
        return [{"request_txn": swap}]

    async def _send_transaction(self, index: int, operations: Operations) -> CommitRecord:
        if index == self._own_index and self._is_own_member_verified():
            contents = await run_transaction(self._gateway, index, operations)
            if not self._is_own_member_verified():
                raise EtcdError(f"the etcd member of server {index} is no longer verified")
        else:
            contents = await run_confirmed_transaction(self._gateway, index, operations)
        return contents.decode_record() or self._initial
