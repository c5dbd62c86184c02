# An abandoned recovery outranked changes that only the admin directory held

**Found by** an independent test of the lineage of recoveries, run by a model.

**Symptom.** A key that had joined an abandoned recovery trained again, although the originals had since run `invite --replace-key`.
A `recover` from the abandoned servers' backup also dropped the originals' later suspension and key replacement.

**Cause.** An open invitation revoked only the key that the originals knew. The branch of the backup always counted as continued.

**Open.** One attempt took a recovery for abandoned if it did not descend from the registry of `--admin`. That fixed both cases.
It also revoked a current key where nothing was abandoned: a second, stale admin directory with an invitation that the recovery never read gives the same inputs.

**Tests.** The last two of `tests/state/test_membership_merge.py` each have an expected failure.
