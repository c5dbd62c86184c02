# Late evidence activated a key that an open invitation was to replace

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A first recovery lost a clinic's second key, and the operator ran `invite --replace-key`. A second recovery, with evidence of the
second key, made that key valid.

**Cause.** `retiring_keys` named only the key that the recovered cluster knew.

**Fix.** When two registries merge, the merged key of a client whose key the newer one retires is retiring too. No format changes.

**Cost.** Clinics that a recovery left without a key share the empty fingerprint, so an invitation for one retires the late keys of all.
`recover` prints their names and the remedy.

**Test.** `test_invitation_after_recovery_retires_the_key_of_late_evidence`.
