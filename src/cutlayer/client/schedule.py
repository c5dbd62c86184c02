"""Which samples come next: a pure function of the ledger's count of this client's samples.

The ledger commits that count together with the last step ID, so the data position survives any
crash of the clinic and any change of the batch size. See journal/resume.md.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import xxhash


class Position(msgspec.Struct, frozen=True):
    """`epoch` epochs are complete, and `offset` samples of the next one's order are trained."""

    epoch: int
    offset: int


class Schedule(msgspec.Struct, frozen=True):
    """The order of training from the ledger's `first_sample_count` on, for one set of samples.

    `skipped_ids` were trained in `first_epoch` under an earlier schedule. `retired_ids` were in
    an earlier schedule and are not in this one. `leading_ids` come first in `first_epoch`.
    `uncertain_ids` were removed, but a crashed run's step may yet train them in `first_epoch`.
    """

    sample_ids: frozenset[int]
    first_sample_count: int = 0
    first_epoch: int = 0
    skipped_ids: frozenset[int] = frozenset()
    retired_ids: frozenset[int] = frozenset()
    leading_ids: tuple[int, ...] = ()
    uncertain_ids: frozenset[int] = frozenset()

    def locate(self, sample_count: int) -> Position:
        """Return the position when the ledger has counted `sample_count` samples."""
        offset = max(0, sample_count - self.first_sample_count)
        first_epoch_size = len(self.sample_ids - self.skipped_ids)
        if offset < first_epoch_size:
            return Position(self.first_epoch, offset)
        epoch_count, offset = divmod(offset - first_epoch_size, len(self.sample_ids))
        return Position(self.first_epoch + 1 + epoch_count, offset)

    def compute_order(self, epoch: int) -> list[int]:
        """Shuffle the IDs by a hash, which no library's random number generator can change."""
        leading_ids = list(self.leading_ids) if epoch == self.first_epoch else []
        return leading_ids + sorted(
            self.sample_ids.difference(self._get_skipped_ids(epoch), leading_ids),
            key=lambda sample_id: xxhash.xxh3_64_intdigest(sample_id.to_bytes(8), seed=epoch),
        )

    def continue_with(
        self, sample_ids: frozenset[int], sample_count: int, max_batch_size: int
    ) -> "Schedule":
        """Return the schedule for `sample_ids` from `sample_count` on.

        The current epoch goes on with the samples that it has not trained, new ones included.
        A crashed run's step may still commit, so both schedules begin with the same samples.
        """
        if sample_ids == self.sample_ids and sample_count == self.first_sample_count:
            return self
        if sample_ids == self.sample_ids and sample_count > self.first_sample_count:
            # The first step is past, so no acknowledgement can tell whose it was.
            skipped_ids = self._get_skipped_ids(self.first_epoch)
            return msgspec.structs.replace(self.confirm(), skipped_ids=skipped_ids)
        position = self.locate(sample_count)
        order = self.compute_order(position.epoch)
        next_ids = order[position.offset : position.offset + max_batch_size]
        return Schedule(
            sample_ids,
            sample_count,
            position.epoch,
            self._get_skipped_ids(position.epoch).union(order[: position.offset]),
            (self.retired_ids | self.sample_ids) - sample_ids,
            tuple(sample_id for sample_id in next_ids if sample_id in sample_ids),
            frozenset(next_ids) - sample_ids,
        )

    def confirm(self) -> "Schedule":
        """Return the schedule after its first acknowledged step, which no other can precede."""
        return msgspec.structs.replace(self, uncertain_ids=frozenset())

    def _get_skipped_ids(self, epoch: int) -> frozenset[int]:
        return self.skipped_ids | self.uncertain_ids if epoch == self.first_epoch else frozenset()


def compute_sample_id(key: str, occurrence: int = 0) -> int:
    """Hash `key` to a 63-bit ID."""
    return xxhash.xxh3_64_intdigest(key.encode(errors="surrogatepass"), seed=occurrence) >> 1


def compute_sample_ids(sample_keys: Iterable[str]) -> list[int]:
    """Hash each key. Equal keys get distinct IDs, by their order of appearance."""
    occurrences: Counter[str] = Counter()
    sample_ids = []
    for key in sample_keys:
        sample_ids.append(compute_sample_id(key, occurrences[key]))
        occurrences[key] += 1
    return sample_ids


def split_into_batches(indices: Sequence[int], batch_size: int) -> list[list[int]]:
    """Cut `indices` into batches, of which only the last may be smaller."""
    return [list(indices[i : i + batch_size]) for i in range(0, len(indices), batch_size)]
