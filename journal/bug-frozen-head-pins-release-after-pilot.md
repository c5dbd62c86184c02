# A pilot run fixed a frozen head's frequencies for every earlier release

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** A clinic with a frozen head joined after a release, trained on 60 films that lacked one class, and then on its archive.
Its first `predict --release` named that class in none of 225 true cases. Without the pilot run it named all.

**Cause.** A frozen head matches every release, so `train` kept it for all of them after its first epoch, with that epoch's label counts.

**Fix.** `train` and `evaluate` keep a head only for releases that the clinic has not trained since, or that were created during the run.
Any other release is pinned at its first use, as documented. The same run now finds 225 of 225.

**Test.** `test_frozen_head_pins_an_earlier_release_only_at_its_first_use` in `tests/cli/clinic/test_releases.py`.

**Cost.** A pin that exists stays, because a release's predictions never change. CHANGELOG.md says how to replace it.
A clinic that never used an earlier release, and then loses steps in a `recover`, needs `finetune --release` for it.
