"""The commit record, and the interface of the log that holds it."""

from typing import Protocol

import msgspec


class CommitRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """The latest epoch, and the process (`coordinator`, `nonce`) that it was granted to.

    `open_epoch` is the latest epoch whose recovery finished, or -1. It began at version `number`
    and `digest`, which includes all that earlier epochs committed. Later versions are not recorded.
    """

    epoch: int
    number: int
    digest: bytes
    coordinator: int
    open_epoch: int = -1
    nonce: int = 0

    @property
    def is_open(self) -> bool:
        """Whether a majority's fsync commits a candidate of `epoch`."""
        return self.open_epoch == self.epoch


class CommitLog(Protocol):
    """One linearizable register. It holds `initial`, given at construction, until written."""

    async def compare_and_swap(self, expected: CommitRecord, new: CommitRecord) -> CommitRecord:
        """Store `new` if the register equals `expected`, and return the register's value.

        The result is `new` on success. It is linearizable on failure too. Raises
        OutcomeUnknownError after a short deadline; the swap may then still happen later.
        """

    async def close(self) -> None:
        """Release connections and files."""
