"""Which samples come next: a pure function of the ledger's count of this client's samples.

The ledger commits that count together with the last step ID, so the data position survives any
crash of the clinic and any change of the batch size.
"""

import math
import random
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import xxhash
from msgspec.structs import replace

from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.records import find_short_digest


class Position(msgspec.Struct, frozen=True):
    """`epoch` epochs are complete, and `offset` samples of the next one's order are trained."""

    epoch: int
    offset: int


class Fence(msgspec.Struct, frozen=True):
    """The first step for a changed set of samples, sent when the ledger had `sample_count`.

    It differs from the step that the schedule has there. So once it commits, no step that a crashed
    run left pending can, and the ledger's digest tells which of the two it was.
    """

    step_id: int
    sample_count: int
    epoch: int
    sample_ids: tuple[int, ...]
    digest: bytes = b""

    def is_committed(self, session: SessionReply, sample_count: int) -> bool:
        """`sample_count`, which omits direct steps, decides if those have displaced the digest."""
        digests = bytes.fromhex(session.recent_digests)
        digest = find_short_digest(digests, session.last_step_id, self.step_id)
        if digest is None:
            has_step = self.step_id <= session.last_step_id
            return has_step and sample_count == self.sample_count + len(self.sample_ids)
        return self.digest.startswith(digest)


class SetChange(msgspec.Struct, frozen=True):
    """The samples changed at the ledger's `sample_count`, and the next step was `fence`.

    Or else the ledger's next `direct_count` samples were of steps that followed no schedule.
    """

    sample_count: int
    added_ids: frozenset[int]
    removed_ids: frozenset[int]
    fence: Fence | None = None
    direct_count: int = 0

    @property
    def first_sample_count(self) -> int:
        """That of the resulting schedule."""
        return self.sample_count + (len(self.fence.sample_ids) if self.fence else self.direct_count)


