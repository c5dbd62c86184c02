# `predict` refused a read-only state directory of 0.5.0

**Found by** an independent test of the stored files, run by a model. No release had the bug.

**Symptom.** "Permission denied: state/steps", where 0.5.0 predicts.

**Cause.** A schedule of 0.5.0 has no `max_sample_count`, so the `steps` file is consulted. Every read opened that file for writing.

**Fix.** A file without write permission is read without the lock. Other reads still open it for writing, because an exclusive
lock on NFS needs that.

**Cost.** One `access` call for each read.

**Test.** `test_records_of_a_read_only_file_are_read`.

## The same symptom on an older copy

**Found by** an independent test of the client library, run by a model. No release had the bug.

**Cause.** If the ledger had steps that the copy did not know, `predict` stored that in `unrecorded-steps.safetensors`, and read the
file back to decide which releases match the head. Ignoring the write's error would have paired the old head with a later release.

**Fix.** The decision uses the comparison's result in memory. `predict` and `evaluate` still store it where they can, for later offline commands.

**Test.** `test_read_only_older_copy_predicts_and_matches_no_earlier_release`.
