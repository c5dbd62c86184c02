# A recovery by an earlier build made the next one revoke a current key

**Found by** an independent test of the lineage of recoveries, run by a model.

**Symptom.** After a recovery by 1eba32e, a key was replaced and a clinic resumed. A later `recover` from the first backup revoked the new key and suspended the clinic again.

**Cause.** That build did not record which versions a recovery had read. The [lineage](bug-ordinary-recovery-taken-for-abandoned.md) then held none, or only the backup's, so earlier changes counted as concurrent.

**Fix.** Only an admin directory supplies a recovery's parents. A recovery without them follows all lower versions, and so do its descendants.
Its confirmations cancel a pending erasure only if it holds the same tombstone.

**Cost, still open.** An abandoned recovery without recorded parents outranks the originals: one by an earlier build, or one whose admin directory is not among the evidence. Without clocks, those inputs equal an ordinary recovery's.

**Tests.** Those with `without_recorded_parents` in `tests/state/test_membership_merge.py`. One is an expected failure.
