# `status` never names a small clinic with few positives as forgotten (open)

**Found by** an independent test of the forgetting warning, run by a model.

**Symptom.** A stopped clinic with under 4,096 samples, and under 8 held-out rows with a minority label, got no warning when its accuracy fell from 1 to 0.

**Cause.** Below 4,096 samples, the warning needs a `label_skill` of 0.3, and so few minority rows give none.

**Failed attempt.** Accepting an unknown skill. That also flags a new clinic whose cached outputs were guesses,
which `test_a_new_client_is_forgotten_only_if_it_had_learned_and_stopped` forbids: without minority labels, a constant output looks like a learned one.

**Test.** `test_small_stopped_client_without_a_label_skill_is_flagged` in `tests/replay/test_forgetting.py`, a strict expected failure.
