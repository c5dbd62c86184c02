# A release that was confirmed after `train` had started got no head

**Found by** an independent reading of the clinic's commands by a model, and reproduced by the test.

**Symptom.** `predict --release` later said that the clinic had no head for it.

**Cause.** A release is listed only once it is stored, and can then be older than the run's first version, which a running `Trainer` demanded.

**Fix.** It also accepts a new release if the clinic had not trained between it and the previous session. The head is then ahead by less than an epoch, as for the others.

**Cost.** None.

**Test.** `test_trainer_keeps_its_head_for_a_release_that_is_confirmed_after_its_start`.
