"""A node's copy of the versions: it fsyncs candidates, applies commits and catches up."""

from collections import deque
from collections.abc import Callable, Iterable, Mapping
from functools import partial

from cutlayer.commit.actions import ApplyDelta, Context, Swap, Write, WriteDelta, WriteSnapshot
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Fetch, Synced, Transfer
from cutlayer.state.version import Candidate, Delta, Version, apply_delta

MAX_PENDING_WRITES = 8
MAX_CANDIDATES = 32
MAX_HISTORY_BYTES = 16 << 20
MAX_HISTORY_LENGTH = 64
DELTAS_PER_SNAPSHOT = 100
_MAX_APPLIED_BACKLOG = 2
_NO_VERSION_NUMBER = -1
"""No history of deltas follows it, so a Fetch with this number gets a snapshot."""


class Chain:
    """The latest committed version that this node has, and the candidates that may follow it.

    Invariants:
    - Only a commit record, or a delta that names it as its parent, proves a version committed.
    - A candidate is acknowledged only after it and all its ancestors are fsynced.
    - A written candidate is deleted only after a commit record has ruled it out.
    """

    def __init__(self, context: Context, version: Version, stored: Iterable[Candidate]) -> None:
        self.version = version
        self.record = CommitRecord(0, 0, b"", -1)
        self.alarm = ""
        self.synced_number = -1
        self._context = context
        self._candidates: dict[bytes, Candidate] = {}
        self._results: dict[bytes, Version] = {}
        self._applying: set[bytes] = set()
        self._committed_digests: dict[int, bytes] = {}
        self._history: deque[Candidate] = deque(maxlen=MAX_HISTORY_LENGTH)
        self._written: set[bytes] = set()
        self._synced: set[bytes] = set()
        self._proposal: tuple[int, bytes] | None = None
        self._pending_write_count = 0
        # Files found at start-up may never have been fsynced, so they prove nothing.
        self._has_gap_on_disk = True
        self._deltas_until_snapshot = DELTAS_PER_SNAPSHOT
        self._fetch_at: float | None = None
        self._fetch_count = 0
        self._lag_target = (0, 0.0)
        self._snapshot_fetch_at = 0.0
        for candidate in stored:
            # Nothing else runs yet, so the parent that this proves committed is applied in place.
            parent = self._candidates.get(candidate.delta.parent)
            if parent and parent.delta.parent == self.version.digest:
                self._results[parent.digest] = apply_delta(self.version, parent, context.merge_rule)
            self._add_candidate(candidate)
            self._advance_version()

    @property
    def is_current(self) -> bool:
        return self.version.digest == self.record.digest

    @property
    def lag_seconds(self) -> float:
        """How long this node has known of a committed version that it still lacks."""
        number, time = self._lag_target
        return self._context.now - time if self.version.number < number else 0.0

    def swap(self, new: CommitRecord, on_result: Callable[[CommitRecord | None], None]) -> None:
        """Replace the known record with `new`. Passing the known record reads the register."""
        self._context.actions.append(Swap(self.record, new, self.version.number, on_result))

    def learn_record(self, record: CommitRecord) -> None:
        if (record.epoch, record.number) <= (self.record.epoch, self.record.number):
            return
        if record.number > self.record.number:
            self._snapshot_fetch_at = self._context.now + self._context.timeouts.resend
        self.record = record
        self._learn_commit(record.number, record.digest)
        self._advance_version()

    def accept_proposal(
        self, sender: int, candidate: Candidate, result: Version | None = None
    ) -> None:
        """Fsync and acknowledge `candidate`. The coordinator passes the `result` that it has."""
        if self._is_ruled_out(candidate):
            return
        self._add_candidate(candidate)
        if result is not None:
            self._results[candidate.digest] = result
        # A relayed proposal can arrive after its successor, which is the one that needs an answer.
        if candidate.delta.number not in self._committed_digests:
            self._proposal = (sender, candidate.digest)
        self._advance_version()

    def finish_write(self, write: Write) -> None:
        self._pending_write_count -= 1
        if isinstance(write, WriteDelta) and write.candidate.digest in self._candidates:
            self._synced.add(write.candidate.digest)
        if isinstance(write, WriteSnapshot):
            number = write.version.number
        else:
            number = write.candidate.delta.number - (write.candidate.digest != self.version.digest)
        self.synced_number = max(self.synced_number, number)
        self._advance_version()

    def finish_apply(self, result: Version) -> None:
        self._applying.remove(result.digest)
        if result.digest in self._candidates:
            self._results[result.digest] = result
        self._advance_version()

    def list_deltas(self, first_number: int, last_number: int) -> list[Delta]:
        """Return those committed deltas of an inclusive range that are still in memory."""
        deltas = (candidate.delta for candidate in self._history)
        return [delta for delta in deltas if first_number <= delta.number <= last_number]

    def answer_fetch(self, sender: int, fetch: Fetch) -> None:
        deltas = [candidate for candidate in self._history if candidate.delta.number > fetch.number]
        snapshot = None
        if len(deltas) < self.version.number - fetch.number or (
            sum(len(candidate.encoded) for candidate in deltas) > self.version.tensor_byte_count
        ):
            snapshot, deltas = self.version, []
        if fetch.target in self._candidates:
            deltas.append(self._candidates[fetch.target])
        if snapshot or deltas:
            encoded_deltas = tuple(candidate.encoded for candidate in deltas)
            self._context.run_computation(
                partial(Transfer, snapshot, encoded_deltas),
                lambda transfer: self._context.send(transfer, sender),
            )

    def accept_transfer(self, transfer: Transfer) -> None:
        self._context.run_computation(
            lambda: list(map(Candidate.decode, transfer.encoded_deltas)),
            partial(self._add_transferred, transfer.snapshot),
        )

    def _add_transferred(self, snapshot: Version | None, candidates: list[Candidate]) -> None:
        if snapshot and snapshot.number > self.version.number:
            self._set_version(snapshot)
            self._history.clear()
            self._has_gap_on_disk = True
        for candidate in candidates:
            self._add_candidate(candidate)
        self._advance_version()

    def fetch_missing(self, peer_numbers: Mapping[int, int]) -> None:
        """Ask a peer for the committed versions that are overdue, given the peers' versions."""
        now = self._context.now
        if not self._committed_digests or not peer_numbers:
            self._fetch_at = None
        elif self._is_snapshot_due():
            self._send_fetch(_NO_VERSION_NUMBER, peer_numbers)
            self._snapshot_fetch_at = now + self._context.timeouts.lag
        elif self._fetch_at is None:
            self._fetch_at = now + self._context.timeouts.fetch_delay
        elif now >= self._fetch_at:
            self._send_fetch(self.version.number, peer_numbers)

    def _is_snapshot_due(self) -> bool:
        """Commits that stop while this node applies a backlog may be waiting for its vote.

        While they continue, a snapshot would only hide that this node is too slow.
        """
        return (
            bool(self._applying)
            and self.record.number - self.version.number > _MAX_APPLIED_BACKLOG
            and self._context.now >= self._snapshot_fetch_at
        )

    def _send_fetch(self, number: int, peer_numbers: Mapping[int, int]) -> None:
        # The coordinator's link is the busiest, so it is asked last. After a restart of the
        # whole cluster no peer is ahead, and the version is a candidate on some of them.
        ahead = [peer for peer, latest in peer_numbers.items() if latest > self.version.number]
        sources = sorted(ahead or peer_numbers, key=lambda peer: peer == self.record.coordinator)
        fetch = Fetch(number, self._committed_digests[max(self._committed_digests)])
        self._context.send(fetch, sources[self._fetch_count % len(sources)])
        self._fetch_count += 1
        self._fetch_at = self._context.now + self._context.timeouts.resend / 2

    def _learn_commit(self, number: int, digest: bytes) -> None:
        if number > self.version.number:
            self._committed_digests[number] = digest
            if len(self._committed_digests) > 2 * MAX_HISTORY_LENGTH + DELTAS_PER_SNAPSHOT:
                del self._committed_digests[sorted(self._committed_digests)[-2]]
        elif number == self.version.number and digest != self.version.digest:
            self.alarm = f"two different versions are numbered {number}"

    def _add_candidate(self, candidate: Candidate) -> None:
        self._learn_commit(candidate.delta.number - 1, candidate.delta.parent)
        self._candidates.setdefault(candidate.digest, candidate)

    def _is_ruled_out(self, candidate: Candidate) -> bool:
        number = candidate.delta.number
        if number <= self.version.number:
            return True
        if number in self._committed_digests:
            return self._committed_digests[number] != candidate.digest
        return candidate.delta.epoch < self.record.epoch and number > self.record.number

    def _advance_version(self) -> None:
        while candidate := self._candidates.get(
            self._committed_digests.get(self.version.number + 1, b"")
        ):
            self._queue_write(candidate)
            if candidate.digest not in self._results:
                self._start_apply(candidate)
                break
            self._has_gap_on_disk |= candidate.digest not in self._written
            self._set_version(self._results[candidate.digest])
            if any(record.state == "left" for record in candidate.delta.clients.values()):
                # The earlier snapshot and deltas hold this client's label counts.
                self._deltas_until_snapshot = 0
                self._history.clear()
            if candidate.digest in self._synced:
                self.synced_number = self.version.number
            self._history.append(candidate)
        # A peer that missed one delta of a large tail must not need a snapshot.
        max_bytes = max(MAX_HISTORY_BYTES, self.version.tensor_byte_count // 2)
        while sum(len(candidate.encoded) for candidate in self._history) > max_bytes:
            self._history.popleft()
        self._discard_candidates()
        if self.version.number >= self._lag_target[0]:
            self._lag_target = (self.record.number, self._context.now)
        self._write_snapshot_if_due()
        self._acknowledge_proposal()

    def _start_apply(self, candidate: Candidate) -> None:
        if candidate.digest not in self._applying:
            self._applying.add(candidate.digest)
            compute = partial(apply_delta, self.version, candidate, self._context.merge_rule)
            self._context.actions.append(ApplyDelta(compute))

    def _set_version(self, version: Version) -> None:
        self.version = version
        self._committed_digests = {
            number: digest
            for number, digest in self._committed_digests.items()
            if number > version.number
        }
        self._fetch_at = None
        self._fetch_count = 0

    def _discard_candidates(self) -> None:
        for digest, candidate in list(self._candidates.items()):
            # A transferred history is kept whole, since its deltas are applied one by one.
            distance = candidate.delta.number - self.version.number - 1
            is_surplus = (
                len(self._candidates) > MAX_CANDIDATES
                and distance > min(MAX_HISTORY_LENGTH, MAX_HISTORY_BYTES // len(candidate.encoded))
                and candidate.delta.number < self.record.number
            )
            if is_surplus or self._is_ruled_out(candidate):
                del self._candidates[digest]
                self._results.pop(digest, None)
                self._written.discard(digest)
                self._synced.discard(digest)

    def _queue_write(self, candidate: Candidate) -> None:
        """Queue a write. A disk that has fallen behind skips deltas and gets a snapshot later."""
        if (
            candidate.digest not in self._written
            and not self._has_gap_on_disk
            and self._pending_write_count < MAX_PENDING_WRITES
        ):
            self._written.add(candidate.digest)
            self._pending_write_count += 1
            self._deltas_until_snapshot -= 1
            self._context.actions.append(WriteDelta(candidate))

    def _write_snapshot_if_due(self) -> None:
        is_due = self._has_gap_on_disk or self._deltas_until_snapshot <= 0
        if is_due and not self._pending_write_count and self.record.epoch and self.is_current:
            self._context.actions.append(WriteSnapshot(self.version, frozenset(self._candidates)))
            self._pending_write_count += 1
            self._has_gap_on_disk = False
            # Nodes use different periods, so that a majority rarely writes snapshots at once.
            self._deltas_until_snapshot = DELTAS_PER_SNAPSHOT + self._context.index

    def _acknowledge_proposal(self) -> None:
        if self._proposal is None:
            return
        sender, digest = self._proposal
        candidate = self._candidates.get(digest)
        if candidate is None or candidate.delta.parent != self.version.digest:
            return
        self._queue_write(candidate)
        if digest not in self._results:
            # The checksum is verified during the fsync, and before the acknowledgement.
            self._start_apply(candidate)
        elif digest in self._synced:
            self._proposal = None
            self._context.send(Synced(digest), sender)
