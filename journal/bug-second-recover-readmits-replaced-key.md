# A second `recover` readmitted a replaced key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `recover` was repeated with the recovered admin directory and evidence that was found later. The evidence showed an
open `--replace-key` invitation, but the old key trained on.

**Cause.** Only the evidence with the highest version said which keys were retiring. A recovered version outranks all of the lost
cluster's, and has no invitations.

**Fix.** `membership.json` names its recovery. Newer evidence supersedes older only within one recovery; otherwise the older one's
retiring keys are kept.

**Cost.** A key can be revoked needlessly, if the only evidence that its invitation was revoked is not passed again. `recover` prints
the clinic's name and the remedy.

**Test.** `tests/admin/test_recovery.py::test_second_recovery_revokes_a_key_that_later_evidence_shows_as_retiring`.