class Schedule(msgspec.Struct, frozen=True):
    """The order of training from the ledger's `first_sample_count` on, for one set of samples.

    `skipped_ids` were trained in `first_epoch` under an earlier schedule. `retired_ids` were in
    an earlier schedule and are not in this one. At most one of `fences` can commit. Only release
    0.3.0 wrote `leading_ids`, which come first in `first_epoch`, and `uncertain_ids`, which may
    have been trained in it. No step that this state directory has planned takes the ledger past
    `max_sample_count` since recovery `recovery_number`; release 0.5.0 did not write these.
    The archive of its schedule has the bound `max_step_id` instead.

    `changes` lead from `origin` to this schedule, so each earlier one can be rebuilt after a
    `recover`. Release 0.5.0 wrote neither.
    """

    sample_ids: frozenset[int]
    first_sample_count: int = 0
    first_epoch: int = 0
    skipped_ids: frozenset[int] = frozenset()
    retired_ids: frozenset[int] = frozenset()
    leading_ids: tuple[int, ...] = ()
    uncertain_ids: frozenset[int] = frozenset()
    fences: tuple[Fence, ...] = ()
    max_sample_count: int | None = None
    recovery_number: int = 0
    origin: "Schedule | None" = None
    changes: tuple[SetChange, ...] = ()
    max_step_id: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def known_ids(self) -> frozenset[int]:
        """Every sample that may ever have been trained."""
        return self.sample_ids.union(self.retired_ids, *(each.sample_ids for each in self.fences))

    def get_position(self, sample_count: int) -> Position:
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

    def list_remaining_ids(self, sample_count: int) -> list[int]:
        """Return the rest of the current epoch's order."""
        position = self.get_position(sample_count)
        return self.compute_order(position.epoch)[position.offset :]

    def continue_with(
        self,
        sample_ids: frozenset[int],
        sample_count: int,
        fence: Fence | None = None,
        direct_count: int = 0,
    ) -> "Schedule":
        """Return the schedule for `sample_ids` from `sample_count` on, or past the `fence` there.

        The current epoch goes on with the samples that it has not trained, new ones included.
        """
        position = self.get_position(sample_count)
        epoch, fence_ids = (fence.epoch, fence.sample_ids) if fence else (position.epoch, ())
        skipped_ids = self._get_skipped_ids(epoch).union(fence_ids)
        if position.offset and position.epoch == epoch:
            skipped_ids = skipped_ids.union(self.compute_order(epoch)[: position.offset])
        change = SetChange(
            sample_count,
            sample_ids - self.sample_ids,
            self.sample_ids - sample_ids,
            fence,
            direct_count,
        )
        return Schedule(
            sample_ids,
            change.first_sample_count,
            epoch,
            skipped_ids,
            self.retired_ids.union(self.sample_ids, fence_ids) - sample_ids,
            origin=self.origin or replace(self, retired_ids=frozenset(), fences=()),
            changes=(*self.changes, change),
        )

    def skip_unrecorded_steps(self, sample_ids: frozenset[int], sample_count: int) -> "Schedule":
        """Assume that the steps past `sample_count`, which are unknown, trained `sample_ids`.

        Epochs are counted in the larger set, so that the count errs toward more training.
        """
        if len(sample_ids) > len(self.sample_ids):
            return self.continue_with(sample_ids, max(sample_count, self.first_sample_count))
        return replace(self, retired_ids=self.retired_ids | (sample_ids - self.sample_ids))

    def skip_direct_steps(self, first_sample_count: int, sample_count: int) -> "Schedule":
        """Keep the position of `first_sample_count`, although the ledger has `sample_count`."""
        start = max(first_sample_count, self.first_sample_count)
        if start >= sample_count:
            return self
        return self.continue_with(self.sample_ids, start, direct_count=sample_count - start)

    def add_fence(self, fence: Fence, digest: bytes) -> "Schedule":
        return replace(self, fences=(*self.fences, replace(fence, digest=digest)))

    def follow_ledger(
        self, session: SessionReply, sample_ids: frozenset[int], sample_count: int
    ) -> "Schedule":
        """Return the schedule that the ledger follows. Past a fence, that is for `sample_ids`.

        `sample_count` is the ledger's, without the direct steps at its end.
        """
        for fence in reversed(self.fences):
            if fence.is_committed(session, sample_count):
                return self.continue_with(sample_ids, fence.sample_count, fence)
        next_step_id = session.last_step_id + 1
        if sample_count < self.first_sample_count or any(
            each.sample_count > sample_count for each in self.fences
        ):
            # The cluster was recovered from a backup, but the head keeps what it has trained on.
            schedule = self._rewind_to(sample_count)
            return replace(schedule, retired_ids=self.known_ids - schedule.sample_ids)
        open_fences = tuple(each for each in self.fences if each.step_id == next_step_id)
        return replace(self, fences=open_fences)

    def _rewind_to(self, sample_count: int) -> "Schedule":
        """Return the schedule that the ledger followed when it had `sample_count` samples."""
        schedule = self.origin or replace(self, fences=())
        if (lost_count := schedule.first_sample_count - sample_count) > 0:
            # Release 0.5.0 kept no earlier schedule. Whole epochs make up for the lost samples.
            earlier_count = lost_count - len(schedule.skipped_ids & schedule.sample_ids)
            epoch_count = max(0, math.ceil(earlier_count / len(schedule.sample_ids)))
            epoch = max(0, schedule.first_epoch - epoch_count)
            return Schedule(schedule.sample_ids, sample_count, epoch)
        for change in self.changes:
            if change.direct_count:
                end = min(change.first_sample_count, sample_count)
                schedule = schedule.skip_direct_steps(change.sample_count, end)
            elif change.first_sample_count <= sample_count:
                sample_ids = (schedule.sample_ids | change.added_ids) - change.removed_ids
                schedule = schedule.continue_with(sample_ids, change.sample_count, change.fence)
        return schedule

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
    """Cut `indices` into batches. A last one of one row, which some tails reject, gets a second."""
    batches = [list(indices[i : i + batch_size]) for i in range(0, len(indices), batch_size)]
    if len(batches) > 1 and len(batches[-1]) == 1 and batch_size > 2:
        batches[-1].insert(0, batches[-2].pop())
    return batches


def pad_single_index(batch: list[int], dataset_size: int, batch_size: int) -> list[int]:
    """Fill a batch of one index to `batch_size` with other rows, for the head's forward pass only.

    Batch normalization of one value per channel fails, and so does a head that calls `squeeze()`.
    """
    if len(batch) > 1:
        return batch
    others = random.Random(batch[0]).sample(range(dataset_size), min(batch_size, dataset_size))
    return [*batch, *(index for index in others if index != batch[0])][:batch_size]
