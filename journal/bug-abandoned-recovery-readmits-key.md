# Evidence from an abandoned recovery readmitted a replaced key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A key was replaced and a clinic resumed on recovered servers, which were then abandoned. On the originals that key was replaced again and the clinic suspended.
After the next `recover`, with the abandoned admin directory as evidence, the replaced key and the suspended clinic trained.

**Cause.** Records were ranked by version, and every recovered version outranks those of the originals.

**Fix.** If the record from before the jump of the version numbers has the later `changed_at`, its servers ran again, and it is kept. That dates only its last change.
So its key stays if that change was the join, and a disputed key is revoked otherwise. A suspension on either side stays. The losing key is remembered as retiring.

**Cost.** A needless revocation or suspension, which `recover` prints. If the abandoned evidence is first passed two recoveries later, and the clinic's state changed in between, its key still wins.

**Tests.** The two `test_abandoned_recovery_` tests of `tests/state/test_membership_merge.py`.
