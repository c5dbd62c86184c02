"""Decides when a worker reads and decodes each batch. Until then it waits at its client.

Weighted fair queueing of rows gives each batch one finish tag. In the
order of these tags it takes credit twice, and then its turn on the replica:

1. Bytes of a transfer pool, from before its upload until its reply is sent. Transfers that are
   expected to be fast, slow or either have separate pools, so that slow ones delay no others.
   A transfer that turns out to be slow leaves its pool when others need the space.
2. Rows of the compute window, from before its decoding until its reply is encoded.
"""

import asyncio
import bisect
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from cutlayer.protocol.errors import UnavailableError

POOL_BYTES = 128 << 20
MAX_POOL_BYTES = 2 * POOL_BYTES
"""Replies that exceed their bodies, and transfers from other pools, may fill a pool up to this."""
MAX_CHARGE_SHARE = 0.4
"""A batch is charged at most this share of a limit, so any two fit, and leave space for others."""
MAX_BATCHES_PER_CLIENT = 8
FAST_TRANSFER_SECONDS = 4.0
INITIAL_FAST_BODY_BYTES = 1 << 20
MAX_UNMEASURED_BODY_BYTES = 8 << 20
MAX_LAG_ROW_COUNT = 128
"""How many rows a client that got less than its share may catch up on."""
OVERTAKING_FACTOR = 1.5
"""The window is this much larger for a batch whose turn precedes that of a decoded one."""
RECENT_BATCH_COUNT = 16
PASS_SIZE_FACTOR = 0.75
"""A client with a batch in every second pass then gets two thirds of its share."""
MIN_BATCH_SIZE_RATIO = 0.6
"""A client whose batches have this part of the mean size gets enough rows from equal turns."""
MAX_PAUSE_RATIO = 2.0
"""A client that pauses this many times as long as it waits has two thirds of its demand."""


@dataclass
class _Account:
    """One client. `finish_tag` is the virtual time, in rows, at which its last batch ends."""

    finish_tag: int
    mean_row_count: float = 0.0
    batch_count: int = 0
    byte_count: int = 0
    reply_byte_count: int = 0
    max_fast_body_size: float = INITIAL_FAST_BODY_BYTES
    is_slow: bool = False
    rows_per_byte: float = 0.0
    computed_at: float | None = None
    wait_seconds: float = 0.0
    is_backlogged: bool = False


@dataclass
class _Pool:
    byte_count: int = 0
    is_blocking: bool = False
    upload_waiters: list["Credit"] = field(default_factory=list)


@dataclass(eq=False)
class Credit:
    """What one batch holds. `finish_tag` is an estimate until the body has arrived.

    `reply_byte_count` is the size of a dense reply during the computation, and then the real one.
    """

    account: _Account
    pool: _Pool
    body_size: int
    start_tag: int
    finish_tag: float = 0.0
    row_count: int = 0
    charged_byte_count: int = 0
    charged_row_count: int = 0
    dense_row_size: int = 0
    reply_byte_count: int = 0
    transfer_seconds: float = 0.0
    received_at: float = 0.0
    is_answered: bool = False
    grant: asyncio.Future[str] | None = None
    abort_connection: Callable[[], None] = lambda: None


