# The manual said that a recovery can be abandoned until clinics train

**Found by** an independent test of the servers' fixes, run by a model.

**Symptom.** A clinic made one prediction on the recovered cluster. Back on the originals, it raised `committed state is missing`, and no clinic trained.

**Cause.** Every reply carries a receipt, and the originals lack that version. They cannot know whether steps were acknowledged there, so the alarm is right and the sentence was wrong.

**Fix.** The manual states the condition and the remedy. No code changed.

**Failed attempt.** `backup` times out during the alarm. With that clinic idle, a restart of the originals, `backup` and `recover` let both clinics train again, in one run. No test repeats that run.

**A later test,** also run by a model, found that neither the clinic nor the operator was told any remedy, and that a clinic which had joined again there was also refused for its key.
The alarm now names a remedy that keeps the replay cache, which a second `recover` discards: delete those clinics' receipts. The refusal of the key names `--replace-key`.
Refusing only that clinic was rejected: if the originals have returned by accident, the alarm keeps them from acknowledging steps that will be lost.
The log names only the clinic that raised the alarm, and only if a session request did, because the others' probes fail before they send a receipt.

**Test.** `tests/admin/test_abandoned_recovery.py`.
