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

**Cost.** A key can be revoked needlessly, if the only evidence that its invitation was revoked is not passed again. `recover` prints
the clinic's name and the remedy.

**Tests.** `test_second_recovery_revokes_a_key_that_later_evidence_shows_as_retiring` and
`test_suspension_after_a_recovery_does_not_bring_a_replaced_key_back` in `tests/admin/test_recovery.py`.
