# A second `recover` readmitted a replaced key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `recover` was repeated with the recovered admin directory and evidence that was found later. The evidence showed an
open `--replace-key` invitation, but the old key trained on.

**Cause.** Only the evidence with the highest version said which keys were retiring. A recovered version outranks all of the lost
cluster's, and has no invitations.

**Fix.** `membership.json` names its recovery. Newer evidence supersedes older only within one recovery; otherwise the older one's
retiring keys are kept.

An independent test of that fix, run by a model, found a second way: a `suspend` in the first recovered cluster made its whole record,
with the old key, outrank the newer backup's. A record now has `key_version`, from feature level 3, and keys and states are merged separately.

The next such test found two more. A key that was replaced on 0.5.0 had no `key_version`, so a later `suspend` still outranked it; a change of
state now stores the record's previous `changed_version` there. And a join in the recovered cluster outranked the newer backup's suspension;
the state now has `state_version`, which a join carries over.

A cluster that was recovered from a backup of 0.5.0 had feature level 2 until all its servers had run, and committed neither field until then.
It now starts at the current level, since no older server can read its recovery file.

If 0.5.0 ran the first recovery, only the jump of the version numbers shows it. Retiring keys are kept across such a jump. Where two records across it
have different keys, nothing says which is newer, so `recover` revokes the key and keeps a suspension. It does so needlessly if the key was replaced after that recovery.

**Cost.** A key can be revoked needlessly, if the only evidence that its invitation was revoked is not passed again. `recover` prints
the clinic's name and the remedy.

**Tests.** `test_second_recovery_revokes_a_key_that_later_evidence_shows_as_retiring` and
`test_suspension_after_a_recovery_does_not_bring_a_replaced_key_back` in `tests/admin/test_recovery.py`, `tests/admin/test_recovery_evidence.py`,
and `tests/state/test_membership_merge.py`.
