# Evidence of an abandoned recovery hid a pending erasure

**Found by** an independent test of the fixes for recoveries, run by a model.

**Symptom.** A clinic was removed on abandoned servers, and again on the originals while one was off. After the next recovery, its receipt omitted that server, which held 4 blocks.

**Cause.** The merge intersected the unconfirmed servers of two different leaves.

**Fix.** Only snapshots of one recovery and one tombstone are intersected. The results are united, except those that a later recovery has carried over.
Comparing tombstones alone would not do: the next recovery keeps the abandoned tombstone, so the same evidence would cancel the erasure one recovery later.

**Cost.** Old evidence that no recovery is known to have read can list a server that has since confirmed.

**Test.** `test_confirmations_of_abandoned_servers_hide_no_pending_erasure`.
