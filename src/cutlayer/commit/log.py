"""The commit record, and the interface of the log that holds it."""

from typing import Protocol

import msgspec


class CommitRecord(msgspec.Struct, frozen=True):
    """The latest committed version, and the node that may commit the next one."""

    epoch: int
    number: int
    digest: bytes
    coordinator: int


class CommitLog(Protocol):
    """One linearizable register. It holds `initial`, given at construction, until written."""

    async def compare_and_swap(self, expected: CommitRecord, new: CommitRecord) -> CommitRecord:
        """Store `new` if the register equals `expected`, and return the register's value.

        The result is `new` on success. It is linearizable on failure too. Raises
        OutcomeUnknownError after a short deadline; the swap may then still happen later.
        """

    async def close(self) -> None:
        """Release connections and files."""
