# Incomplete evidence made `recover` readmit a retiring key

**Found by** two independent tests of the operator's tools, run by models.

**Symptom.** With one flipped bit in a survivor's snapshot, `recover` ignored the `--replace-key` invitation that `membership.json` recorded, and the stolen key
trained. A server directory whose data was in `--data-dir` was accepted as evidence and showed nothing. Reading a data directory deleted its temporary files.

**Cause.** The deltas alone gave a partial registry with the highest version, which superseded the other evidence's invitations.

**Fix.** A data directory supersedes other evidence only up to its first missing or damaged version. Later deltas only add changes, and `recover` says so.
An explicit server directory without data is refused, and only a server deletes its temporary files.

**Tests.** `test_damaged_survivor_does_not_hide_a_retiring_key` and `test_evidence_is_not_modified_and_must_have_data`.
