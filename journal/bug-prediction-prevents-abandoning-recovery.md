# The manual said that a recovery can be abandoned until clinics train

**Found by** an independent test of the servers' fixes, run by a model.

**Symptom.** A clinic made one prediction on the recovered cluster. Back on the originals, it raised `committed state is missing`, and no clinic trained.

**Cause.** Every reply carries a receipt, and the originals lack that version. They cannot know whether steps were acknowledged there, so the alarm is right and the sentence was wrong.

**Fix.** The manual states the condition and the remedy. No code changed.

**Failed attempt.** `backup` times out during the alarm. With that clinic idle, a restart of the originals, `backup` and `recover` let both clinics train again, in one run. No test repeats that run.
