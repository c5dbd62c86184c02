# Evidence from an abandoned recovery readmitted a replaced key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A key was replaced and a clinic resumed on recovered servers, which were then abandoned. On the originals that key was replaced again and the clinic suspended.
After the next `recover`, with the abandoned admin directory as evidence, the replaced key and the suspended clinic trained.

**Cause.** Records were ranked by version, and every recovered version outranks those of the originals.

**Fix.** A change on a recovery that the backup does not descend from outranks only the versions that this recovery had seen.
The first fix compared `changed_at` instead, and [broke ordinary recoveries](bug-ordinary-recovery-taken-for-abandoned.md). That entry has the rule and its cost.

**Tests.** The two `test_abandoned_recovery_` tests of `tests/state/test_membership_merge.py`.
