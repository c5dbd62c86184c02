"""Linearizable reads: the register gives the open epoch, and its coordinator the version."""

from collections.abc import Sequence
from dataclasses import dataclass

from cutlayer.commit.actions import Context
from cutlayer.commit.chain import Chain
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import ReadReply, ReadRequest

SWAP_RETRY_SECONDS = 0.02
REQUEST_RETRY_SECONDS = 0.1


@dataclass
class Read:
    """`record` was read after this read began, and `number` is its coordinator's answer."""

    record: CommitRecord | None = None
    sequence: int = 0
    number: int | None = None


class ReadBarrier:
    """One swap of the record for itself, and one request, serve all the reads that are waiting."""

    def __init__(self, context: Context, chain: Chain, nonce: int) -> None:
        self._context = context
        self._chain = chain
        self._request = ReadRequest(nonce, 0)
        self._unanswered: list[Read] = []
        self._next_swap_at: float | None = 0.0
        self._next_request_at = 0.0

    def has_passed(self, read: Read) -> bool:
        """Whether this node's version includes every commit made before `read` began."""
        record, number = self._chain.record, self._chain.version.number
        if read.record is None:
            return False
        if record.open_epoch > read.record.open_epoch:
            return number >= record.number
        return read.number is not None and number >= read.number

    def accept_reply(self, reply: ReadReply) -> None:
        for read in self._unanswered:
            is_later = reply.request.nonce == self._request.nonce and (
                reply.request.sequence >= read.sequence
            )
            if is_later and read.record and read.record.epoch == reply.epoch:
                read.number = reply.number

    def advance(self, reads: Sequence[Read]) -> None:
        now, record = self._context.now, self._chain.record
        self._unanswered = [read for read in reads if read.record and read.number is None]
        if self._unanswered and record.is_open and now >= self._next_request_at:
            self._next_request_at = now + REQUEST_RETRY_SECONDS
            self._context.send(self._request, record.coordinator)
        new_reads = [read for read in reads if read.record is None]

        def finish(result: CommitRecord | None) -> None:
            self._next_swap_at = self._context.now + SWAP_RETRY_SECONDS * (result is None)
            self._next_request_at = self._context.now
            self._request = ReadRequest(self._request.nonce, self._request.sequence + 1)
            for read in new_reads:
                read.record, read.sequence = result, self._request.sequence

        if new_reads and self._next_swap_at is not None and now >= self._next_swap_at:
            self._next_swap_at = None
            self._chain.swap(record, finish)
