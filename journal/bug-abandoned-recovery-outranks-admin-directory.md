# An abandoned recovery outranked changes that only the admin directory held

**Found by** an independent test of the lineage of recoveries, run by a model.

**Symptom.** A key that had joined an abandoned recovery trained again, although the originals had since run `invite --replace-key`.
A `recover` from the abandoned servers' backup also dropped the originals' later suspension and key replacement.

**Cause.** An open invitation revoked only the key that the originals knew. The branch of the backup always counted as continued.

**Fix.** A recovery has diverged if it is later than the registry of `--admin` and does not descend from it. That directory's open invitations revoke such a recovery's keys, and its changes conflict with that recovery's, whichever backup is used.

**Cost.** A stale copy of the admin directory as `--admin`, with changes that an earlier recovery never read, can cause a needless revocation or suspension. `recover` prints both.

**Tests.** The last two of `tests/state/test_membership_merge.py`.