class FlowControl:
    """Call `open_credit`, `reserve_body`, `reserve_rows` and `release_rows` in turn.

    Always end with `mark_answered`. `get_window_size` returns how many rows may be decoded.
    """

    def __init__(self, get_window_size: Callable[[], int]) -> None:
        self._get_window_size = get_window_size
        self._virtual_time = 0
        self._accounts: dict[tuple[str, str], _Account] = defaultdict(
            lambda: _Account(self._virtual_time)
        )
        self._fast_pool, self._unmeasured_pool, self._slow_pool = _Pool(), _Pool(), _Pool()
        self._compute_waiters: list[Credit] = []
        self._window: set[Credit] = set()
        self._transfer_start_times: dict[Credit, float] = {}
        self._recent_accounts: deque[_Account] = deque(maxlen=RECENT_BATCH_COUNT)
        self._batch_count = self._row_count = 0

    def open_credit(self, client: str, body_size: int, key_fingerprint: str = "") -> Credit:
        """The key is not yet checked, so a replaced one must not use its successor's account."""
        account = self._accounts[client, key_fingerprint]
        if account.batch_count >= MAX_BATCHES_PER_CLIENT:
            raise UnavailableError(
                f"not applied: client {client!r} has {MAX_BATCHES_PER_CLIENT} batches in progress"
            )
        account.batch_count += 1
        self._batch_count += 1
        if body_size <= account.max_fast_body_size:
            pool = self._fast_pool
        elif body_size <= MAX_UNMEASURED_BODY_BYTES and not account.is_slow:
            pool = self._unmeasured_pool
        else:
            pool = self._slow_pool
        start_tag = max(account.finish_tag, self._virtual_time - MAX_LAG_ROW_COUNT)
        return Credit(account, pool, body_size, start_tag)

    async def reserve_body(self, credit: Credit, dense_row_size: int) -> None:
        """Wait until the whole body fits, because partial uploads could deadlock."""
        rows_per_byte = credit.account.rows_per_byte or 1 / dense_row_size
        credit.finish_tag = credit.start_tag + credit.body_size * rows_per_byte
        credit.dense_row_size = dense_row_size
        await self._wait_for_grant(credit, credit.pool.upload_waiters)
        self._transfer_start_times[credit] = time.monotonic()

    async def reserve_rows(self, credit: Credit, row_count: int) -> None:
        account, credit.row_count, credit.received_at = credit.account, row_count, time.monotonic()
        self._transfer_start_times.pop(credit, None)
        pause_seconds = credit.received_at - (account.computed_at or -math.inf)
        account.is_backlogged = pause_seconds < MAX_PAUSE_RATIO * account.wait_seconds
        credit.start_tag = max(credit.start_tag, account.finish_tag)
        credit.finish_tag = account.finish_tag = credit.start_tag + row_count
        account.rows_per_byte = row_count / credit.body_size
        account.mean_row_count = (7 * (account.mean_row_count or row_count) + row_count) / 8
        try:
            await self._wait_for_grant(credit, self._compute_waiters)
        except BaseException:
            account.finish_tag -= row_count  # A resend keeps its position.
            raise

    def get_max_pass_size(self) -> float:
        """Return how many rows may share a pass, so that small batches get their share.

        A client's next batch misses the pass after its last one, so it has every second at best.
        Shorter passes cost throughput, and help only a client that the worker's queue limits.
        """
        accounts = self._recent_accounts
        min_size = min(each.mean_row_count if each.is_backlogged else math.inf for each in accounts)
        mean_size = sum(each.mean_row_count for each in accounts) / len(accounts)
        is_uniform = min_size >= MIN_BATCH_SIZE_RATIO * mean_size
        return math.inf if is_uniform else PASS_SIZE_FACTOR * min_size * self._batch_count

    def release_rows(self, credit: Credit, held_byte_count: int) -> None:
        """Free the decoded batch and its body. What remains has `held_byte_count` bytes."""
        credit.account.computed_at = time.monotonic()
        credit.account.wait_seconds = credit.account.computed_at - credit.received_at
        self._transfer_start_times[credit] = credit.account.computed_at
        _set_reply_size(credit, held_byte_count)
        self._set_charges(credit, held_byte_count, 0)
        self._grant_credit()

    def mark_answered(self, credit: Credit, held_byte_count: int) -> None:
        """End the transfer. Its duration chooses the pool of the client's next batch."""
        account, size = credit.account, credit.body_size
        if not credit.is_answered:
            credit.is_answered = True
            account.batch_count -= 1
            self._batch_count -= 1
            account.is_slow = credit.transfer_seconds > FAST_TRANSFER_SECONDS
            if account.is_slow:
                account.max_fast_body_size = size * FAST_TRANSFER_SECONDS / credit.transfer_seconds
            elif credit.row_count:
                account.max_fast_body_size = max(account.max_fast_body_size, 2 * size)
        self._transfer_start_times.pop(credit, None)
        _set_reply_size(credit, 0)
        self._set_charges(credit, held_byte_count, 0)
        self._grant_credit()

    def move_slow_transfers(self) -> None:
        """Move to the slow pool the slow transfers that others wait for. Call this periodically.

        One that does not fit there loses its connection, and its resend starts in the slow pool.
        """
        slow_pool, threshold = self._slow_pool, time.monotonic() - FAST_TRANSFER_SECONDS
        for credit, started_at in list(self._transfer_start_times.items()):
            if started_at < threshold and credit.pool.is_blocking and credit.pool is not slow_pool:
                del self._transfer_start_times[credit]
                if slow_pool.byte_count + credit.charged_byte_count > MAX_POOL_BYTES:
                    credit.abort_connection()
                    continue
                credit.pool.byte_count -= credit.charged_byte_count
                slow_pool.byte_count += credit.charged_byte_count
                credit.pool = slow_pool
                self._grant_credit()

    def refuse_waiter(self, credit: Credit, reason: str) -> None:
        """If `credit` waits for a grant, raise UnavailableError there."""
        if credit.grant and not credit.grant.done():
            credit.grant.set_result(reason)

    async def _wait_for_grant(self, credit: Credit, waiters: list[Credit]) -> None:
        credit.grant = asyncio.get_running_loop().create_future()
        bisect.insort(waiters, credit, key=lambda each: each.finish_tag)
        self._grant_credit()
        try:
            if refusal_reason := await credit.grant:
                raise UnavailableError(f"not applied: {refusal_reason}")
        finally:
            waiters.remove(credit)

    def _grant_credit(self) -> None:
        for pool in (self._fast_pool, self._unmeasured_pool, self._slow_pool):
            pool.is_blocking = False
            for credit in pool.upload_waiters:
                assert credit.grant
                if credit.grant.done() or credit.account.byte_count > MAX_CHARGE_SHARE * POOL_BYTES:
                    continue
                if pool.byte_count + _limit_charge(credit.body_size, POOL_BYTES) > POOL_BYTES:
                    pool.is_blocking = True
                    break
                self._set_charges(credit, credit.body_size, 0)
                credit.grant.set_result("")
        window_size = self._get_window_size()
        for credit in self._compute_waiters:
            assert credit.grant
            # A reply can exceed its body. Replies leave by themselves, so this cannot deadlock.
            if (
                credit.grant.done()
                or credit.account.reply_byte_count > MAX_CHARGE_SHARE * POOL_BYTES
            ):
                continue
            if credit.pool.byte_count > MAX_POOL_BYTES:
                credit.pool.is_blocking = True
                continue
            row_count = _limit_charge(credit.row_count, window_size)
            is_overtaking = any(credit.finish_tag < each.finish_tag for each in self._window)
            if self._row_count + row_count > window_size * OVERTAKING_FACTOR**is_overtaking:
                break
            self._set_charges(credit, credit.body_size, row_count)
            _set_reply_size(credit, credit.row_count * credit.dense_row_size)
            self._virtual_time = max(self._virtual_time, credit.start_tag)
            self._recent_accounts.append(credit.account)
            credit.grant.set_result("")

    def _set_charges(self, credit: Credit, byte_count: int, row_count: int) -> None:
        byte_count = _limit_charge(byte_count, POOL_BYTES)
        credit.pool.byte_count += byte_count - credit.charged_byte_count
        credit.account.byte_count += byte_count - credit.charged_byte_count
        self._row_count += row_count - credit.charged_row_count
        credit.charged_byte_count, credit.charged_row_count = byte_count, row_count
        (self._window.add if row_count else self._window.discard)(credit)


def _set_reply_size(credit: Credit, byte_count: int) -> None:
    credit.account.reply_byte_count += byte_count - credit.reply_byte_count
    credit.reply_byte_count = byte_count


def _limit_charge(amount: int, limit: int) -> int:
    return min(amount, math.ceil(MAX_CHARGE_SHARE * limit))
