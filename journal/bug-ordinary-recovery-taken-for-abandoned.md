# A fast clock made an ordinary recovery look abandoned

**Found by** an independent test of the fixes for recoveries, run by a model.

**Symptom.** A clinic joined while the server's clock was 30 minutes fast. After a recovery its key was replaced. After a second recovery the replaced key trained, and the new one was refused.

**Cause.** The [fix for abandoned recoveries](bug-abandoned-recovery-readmits-key.md) took a later `changed_at` before the jump of the version numbers as proof that the originals had run again.

**Fix.** `membership.json` records the versions that each recovery read. Version numbers decide if the highest is on a branch that the backup or the running cluster descends from.
They also decide on the recoveries that lead from the backup to the admin directory. Any other change outranks only its ancestors. Of concurrent states, a suspension stays. Concurrent keys are revoked, and `recover` says to replace them.

One exception keeps the backup's own key: the admin directory is of the backup's lineage, the join was the record's last change, and its time is later than the others'.

**Cost.** One field in `membership.json`. A needless revocation where both branches replaced a key.
The exception can keep a replaced key if the backup holds a join that the recovery never saw, that join's clock was fast, and the next `recover` uses that backup and the original admin directory.
Without clocks, those inputs equal the ones after an abandoned recovery. A recovery without recorded lineage [ranks by version](bug-older-recovery-revokes-current-key.md).

**Tests.** `test_fast_clock_before_a_recovery_reverts_no_later_change` and the four after it in `tests/state/test_membership_merge.py`.
