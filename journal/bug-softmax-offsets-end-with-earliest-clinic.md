# Joiners of a `cross_entropy` task get no offsets once the earliest clinic has left (open)

**Found by** an independent test of fitted offsets on public films, run by a model.

**Symptom.** If the earliest clinic left, or had only 64 films, a [joiner with other cases](bug-joiner-with-other-cases-erases-sensitivity.md) kept offsets of 0 in six of six runs.
An absent clinic lost up to 14 points of sensitivity, against at most 3 otherwise, and 11 to 21 before `cross_entropy` had offsets.

**Cause.** A class is fitted only if a clinic without offsets has 128 labels of it, and a leave erases those counts. Counting every clinic was tried first:
two joiners then put a new class into their offsets instead of the tail.

**Test.** `test_classes_stay_shared_after_the_earliest_client_leaves` is expected to fail.
