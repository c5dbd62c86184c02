# Frequent `status` requests slowed down scoring

**Found by** an independent check of release 0.5.0, run by a model.

**Symptom and cause.** At 50 requests a second, scoring eight clinics of an idle cluster took over 100 s, because any request counted as the worker's activity.

**Fix.** Only batches count.

**Test.** `test_only_batches_keep_a_worker_from_scoring_at_its_idle_rate`.
